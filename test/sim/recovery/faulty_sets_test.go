package recovery_test

import (
	"runtime"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/keyspace/keyspacetest"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

const (
	// pairSetCount makes a union of 2^14 nodes, which a test can still afford without the limits.
	pairSetCount = 14
	// maxSentSetSize is far above the bytes of a correct server's sets, and far below that union.
	maxSentSetSize = 16 << 10
)

// observeSetSizes fails the test once a server sends an oversized set to another.
func observeSetSizes(n *simtest.Network) {
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		var keys keyspace.Set
		switch message := message.(type) {
		case *wire.Reconcile:
			keys = message.Keys
		case *wire.ReconcileReply:
			keys = message.PendingKeys
		}
		if size := len(codec.Encode(&keys)); size > maxSentSetSize {
			n.T.Fatalf("%s sent a set of %d bytes in a %T, expected at most %d", from, size, message, maxSentSetSize)
		}
	}
}

func TestUrgentRequestsDoNotGrowTheDeferredKeys(t *testing.T) {
	n := simtest.NewNetwork(t, 21, 0, func(p *config.Parameters) { p.RepairInterval = time.Hour })
	target, caller := n.GetServers()[0], n.GetServers()[1]
	member := target.Peer.GetHolder(simtest.OldVersion).Member
	simtest.Crash(n.GetServers()[2])
	if !n.WaitUntil(3*n.Config.MembershipLease, func() bool { return !member.GetGapKeys().IsEmpty() }) {
		t.Fatal("the target deferred no copy")
	}
	observeSetSizes(n)
	for index := range pairSetCount {
		caller.Host.Call(target.Endpoint, &wire.Reconcile{Context: wire.Context{Keyspace: simtest.OldVersion}, Keys: keyspacetest.NewPairSet(index), IsUrgent: true}, host.CallOptions{Timeout: time.Second}, func(wire.Message, error) {})
	}
	if !n.WaitUntil(n.Config.MembershipLease, member.IsCaughtUp) {
		t.Errorf("the target has not copied the deferred keys: %+v", target.Peer.GetStatus())
	}
}

// answerWithSets makes server answer each Reconcile at once, after falsify has changed the reply.
func answerWithSets(server *simulation.Node, falsify func(*wire.Reconcile, *wire.ReconcileReply)) {
	server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
		server.Peer.HandleRequest(caller, request, func(message wire.Message) {
			if reply, isReply := message.(*wire.ReconcileReply); isReply {
				falsify(request.(*wire.Reconcile), reply)
			}
			send(message)
		})
	}))
}

func newPairCells(firstIndex, count int) (cells coverage.Map) {
	for index := range count {
		cells = append(cells, coverage.Cell{Keys: keyspacetest.NewPairSet(firstIndex + index), Epochs: coverage.Epochs{{Last: 1 << 40}}})
	}
	return cells
}

func setCoverage(reply *wire.ReconcileReply, cells coverage.Map) {
	if reply.Source != nil {
		reply.Source.Floor, reply.Source.Coverage = 1<<40, cells
	}
}

// A server joins and others stop, beside servers whose replies have sets that are small
// one by one. The test is not parallel, because it counts the allocations of the process.
func TestFaultySetsInRepliesCostBoundedMemory(t *testing.T) {
	const maxAllocatedBytes = 2 << 30
	for name, testCase := range map[string]struct {
		faultyCount int
		falsify     func(serverIndex, replyIndex int, request *wire.Reconcile, reply *wire.ReconcileReply)
	}{
		"overlapping cells": {1, func(_, _ int, _ *wire.Reconcile, reply *wire.ReconcileReply) {
			setCoverage(reply, newPairCells(0, 19))
		}},
		"several sources": {5, func(serverIndex, _ int, _ *wire.Reconcile, reply *wire.ReconcileReply) {
			setCoverage(reply, newPairCells(5*serverIndex, 5))
		}},
		"other pending keys in each round": {1, func(_, replyIndex int, request *wire.Reconcile, reply *wire.ReconcileReply) {
			claimDifferences(request, reply).PendingKeys = keyspacetest.NewPairSet(replyIndex % 96)
		}},
		"other coverage in each session": {1, func(_, replyIndex int, request *wire.Reconcile, reply *wire.ReconcileReply) {
			setCoverage(claimDifferences(request, reply), newPairCells(replyIndex%96, 1))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewSerialNetwork(t, 19, 0)
			n.StoreAndExit(simtest.OldVersion, 100)
			servers, replyCount := n.GetServers(), 0
			for index, server := range servers[:testCase.faultyCount] {
				answerWithSets(server, func(request *wire.Reconcile, reply *wire.ReconcileReply) {
					testCase.falsify(index, replyCount, request, reply)
					replyCount++
				})
			}
			observeSetSizes(n)
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			joiner := n.AddPeer(config.RoleServer, simtest.OldVersion)
			n.Run(n.Config.RepairInterval)
			if testCase.faultyCount < quorum.MinHolderCount && !joiner.Peer.GetHolder(simtest.OldVersion).Member.IsCaughtUp() {
				t.Errorf("the joiner has not caught up: %+v", joiner.Peer.GetStatus())
			}
			n.Stop(servers[len(servers)-3:]...)
			runtime.ReadMemStats(&after)
			if allocated := after.TotalAlloc - before.TotalAlloc; allocated > maxAllocatedBytes {
				t.Errorf("the network allocated %d MiB, expected at most %d", allocated>>20, maxAllocatedBytes>>20)
			}
		})
	}
}

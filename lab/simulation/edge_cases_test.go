package simulation_test

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/transport"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
)

type requestHandlerFunc func(host.Caller, wire.Message, func(wire.Message))

func (f requestHandlerFunc) HandleRequest(caller host.Caller, request wire.Message, send func(wire.Message)) {
	f(caller, request, send)
}

// sendRequest runs the network until server replies.
func (n *network) sendRequest(sender, server *simulation.Node, request wire.Message) (reply wire.Message, err error) {
	err = simulation.Await(n.Cluster, func(done func(error)) {
		sender.Host.Call(server.Endpoint, request, time.Minute, func(message wire.Message, err error) {
			reply = message
			done(err)
		})
	})
	return reply, err
}

func TestWriterReplacesViewWhoseLiveMembersAreInAnotherRegion(t *testing.T) {
	n := newNetwork(t, 10, 0)
	n.store(n.oldClient, 1) // caches the view of the whole keyspace
	ownHalf := keyspace.NewPrefix(n.oldClient.Key.ID().Position(), 1)
	departing := slices.DeleteFunc(n.getServers(), func(server *simulation.Node) bool { return ownHalf.Contains(server.Key.ID().Position()) })
	n.oldClient.Host.Pause()
	for range 55 {
		n.AddPeer(config.RoleServer, oldVersion)
	}
	n.waitUntilReady()
	n.stop(departing...)
	n.oldClient.Host.Resume()
	n.Run(5 * time.Second)
	if prefix := n.getServers()[0].Peer.GetHolder(oldVersion).Member.GetView().Prefix; prefix.Len() == 0 {
		t.Fatal("the region did not split")
	}
	contents := slices.DeleteFunc(n.newContents(20), func(content []byte) bool { return ownHalf.Contains(simulation.GetScheme(oldVersion).Locate(content)) })
	if results, err := n.oldClient.Provide(contents[0]); err != nil || !results[0].IsStored {
		t.Fatalf("expected STORED, got %+v, %v", results, err)
	}
}

func TestReadThatSkipsEveryClaimIsTruncated(t *testing.T) {
	n := newNetwork(t, 8, 0)
	n.store(n.oldClient, 300)
	after := &record.ClaimID{Provider: identity.PeerID(bytes.Repeat([]byte{0xff}, len(identity.PeerID{}))), Serial: math.MaxUint64}
	query := &wire.Query{Context: wire.Context{Keyspace: oldVersion}, Read: &wire.Read{ReaderVersion: newVersion, After: after}}
	message, err := n.sendRequest(n.newClient, n.getServers()[0], query)
	if reply, isReply := message.(*wire.QueryReply); !isReply || !reply.IsTruncated {
		t.Fatalf("expected a truncated reply instead of a scan of the whole store, got %+v, %v", message, err)
	}
}

func TestCopyOfLargestLeasesFitsTransport(t *testing.T) {
	n := newNetwork(t, 8, 0)
	key, source := n.oldClient.Key, n.getServers()[0]
	addresses := slices.Repeat([][]byte{make([]byte, record.MaxAddressLength)}, record.MaxAddressCount)
	var records []record.Record
	for i, content := range n.newContents(record.MaxBatchSize) {
		serial := uint64(i)
		lease := &record.Lease{Sequence: serial, Expiry: n.Now().Add(time.Minute).UnixMilli(), Serials: []record.SerialRange{{First: serial, Last: serial}}, Addresses: addresses}
		lease.Sign(n.Config.ID, key)
		records = append(records, record.NewRecord(simulation.GetScheme(oldVersion), n.Config.ID, content, record.NewClaim(n.Config.ID, key, serial, content), lease))
	}
	for _, server := range n.getServers() {
		if _, err := server.Disk.Stores[oldVersion].Put(key.ID(), records, nil); err != nil {
			t.Fatal(err)
		}
	}
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, encoded []byte) {
		if len(encoded) > transport.MaxPayloadSize {
			t.Fatalf("%T has %d bytes, expected at most %d", message, len(encoded), transport.MaxPayloadSize)
		}
	}
	joiner := n.AddPeer(config.RoleServer, oldVersion)
	n.waitUntilReady()
	if count, expected := joiner.Disk.Stores[oldVersion].GetCount(), source.Disk.Stores[oldVersion].GetCount(); count != expected {
		t.Fatalf("expected %d entries on the joiner, got %d", expected, count)
	}
}

func TestUnconfirmedRecordInterruptsPacedRenewal(t *testing.T) {
	n := newNetwork(t, 8, 0)
	n.store(n.oldClient, 4100)
	isRenewing := false
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		_, isExtend := message.(*wire.Extend)
		isRenewing = isRenewing || isExtend && from == n.oldClient.Endpoint
	}
	// A page that is due in the first sixteenth of the interval waits for the next lap.
	if !n.RunUntil(n.Config.ReannounceInterval*17/16, func() bool { return isRenewing }) {
		t.Fatal("the renewal did not start")
	}
	n.Run(time.Second)
	n.Partition([]*simulation.Node{n.oldClient})
	contents := n.newContents(1)
	if results, err := n.oldClient.Provide(contents...); err != nil || results[0].IsStored {
		t.Fatalf("expected UNCONFIRMED, got %+v, %v", results, err)
	}
	n.Heal()
	n.Run(15 * time.Second)
	n.expectFound(contents, n.oldClient)
}

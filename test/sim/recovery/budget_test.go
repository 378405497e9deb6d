package recovery_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// lateReadDelay leaves background work a sixteenth of the time.
const lateReadDelay = 80 * time.Millisecond

// delayReads gives each of servers 20 queries a second that have waited for delay, until stop is called.
func delayReads(delay time.Duration, servers ...*simulation.Node) (stop func()) {
	isStopped := false
	for _, server := range servers {
		var sendQuery func()
		sendQuery = func() {
			if !isStopped {
				server.Peer.HandleRequest(host.Caller{QueueDelay: delay}, &wire.Query{Context: wire.Context{Keyspace: simtest.OldVersion}}, func(wire.Message) {})
				server.Host.AfterFunc(50*time.Millisecond, sendQuery)
			}
		}
		server.Host.AfterFunc(0, sendQuery)
	}
	return func() { isStopped = true }
}

// newSlowStoreNetwork returns servers whose offloaded work takes 20 ms.
func newSlowStoreNetwork(t *testing.T, serverCount int) *simtest.Network {
	n := simtest.NewSettledNetwork(t, serverCount)
	n.DiskDelay = func() time.Duration { return 20 * time.Millisecond }
	return n
}

func TestCopyYieldsToLateReadsAtEitherEnd(t *testing.T) {
	for _, end := range []string{"source", "receiver"} {
		t.Run(end, func(t *testing.T) {
			n := newSlowStoreNetwork(t, 8)
			sources := n.GetServers()
			plantMany(n, 30_000, sources)
			var durations []time.Duration
			for _, delay := range []time.Duration{time.Millisecond, lateReadDelay} {
				joiner := n.AddPeer(config.RoleServer, simtest.OldVersion)
				holder, delayed := joiner.Peer.GetHolder(simtest.OldVersion), n.GetServers()[:len(sources)+len(durations)]
				if end == "receiver" {
					delayed = []*simulation.Node{joiner}
				}
				stop := delayReads(delay, delayed...)
				n.RunUntil(time.Minute, holder.Member.IsLeased)
				startTime := n.Elapsed()
				if !n.RunUntil(3*time.Minute, holder.IsCaughtUp) {
					t.Fatalf("the joiner has not caught up beside reads that wait %v", delay)
				}
				durations = append(durations, n.Elapsed()-startTime)
				stop()
			}
			if t.Log(durations); durations[1] < 2*durations[0] {
				t.Errorf("the copies took %v beside prompt and late reads, expected at least twice as long with late ones", durations)
			}
		})
	}
}

func TestBulkAnnounceYieldsToLateReadsAndARenewalDoesNot(t *testing.T) {
	n := newSlowStoreNetwork(t, 8)
	var announceDurations, renewalDurations []time.Duration
	for _, delay := range []time.Duration{time.Millisecond, lateReadDelay} {
		provider, stop := n.AddPeer(config.RoleClient, simtest.OldVersion), delayReads(delay, n.GetServers()...)
		n.WaitUntilReady()
		n.Run(2 * time.Second)
		startTime := n.Elapsed()
		n.Store(provider, announce.MaxCallSize)
		announceDurations, startTime = append(announceDurations, n.Elapsed()-startTime), n.Elapsed()
		n.Renew(provider)
		renewalDurations = append(renewalDurations, n.Elapsed()-startTime)
		stop()
	}
	if t.Log(announceDurations, renewalDurations); announceDurations[1] < 2*announceDurations[0] || renewalDurations[1] > renewalDurations[0]*5/4 {
		t.Errorf("announces took %v and renewals %v beside prompt and late reads, expected twice as long for the announce alone", announceDurations, renewalDurations)
	}
}

func TestHandoffWaitsUntilReadsArePrompt(t *testing.T) {
	n := simtest.NewSettledNetwork(t, 20)
	n.Store(n.OldClient, 300)
	stop, callCount := delayReads(lateReadDelay, n.GetServers()...), 0
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		if request, isReconcile := message.(*wire.Reconcile); isReconcile && request.Purpose == wire.PurposeHandoff {
			callCount++
		}
	}
	n.AddPeer(config.RoleServer, simtest.OldVersion)
	if n.Run(time.Minute); callCount > 0 {
		t.Errorf("%d handoff calls beside late reads, expected none", callCount)
	}
	stop()
	if n.Run(time.Minute); callCount == 0 {
		t.Error("no handoff call within a minute of the last late read")
	}
}

// The servers have probed each other for the first joiner, so the second needs only its own probes.
func TestLaterHandoffProbesOnlyTheNewReplica(t *testing.T) {
	n := simtest.NewSettledNetwork(t, 20)
	n.Store(n.OldClient, 1000)
	var probeCounts [2]int
	for index := range probeCounts {
		n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
			if request, isReconcile := message.(*wire.Reconcile); isReconcile && request.Purpose == wire.PurposeHandoff && len(request.Parts) == 0 {
				probeCounts[index]++
			}
		}
		n.AddPeer(config.RoleServer, simtest.OldVersion)
		n.Run(time.Minute)
	}
	if probeCounts[1] == 0 || probeCounts[1] > probeCounts[0]/3 {
		t.Errorf("two joins caused %v probes, expected at most a third as many for the second", probeCounts)
	}
}

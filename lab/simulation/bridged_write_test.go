package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
)

func TestSilentBridgesDelayASingleAnnounceLittle(t *testing.T) {
	const linkDelay = 50 * time.Millisecond
	n := newNetwork(t, 24, 24)
	n.moveToNewOnly()
	var silent map[identity.Endpoint]bool
	n.Link = func(_, to identity.Endpoint) (time.Duration, bool) { return linkDelay, !silent[to] }
	n.Run(2 * time.Second) // the client learns the policy
	n.store(n.oldClient, 1)
	// An announce takes one round trip to the bridges and one to the holders. A
	// second silent bridge is replaced after half of that.
	for silentCount, maxRoundTripCount := range []time.Duration{3, 3, 6} {
		silent = map[identity.Endpoint]bool{}
		n.Observe = func(_, to identity.Endpoint, message wire.Message, _ []byte) {
			if _, isDelegated := message.(*wire.DelegatedWrite); isDelegated && len(silent) < silentCount {
				silent[to] = true
			}
		}
		startTime := n.Elapsed()
		n.store(n.oldClient, 1)
		if duration, maxDuration := n.Elapsed()-startTime, maxRoundTripCount*2*linkDelay; duration > maxDuration || len(silent) != silentCount {
			t.Errorf("with %d of %d bridges silent an announce took %v, expected at most %v", len(silent), silentCount, duration, maxDuration)
		}
	}
}

func TestOneBridgeWritesABatchAndTwoCheckIt(t *testing.T) {
	const idCount = 100
	n := newNetwork(t, 24, 24)
	n.moveToNewOnly()
	n.Run(2 * time.Second) // the client learns the policy
	storedCount, checkedCount := 0, 0
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		switch request := message.(type) {
		case *wire.Store:
			storedCount += len(request.Batch.Entries)
		case *wire.Check:
			checkedCount += len(request.Entries)
		}
	}
	n.expectHolders(newVersion, n.store(n.oldClient, idCount))
	if copyCount := idCount * keyspace.ReplicaCount; storedCount != copyCount || checkedCount != 2*copyCount {
		t.Errorf("bridges sent %d entries and checked %d, expected %d and twice as many", storedCount, checkedCount, copyCount)
	}
}

// The first bridge reports a write that the holders lack, wholly or only its lease.
func TestCheckingBridgesWriteWhatTheFirstDidNot(t *testing.T) {
	n := newNetwork(t, 24, 24)
	n.moveToNewOnly()
	n.Run(2 * time.Second) // the client learns the policy
	for _, server := range n.getServers() {
		server.Host.SetHandler(requestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			write, isWrite := request.(*wire.DelegatedWrite)
			if !isWrite || write.IsWritten {
				server.Peer.HandleRequest(caller, request, send)
				return
			}
			confirmed := wire.Placement{HolderCount: keyspace.ReplicaCount, IsConfirmed: true}
			send(&wire.DelegatedWriteReply{Context: write.Context, Placements: slices.Repeat([]wire.Placement{confirmed}, len(write.Batch.Entries))})
		}))
	}
	contents := n.store(n.oldClient, 100)
	n.expectHolders(newVersion, contents)
	n.Run(n.Config.ReannounceInterval / 24) // beyond the reuse of a lease
	results, err := n.oldClient.Provide(contents...)
	if err != nil || !results[0].IsStored {
		t.Fatalf("expected STORED, got %+v and error %v", results, err)
	}
	if found := n.expectOutcome(n.newClient, contents[0], lookup.Found); !found.Providers[0].Expiry.Equal(results[0].Expiry) {
		t.Errorf("the record expires at %v, expected the confirmed %v", found.Providers[0].Expiry, results[0].Expiry)
	}
}

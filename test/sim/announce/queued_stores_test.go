package announce_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// writeCounts is the requests of providers. reserveCount omits probes.
type writeCounts struct{ storeCount, reserveCount, extendCount int }

func countWrites(n *simtest.Network, providers ...*simulation.Node) *writeCounts {
	counts := &writeCounts{}
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		if !slices.ContainsFunc(providers, func(provider *simulation.Node) bool { return provider.Endpoint == from }) {
			return
		}
		switch request := message.(type) {
		case *wire.Store:
			counts.storeCount++
		case *wire.Reserve:
			counts.reserveCount += min(int(request.EntryCount), 1)
		case *wire.Extend:
			counts.extendCount += min(len(request.Leases), 1)
		}
	}
	return counts
}

// Each server admits 2 or 3 of these Stores at a time.
func TestStoresWaitInBusyServersWithoutAReserve(t *testing.T) {
	const providerCount, idCount = 5, 100
	n := simtest.NewNetwork(t, keyspace.ReplicaCount, 0, simtest.UseProductionLifetime)
	var providers []*simulation.Node
	for range providerCount {
		providers = append(providers, n.AddPeer(config.RoleClient, simtest.OldVersion))
	}
	n.WaitUntilReady()
	n.DiskDelay = func() time.Duration { return 100 * time.Millisecond }
	counts, storedCount := countWrites(n, providers...), 0
	for _, provider := range providers {
		provider.Peer.Provide(n.NewContents(idCount), 0, func(results []announce.Result, _ error) {
			storedCount += len(slices.DeleteFunc(results, func(result announce.Result) bool { return !result.IsStored }))
		})
	}
	n.WaitUntil(time.Minute, func() bool { return storedCount == providerCount*idCount })
	if expected := (writeCounts{storeCount: providerCount * keyspace.ReplicaCount}); storedCount != providerCount*idCount || *counts != expected {
		t.Errorf("%d ids are stored after the requests %+v, expected %d after %+v", storedCount, *counts, providerCount*idCount, expected)
	}
}

// The first write does not end during the test, so the server's backlog stays above its limit.
func TestQueuedStoreIsRefusedWithinItsQueueTime(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	server, holder := n.GetServers()[0], n.GetServers()[0].Peer.GetHolder(simtest.OldVersion)
	holder.Reservations.BeginWrite(identity.PeerID{}, 1000, 0, server.Host.Uptime())
	startTime := n.Elapsed()
	reply := simulation.Await(n.Cluster, func(done func(wire.Message)) {
		request := &wire.Store{Context: wire.Context{Keyspace: simtest.OldVersion}, Admission: &wire.Admission{}}
		server.Peer.HandleRequest(host.Caller{ID: n.OldClient.Key.ID()}, request, done)
	})
	failure, isFailure := reply.(*wire.Failure)
	if duration := n.Elapsed() - startTime; !isFailure || failure.Reason != wire.FailureBusy || duration < flow.MaxQueueTime/2 || duration > flow.MaxQueueTime {
		t.Errorf("the reply is %+v after %v, expected a refusal as busy after half to all of %v", reply, duration, flow.MaxQueueTime)
	}
}

func TestIntentUnderAStaleViewIsFollowedByNoComparison(t *testing.T) {
	n := newIntentNetwork(t)
	staleView := n.OldClient.Peer.Router.Directory.FindView(simtest.OldVersion, keyspace.Position{})
	n.Partition([]*simulation.Node{n.OldClient})
	n.AddPeer(config.RoleServer, simtest.OldVersion)
	n.WaitUntil(time.Minute, func() bool {
		return !slices.ContainsFunc(n.GetServers(), func(server *simulation.Node) bool {
			v := server.Peer.GetHolder(simtest.OldVersion).Member.GetView()
			return v == nil || v.Epoch == staleView.Epoch
		})
	})
	n.Heal()
	counts := countWrites(n, n.OldClient)
	if n.Store(n.OldClient, 100); counts.extendCount > 0 {
		t.Errorf("the provider sent %d Extends before its first Store, expected none", counts.extendCount)
	}
}

// A quarter of the replies are late, which keeps the window near its floor.
func TestTimeInServersDoesNotOccupyTheWindow(t *testing.T) {
	const callCount, idCount, holdTime = 8, 300, 200 * time.Millisecond
	t.Parallel()
	measureCalls := func(holdTime time.Duration) time.Duration {
		n := simtest.NewSeededNetwork(t, 1, 100, 0, simtest.UseProductionLifetime)
		n.Store(n.OldClient, idCount)
		n.Link = func(_, to identity.Endpoint) (time.Duration, bool) {
			if to == n.OldClient.Endpoint && n.Random().IntN(4) == 0 {
				return 40 * time.Millisecond, true
			}
			return 5 * time.Millisecond, true
		}
		for _, server := range n.GetServers() {
			server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
				server.Peer.HandleRequest(caller, request, func(reply wire.Message) {
					if stored, isStored := reply.(*wire.StoreReply); isStored {
						stored.HoldMilliseconds += uint32(holdTime.Milliseconds())
						server.Host.AfterFunc(holdTime, func() { send(reply) })
					} else {
						send(reply)
					}
				})
			}))
		}
		startTime := n.Elapsed()
		for range callCount {
			n.Store(n.OldClient, idCount)
		}
		return n.Elapsed() - startTime
	}
	if duration, maxDuration := measureCalls(holdTime), measureCalls(0)*3/2+callCount*holdTime; duration > maxDuration {
		t.Errorf("%d calls took %v, expected at most %v", callCount, duration, maxDuration)
	}
}

package announce_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// reportPressure makes servers answer each Store as if writes queued there, while *isBusy.
func reportPressure(servers []*simulation.Node, isBusy *bool) {
	for _, server := range servers {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			server.Peer.HandleRequest(caller, request, func(reply wire.Message) {
				if stored, isStored := reply.(*wire.StoreReply); isStored && *isBusy {
					stored.Pressure = &wire.Pressure{}
				}
				send(reply)
			})
		}))
	}
}

func TestBestEffortWriteYieldsToAnOverloadAndIsFilledLater(t *testing.T) {
	for name, scenario := range map[string]struct{ busyCount, expectedMissingCount int }{"all servers": {20, 100}, "two servers": {2, 0}} {
		t.Run(name, func(t *testing.T) {
			n, isBusy := simtest.NewNetwork(t, 20, 20), true
			reportPressure(n.GetServers()[:scenario.busyCount], &isBusy)
			n.Store(n.NewClient, 100)
			n.Store(n.NewClient, 100)
			single, contents := n.Store(n.NewClient, 1), n.Store(n.NewClient, 100)
			if count := n.CountLapsed(simtest.NewVersion, contents); count != scenario.expectedMissingCount || n.CountLapsed(simtest.NewVersion, single) > 0 {
				t.Errorf("v2 lacks %d ids of the bulk call, expected %d, and never the single one", count, scenario.expectedMissingCount)
			}
			isBusy = false
			if n.Run(n.Config.ReannounceInterval * 5 / 4); n.CountLapsed(simtest.NewVersion, contents) > 0 {
				t.Error("v2 lacks ids after a lap")
			}
		})
	}
}

func TestRequiredWriteDoesNotYieldToAnOverload(t *testing.T) {
	n, isBusy := simtest.NewNetwork(t, 20, 20), true
	n.MoveToNewOnly()
	reportPressure(n.GetServers(), &isBusy)
	for range 4 {
		n.Store(n.NewClient, 100)
	}
}

// countRequests returns the Stores and the probes of an announce of idCount ids.
func countRequests(n *simtest.Network, idCount int) (storeCount, probeCount int) {
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
		switch request := message.(type) {
		case *wire.Store:
			storeCount++
		case *wire.Reserve:
			if request.EntryCount == 0 {
				probeCount++
			}
		}
	}
	n.Store(n.OldClient, idCount)
	return storeCount, probeCount
}

// Two thirds of the provider's packets wait for a core that no reply accounts for, which shrinks the window to its minimum.
func TestBusyCoresDoNotMultiplyRequests(t *testing.T) {
	const serverCount, idCount, maxCount = 20, 4000, 400 // 300 requests of 30 kB, or 1,120 of 8 kB
	n := simtest.NewNetwork(t, serverCount, 0, simtest.UseProductionLifetime)
	n.Link = func(from, _ identity.Endpoint) (time.Duration, bool) {
		if from == n.OldClient.Endpoint {
			return time.Millisecond + time.Duration(n.Random().IntN(3))*18*time.Millisecond, true
		}
		return time.Millisecond, true
	}
	if storeCount, probeCount := countRequests(n, idCount); storeCount > maxCount || probeCount > maxCount {
		t.Errorf("the provider sent %d Stores and %d probes, expected at most %d of each", storeCount, probeCount, maxCount)
	}
}

func TestQueuesOfServersDoNotSlowTheLink(t *testing.T) {
	const idCount, maxDuration = 4000, 2 * time.Second
	n := simtest.NewNetwork(t, 20, 0, simtest.UseProductionLifetime)
	n.Link = func(_, _ identity.Endpoint) (time.Duration, bool) { return 10 * time.Millisecond, true }
	for _, server := range n.GetServers() {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			if wire.GetClass(request) == wire.ClassWrite {
				caller.QueueDelay = time.Duration(n.Random().IntN(3)) * 18 * time.Millisecond
			}
			server.Host.AfterFunc(caller.QueueDelay, func() { server.Peer.HandleRequest(caller, request, send) })
		}))
	}
	startTime := n.Elapsed()
	if n.Store(n.OldClient, idCount); n.Elapsed()-startTime > maxDuration {
		t.Errorf("the announce took %v, expected at most %v", n.Elapsed()-startTime, maxDuration)
	}
}

// The provider's contacts are near, and its first request to most replicas takes two long round trips.
func TestBulkIntentAsksNoSparesWhileDistantReplicasAnswer(t *testing.T) {
	const expectedCount = 13
	n := newIntentNetwork(t)
	n.Link = func(_, _ identity.Endpoint) (time.Duration, bool) { return 150 * time.Millisecond, true }
	intentCount := 0
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		if _, isIntent := message.(*wire.Intent); isIntent && from == n.OldClient.Endpoint {
			intentCount++
		}
	}
	if n.Store(n.OldClient, 200); intentCount != expectedCount {
		t.Errorf("the intent went to %d replicas, expected %d", intentCount, expectedCount)
	}
}

// The busy servers have a queue of 30 s.
func TestOnlyAWriteThatBlocksAQuorumPassesAServersQueue(t *testing.T) {
	const queueDuration, maxDuration = 30 * time.Second, 3 * time.Second
	for busyCount, expectedGrantCount := range map[int]int{5: 0, 6: 6} {
		t.Run(fmt.Sprint(busyCount, " busy servers"), func(t *testing.T) {
			n, grantCount := newIntentNetwork(t), 0
			simtest.InterceptRequests(n.GetServers()[:busyCount], func(_ host.Caller, request wire.Message, send func(wire.Message)) bool {
				switch request := request.(type) {
				case *wire.Intent:
					request.NeedsGrant = false
				case *wire.Store:
					return refuseWithoutGrant(request, send)
				case *wire.Reserve:
					if request.EntryCount > 0 && !request.IsBlocking {
						send(&wire.ReserveReply{Context: wire.Context{Keyspace: simtest.OldVersion}, RetryMilliseconds: uint16(queueDuration.Milliseconds())})
						return true
					}
					grantCount += min(int(request.EntryCount), 1)
				}
				return false
			})
			startTime := n.Elapsed()
			n.Store(n.OldClient, 100)
			if duration := n.Elapsed() - startTime; duration > maxDuration || grantCount != expectedGrantCount {
				t.Errorf("the call took %v and passed %d queues, expected at most %v and %d", duration, grantCount, maxDuration, expectedGrantCount)
			}
		})
	}
}

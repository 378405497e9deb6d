package simulation

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/world"
)

const testRoundTrip = 100 * time.Millisecond

// emptyReplier answers every request at once.
type emptyReplier struct{}

func (emptyReplier) HandleRequest(_ host.Caller, _ wire.Message, reply func(wire.Message)) {
	reply(&wire.Empty{})
}

// runWithAndWithoutMachines passes test a world with two hosts that run no peer.
func runWithAndWithoutMachines(t *testing.T, test func(t *testing.T, w *World, client, server *worldNode)) {
	for name, machines := range map[string]*world.Machines{"unlimited CPU": nil, "machines": {CoreCount: 1, Speed: 1}} {
		t.Run(name, func(t *testing.T) {
			w := NewWorld(world.Config{Parameters: config.NewProductionParameters(), Coordinators: []world.KeySeed{{1}}, Machines: machines}, nil)
			w.links = &world.Links{RTT: [][]time.Duration{{testRoundTrip}}}
			var nodes [2]*worldNode
			for i := range nodes {
				nodes[i] = w.addNode(world.NodeID(i+1), w.cluster.newNode(w.cluster.newKey(), config.RoleServer, NewVersion))
				w.assignMachine(nodes[i], i)
				restartHost(w, nodes[i])
			}
			test(t, w, nodes[0], nodes[1])
		})
	}
}

func restartHost(w *World, n *worldNode) {
	w.crash(n)
	w.addHost(n)
	n.linked.handler = emptyReplier{}
}

// measureOperations starts count operations at once on n, and returns the time until the last has ended.
func measureOperations(t *testing.T, w *World, n *worldNode, count int, start func(h host.Host, done func())) (duration time.Duration) {
	t.Helper()
	startTime, remainingCount := n.shard.Elapsed(), count
	n.linked.post(func() {
		for range count {
			start(n.linked.getHost(), func() { remainingCount, duration = remainingCount-1, n.shard.Elapsed()-startTime })
		}
	})
	if w.cluster.Run(time.Minute); remainingCount > 0 {
		t.Fatalf("%d of %d operations did not end", remainingCount, count)
	}
	return duration
}

func TestCallWithoutASessionWaitsForAHandshake(t *testing.T) {
	runWithAndWithoutMachines(t, func(t *testing.T, w *World, client, server *worldNode) {
		const callCount = 3
		expectCost := func(description string, expectedRoundTripCount, expectedPacketCount int64) {
			t.Helper()
			packetsBefore := client.shard.packetCount
			duration := measureOperations(t, w, client, callCount, func(h host.Host, done func()) {
				h.Call(server.Endpoint, &wire.GetStatus{}, host.CallOptions{Timeout: time.Second}, func(_ wire.Message, err error) {
					if done(); err != nil {
						t.Errorf("%s: %v", description, err)
					}
				})
			})
			if packetCount := client.shard.packetCount - packetsBefore; int64(duration/testRoundTrip) != expectedRoundTripCount || packetCount != expectedPacketCount {
				t.Errorf("%s took %v and %d packets, expected %d round trips of %v and %d packets",
					description, duration, packetCount, expectedRoundTripCount, testRoundTrip, expectedPacketCount)
			}
		}
		expectCost("a first contact", 2, 2+2*callCount)
		expectCost("a second contact", 1, 2*callCount)
		w.cluster.Run(sessionLifetime)
		expectCost("a contact after the session's lifetime", 2, 2+2*callCount)
		restartHost(w, server)
		expectCost("a contact after a restart of the server", 3, 2*callCount+2+2*callCount)
	})
}

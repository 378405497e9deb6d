package simulation

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport"
	"github.com/wayfern/wayfern/internal/wire"
)

// paddedReplier answers with a payload of its size.
type paddedReplier int

func (size paddedReplier) HandleRequest(_ host.Caller, _ wire.Message, reply func(wire.Message)) {
	reply(&wire.Consensus{Payload: make([]byte, size)})
}

func TestCallWithAPrekeySkipsTheHandshake(t *testing.T) {
	runWithAndWithoutMachines(t, func(t *testing.T, w *World, client, server *worldNode) {
		expectCost := func(description string, prekey identity.Prekey, expectedRoundTripCount time.Duration, expectedPacketCount int64) {
			t.Helper()
			packetsBefore, options := client.shard.packetCount, host.CallOptions{Timeout: time.Second, Prekey: prekey, SetupTime: &atomic.Int64{}}
			duration := measureOperations(t, w, client, 1, func(h host.Host, done func()) {
				h.Call(server.Endpoint, &wire.Query{Context: wire.Context{Keyspace: 1}}, options, func(_ wire.Message, err error) {
					if done(); err != nil {
						t.Errorf("%s: %v", description, err)
					}
				})
			})
			packetCount, setupTime := client.shard.packetCount-packetsBefore, time.Duration(options.SetupTime.Load())
			if duration/testRoundTrip != expectedRoundTripCount || setupTime/testRoundTrip != expectedRoundTripCount-1 || packetCount != expectedPacketCount {
				t.Errorf("%s took %v with a setup of %v and %d packets, expected %d round trips of %v and %d packets",
					description, duration, setupTime, packetCount, expectedRoundTripCount, testRoundTrip, expectedPacketCount)
			}
			w.cluster.Run(transport.PrekeySessionLifetime)
		}
		prekey := server.linked.GetPrekey()
		expectCost("a first contact", prekey, 1, 2)
		server.linked.handler = paddedReplier(1000)
		for range 4 {
			expectCost("a contact with an unexpectedly long reply", prekey, 2, 4)
		}
		expectCost("a sixth contact, which starts a handshake", prekey, 2, 6)
		expectCost("a contact after that handshake", prekey, 1, 2)
		w.cluster.Run(sessionLifetime)
		restartHost(w, server)
		expectCost("a contact with the prekey of an earlier run", prekey, 2, 4)
		expectCost("the next contact", prekey, 1, 2)
	})
}

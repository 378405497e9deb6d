package lookup_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// The servers are saturated by other work, and refuse nothing.
func TestOccasionalClientRefusesNoneOfItsOwnLookups(t *testing.T) {
	const queueDelay = 700 * time.Millisecond
	n := simtest.NewNetwork(t, 24, 0, simtest.UseProductionTimers)
	reader := n.OldClient
	n.ExpectAbsent(n.NewContents(1), reader)
	for _, server := range n.GetServers() {
		simtest.InterceptRequests([]*simulation.Node{server}, func(caller host.Caller, request wire.Message, send func(wire.Message)) bool {
			if caller.Address != reader.Endpoint.Address {
				return false
			}
			server.Peer.HandleRequest(caller, request, func(message wire.Message) {
				if reply, isReply := message.(*wire.QueryReply); isReply {
					reply.Threshold = flow.Saturated
				}
				server.Host.AfterFunc(queueDelay, func() { send(message) })
			})
			return true
		})
	}
	endedCount, wasOverloaded := 0, false
	for range 6 {
		for _, content := range n.NewContents(2) {
			reader.Peer.Find(content, lookup.Options{}, func(result lookup.Result) {
				endedCount++
				wasOverloaded = wasOverloaded || reader.Peer.Router.Limiter.IsOverloaded()
				simtest.ExpectOutcomeOrReport(t, result, lookup.NotFound)
			})
		}
		n.Run(4 * time.Second)
	}
	if n.Run(lookup.DefaultTimeout); endedCount != 12 || !wasOverloaded {
		t.Errorf("%d lookups ended, and the limiter was overloaded: %t; expected 12 and true", endedCount, wasOverloaded)
	}
}

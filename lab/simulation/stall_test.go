package simulation_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
)

// stallQueries makes all servers answer reader's queries with refusal, or not
// at all if that is nil, for duration.
func (n *network) stallQueries(reader *simulation.Node, duration time.Duration, refusal *wire.Failure) {
	stallEnd := n.Elapsed() + duration
	for _, server := range n.getServers() {
		server.Host.SetHandler(requestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			if _, isQuery := request.(*wire.Query); !isQuery || caller.Address != reader.Endpoint.Address || n.Elapsed() >= stallEnd {
				server.Peer.HandleRequest(caller, request, send)
			} else if refusal != nil {
				send(refusal)
			}
		}))
	}
}

func TestLookupThatStartsInAStallIsDefinite(t *testing.T) {
	for _, refusal := range []*wire.Failure{nil, wire.NewOverloadFailure(0)} {
		for _, duration := range []time.Duration{2 * time.Second, 3 * time.Second, 4 * time.Second} {
			for _, earlierCount := range []int{0, 20} {
				for _, upgradedCount := range []int{0, 40} {
					t.Run(fmt.Sprintf("%v silent=%t earlier=%d upgraded=%d", duration, refusal == nil, earlierCount, upgradedCount), func(t *testing.T) {
						n := newNetwork(t, 60, upgradedCount, useProductionLeases)
						for _, reader := range []*simulation.Node{n.oldClient, n.newClient} {
							n.expectAbsent(n.newContents(earlierCount), reader)
							n.stallQueries(reader, duration, refusal)
							n.expectAbsent(n.newContents(1), reader)
						}
					})
				}
			}
		}
	}
}

// Each lookup is refused, pauses and is served. Its refusals must not stop the next one.
func TestRefusalsThatHaveEndedStopNoLaterLookup(t *testing.T) {
	n := newNetwork(t, 24, 0)
	n.expectAbsent(n.newContents(1), n.oldClient)
	n.Run(5 * time.Second)
	for range 4 {
		n.stallQueries(n.oldClient, 600*time.Millisecond, wire.NewOverloadFailure(math.MaxUint8))
		n.expectAbsent(n.newContents(1), n.oldClient)
	}
}

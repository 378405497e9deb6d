package lookup_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// stallQueries makes all servers answer reader's queries with refusal, or not
// at all if that is nil, for duration.
func stallQueries(n *simtest.Network, reader *simulation.Node, duration time.Duration, refusal *wire.Failure) {
	stallEnd := n.Elapsed() + duration
	for _, server := range n.GetServers() {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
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
						n := simtest.NewNetwork(t, 60, upgradedCount, simtest.UseProductionLeases)
						for _, reader := range []*simulation.Node{n.OldClient, n.NewClient} {
							n.ExpectAbsent(n.NewContents(earlierCount), reader)
							stallQueries(n, reader, duration, refusal)
							n.ExpectAbsent(n.NewContents(1), reader)
						}
					})
				}
			}
		}
	}
}

// Each lookup is refused, pauses and is served. Its refusals must not stop the next one.
func TestRefusalsThatHaveEndedStopNoLaterLookup(t *testing.T) {
	n := simtest.NewNetwork(t, 24, 0)
	n.ExpectAbsent(n.NewContents(1), n.OldClient)
	n.Run(5 * time.Second)
	for range 4 {
		stallQueries(n, n.OldClient, 600*time.Millisecond, wire.NewOverloadFailure(math.MaxUint8))
		n.ExpectAbsent(n.NewContents(1), n.OldClient)
	}
}

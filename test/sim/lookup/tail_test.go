package lookup_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// This network retransmits nothing, so the next read follows the timeout of the last.
func TestLookupThatLacksOneAnswerKeepsReadingTheSilentReplicas(t *testing.T) {
	for index := range quorum.MinHolderCount {
		t.Run(fmt.Sprintf("replica=%d", index), func(t *testing.T) {
			n := simtest.NewNetwork(t, 30, 0, simtest.UseProductionTimers)
			content, timeout := n.NewContents(1)[0], n.Config.RequestTimeout
			n.ExpectOutcome(n.OldClient, content, lookup.NotFound)
			silent, endTime := n.GetReplicas(simtest.OldVersion, content)[:quorum.MinHolderCount], n.Elapsed()+timeout*3/2
			for _, server := range silent {
				simtest.InterceptRequests([]*simulation.Node{server}, func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
					switch request := request.(type) {
					case *wire.Query:
						return request.Read != nil && !request.IsHealthQuery() && (server != silent[index] || n.Elapsed() < endTime)
					case *wire.Relayed:
						return true
					}
					return false
				})
			}
			startTime := n.Elapsed()
			n.ExpectOutcome(n.OldClient, content, lookup.NotFound)
			if duration, maxDuration := n.Elapsed()-startTime, 2*timeout+flow.CriticalInterval; duration > maxDuration {
				t.Errorf("the lookup took %v, expected at most %v", duration, maxDuration)
			}
		})
	}
}

// delayDistantServers gives reader a round trip of 10 ms to near, and of distantRoundTrip to all other peers.
func delayDistantServers(n *simtest.Network, reader *simulation.Node, near []*simulation.Node, distantRoundTrip time.Duration) {
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		switch {
		case from != reader.Endpoint && to != reader.Endpoint:
			return time.Millisecond, true
		case slices.ContainsFunc(near, func(server *simulation.Node) bool { return server.Endpoint == from || server.Endpoint == to }):
			return 5 * time.Millisecond, true
		}
		return distantRoundTrip / 2, true
	}
}

func TestReaderWithACachedViewFetchesMissingPrekeysFromANearReplica(t *testing.T) {
	n := simtest.NewNetwork(t, 30, 0, simtest.UseProductionTimers)
	content, servers, omitsPrekeys := n.NewContents(1)[0], n.GetServers(), true
	for _, server := range servers {
		simtest.InterceptRequests([]*simulation.Node{server}, func(caller host.Caller, request wire.Message, send func(wire.Message)) bool {
			query, isQuery := request.(*wire.Query)
			if !isQuery || query.Sender != nil || !omitsPrekeys {
				return false
			}
			query.NeedsPrekey, query.NeedsContactPrekeys = false, false
			server.Peer.HandleRequest(caller, query, func(message wire.Message) {
				if reply, isReply := message.(*wire.QueryReply); isReply {
					reply.MemberPrekeys = nil
				}
				send(message)
			})
			return true
		})
	}
	reader := n.AddPeer(config.RoleClient, simtest.OldVersion)
	delayDistantServers(n, reader, n.GetReplicas(simtest.OldVersion, content)[:2], 200*time.Millisecond)
	n.WaitUntilReady()
	for range 2 {
		n.ExpectOutcome(reader, content, lookup.NotFound)
		n.Run(n.Config.RequestTimeout)
	}
	omitsPrekeys = false
	handshakeCount := 0
	n.ObserveCall = func(_ wire.Message, options host.CallOptions) {
		if options.Demand != nil && options.Prekey.Expiry == 0 && options.ExpectedRoundTrip > 150*time.Millisecond {
			handshakeCount++
		}
	}
	if n.ExpectOutcome(reader, content, lookup.NotFound); handshakeCount > quorum.SpareCount {
		t.Errorf("%d reads of distant replicas had no prekey, expected at most the %d that a quorum omits", handshakeCount, quorum.SpareCount)
	}
}

func TestLostViewReplyCostsADistantReaderNoRoundTrip(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	n := simtest.NewNetwork(t, 100, 0, simtest.UseProductionTimers)
	reader := n.AddPeer(config.RoleClient, simtest.OldVersion)
	delayDistantServers(n, reader, nil, roundTrip)
	n.WaitUntilReady()
	n.Run(10 * time.Second)
	content := n.NewContents(1)[0]
	for reader.Peer.Router.Directory.FindView(simtest.OldVersion, simulation.GetScheme(simtest.OldVersion).Locate(content)) != nil {
		content = n.NewContents(1)[0]
	}
	viewQueryCount := 0
	simtest.InterceptRequests(n.GetServers(), func(_ host.Caller, request wire.Message, _ func(wire.Message)) bool {
		if query, isQuery := request.(*wire.Query); isQuery && query.NeedsView && query.Sender == nil {
			viewQueryCount++
			return viewQueryCount == 1
		}
		return false
	})
	startTime := n.Elapsed()
	n.ExpectOutcome(reader, content, lookup.NotFound)
	if duration := n.Elapsed() - startTime; duration > roundTrip*5/2 {
		t.Errorf("the lookup took %v, expected 2 round trips of %v", duration, roundTrip)
	}
}

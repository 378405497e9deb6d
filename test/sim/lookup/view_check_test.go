package lookup_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestChecksOfAViewShareAFewQueriesAndFindItsSuccessor(t *testing.T) {
	const maxQueryCount = keyspace.ReplicaCount / 2
	n := simtest.NewNetwork(t, 90, 0)
	router := n.OldClient.Peer.Router
	position := router.GetSelf().Endpoint.ID.Position().FlipBit(0) // heartbeats keep the client's own region current
	router.Resolve(simtest.OldVersion, position, func(*view.View, []identity.Endpoint) {})
	n.Run(time.Second)
	cached, queryCount := router.Directory.FindView(simtest.OldVersion, position), 0
	n.Observe = func(from, _ identity.Endpoint, message wire.Message, _ []byte) {
		if query, isQuery := message.(*wire.Query); isQuery && from == n.OldClient.Endpoint && query.NeedsView {
			queryCount++
		}
	}
	for range 20 {
		router.CheckView(simtest.OldVersion, position)
		n.Run(n.Config.RequestTimeout / 100)
	}
	if queryCount == 0 || queryCount > maxQueryCount {
		t.Errorf("20 checks of a current view took %d queries, expected 1 to %d", queryCount, maxQueryCount)
	}
	for hasJoinedRegion := false; !hasJoinedRegion; {
		hasJoinedRegion = cached.Prefix.Contains(n.AddPeer(config.RoleServer, simtest.OldVersion).Endpoint.ID.Position())
	}
	n.WaitUntilReady()
	if router.Directory.FindView(simtest.OldVersion, position) != cached {
		t.Fatal("the client has replaced the view without a check")
	}
	router.CheckView(simtest.OldVersion, position)
	if n.Run(time.Second); router.Directory.FindView(simtest.OldVersion, position) == cached {
		t.Error("the check did not replace the view")
	}
}

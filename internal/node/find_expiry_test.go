package node_test

import (
	"testing"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func TestExpiredResultIsLookedUpAgainAtItsTurn(t *testing.T) {
	t.Parallel()
	network, id := nodetest.StartForTest(t), nodetest.NewCID("renewed")
	provider := startNode(t, newConfig(t, network.Config, config.RoleClient))
	provideAll(t, provider, [][]byte{id.Hash()})
	for id, expected := range map[cid.Cid]lookup.Outcome{id: lookup.Found, nodetest.NewCID("lapsed"): lookup.NotFound} {
		expired := lookup.Result{Outcome: lookup.Found, Providers: []lookup.Provider{{ID: provider.Endpoint().ID, Expiry: time.Now().Add(-time.Second)}}}
		passed, err := provider.PassStreamedResult(t.Context(), node.StreamedResult{CID: id, Result: expired})
		if storetest.RequireNoError(t, err); passed.Outcome != expected || len(passed.Providers) > 0 && !passed.Providers[0].Expiry.After(time.Now()) {
			t.Errorf("onResult got %+v, expected %s without an expired record", passed.Result, expected)
		}
	}
}

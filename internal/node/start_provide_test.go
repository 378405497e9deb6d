package node_test

import (
	"fmt"
	"testing"

	"github.com/multiformats/go-multihash"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/node/nodetest"
)

func TestWithdrawFollowsEveryChunkOfStartProvide(t *testing.T) {
	t.Parallel()
	provider := startNode(t, newConfig(t, nodetest.StartForTest(t).Config, config.RoleClient))
	multihashes := make([][]byte, announce.MaxCallSize+1)
	for index := range multihashes { // the last chunk has the only distinct multihash
		multihashes[index], _ = multihash.Sum(fmt.Append(nil, index/announce.MaxCallSize), multihash.SHA2_256, -1)
	}
	wait, err := provider.StartProvide(t.Context(), multihashes)
	if err != nil {
		t.Fatal(err)
	}
	if count, err := provider.Withdraw(t.Context(), multihashes[announce.MaxCallSize-1:]); count != 2 || err != nil {
		t.Errorf("Withdraw returned %d and %v, expected 2", count, err)
	}
	if results, err := wait(); len(results) != len(multihashes) || err != nil {
		t.Errorf("wait returned %d results and %v, expected %d", len(results), err, len(multihashes))
	}
}

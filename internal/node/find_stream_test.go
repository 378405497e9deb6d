package node_test

import (
	"fmt"
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/internal/node/nodetest"
)

func TestFindStreamOnSeveralLoopsAnswersEachIDOnce(t *testing.T) {
	t.Parallel()
	const idCount, storedInterval = 9000, 100
	gateway, ids := startGateway(t, nodetest.StartForTest(t).Config, 3), make([]cid.Cid, idCount)
	var stored [][]byte
	for index := range ids {
		if ids[index] = nodetest.NewCID(fmt.Sprint("loops", index)); index%storedInterval == 0 {
			stored = append(stored, ids[index].Hash())
		}
	}
	if _, err := gateway.Provide(t.Context(), stored, 0); err != nil {
		t.Fatal(err)
	}
	outcomes := make([]lookup.Outcome, idCount)
	err := gateway.FindStream(t.Context(), func(yield func(cid.Cid, error) bool) {
		for _, id := range ids {
			if !yield(id, nil) {
				return
			}
		}
	}, lookup.Options{}, func(result node.StreamedResult) { outcomes[result.Index] += result.Outcome })
	for index, outcome := range outcomes {
		if expected := map[bool]lookup.Outcome{true: lookup.Found, false: lookup.NotFound}[index%storedInterval == 0]; err != nil || outcome != expected {
			t.Fatalf("the outcomes at index %d are %q, with error %v; expected one %s", index, outcome, err, expected)
		}
	}
}

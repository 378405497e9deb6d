package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/config"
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

// Each stream starts within the input of the previous one, so all run at once, and the last ones have small batches.
func TestEachOfManyConcurrentFindStreamsAnswersEveryID(t *testing.T) {
	t.Parallel()
	const streamCount, idCount = 10, 1100
	reader := startNode(t, newConfig(t, nodetest.StartForTest(t).Config, config.RoleClient))
	var runStream func(index int)
	runStream = func(index int) {
		indexes := map[int]bool{}
		err := reader.FindStream(t.Context(), func(yield func(cid.Cid, error) bool) {
			if index+1 < streamCount {
				runStream(index + 1)
			}
			for number := range idCount {
				if !yield(nodetest.NewCID(fmt.Sprint(number)), nil) {
					return
				}
			}
		}, lookup.Options{Timeout: time.Second}, func(result node.StreamedResult) { indexes[result.Index] = true })
		if len(indexes) != idCount || err != nil {
			t.Errorf("stream %d returned %d results and %v, expected %d", index, len(indexes), err, idCount)
		}
	}
	runStream(0)
}

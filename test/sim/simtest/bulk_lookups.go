package simtest

import (
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/lab/simulation"
)

// FindBulk runs the network until a bulk lookup has passed on each of contents once. The result of
// a content that needs a single lookup is nil.
func (n *Network) FindBulk(reader *simulation.Node, contents [][]byte) []*lookup.Result {
	n.T.Helper()
	results, isEnded, endedCount := make([]*lookup.Result, len(contents)), make([]bool, len(contents)), 0
	return simulation.Await(n.Cluster, func(done func([]*lookup.Result)) {
		reader.Peer.Finder.FindBulk(contents, 0, func(index int, result *lookup.Result) {
			if isEnded[index] {
				n.T.Errorf("index %d has a second result", index)
			}
			results[index], isEnded[index] = result, true
			if endedCount++; endedCount == len(contents) {
				done(results)
			}
		})
	})
}

// ExpectBulkOutcome expects a bulk lookup to end each of contents with expected. With "", it must leave all to single lookups.
func (n *Network) ExpectBulkOutcome(reader *simulation.Node, contents [][]byte, expected lookup.Outcome) {
	n.T.Helper()
	for index, result := range n.FindBulk(reader, contents) {
		if result == nil {
			result = &lookup.Result{}
		}
		if result.Outcome != expected || result.IsPartial || (expected == lookup.Found) != (len(result.Providers) > 0) {
			n.T.Fatalf("the bulk lookup of %s has the result %+v at index %d, expected the outcome %q", reader.Name, result, index, expected)
		}
	}
}

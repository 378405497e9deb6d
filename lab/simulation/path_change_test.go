package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
)

// A reader makes 100 lookups a second of an idle network, and its round trip rises once by 150 ms.
func TestLongerPathCostsNoLookup(t *testing.T) {
	n := newNetwork(t, 10, 0)
	contents, reader := n.store(n.oldClient, 500), n.oldClient
	outcomeCounts := map[lookup.Outcome]int{}
	for _, addedDelay := range []time.Duration{0, 75 * time.Millisecond} {
		n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
			if from == reader.Endpoint || to == reader.Endpoint {
				return time.Millisecond + addedDelay, true
			}
			return time.Millisecond, true
		}
		for _, content := range contents {
			reader.Peer.Finder.Find(content, lookup.Options{}, func(result lookup.Result) { outcomeCounts[result.Outcome]++ })
			n.Run(10 * time.Millisecond)
		}
		if addedDelay == 0 && len(outcomeCounts) != 1 {
			t.Fatalf("the outcomes before the change are %v, expected only found", outcomeCounts)
		}
	}
	n.Run(lookup.DefaultTimeout)
	knownbug.ExpectFailure(t, 133, func(t testing.TB) {
		if outcomeCounts[lookup.Found] != 2*len(contents) {
			t.Errorf("the outcomes are %v, expected only found", outcomeCounts)
		}
	})
}

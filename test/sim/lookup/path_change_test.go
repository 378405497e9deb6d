package lookup_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// A reader makes 100 lookups a second of an idle network, and its round trip rises once.
func TestLongerPathCostsNoLookup(t *testing.T) {
	for _, increase := range []time.Duration{150 * time.Millisecond, 300 * time.Millisecond, 600 * time.Millisecond} {
		t.Run(increase.String(), func(t *testing.T) {
			n := simtest.NewNetwork(t, 10, 0)
			contents, reader := n.Store(n.OldClient, 1000), n.OldClient
			outcomeCounts := map[lookup.Outcome]int{}
			for _, addedDelay := range []time.Duration{0, increase / 2} {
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
			}
			n.Run(lookup.DefaultTimeout)
			if outcomeCounts[lookup.Found] != 2*len(contents) {
				t.Errorf("the outcomes are %v, expected only found", outcomeCounts)
			}
		})
	}
}

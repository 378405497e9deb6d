package simtest

import (
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/lab/simulation"
)

// PlantIntents puts an entry for each of contents into every filter, as an announce that failed
// after its intent would, and returns contents. Only an absence quorum can then prove them absent.
func (n *Network) PlantIntents(contents [][]byte) [][]byte {
	n.T.Helper()
	for _, node := range n.Peers {
		for version, records := range node.Disk.Stores {
			var entries []keyfilter.Entry
			for _, content := range contents {
				entries = append(entries, keyfilter.Entry{Fingerprint: keyfilter.NewFingerprint(simulation.GetScheme(version).Locate(content)), Expiry: n.Config.GetIntentExpiry(n.Now())})
			}
			if err := records.GetFilter().Merge(entries); err != nil {
				n.T.Fatal(err)
			}
		}
	}
	return contents
}

// NewIntendedContent returns a content id that has no record, but is in every filter.
func (n *Network) NewIntendedContent() []byte {
	n.T.Helper()
	return n.PlantIntents(n.NewContents(1))[0]
}

package compare

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/openloop"
	"github.com/wayfern/wayfern/lab/world"
)

// sampleSize is the content ids whose copies are read from the servers' stores.
const sampleSize = 200

// catalog is the content that a run has announced.
type catalog struct {
	// providers is indexed by content.
	providers []identity.PeerID
	// byProvider has what each provider has not withdrawn.
	byProvider map[world.NodeID][]world.Content
	// stored is the content that lookups may ask for.
	stored []world.Content
}

// add returns count new contents of provider.
func (c *catalog) add(provider *fleet.Node, count int) (added []world.Content) {
	for range count {
		added, c.providers = append(added, world.Content(len(c.providers))), append(c.providers, provider.Endpoint.ID)
	}
	if c.byProvider == nil {
		c.byProvider = map[world.NodeID][]world.Content{}
	}
	c.byProvider[provider.Spec.ID] = append(c.byProvider[provider.Spec.ID], added...)
	return added
}

// drawContent draws uniformly from c.stored, so that no cache of records hides the
// walk. Absent content has a zero provider.
func (c *catalog) drawContent(random *rand.Rand, absentShare float64) (world.Content, identity.PeerID) {
	if index, isAnnounced := (openloop.Mix{AbsentShare: absentShare}).Draw(random, len(c.stored)); isAnnounced {
		return c.stored[index], c.providers[c.stored[index]]
	}
	return openloop.FirstAbsentContent + world.Content(random.Int32()), identity.PeerID{}
}

// withdraw removes a random share of the contents of provider, and returns them.
func (c *catalog) withdraw(provider *fleet.Node, share float64, random *rand.Rand) []world.Content {
	contents := c.byProvider[provider.Spec.ID]
	random.Shuffle(len(contents), func(i, j int) { contents[i], contents[j] = contents[j], contents[i] })
	count := int(share * float64(len(contents)))
	c.byProvider[provider.Spec.ID] = contents[count:]
	return contents[:count:count]
}

func (c *catalog) listContents(providers []*fleet.Node) (contents []world.Content) {
	for _, provider := range providers {
		contents = append(contents, c.byProvider[provider.Spec.ID]...)
	}
	return contents
}

// drawSample returns at most count of contents, with repeats.
func drawSample(random *rand.Rand, contents []world.Content, count int) []world.Content {
	if len(contents) <= count {
		return contents
	}
	sample := make([]world.Content, count)
	for index := range sample {
		sample[index] = contents[random.IntN(len(contents))]
	}
	return sample
}

// listReplicaSets returns the closest servers of each content, in each keyspace in turn.
func (d *driver) listReplicaSets(contents []world.Content) (queries []world.CopyQuery) {
	for _, version := range d.system.listKeyspaces() {
		index := fleet.NewServerIndex(d.servers, version)
		for _, content := range contents {
			closest := index.FindClosest(world.GetScheme(version).Locate(world.NewMultihash(content)))
			queries = append(queries, world.CopyQuery{Content: content, Keyspace: version, Servers: listIDs(closest)})
		}
	}
	return queries
}

// holdings has, for each content of a sample and each keyspace, the copies on its closest servers.
type holdings struct {
	queries []world.CopyQuery
	copies  [][]world.Copy
}

func (d *driver) readHoldings(queries []world.CopyQuery) (h holdings, err error) {
	h.queries = queries
	h.copies, err = d.fleet.GetCopies(queries)
	return h, err
}

// getCopiesPerID returns the mean copies of a content in all keyspaces together.
func (h holdings) getCopiesPerID(keyspaces []keyspace.Version) float64 {
	return float64(len(slices.Concat(h.copies...))*len(keyspaces)) / float64(len(h.queries))
}

// countCopiesAnywhere returns the mean copies of the first contents on all
// servers. The peer's sweep puts many outside the closest 20, and gets credit for them.
func (d *driver) countCopiesAnywhere(contents []world.Content) (float64, error) {
	const searchedCount = 20
	var queries []world.CopyQuery
	for _, content := range contents[:min(len(contents), searchedCount)] {
		queries = append(queries, world.CopyQuery{Content: content, Keyspace: world.OldVersion, Servers: listIDs(d.servers)})
	}
	held, err := d.readHoldings(queries)
	return held.getCopiesPerID(d.system.listKeyspaces()), err
}

// countRenewed returns, for each query, the copies that outlast all those of previous.
func (h holdings) countRenewed(previous holdings) []int {
	counts := make([]int, len(h.queries))
	for index := range counts {
		var latest time.Time
		for _, held := range previous.copies[index] {
			if held.Expiry.After(latest) {
				latest = held.Expiry
			}
		}
		for _, held := range h.copies[index] {
			if held.Expiry.After(latest) {
				counts[index]++
			}
		}
	}
	return counts
}

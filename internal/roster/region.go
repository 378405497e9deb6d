package roster

import (
	"iter"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// Region is a node of the trie that splits a keyspace for as long as both
// halves have keyspace.ReplicaCount members. Only leaves are handed out, and
// they are valid until the next entry is applied.
type Region struct {
	prefix      keyspace.Prefix
	memberCount int
	// children is nil in a leaf, and servers is nil in any other node.
	children *[2]Region
	servers  []*Server
	// viewEpoch is that of the current view of a leaf.
	viewEpoch view.Epoch
	// isDirty means that a server under prefix changed in the epoch being applied.
	isDirty bool
}

// GetMemberCount returns the number of listed servers in the region.
func (r *Region) GetMemberCount() int { return r.memberCount }

// GetServers returns the members and suspects in ascending order of position.
func (r *Region) GetServers() []*Server { return r.servers }

func (r *Region) getChild(position *keyspace.Position) *Region {
	if r.children == nil {
		return nil
	}
	return &r.children[position.Bit(r.prefix.Len())]
}

func (r *Region) visitLeaves(visit func(*Region) bool) bool {
	if r.children == nil {
		return visit(r)
	}
	return r.children[0].visitLeaves(visit) && r.children[1].visitLeaves(visit)
}

func (r *Region) getLeaves() iter.Seq[*Region] {
	return func(yield func(*Region) bool) { r.visitLeaves(yield) }
}

func countMembers(servers []*Server) int {
	count := 0
	for _, server := range servers {
		if server.IsMember() {
			count++
		}
	}
	return count
}

// newRegion builds the subtree of the ordered servers under prefix.
func newRegion(prefix keyspace.Prefix, servers []*Server) *Region {
	r := &Region{prefix: prefix, memberCount: countMembers(servers), servers: slices.Clip(servers)}
	if r.memberCount < 2*keyspace.ReplicaCount {
		return r
	}
	middle := sort.Search(len(servers), func(i int) bool { return servers[i].position.Bit(prefix.Len()) == 1 })
	if lowCount := countMembers(servers[:middle]); min(lowCount, r.memberCount-lowCount) >= keyspace.ReplicaCount {
		r.children = &[2]Region{*newRegion(prefix.Child(0), servers[:middle]), *newRegion(prefix.Child(1), servers[middle:])}
		r.servers = nil
	}
	return r
}

// buildRegion builds the subtree of the members and suspects among servers,
// which are distinct and under prefix. It takes over the slice.
func buildRegion(prefix keyspace.Prefix, servers []*Server) *Region {
	servers = slices.DeleteFunc(servers, func(server *Server) bool { return server.getStatus() == status{} })
	slices.SortFunc(servers, comparePositions)
	return newRegion(prefix, servers)
}

// publishViews starts a view in each region that changed in epoch.
func (m *Membership) publishViews(epoch view.Epoch) {
	for server := range m.touched {
		if m.byChange.addServer(server, epoch); !server.hasChangedIn(epoch) {
			continue
		}
		previous, difference := server.getStatusAt(epoch-1), 0
		if server.IsMember() {
			difference++
		}
		if previous.isMember {
			difference--
		}
		for r := m.root; r != nil; r = r.getChild(&server.position) {
			r.isDirty = true
			r.memberCount += difference
			if r.children == nil && previous == (status{}) {
				r.servers = append(r.servers, server)
			}
		}
	}
	m.touched = nil
	m.rebuildDirty(m.root, epoch)
}

func (m *Membership) rebuildDirty(r *Region, epoch view.Epoch) {
	if !r.isDirty {
		return
	}
	r.isDirty = false
	if r.children != nil && min(r.children[0].memberCount, r.children[1].memberCount) >= keyspace.ReplicaCount {
		m.rebuildDirty(&r.children[0], epoch)
		m.rebuildDirty(&r.children[1], epoch)
		return
	}
	var previous view.Epoch
	var servers []*Server
	for leaf := range r.getLeaves() {
		servers = append(servers, leaf.servers...)
		replaced := m.getLastSpan(leaf.prefix)
		replaced.end, previous = epoch, max(previous, replaced.first)
	}
	*r = *buildRegion(r.prefix, servers)
	for leaf := range r.getLeaves() {
		leaf.viewEpoch = epoch
		leaf.updateListingPrefixes()
		m.spans[leaf.prefix] = append(m.spans[leaf.prefix], span{first: epoch, previous: previous})
	}
}

// GetRegions yields the regions in ascending order of position.
func (m *Membership) GetRegions() iter.Seq[*Region] { return m.root.getLeaves() }

// FindRegion returns the region that contains position.
func (m *Membership) FindRegion(position keyspace.Position) *Region {
	r := m.root
	for r.children != nil {
		r = r.getChild(&position)
	}
	return r
}

// findSubtree returns the node whose leaves are the regions that overlap prefix.
func (m *Membership) findSubtree(prefix keyspace.Prefix) *Region {
	subtree, first := m.root, prefix.First()
	for subtree.children != nil && subtree.prefix.Len() < prefix.Len() {
		subtree = subtree.getChild(&first)
	}
	return subtree
}

// SampleMembers returns up to maxCount distinct, uniformly random members of the
// regions that overlap prefix.
func (m *Membership) SampleMembers(random *rand.Rand, prefix keyspace.Prefix, maxCount int) []identity.Endpoint {
	subtree := m.findSubtree(prefix)
	var sample []identity.Endpoint
	for len(sample) < min(maxCount, subtree.memberCount) {
		r := subtree
		for r.children != nil {
			if low := &r.children[0]; random.IntN(r.memberCount) < low.memberCount {
				r = low
			} else {
				r = &r.children[1]
			}
		}
		if server := r.servers[random.IntN(len(r.servers))]; server.IsMember() && !slices.Contains(sample, server.endpoint) {
			sample = append(sample, server.endpoint)
		}
	}
	return sample
}

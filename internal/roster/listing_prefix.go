package roster

import (
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// prefixLengthsExtension is the codec.Extension of snapshots that has the prefixLengths.
const prefixLengthsExtension = 48

// GetListingPrefix returns the widest region of the views that have listed the server since its
// last reported one. A cut-off server uses one of them, however the regions have changed since.
func (s *Server) GetListingPrefix() keyspace.Prefix {
	return keyspace.NewPrefix(s.position, int(s.getLastChange().minPrefixLength))
}

// MayShareView reports whether the server and other may both be using a view that lists both.
func (s *Server) MayShareView(other *Server) bool {
	return s.GetListingPrefix().Contains(other.position) && other.GetListingPrefix().Contains(s.position)
}

// getSuspectPrefix returns the widest listing prefix that the server has now, or has had as a suspect.
func (s *Server) getSuspectPrefix() keyspace.Prefix {
	length := s.getLastChange().minPrefixLength
	for _, change := range s.changes {
		if change.status.isSuspect {
			length = min(length, change.minPrefixLength)
		}
	}
	return keyspace.NewPrefix(s.position, int(length))
}

// mayHaveSharedViewAsSuspect is MayShareView, but also true for suspects that have returned since.
func (s *Server) mayHaveSharedViewAsSuspect(other *Server) bool {
	return s.getSuspectPrefix().Contains(other.position) && other.getSuspectPrefix().Contains(s.position)
}

// ListRegions returns the present regions that overlap prefix.
func (m *Membership) ListRegions(prefix keyspace.Prefix) []*Region {
	return slices.Collect(m.findSubtree(prefix).getLeaves())
}

// updateListingPrefixes counts the new view of a leaf in the minPrefixLength of its members.
func (r *Region) updateListingPrefixes() {
	length := uint8(r.prefix.Len())
	for _, server := range r.servers {
		if last := server.getLastChange(); server.IsMember() && (length < last.minPrefixLength || !server.WasListedBy(r.viewEpoch-1)) {
			last.minPrefixLength = length
		}
	}
}

// estimatePrefixLength replaces a minPrefixLength that a snapshot lacks. It is that of the widest
// unpruned view of the server's position, and allows for one pruned split of the region.
func (m *Membership) estimatePrefixLength(server *Server) uint8 {
	if len(server.changes) > 0 && server.changes[0].status.isSuspect { // every view that listed it is pruned
		return 0
	}
	maxLength := m.getParentPrefix(server).Len()
	for length := range maxLength {
		if len(m.spans[keyspace.NewPrefix(server.position, length)]) > 0 {
			return uint8(length)
		}
	}
	return uint8(maxLength)
}

// prefixLengths has the minPrefixLength of each status change, in the order of a snapshot.
type prefixLengths []uint8

func (lengths *prefixLengths) Code(c *codec.Codec) { codec.Bytes(c, (*[]byte)(lengths), unbounded) }

// codePrefixLengths must follow codeSpans. It omits the extension if estimatePrefixLength is exact: all lengths are 0, in single regions.
func (r *Roster) codePrefixLengths(c *codec.Codec) {
	var lengths prefixLengths
	var present *prefixLengths
	hasSeveralRegions := slices.ContainsFunc(r.memberships[:], func(m *Membership) bool { return m.root.children != nil })
	for change := range r.getStatusChanges() {
		if lengths = append(lengths, change.minPrefixLength); c.IsEncoding() && (hasSeveralRegions || change.minPrefixLength != 0) {
			present = &lengths
		}
	}
	switch codec.Extension(c, prefixLengthsExtension, &present); {
	case !c.IsDecoding():
	case present == nil:
		r.estimatePrefixLengths()
	case len(*present) != len(lengths):
		c.Fail("the snapshot has %d prefix lengths for %d status changes", len(*present), len(lengths))
	default:
		remaining := *present
		for change := range r.getStatusChanges() {
			change.minPrefixLength, remaining = remaining[0], remaining[1:]
		}
	}
}

func (r *Roster) estimatePrefixLengths() {
	for _, m := range r.memberships {
		for server := range m.GetHistoricServers() {
			length := m.estimatePrefixLength(server)
			for i := range server.changes {
				server.changes[i].minPrefixLength = length
			}
		}
	}
}

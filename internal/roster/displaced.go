package roster

import (
	"cmp"
	"slices"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/view"
)

// Displaced is a member that may have been a replica of Keys before some view, and was none in it.
type Displaced struct {
	Server *Server
	Keys   keyspace.Set
}

// ListDisplaced returns the members for which removed replicas of past, a view in force through
// lastEpoch, may have stood. It considers only the keys that have lost more replicas than a reader may omit.
func (m *Membership) ListDisplaced(past *view.View, horizon, lastEpoch view.Epoch) (displaced []Displaced) {
	var removed []*view.Member
	for i := range past.Members {
		if member := &past.Members[i]; !m.FindServer(member.Endpoint.ID).IsListedWith(member.Incarnation) {
			removed = append(removed, member)
		}
	}
	if len(removed) < quorum.MinHolderCount {
		return nil
	}
	removedKeys := make([]keyspace.Set, len(removed))
	for i, member := range removed {
		removedKeys[i] = past.GetKeys(member)
	}
	keys := keyspace.SelectAtLeast(quorum.MinHolderCount, removedKeys)
	firstEpoch := max(horizon, m.findFirstUncopiedEpoch(past, keys, lastEpoch))
	if keys.IsEmpty() || firstEpoch >= past.Epoch {
		return nil
	}
	// Every view since firstEpoch has listed the servers at stablePositions, so each had at most its keys among those.
	var stablePositions []keyspace.Position
	var candidates []*Server
	for server := range m.byPosition.scan(m.findWidestPrefix(past, firstEpoch)) {
		if server.wasMemberThroughout(firstEpoch, past.Epoch) {
			stablePositions = append(stablePositions, server.position)
		}
		if server.IsMember() && server.findFirstListing() < past.Epoch {
			candidates = append(candidates, server)
		}
	}
	for _, server := range candidates {
		formerKeys := keyspace.NewReplicaKeys(server.position, stablePositions).Intersect(keys)
		if member := past.FindMember(server.endpoint.ID); member != nil {
			formerKeys = formerKeys.Subtract(past.GetKeys(member))
		}
		if !formerKeys.IsEmpty() {
			displaced = append(displaced, Displaced{server, formerKeys})
		}
	}
	return displaced
}

// findFirstUncopiedEpoch returns the latest epoch such that each of keys has a replica in past that is
// still listed, and whose disk was first listed no earlier. That replica is complete only once it has
// copied, or a reader has read, all earlier records. The result is 0 if some key has no listed replica.
func (m *Membership) findFirstUncopiedEpoch(past *view.View, keys keyspace.Set, lastEpoch view.Epoch) view.Epoch {
	var survivors []*Server
	for i := range past.Members {
		if server := m.FindServer(past.Members[i].Endpoint.ID); server.IsMember() && server.joinEpoch <= lastEpoch {
			survivors = append(survivors, server)
		}
	}
	slices.SortFunc(survivors, func(a, b *Server) int { return cmp.Compare(b.findFirstListing(), a.findFirstListing()) })
	for _, server := range survivors {
		if keys = keys.Subtract(past.GetKeys(past.FindMember(server.endpoint.ID))); keys.IsEmpty() {
			return server.findFirstListing()
		}
	}
	return 0
}

// findWidestPrefix returns the shortest prefix of the views that contained the region of past from firstEpoch until past.
func (m *Membership) findWidestPrefix(past *view.View, firstEpoch view.Epoch) keyspace.Prefix {
	for length := range past.Prefix.Len() {
		prefix := keyspace.NewPrefix(past.Prefix.First(), length)
		if slices.ContainsFunc(m.spans[prefix], func(s span) bool { return s.first < past.Epoch && s.end > firstEpoch }) {
			return prefix
		}
	}
	return past.Prefix
}

// findFirstListing returns the first unpruned epoch that listed the present incarnation of a member.
func (s *Server) findFirstListing() view.Epoch {
	return s.changes[slices.IndexFunc(s.changes, func(change statusChange) bool {
		return change.status.isMember && change.status.incarnation == s.GetIncarnation()
	})].epoch
}

func (s *Server) wasMemberThroughout(first, last view.Epoch) bool {
	return s.getStatusAt(first).isMember && !slices.ContainsFunc(s.changes, func(change statusChange) bool {
		return first < change.epoch && change.epoch <= last && !change.status.isMember
	})
}

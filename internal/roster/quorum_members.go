package roster

import (
	"maps"
	"slices"

	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/view"
)

// quorumMembers is the servers of a keyspace that were suspects in a listing quorum within the horizon.
// Repair passes the renewals that they take to all servers of their side, in any region, and
// coordinators cannot tell which suspects share a side.
type quorumMembers struct {
	servers []*Server
	// holdsAllSuspects means that a quorum is still cut off, that two have disjoint regions, or that fewer
	// than 3 of servers are known to have returned with their disks. servers may then be incomplete.
	holdsAllSuspects bool
}

func (r *Roster) findQuorumMembers(m *Membership, horizon view.Epoch, reports Reports) (members quorumMembers) {
	returnCount := 0
	for _, server := range slices.SortedFunc(maps.Keys(m.byChange.suspected), comparePositions) {
		isUncleared := slices.ContainsFunc(server.listSuspicions(horizon), func(s suspicion) bool { return !s.isCleared })
		if !isUncleared || !r.hadListingQuorum(m, server, horizon, reports) {
			continue
		}
		members.servers = append(members.servers, server)
		if server.IsReturnedSuspect() && server.changes[0].status.isMember { // otherwise its former incarnation is pruned
			returnCount++
		}
		if !server.getSuspectPrefix().Overlaps(members.servers[0].getSuspectPrefix()) || r.hadListingQuorum(m, server, r.epoch, reports) {
			members.holdsAllSuspects = true
			return members
		}
	}
	members.holdsAllSuspects = len(members.servers) > 0 && returnCount < quorum.MinHolderCount
	return members
}

// mayHaveRepaired reports whether suspect may have records that the members took. It omits a
// returned quorum of the suspect's own views, which hadListingQuorum judges by its reports.
func (q quorumMembers) mayHaveRepaired(suspect *Server) bool {
	return q.holdsAllSuspects || slices.ContainsFunc(q.servers, func(other *Server) bool { return !suspect.mayHaveSharedViewAsSuspect(other) })
}

package roster

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/view"
)

// changeIndex finds servers by what has happened to them. At 30% churn an hour the history has 16 times
// as many servers as the keyspace, and a scan of it would stall the coordinator's loop.
// It is derived from the servers, so snapshots omit it.
type changeIndex struct {
	// changes has every status change that ends an unpruned one, in ascending order of epoch.
	changes []indexedChange
	// prunable has the servers that the next prune may affect although none of their changes ends.
	prunable map[*Server]struct{}
	// suspected has the servers that have been suspects, until they are forgotten.
	suspected map[*Server]struct{}
}

type indexedChange struct {
	epoch  view.Epoch
	server *Server
}

func newChangeIndex() changeIndex {
	return changeIndex{prunable: map[*Server]struct{}{}, suspected: map[*Server]struct{}{}}
}

// addServer indexes the changes of server from firstEpoch on. It must follow every update of server.
func (index *changeIndex) addServer(server *Server, firstEpoch view.Epoch) {
	for i := len(server.changes) - 1; i >= 0 && server.changes[i].epoch >= firstEpoch; i-- {
		if i > 0 {
			index.changes = append(index.changes, indexedChange{server.changes[i].epoch, server})
		}
		if server.changes[i].status.isSuspect {
			index.suspected[server] = struct{}{}
		}
	}
	if len(server.disks) > 1 || server.isForgettable() {
		index.prunable[server] = struct{}{}
	}
}

// sortChanges follows calls of addServer that were not in the order of epochs.
func (index *changeIndex) sortChanges() {
	slices.SortFunc(index.changes, func(a, b indexedChange) int { return cmp.Compare(a.epoch, b.epoch) })
}

// countChangesUntil returns the number of changes in epoch or before.
func (index *changeIndex) countChangesUntil(epoch view.Epoch) int {
	return sort.Search(len(index.changes), func(i int) bool { return index.changes[i].epoch > epoch })
}

// takePrunable returns every server that pruning to floor can affect. Some are repeated.
func (index *changeIndex) takePrunable(floor view.Epoch) []*Server {
	servers, count := slices.Collect(maps.Keys(index.prunable)), index.countChangesUntil(floor)
	for _, change := range index.changes[:count] {
		servers = append(servers, change.server)
	}
	index.changes, index.prunable = slices.Delete(index.changes, 0, count), map[*Server]struct{}{}
	return servers
}

// ListRecentServers returns, in ascending order of position, the members, the servers with an expiry,
// those whose status has changed in firstEpoch or later, and those of ids that the history has.
func (m *Membership) ListRecentServers(firstEpoch view.Epoch, ids []identity.PeerID) (servers []*Server) {
	for region := range m.GetRegions() {
		servers = append(servers, region.servers...)
	}
	servers = slices.AppendSeq(servers, maps.Keys(m.expired))
	for _, change := range m.byChange.changes[m.byChange.countChangesUntil(max(firstEpoch, 1)-1):] {
		if !change.server.IsMember() {
			servers = append(servers, change.server)
		}
	}
	for _, id := range ids {
		if server := m.byID[id]; server != nil {
			servers = append(servers, server)
		}
	}
	slices.SortFunc(servers, comparePositions)
	return slices.Compact(servers)
}

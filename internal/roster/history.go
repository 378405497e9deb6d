package roster

import (
	"slices"
	"sort"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

const (
	// minWideScanCount is about twice the servers that a region has within the horizon.
	minWideScanCount = 1024
	// maxWideViewCount limits Membership.wideViews to about 2 MB.
	maxWideViewCount = 4096
)

// span is the epochs in which one view was in force.
type span struct {
	first view.Epoch
	// end is the first epoch of its successors, or 0 if it is in force now.
	end view.Epoch
	// previous is view.View.PreviousEpoch.
	previous view.Epoch
}

func (m *Membership) getLastSpan(prefix keyspace.Prefix) *span {
	spans := m.spans[prefix]
	return &spans[len(spans)-1]
}

// GetViewID names the current view of the region that contains position.
func (m *Membership) GetViewID(position keyspace.Position) view.ID {
	r := m.FindRegion(position)
	return view.ID{Keyspace: m.version, Prefix: r.prefix, Epoch: r.viewEpoch}
}

// FindView returns the view that contained position in an applied epoch,
// without a certificate. It returns nil if that view has been pruned.
func (m *Membership) FindView(position keyspace.Position, epoch view.Epoch) *view.View {
	if prefix, s, exists := m.findSpan(position, epoch); exists {
		return m.buildView(prefix, s)
	}
	return nil
}

// FindViewEnd returns the first epoch of the successors of that view, or 0 if it has none.
func (m *Membership) FindViewEnd(position keyspace.Position, epoch view.Epoch) view.Epoch {
	_, s, _ := m.findSpan(position, epoch)
	return s.end
}

func (m *Membership) findSpan(position keyspace.Position, epoch view.Epoch) (keyspace.Prefix, span, bool) {
	for length := range keyspace.BitCount {
		prefix := keyspace.NewPrefix(position, length)
		spans := m.spans[prefix]
		i := sort.Search(len(spans), func(i int) bool { return spans[i].first > epoch }) - 1
		if i >= 0 && (spans[i].end == 0 || epoch < spans[i].end) {
			return prefix, spans[i], true
		}
	}
	return keyspace.Prefix{}, span{}, false
}

func (m *Membership) buildView(prefix keyspace.Prefix, s span) *view.View {
	v := &view.View{ID: view.ID{Keyspace: m.version, Prefix: prefix, Epoch: s.first}, PreviousEpoch: s.previous}
	for _, server := range m.listViewServers(v.ID, s.end != 0) {
		if past := server.getStatusAt(s.first); past.isMember {
			v.Members = append(v.Members, view.NewMember(identity.Endpoint{ID: server.endpoint.ID, Address: past.address}, past.incarnation))
		} else {
			v.Suspects = append(v.Suspects, server.endpoint.ID)
		}
	}
	return v
}

// listViewServers returns the members and suspects of a view.
func (m *Membership) listViewServers(id view.ID, hasEnded bool) []*Server {
	servers, isCached := m.wideViews[id]
	if isCached {
		return servers
	}
	scannedCount := 0
	for server := range m.byPosition.scan(id.Prefix) {
		if scannedCount++; server.getStatusAt(id.Epoch) != (status{}) {
			servers = append(servers, server)
		}
	}
	if hasEnded && scannedCount >= minWideScanCount {
		if m.wideViews == nil || len(m.wideViews) >= maxWideViewCount {
			m.wideViews = map[view.ID][]*Server{}
		}
		m.wideViews[id] = servers
	}
	return servers
}

// prune forgets the views and statuses that ended at or before floor.
func (m *Membership) prune(floor view.Epoch) {
	m.wideViews = nil
	for prefix, spans := range m.spans {
		m.spans[prefix] = slices.DeleteFunc(spans, func(s span) bool { return s.end != 0 && s.end <= floor })
		if len(m.spans[prefix]) == 0 {
			delete(m.spans, prefix)
		}
	}
	for _, server := range m.byChange.takePrunable(floor) {
		if server.prune(floor) && m.byNumber[server.number] == server {
			delete(m.byID, server.endpoint.ID)
			delete(m.byNumber, server.number)
			delete(m.byChange.suspected, server)
			m.byPosition.remove(server)
		}
	}
}

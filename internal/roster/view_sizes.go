package roster

import (
	"iter"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// viewSizesExtension is even and precedes configurationExtension in entries and snapshots, so earlier
// releases skip it. No view depends on it: only a leader reads the sizes, to renew holds.
const viewSizesExtension = 50

// viewReport names a member that has reported the view of the entry's Base.
type viewReport struct {
	keyspace keyspace.Version
	number   uint64
}

func (report *viewReport) Code(c *codec.Codec) {
	report.keyspace.Code(c)
	codec.Uint(c, &report.number)
}

type viewReports []viewReport

func (list *viewReports) Code(c *codec.Codec) { codec.Slice(c, (*[]viewReport)(list), unbounded) }

// getViewSize returns the number of replicas of a key in the current views.
func (m *Membership) getViewSize() uint8 {
	return uint8(min(m.GetMemberCount(), keyspace.ReplicaCount))
}

func (s *Server) getLastChange() *statusChange { return &s.changes[len(s.changes)-1] }

// AddViewReports adds to entry the members whose minViewSize rises, because getViewEpoch shows
// that they have their region's current view. entry must have all its joins.
func (r *Roster) AddViewReports(entry *Entry, getViewEpoch func(*Server) view.Epoch) {
	var reports viewReports
	for _, m := range r.memberships {
		for region := range m.GetRegions() {
			for _, server := range region.servers {
				if server.IsMember() && server.getLastChange().minViewSize < m.getViewSize() && getViewEpoch(server) == region.viewEpoch {
					reports = append(reports, viewReport{m.version, server.number})
				}
			}
		}
	}
	if len(reports) > 0 || slices.ContainsFunc(entry.Changes, func(changes Changes) bool { return len(changes.Joins) > 0 }) {
		entry.viewReports = &reports
	}
}

// updateViewSizes follows publishViews. It raises the minViewSize of the members that
// can have no earlier view than that of entry.Base, whose size was baseViewSize.
func (m *Membership) updateViewSizes(entry *Entry, baseViewSize uint8) {
	if entry.viewReports != nil {
		for _, report := range *entry.viewReports {
			if server := m.byNumber[report.number]; report.keyspace == m.version && server.IsMember() {
				server.getLastChange().minViewSize = baseViewSize
			}
		}
		for _, changes := range entry.Changes {
			for _, join := range changes.Joins {
				if server := m.byID[join.Endpoint.ID]; server.IsMember() && !server.WasListedBy(entry.Base) {
					server.getLastChange().minViewSize = m.getViewSize()
				}
			}
		}
	}
	for _, server := range m.root.servers { // which is empty unless the keyspace is one region
		if change := server.getLastChange(); server.IsMember() {
			change.minViewSize = min(change.minViewSize, m.getViewSize())
		}
	}
}

func (r *Roster) getStatusChanges() iter.Seq[*statusChange] {
	return func(yield func(*statusChange) bool) {
		for _, m := range r.memberships {
			for server := range m.GetHistoricServers() {
				for i := range server.changes {
					if !yield(&server.changes[i]) {
						return
					}
				}
			}
		}
	}
}

// viewSizes has the minViewSize of each status change, in the order of a snapshot.
type viewSizes []byte

func (sizes *viewSizes) Code(c *codec.Codec) { codec.Bytes(c, (*[]byte)(sizes), unbounded) }

func (r *Roster) codeViewSizes(c *codec.Codec) {
	var sizes viewSizes
	var present *viewSizes
	for change := range r.getStatusChanges() {
		if sizes = append(sizes, change.minViewSize); change.minViewSize != 0 {
			present = &sizes
		}
	}
	if codec.Extension(c, viewSizesExtension, &present); present == nil || !c.IsDecoding() {
		return
	}
	remaining := *present
	if len(remaining) != len(sizes) {
		c.Fail("the snapshot has %d view sizes for %d status changes", len(remaining), len(sizes))
		return
	}
	for change := range r.getStatusChanges() {
		change.minViewSize, remaining = remaining[0], remaining[1:]
	}
}

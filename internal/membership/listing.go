package membership

import (
	"time"

	"github.com/wayfern/wayfern/internal/view"
)

// findNewestView returns the newest known view of the server's region, or nil. Unlike
// GetView, it includes those that the server has not adopted because its disk is unchecked.
func (m *Member) findNewestView() *view.View {
	if cached := m.config.Directory.FindView(m.config.Keyspace, m.position); cached != nil && (m.state.view == nil || cached.Epoch > m.state.view.Epoch) {
		return cached
	}
	return m.state.view
}

// GetNewestView returns the view that MayBeListed judges, or nil.
func (m *Member) GetNewestView() *view.View { return m.findNewestView() }

// IsValidated reports whether the coordinators have accepted the disk since the start of this process.
func (m *Member) IsValidated() bool { return m.isValidated }

// IsListedInNewestView reports whether the server has been listed, and knows of no removal since.
func (m *Member) IsListedInNewestView() bool {
	return !m.hasLeft && !m.keys.IsEmpty() && m.isListedIn(m.findNewestView())
}

// MayBeListed is IsListedInNewestView, unless the coordinators have refused to renew an expired lease.
func (m *Member) MayBeListed() bool {
	return m.IsListedInNewestView() && (m.IsLeased() || !m.renewal.isRefused)
}

// IsUnvalidatedAfterRestart reports whether the disk is that of a former member, and the
// coordinators have not accepted it yet. The saved state does not show whether its handoff was complete.
func (m *Member) IsUnvalidatedAfterRestart() bool {
	return !m.isValidated && !m.hasLeft && m.state.view != nil
}

// IsUnvalidatedAfterLeave reports whether the disk is that of a member that asked for its
// removal, and the coordinators have not accepted it since. Its saved view still lists it.
func (m *Member) IsUnvalidatedAfterLeave() bool { return !m.isValidated && m.state.hasStoppedCleanly }

// IsGrantedWithin reports whether the server holds a lease whose grant arrived less than maxAge ago.
func (m *Member) IsGrantedWithin(maxAge time.Duration) bool {
	return m.IsLeased() && m.config.Host.Uptime()-m.renewal.successTime < maxAge
}

// IsWithinWriteGrace reports whether this process has held a lease within the last WriteGrace.
func (m *Member) IsWithinWriteGrace() bool { return m.config.Host.Uptime() < m.leaseEnd+m.writeGrace }

// SaveView runs done once the present view is durable, or its save has failed.
func (m *Member) SaveView(done func()) {
	if m.state.view == m.savedView {
		done()
		return
	}
	m.saveView(func(error) { done() }) // the next renewal reports the error
}

// saveView saves the whole state, and notes that its view is durable.
func (m *Member) saveView(done func(error)) {
	v := m.state.view
	m.saver.Save(func(err error) {
		if err == nil {
			m.savedView = v
		}
		done(err)
	})
}

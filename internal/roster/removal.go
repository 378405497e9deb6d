package roster

import (
	"iter"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// GetHistoricServers yields every server that was listed within the horizon, in ascending order of position.
func (m *Membership) GetHistoricServers() iter.Seq[*Server] {
	return m.byPosition.scan(keyspace.Prefix{})
}

// GetRemovalEpoch returns when the server ceased to be a member, or 0 if it is one. It is 0 for nil.
func (s *Server) GetRemovalEpoch() (epoch view.Epoch) {
	if s == nil {
		return 0
	}
	for i := len(s.changes) - 1; i >= 0 && !s.changes[i].status.isMember; i-- {
		epoch = s.changes[i].epoch
	}
	return epoch
}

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

// GetHistoricServersIn is GetHistoricServers for one region.
func (m *Membership) GetHistoricServersIn(region *Region) iter.Seq[*Server] {
	return m.byPosition.scan(region.prefix)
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

// HasExpiry reports whether the server is a suspect or can become one. It is false for nil.
func (s *Server) HasExpiry() bool { return s != nil && s.expiryEpoch != 0 }

// GetFirstStatusEpoch returns the start of the server's unpruned history.
func (s *Server) GetFirstStatusEpoch() view.Epoch { return s.changes[0].epoch }

// WasListedBy reports whether the server's unpruned history begins in epoch or before.
func (s *Server) WasListedBy(epoch view.Epoch) bool {
	return len(s.changes) > 0 && s.changes[0].epoch <= epoch
}

// ListFormerRegions returns the present regions that overlap the one from which server was removed.
func (m *Membership) ListFormerRegions(server *Server) []*Region {
	lastEpoch := server.GetRemovalEpoch() - 1
	return m.ListRegions(m.FindWidestRegion(server, lastEpoch, lastEpoch))
}

// ListFormerNeighbors returns the members of ListFormerRegions that were listed by the removal of server.
func (m *Membership) ListFormerNeighbors(server *Server) (neighbors []*Server) {
	removalEpoch := server.GetRemovalEpoch()
	for _, region := range m.ListFormerRegions(server) {
		for _, other := range region.servers {
			if other.IsMember() && other.WasListedBy(removalEpoch) {
				neighbors = append(neighbors, other)
			}
		}
	}
	return neighbors
}

func (s *Server) getLastListing() status {
	if s.IsMember() {
		return s.getStatus()
	}
	return s.getStatusAt(s.GetRemovalEpoch() - 1)
}

// FindReplacedDisk returns when the incarnation before the server's last listed one ceased to be listed,
// or 0 if that was not after epoch.
func (s *Server) FindReplacedDisk(epoch view.Epoch) view.Epoch {
	for i := len(s.changes) - 1; i > 0 && s.joinEpoch > epoch && s.changes[i].epoch > epoch; i-- {
		if previous := s.changes[i-1].status; previous.isMember && previous.incarnation != s.getLastListing().incarnation {
			return s.changes[i].epoch
		}
	}
	return 0
}

// FindWidestRegion returns the shortest prefix of the views from first to last that listed server.
func (m *Membership) FindWidestRegion(server *Server, first, last view.Epoch) keyspace.Prefix {
	widest := m.FindRegion(server.position).prefix
	for {
		prefix, s, exists := m.findSpan(server.position, last)
		if exists && server.getStatusAt(s.first).isMember && prefix.Len() < widest.Len() {
			widest = prefix
		}
		if !exists || s.first <= first {
			return widest
		}
		last = s.first - 1
	}
}

// IsReturnedSuspect reports whether the server is a member that was a suspect before its present
// listing, with the same disk. It becomes false once that time has been pruned.
func (s *Server) IsReturnedSuspect() bool {
	i := len(s.changes) - 1
	for i >= 0 && s.changes[i].status.isMember && s.changes[i].status.incarnation == s.GetIncarnation() {
		i--
	}
	if !s.IsMember() || i < 0 || !s.changes[i].status.isSuspect {
		return false
	}
	for i >= 0 && !s.changes[i].status.isMember {
		i--
	}
	return i < 0 || s.changes[i].status.incarnation == s.GetIncarnation()
}

package roster

import (
	"net/netip"
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// Server is the history of one peer id in one keyspace. Past views are derived
// from these histories, so a change costs one status and no copy of a view.
type Server struct {
	// endpoint has the latest known address.
	endpoint identity.Endpoint
	position keyspace.Position
	number   uint64
	// joinEpoch is when the latest incarnation was last added to the list.
	joinEpoch view.Epoch
	// expiryEpoch is when the lease expired, for as long as the server is a
	// suspect or can become one. Otherwise it is 0.
	expiryEpoch view.Epoch
	isWaived    bool
	disks       []disk
	// changes is in ascending order of epoch.
	changes []statusChange
}

// status is how a server appears in a view. The zero value is not at all.
type status struct {
	isMember  bool
	isSuspect bool
	// address and incarnation are zero unless isMember is set.
	address     netip.AddrPort
	incarnation uint64
}

type statusChange struct {
	epoch  view.Epoch
	status status
	// reportState and minPrefixLength are updated until the next change, which starts with a copy.
	reportState
	// minPrefixLength is the length of GetListingPrefix.
	minPrefixLength uint8
}

// disk is the highest counter that an incarnation has reported.
type disk struct{ incarnation, counter uint64 }

func comparePositions(a, b *Server) int { return a.position.Compare(b.position) }

func (s *Server) getStatus() status {
	if len(s.changes) == 0 {
		return status{}
	}
	return s.changes[len(s.changes)-1].status
}

func (s *Server) getLastChange() *statusChange { return &s.changes[len(s.changes)-1] }

func (s *Server) getStatusAt(epoch view.Epoch) status {
	for i := len(s.changes) - 1; i >= 0; i-- {
		if s.changes[i].epoch <= epoch {
			return s.changes[i].status
		}
	}
	return status{}
}

// setStatus records only the net change of an epoch.
func (s *Server) setStatus(next status, epoch view.Epoch) {
	if s.hasChangedIn(epoch) {
		s.changes = s.changes[:len(s.changes)-1]
	}
	if s.getStatus() != next {
		change := statusChange{epoch: epoch, status: next}
		if len(s.changes) > 0 {
			change.reportState, change.minPrefixLength = s.getLastChange().reportState, s.getLastChange().minPrefixLength
		}
		s.changes = append(s.changes, change)
	}
}

func (s *Server) hasChangedIn(epoch view.Epoch) bool {
	return len(s.changes) > 0 && s.changes[len(s.changes)-1].epoch == epoch
}

func (s *Server) raiseCounter(incarnation, counter uint64) {
	for i := range s.disks {
		if s.disks[i].incarnation == incarnation {
			s.disks[i].counter = max(s.disks[i].counter, counter)
			return
		}
	}
	s.disks = append(s.disks, disk{incarnation, counter})
}

// prune forgets what ended at or before floor, and reports whether that is everything.
func (s *Server) prune(floor view.Epoch) bool {
	for len(s.changes) > 1 && s.changes[1].epoch <= floor {
		s.changes = s.changes[1:]
	}
	s.disks = slices.DeleteFunc(s.disks, func(d disk) bool {
		return !slices.ContainsFunc(s.changes, func(change statusChange) bool {
			return change.status.isMember && change.status.incarnation == d.incarnation
		})
	})
	return s.isForgettable()
}

func (s *Server) isForgettable() bool {
	return len(s.changes) <= 1 && s.getStatus() == status{} && s.expiryEpoch == 0
}

// GetEndpoint returns the peer id and the latest known address.
func (s *Server) GetEndpoint() identity.Endpoint { return s.endpoint }

// GetPosition returns the node id.
func (s *Server) GetPosition() keyspace.Position { return s.position }

// GetNumber returns the server's short name in entries of its keyspace.
func (s *Server) GetNumber() uint64 { return s.number }

// GetJoinEpoch returns the epoch since which a member's incarnation is listed.
func (s *Server) GetJoinEpoch() view.Epoch { return s.joinEpoch }

// GetIncarnation returns the incarnation of a member.
func (s *Server) GetIncarnation() uint64 { return s.getStatus().incarnation }

// IsMember reports whether the server is listed. It is false for nil.
func (s *Server) IsMember() bool { return s != nil && s.getStatus().isMember }

// IsListedWith reports whether the server is a member with incarnation. It is false for nil.
func (s *Server) IsListedWith(incarnation uint64) bool {
	return s.IsMember() && s.GetIncarnation() == incarnation
}

// IsSuspect reports whether the server is a suspect. It is false for nil.
func (s *Server) IsSuspect() bool { return s != nil && s.getStatus().isSuspect }

// GetCounter returns the highest replicated counter of incarnation. It is 0 for nil.
func (s *Server) GetCounter(incarnation uint64) uint64 {
	if s != nil {
		for _, d := range s.disks {
			if d.incarnation == incarnation {
				return d.counter
			}
		}
	}
	return 0
}

package roster

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// Membership is the servers of one keyspace, now and within the horizon.
type Membership struct {
	version    keyspace.Version
	byID       map[identity.PeerID]*Server
	byNumber   map[uint64]*Server
	byPosition positionIndex
	byChange   changeIndex
	lastNumber uint64

	root *Region
	// spans lists the views that each prefix has had, oldest first.
	spans map[keyspace.Prefix][]span
	// wideViews caches the servers of past views from before the keyspace grew. All
	// joiners of that time ask for the same few, and each would scan all the others.
	wideViews map[view.ID][]*Server
	// smallViews is in ascending order of epoch.
	smallViews []SmallView

	// expired is the servers with an expiryEpoch.
	expired map[*Server]struct{}
	// touched is the servers whose status was set in the epoch being applied.
	touched map[*Server]struct{}

	depletion depletion
}

func newMembership(version keyspace.Version) *Membership {
	return &Membership{
		version:  version,
		byID:     map[identity.PeerID]*Server{},
		byNumber: map[uint64]*Server{},
		byChange: newChangeIndex(),
		root:     &Region{},
		spans:    map[keyspace.Prefix][]span{{}: {{}}},
		expired:  map[*Server]struct{}{},
	}
}

// GetVersion returns the keyspace.
func (m *Membership) GetVersion() keyspace.Version { return m.version }

// FindServer returns the server with id, or nil if it has not been listed
// within the horizon.
func (m *Membership) FindServer(id identity.PeerID) *Server { return m.byID[id] }

// GetMemberCount returns the number of listed servers.
func (m *Membership) GetMemberCount() int { return m.root.memberCount }

// GetFormerMemberCount returns the number of unlisted servers that were listed within the horizon.
func (m *Membership) GetFormerMemberCount() int { return len(m.byID) - m.GetMemberCount() }

// GetSuspectCount returns the number of suspects.
func (m *Membership) GetSuspectCount() int { return len(m.ListSuspects()) }

// ListSuspects returns the suspects in no order.
func (m *Membership) ListSuspects() (suspects []*Server) {
	for server := range m.expired {
		if server.IsSuspect() {
			suspects = append(suspects, server)
		}
	}
	return suspects
}

// GetExpiries returns the servers whose lease expired after epoch and that have
// neither rejoined nor been cleared, in ascending order of position. It knows
// of all those within the expiry window.
func (m *Membership) GetExpiries(epoch view.Epoch) []*Server {
	var servers []*Server
	for server := range m.expired {
		if server.GetRemovalEpoch() > epoch {
			servers = append(servers, server)
		}
	}
	slices.SortFunc(servers, comparePositions)
	return servers
}

func (m *Membership) addServer(server *Server) {
	m.byID[server.endpoint.ID], m.byNumber[server.number] = server, server
	m.byPosition.insert(server)
}

// update sets the status and the expiryEpoch of server.
func (m *Membership) update(server *Server, next status, expiryEpoch, epoch view.Epoch) {
	server.setStatus(next, epoch)
	if m.touched == nil {
		m.touched = map[*Server]struct{}{}
	}
	m.touched[server] = struct{}{}
	if server.expiryEpoch = expiryEpoch; expiryEpoch == 0 {
		delete(m.expired, server)
	} else {
		m.expired[server] = struct{}{}
	}
}

// apply skips a decision that does not fit its server's status.
func (m *Membership) apply(changes *Changes, epoch view.Epoch) {
	for _, counter := range changes.Counters {
		if server := m.byNumber[counter.Number]; server.IsMember() {
			incarnation := server.GetIncarnation()
			server.raiseCounter(incarnation, server.GetCounter(incarnation)+counter.Increment)
		}
	}
	for _, id := range changes.Departures {
		if server := m.byID[id]; server.IsMember() {
			m.update(server, status{}, 0, epoch)
		}
	}
	for _, id := range changes.Expiries {
		if server := m.byID[id]; server.IsMember() {
			m.update(server, status{}, epoch, epoch)
		}
	}
	for _, id := range changes.Suspects {
		if server := m.byID[id]; server != nil && server.expiryEpoch != 0 {
			m.update(server, status{isSuspect: true}, server.expiryEpoch, epoch)
		}
	}
	for i := range changes.Joins {
		m.applyJoin(&changes.Joins[i], epoch)
	}
}

func (m *Membership) applyJoin(join *Join, epoch view.Epoch) {
	server := m.byID[join.Endpoint.ID]
	if server == nil {
		m.lastNumber++
		server = &Server{endpoint: join.Endpoint, position: join.Endpoint.ID.Position(), number: m.lastNumber}
		m.addServer(server)
	}
	if !server.IsListedWith(join.Incarnation) {
		server.joinEpoch = epoch
	}
	server.endpoint, server.isWaived = join.Endpoint, false
	server.raiseCounter(join.Incarnation, join.Counter)
	m.update(server, status{isMember: true, address: join.Endpoint.Address, incarnation: join.Incarnation}, 0, epoch)
}

func (m *Membership) declareCrashed(prefix keyspace.Prefix, epoch view.Epoch) {
	for server := range m.expired {
		if prefix.Contains(server.position) {
			m.update(server, status{}, 0, epoch)
		}
	}
}

// ageExpiries clears the suspects that RenewHolds has not renewed for the write grace, and
// forgets other expiries after the expiry window.
func (m *Membership) ageExpiries(parameters *config.Parameters, epoch view.Epoch) {
	for server := range m.expired {
		duration := GetExpiryWindow(parameters)
		if server.IsSuspect() {
			duration = max(parameters.WriteGrace, time.Millisecond) // which leaves an epoch for a renewal
		}
		if epoch.Since(server.expiryEpoch) >= duration {
			m.update(server, status{}, 0, epoch)
		}
	}
}

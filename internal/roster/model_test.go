package roster

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/view"
)

func newTestParameters() *config.Parameters {
	return new(config.NewDevelopmentParameters(10 * time.Second))
}

func newTestEndpoint(index int, port uint16) identity.Endpoint {
	endpoint := identity.Endpoint{Address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, 1}), port)}
	binary.BigEndian.PutUint64(endpoint.ID[:], uint64(index))
	return endpoint
}

// model is a naive roster of the base keyspace. It computes all views from
// nothing in every epoch, and keeps them all.
type model struct {
	parameters *config.Parameters
	members    map[identity.PeerID]view.Member
	suspects   map[identity.PeerID]bool
	expiries   map[identity.PeerID]view.Epoch
	epochs     []view.Epoch
	views      [][]view.View
}

func newModel(parameters *config.Parameters) *model {
	return &model{
		parameters: parameters,
		members:    map[identity.PeerID]view.Member{},
		suspects:   map[identity.PeerID]bool{},
		expiries:   map[identity.PeerID]view.Epoch{},
		epochs:     []view.Epoch{0},
		views:      [][]view.View{{{ID: view.ID{Keyspace: keyspace.BaseVersion}}}},
	}
}

func (m *model) forgetExpiry(id identity.PeerID) {
	delete(m.expiries, id)
	delete(m.suspects, id)
}

func (m *model) apply(entry *Entry) {
	changes := entry.Changes[0]
	for _, id := range changes.Departures {
		delete(m.members, id)
	}
	for _, id := range changes.Expiries {
		if _, isMember := m.members[id]; isMember {
			delete(m.members, id)
			m.expiries[id] = entry.Epoch
		}
	}
	for _, id := range changes.Suspects {
		if m.expiries[id] != 0 {
			m.suspects[id] = true
		}
	}
	for _, join := range changes.Joins {
		m.members[join.Endpoint.ID] = view.NewMember(join.Endpoint, join.Incarnation)
		m.forgetExpiry(join.Endpoint.ID)
	}
	for id, epoch := range m.expiries {
		age := entry.Epoch.Since(epoch)
		if age >= m.parameters.WriteGrace || !m.suspects[id] && age >= GetExpiryWindow(m.parameters) ||
			entry.Command != nil && entry.Command.Prefix.Contains(id.Position()) {
			m.forgetExpiry(id)
		}
	}
	views := m.split(keyspace.Prefix{})
	for i := range views {
		v := &views[i]
		v.Epoch = entry.Epoch
		for _, old := range m.views[len(m.views)-1] {
			if old.Prefix == v.Prefix && slices.Equal(old.Members, v.Members) && slices.Equal(old.Suspects, v.Suspects) {
				*v = old
			} else if old.Prefix.Overlaps(v.Prefix) {
				v.PreviousEpoch = max(v.PreviousEpoch, old.Epoch)
			}
		}
	}
	m.epochs, m.views = append(m.epochs, entry.Epoch), append(m.views, views)
}

func (m *model) newView(prefix keyspace.Prefix) view.View {
	v := view.View{ID: view.ID{Keyspace: keyspace.BaseVersion, Prefix: prefix}}
	for _, member := range m.members {
		if prefix.Contains(member.Position()) {
			v.Members = append(v.Members, member)
		}
	}
	for id := range m.suspects {
		if prefix.Contains(id.Position()) {
			v.Suspects = append(v.Suspects, id)
		}
	}
	slices.SortFunc(v.Members, func(a, b view.Member) int { return a.Position().Compare(b.Position()) })
	slices.SortFunc(v.Suspects, func(a, b identity.PeerID) int { return a.Position().Compare(b.Position()) })
	return v
}

func (m *model) split(prefix keyspace.Prefix) []view.View {
	if min(len(m.newView(prefix.Child(0)).Members), len(m.newView(prefix.Child(1)).Members)) < keyspace.ReplicaCount {
		return []view.View{m.newView(prefix)}
	}
	return append(m.split(prefix.Child(0)), m.split(prefix.Child(1))...)
}

// newRandomEntry grows and shrinks the network in turn, sometimes abruptly.
// Some of its decisions do not fit their servers, or cancel each other.
func (m *model) newRandomEntry(random *rand.Rand, r *Roster) *Entry {
	const peerCount, stepsPerPhase = 400, 60
	entry := &Entry{Base: r.GetEpoch(), Epoch: r.GetEpoch() + 1 + view.Epoch(random.IntN(600))}
	changes := Changes{Keyspace: keyspace.BaseVersion}
	isGrowing, count := len(m.epochs)/stepsPerPhase%2 == 0, random.IntN(12)
	if random.IntN(15) == 0 {
		count = 250
	}
	for range count {
		endpoint := newTestEndpoint(random.IntN(peerCount), 1+uint16(random.IntN(2)))
		switch {
		case isGrowing == (random.IntN(8) > 0):
			changes.Joins = append(changes.Joins, Join{Endpoint: endpoint, Incarnation: random.Uint64N(2), Counter: random.Uint64N(9)})
		case random.IntN(2) == 0:
			changes.Departures = append(changes.Departures, endpoint.ID)
		default:
			changes.Expiries = append(changes.Expiries, endpoint.ID)
		}
	}
	if random.IntN(20) == 0 {
		changes.Suspects = append(slices.SortedFunc(maps.Keys(m.expiries), identity.PeerID.Compare), changes.Expiries...)
	}
	if random.IntN(30) == 0 {
		prefix := keyspace.NewPrefix(keyspace.NewRandomPosition(random, keyspace.Prefix{}), random.IntN(4))
		entry.Command = &policy.Command{Kind: policy.CommandDeclareCrashed, Prefix: prefix, Sequence: r.GetCommandSequence() + 1}
	}
	entry.Changes = []Changes{changes}
	return entry
}

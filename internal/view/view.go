// Package view defines the signed membership list of one region of a keyspace.
package view

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// MaxMemberCount bounds a decoded view. Regions have 20 to about 100 members
// unless node ids cluster.
const MaxMemberCount = 1 << 15

// Epoch numbers the membership lists. It counts the milliseconds for which the
// coordinators have had a leader, so it never runs ahead of real time, except that a rebuild
// of the coordinators starts at a far higher one. Epoch 0 has no members.
type Epoch uint64

// Subtract returns the epoch that is duration earlier, or 0.
func (e Epoch) Subtract(duration time.Duration) Epoch {
	return e - min(e, Epoch(duration.Milliseconds()))
}

// Since returns a lower bound of the time from an earlier epoch to e.
func (e Epoch) Since(earlier Epoch) time.Duration {
	const maxDifference = Epoch(100 * 365 * 24 * time.Hour / time.Millisecond) // a rebuild skips more than a Duration holds
	return time.Duration(min(e-min(e, earlier), maxDifference)) * time.Millisecond
}

// Member is a server with one disk.
type Member struct {
	Endpoint identity.Endpoint
	// Incarnation changes when the server's disk is wiped or rolled back.
	Incarnation uint64
	position    keyspace.Position
}

// NewMember returns a member with its position computed.
func NewMember(endpoint identity.Endpoint, incarnation uint64) Member {
	return Member{Endpoint: endpoint, Incarnation: incarnation, position: endpoint.ID.Position()}
}

// Position returns the member's node id.
func (m *Member) Position() keyspace.Position { return m.position }

// Code implements codec.Value.
func (m *Member) Code(c *codec.Codec) {
	m.Endpoint.Code(c)
	codec.Uint(c, &m.Incarnation)
	if c.IsDecoding() {
		m.position = m.Endpoint.ID.Position()
	}
}

// ID names a view.
type ID struct {
	Keyspace keyspace.Version
	Prefix   keyspace.Prefix
	// Epoch is the first epoch of the view. A region gets a new view, with a
	// higher Epoch, whenever its prefix, members or suspects change.
	Epoch Epoch
}

// Code implements codec.Value.
func (id *ID) Code(c *codec.Codec) {
	id.Keyspace.Code(c)
	id.Prefix.Code(c)
	codec.Uint(c, &id.Epoch)
}

// View lists the members of a region. Regions come from splitting the keyspace
// for as long as both halves have keyspace.ReplicaCount members, so the replica
// set of every key lies in the key's region. A View is immutable once shared.
type View struct {
	ID
	// PreviousEpoch is the highest Epoch of the views that this one replaces.
	// Nothing under Prefix changed between PreviousEpoch and Epoch.
	PreviousEpoch Epoch
	// Members is in ascending order of position.
	Members []Member
	// Suspects are servers under Prefix that were removed in a suspected split.
	Suspects    []identity.PeerID
	Certificate identity.Certificate
}

func (v *View) codeSignedFields(c *codec.Codec) {
	v.ID.Code(c)
	codec.Uint(c, &v.PreviousEpoch)
	codec.Slice(c, &v.Members, MaxMemberCount)
	codec.Slice(c, &v.Suspects, MaxMemberCount)
}

// Code implements codec.Value.
func (v *View) Code(c *codec.Codec) {
	v.codeSignedFields(c)
	v.Certificate.Code(c)
}

// NewPreimage returns the bytes that coordinators sign.
func (v *View) NewPreimage(network identity.NetworkID) []byte {
	return network.NewPreimage("view", codec.Func(v.codeSignedFields))
}

// FindMember returns the member with id, or nil.
func (v *View) FindMember(id identity.PeerID) *Member {
	for i := range v.Members {
		if v.Members[i].Endpoint.ID == id {
			return &v.Members[i]
		}
	}
	return nil
}

// HasIncarnation reports whether v lists member with the same incarnation.
func (v *View) HasIncarnation(member *Member) bool {
	listed := v.FindMember(member.Endpoint.ID)
	return listed != nil && listed.Incarnation == member.Incarnation
}

// ListRemoved returns the members of previous, in the region of v, whose incarnation v does not list.
func (v *View) ListRemoved(previous *View) (removed []*Member) {
	for i := range previous.Members {
		if member := &previous.Members[i]; v.Prefix.Contains(member.position) && !v.HasIncarnation(member) {
			removed = append(removed, member)
		}
	}
	return removed
}

// SelectReplicas returns the indexes in Members of the replica set of key,
// closest first.
func (v *View) SelectReplicas(key keyspace.Position) []int {
	return v.SelectClosest(key, keyspace.ReplicaCount)
}

// SelectClosest is SelectReplicas for up to count members.
func (v *View) SelectClosest(key keyspace.Position, count int) []int {
	indexes := make([]int, len(v.Members))
	for i := range indexes {
		indexes[i] = i
	}
	slices.SortFunc(indexes, func(a, b int) int { return key.CompareDistance(&v.Members[a].position, &v.Members[b].position) })
	return indexes[:min(count, len(indexes))]
}

// GetReplicaCountWithSuspects returns the replica count of the write quorum.
func (v *View) GetReplicaCountWithSuspects() int {
	return min(len(v.Members)+len(v.Suspects), keyspace.ReplicaCount)
}

// GetReplicaCount returns the size of every replica set in the region.
func (v *View) GetReplicaCount() int { return min(len(v.Members), keyspace.ReplicaCount) }

// EstimateServerCount extrapolates the size of the keyspace from that of the region.
func (v *View) EstimateServerCount() int { return len(v.Members) << min(v.Prefix.Len(), 32) }

// GetPositions returns the node ids of the members.
func (v *View) GetPositions() []keyspace.Position {
	positions := make([]keyspace.Position, len(v.Members))
	for i := range v.Members {
		positions[i] = v.Members[i].position
	}
	return positions
}

// GetEndpoints returns the endpoints of the members.
func (v *View) GetEndpoints() []identity.Endpoint {
	endpoints := make([]identity.Endpoint, len(v.Members))
	for i := range v.Members {
		endpoints[i] = v.Members[i].Endpoint
	}
	return endpoints
}

// GetKeys returns the keys whose replica set includes member.
func (v *View) GetKeys(member *Member) keyspace.Set {
	return keyspace.NewReplicaKeys(member.position, v.GetPositions()).Intersect(v.Prefix.Set())
}

// GetSuspectKeys returns the keys that would have at least minCount suspects
// in their replica sets if all suspects were members.
func (v *View) GetSuspectKeys(minCount int) keyspace.Set {
	if len(v.Suspects) < minCount {
		return keyspace.Set{}
	}
	return keyspace.SelectAtLeast(minCount, v.ListSuspectKeys())
}

// ListSuspectKeys returns the keys of which each suspect would be a replica if all suspects were members.
func (v *View) ListSuspectKeys() (sets []keyspace.Set) {
	positions := v.GetPositions()
	for _, suspect := range v.Suspects {
		positions = append(positions, suspect.Position())
	}
	for _, position := range positions[len(v.Members):] {
		sets = append(sets, keyspace.NewReplicaKeys(position, positions).Intersect(v.Prefix.Set()))
	}
	return sets
}

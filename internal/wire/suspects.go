package wire

import (
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// incarnationsExtension is the number of the suspects' incarnations in a stored membership state.
const incarnationsExtension = 10

// MaxSuspectCount bounds a decoded SuspectList.
const MaxSuspectCount = view.MaxMemberCount

// Suspect is a server that was removed in a suspected split, and whose records in Keys
// have not been pulled since. Later joins do not change Keys.
type Suspect struct {
	ID identity.PeerID
	// Incarnation is that of the disk with those records, or 0 if it is unknown.
	Incarnation uint64
	Keys        keyspace.Set
}

// MatchesDisk reports whether the suspect may be the disk with id and incarnation, which is 0 if unknown.
func (m Suspect) MatchesDisk(id identity.PeerID, incarnation uint64) bool {
	return m.ID == id && (m.Incarnation == incarnation || m.Incarnation == 0 || incarnation == 0)
}

// FindListing returns the member of v, which may be nil, that has the suspect's disk, or nil.
func (m Suspect) FindListing(v *view.View) *view.Member {
	if v != nil {
		if member := v.FindMember(m.ID); member != nil && m.MatchesDisk(m.ID, member.Incarnation) {
			return member
		}
	}
	return nil
}

// SuspectList is immutable once shared.
type SuspectList []Suspect

// Code implements codec.Value. It is the stored form, which omits the incarnations.
func (m *SuspectList) Code(c *codec.Codec) {
	codec.SliceFunc(c, (*[]Suspect)(m), MaxSuspectCount, func(suspect *Suspect) {
		suspect.ID.Code(c)
		suspect.Keys.Code(c)
	})
}

// codeSuspects codes the list of a message, which may be nil, and then its incarnations.
func codeSuspects(c *codec.Codec, list **SuspectList) {
	if codec.Optional(c, list); *list != nil {
		for index := range **list {
			codec.Uint(c, &(**list)[index].Incarnation)
		}
	}
}

type incarnationList []uint64

// Code implements codec.Value.
func (m *incarnationList) Code(c *codec.Codec) {
	codec.SliceFunc(c, (*[]uint64)(m), MaxSuspectCount, func(incarnation *uint64) { codec.Uint(c, incarnation) })
}

// CodeIncarnations codes the incarnations as an extension of the outermost value that has m,
// which may be nil. The extension is omitted if all are unknown.
func (m *SuspectList) CodeIncarnations(c *codec.Codec) {
	var suspects SuspectList
	if m != nil {
		suspects = *m
	}
	var incarnations *incarnationList
	if slices.ContainsFunc(suspects, func(suspect Suspect) bool { return suspect.Incarnation != 0 }) {
		incarnations = new(incarnationList)
		for _, suspect := range suspects {
			*incarnations = append(*incarnations, suspect.Incarnation)
		}
	}
	if codec.Extension(c, incarnationsExtension, &incarnations); !c.IsDecoding() || incarnations == nil {
		return
	}
	if len(*incarnations) != len(suspects) || !slices.ContainsFunc(*incarnations, func(incarnation uint64) bool { return incarnation != 0 }) {
		c.Fail("%d incarnations follow %d suspects, expected one for each, and not only zeros", len(*incarnations), len(suspects))
		return
	}
	for index, incarnation := range *incarnations {
		suspects[index].Incarnation = incarnation
	}
}

// ListKeys returns the keys of each suspect.
func (m SuspectList) ListKeys() []keyspace.Set {
	sets := make([]keyspace.Set, len(m))
	for i := range m {
		sets[i] = m[i].Keys
	}
	return sets
}

// MapKeys returns the suspects with the keys that getKeys gives them, without those that get none.
func (m SuspectList) MapKeys(getKeys func(Suspect) keyspace.Set) (mapped SuspectList) {
	for _, suspect := range m {
		if suspect.Keys = getKeys(suspect); !suspect.Keys.IsEmpty() {
			mapped = append(mapped, suspect)
		}
	}
	return mapped
}

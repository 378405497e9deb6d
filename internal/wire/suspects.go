package wire

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// suspectsExtension is the number of ReconcileReply.Suspects.
const suspectsExtension = 4

// MaxSuspectCount bounds a decoded SuspectList.
const MaxSuspectCount = view.MaxMemberCount

// Suspect is a server that was removed in a suspected split, and whose records in Keys
// have not been pulled since. Later joins do not change Keys.
type Suspect struct {
	ID   identity.PeerID
	Keys keyspace.Set
}

// SuspectList is immutable once shared.
type SuspectList []Suspect

// Code implements codec.Value.
func (m *SuspectList) Code(c *codec.Codec) {
	codec.SliceFunc(c, (*[]Suspect)(m), MaxSuspectCount, func(suspect *Suspect) {
		suspect.ID.Code(c)
		suspect.Keys.Code(c)
	})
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

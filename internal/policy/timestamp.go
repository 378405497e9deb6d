package policy

import (
	"cmp"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
)

// Timestamp says that no policy after PolicySequence was committed at GetTime. Until
// GetExpiry, a peer that knows this policy or a later one may disclose what that allows.
// It is immutable once shared. See journal/policy-timestamps.md.
type Timestamp struct {
	PolicySequence uint64
	Lifetime       time.Duration
	// Signatures is in ascending order of Index.
	Signatures []TimeSignature
}

// TimeSignature is one coordinator's part of a Timestamp. Each signs its own wall
// clock, so that a minority of wrong clocks can neither extend nor void a timestamp.
type TimeSignature struct {
	// Index is the coordinator's index in the network file.
	Index int
	// Time is in Unix milliseconds.
	Time      int64
	Signature identity.Signature
}

// Code implements codec.Value.
func (s *TimeSignature) Code(c *codec.Codec) {
	codec.Uint(c, &s.Index)
	codec.Uint(c, &s.Time)
	c.Fixed(s.Signature[:])
}

// Code implements codec.Value.
func (t *Timestamp) Code(c *codec.Codec) {
	codec.Uint(c, &t.PolicySequence)
	codec.Uint(c, &t.Lifetime)
	codec.Slice(c, &t.Signatures, identity.MaxCommitteeSize)
}

// NewPreimage returns the bytes that a coordinator signs whose clock shows signingTime.
func (t *Timestamp) NewPreimage(network identity.NetworkID, signingTime int64) []byte {
	return network.NewPreimage("policy timestamp", codec.Func(func(c *codec.Codec) {
		codec.Uint(c, &t.PolicySequence)
		codec.Uint(c, &t.Lifetime)
		codec.Uint(c, &signingTime)
	}))
}

// SelectLatest returns t with only the count signatures of the latest times.
func (t *Timestamp) SelectLatest(count int) *Timestamp {
	signatures := slices.SortedStableFunc(slices.Values(t.Signatures), func(a, b TimeSignature) int { return cmp.Compare(b.Time, a.Time) })[:count]
	slices.SortFunc(signatures, func(a, b TimeSignature) int { return cmp.Compare(a.Index, b.Index) })
	return &Timestamp{PolicySequence: t.PolicySequence, Lifetime: t.Lifetime, Signatures: signatures}
}

// GetTime returns the earliest signed time, in Unix milliseconds, or 0 if t is nil or unsigned.
func (t *Timestamp) GetTime() int64 {
	if t == nil || len(t.Signatures) == 0 {
		return 0
	}
	return slices.MinFunc(t.Signatures, func(a, b TimeSignature) int { return cmp.Compare(a.Time, b.Time) }).Time
}

// GetExpiry returns the end of the lifetime.
func (t *Timestamp) GetExpiry() time.Time { return time.UnixMilli(t.GetTime()).Add(t.Lifetime) }

// IsAuthentic reports whether t has the signatures of a majority of committee, and no other.
func (t *Timestamp) IsAuthentic(network identity.NetworkID, committee identity.Committee) bool {
	if len(t.Signatures) < committee.GetMajority() {
		return false
	}
	previousIndex := -1
	for _, s := range t.Signatures {
		if s.Index <= previousIndex || s.Index >= len(committee) || !committee[s.Index].ID.Verify(t.NewPreimage(network, s.Time), s.Signature) {
			return false
		}
		previousIndex = s.Index
	}
	return true
}

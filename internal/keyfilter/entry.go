// Package keyfilter is the set of keys that may have a record. It does no I/O.
//
// Before any server gets a claim, a majority of the key's replicas sync an entry for the key.
// The entry's expiry then becomes the key's deadline, after which no server serves the claim.
// So a key that is in the filter of none of the other replicas has no record anywhere.
package keyfilter

import (
	"cmp"
	"math"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
)

const (
	// BitCount is the length of a Fingerprint: a reader's prefix among 60,000 servers, and a Label.
	BitCount = 44
	// MaxFingerprint is the highest Fingerprint.
	MaxFingerprint Fingerprint = 1<<BitCount - 1
	// MaxEntryCount bounds decoded Entries.
	MaxEntryCount = 1 << 16
	// millisecondsPerSecond is the resolution of a stored or encoded time.
	millisecondsPerSecond = 1000
)

// Fingerprint is the first BitCount bits of a position. Keys with the same one share an entry.
type Fingerprint uint64

// NewFingerprint returns the fingerprint of position.
func NewFingerprint(position keyspace.Position) Fingerprint {
	return ConvertOffset(record.GetOffset(position))
}

// ConvertOffset returns the fingerprint of the positions with a record.GetOffset.
func ConvertOffset(offset uint64) Fingerprint { return Fingerprint(offset >> (64 - BitCount)) }

// GetFirstPosition returns the lowest position with the fingerprint.
func (f Fingerprint) GetFirstPosition() keyspace.Position {
	return record.GetFirstPosition(uint64(f) << (64 - BitCount))
}

// GetPrefix returns the positions with the fingerprint.
func (f Fingerprint) GetPrefix() keyspace.Prefix {
	return keyspace.NewPrefix(f.GetFirstPosition(), BitCount)
}

// Entry is what a filter has for one fingerprint. Times are in Unix milliseconds, and are
// rounded up to whole seconds when stored or encoded. A merge keeps the later of each.
type Entry struct {
	Fingerprint Fingerprint
	// Expiry is the latest time that an intent has named. It counts as at least Deadline.
	Expiry int64
	// Deadline is the latest Expiry that a majority of replicas is known to have synced, or 0.
	Deadline int64
}

// roundToSeconds rounds up, so an entry still lasts as long as a deadline that was derived from it.
func roundToSeconds(milliseconds int64) uint32 {
	clamped := min(max(milliseconds, 0), math.MaxUint32*millisecondsPerSecond)
	return uint32((clamped + millisecondsPerSecond - 1) / millisecondsPerSecond)
}

func convertSeconds(seconds uint32) int64 { return int64(seconds) * millisecondsPerSecond }

// RoundTime returns milliseconds as a filter stores it.
func RoundTime(milliseconds int64) int64 { return convertSeconds(roundToSeconds(milliseconds)) }

// Merge returns e with the later of each time, rounded as a filter stores it.
func (e Entry) Merge(other Entry) Entry {
	e.Deadline = RoundTime(max(e.Deadline, other.Deadline))
	e.Expiry = RoundTime(max(e.Expiry, other.Expiry, e.Deadline))
	return e
}

// Entries may be in any order. Their encoding is shortest in ascending order of fingerprint.
type Entries []Entry

// Sort puts the entries in ascending order of fingerprint.
func (entries Entries) Sort() {
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Fingerprint, b.Fingerprint) })
}

// deadlineKind is the two lowest bits of an entry's encoded time.
type deadlineKind uint64

const (
	deadlineAtExpiry deadlineKind = iota
	deadlineAbsent
	// deadlineEarlier is followed by the seconds from the deadline to the expiry.
	deadlineEarlier
	deadlineKindBitCount = 2
)

// Code implements codec.Value. Each fingerprint and expiry is relative to the previous one.
func (entries *Entries) Code(c *codec.Codec) {
	var previous Entry
	codec.SliceFunc(c, (*[]Entry)(entries), MaxEntryCount, func(entry *Entry) {
		if previous = codeEntry(c, entry.Merge(Entry{}), previous); c.IsDecoding() {
			*entry = previous
		}
	})
}

// codeEntry takes rounded entries, and returns the encoded or decoded one.
func codeEntry(c *codec.Codec, entry, previous Entry) Entry {
	expiry, deadline, previousExpiry := roundToSeconds(entry.Expiry), roundToSeconds(entry.Deadline), roundToSeconds(previous.Expiry)
	kind := deadlineEarlier
	switch deadline {
	case expiry:
		kind = deadlineAtExpiry
	case 0:
		kind = deadlineAbsent
	}
	distance, difference, lag := (entry.Fingerprint-previous.Fingerprint)&MaxFingerprint, int32(expiry-previousExpiry), expiry-deadline
	word := uint64(uint32(difference<<1^difference>>31))<<deadlineKindBitCount | uint64(kind)
	codec.Uint(c, &distance)
	codec.Uint(c, &word)
	zigzag := uint32(word >> deadlineKindBitCount)
	expiry = previousExpiry + (zigzag>>1 ^ -(zigzag & 1))
	switch kind = deadlineKind(word % (1 << deadlineKindBitCount)); kind {
	case deadlineAtExpiry:
		lag = 0
	case deadlineAbsent:
		lag = expiry
	default:
		codec.Uint(c, &lag)
	}
	if distance > MaxFingerprint || word>>deadlineKindBitCount > math.MaxUint32 || kind > deadlineEarlier || lag > expiry {
		c.Fail("invalid filter entry: distance %#x, time word %#x, deadline lag %d", distance, word, lag)
	}
	return Entry{(previous.Fingerprint + distance) & MaxFingerprint, convertSeconds(expiry), convertSeconds(expiry - lag)}
}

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

// lagDeadlineAbsent is the lag of an encoded entry without a deadline. The lag is 0
// if the deadline is the expiry, and otherwise 1 more than the seconds between them.
const lagDeadlineAbsent = 1

// Code implements codec.Value. A group of entries has three columns: the distance of each fingerprint from the previous one, the expiry and the lag.
func (entries *Entries) Code(c *codec.Codec) {
	var previous Fingerprint
	codec.Groups(c, (*[]Entry)(entries), MaxEntryCount, func(group []Entry) {
		var distances, expiries, lags [codec.MaxColumnLength]uint64
		for i := 0; c.IsEncoding() && i < len(group); i++ {
			deadline := uint64(roundToSeconds(group[i].Deadline))
			distances[i], expiries[i] = uint64((group[i].Fingerprint-previous)&MaxFingerprint), max(uint64(roundToSeconds(group[i].Expiry)), deadline)
			if previous = group[i].Fingerprint; deadline == 0 {
				lags[i] = lagDeadlineAbsent
			} else if deadline < expiries[i] {
				lags[i] = expiries[i] - deadline + 1
			}
		}
		codec.Uint(c, &distances[0]) // the first of all is far larger than the others
		if len(group) > 1 {
			codec.Column(c, distances[1:len(group)])
		}
		codec.Column(c, expiries[:len(group)])
		codec.Column(c, lags[:len(group)])
		for i := 0; c.IsDecoding() && i < len(group); i++ {
			if distances[i] > uint64(MaxFingerprint) || expiries[i] > math.MaxUint32 || lags[i] > expiries[i]+1 {
				c.Fail("invalid filter entry: distance %#x, expiry %d, lag %d", distances[i], expiries[i], lags[i])
			}
			previous = (previous + Fingerprint(distances[i])) & MaxFingerprint
			group[i] = Entry{Fingerprint: previous, Expiry: convertSeconds(uint32(expiries[i]))}
			if lags[i] != lagDeadlineAbsent {
				group[i].Deadline = convertSeconds(uint32(expiries[i] + 1 - max(lags[i], 1)))
			}
		}
	})
}

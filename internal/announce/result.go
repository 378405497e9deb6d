package announce

import (
	"cmp"
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
)

// DefaultTimeout bounds the attempts to confirm one batch of an announce.
const DefaultTimeout = 15 * time.Second

// maxTimeout keeps the sum of an uptime and a few timeouts from overflowing.
const maxTimeout = 10 * 365 * 24 * time.Hour

func getTimeout(timeout time.Duration) time.Duration {
	return min(cmp.Or(timeout, DefaultTimeout), maxTimeout)
}

// MaxCallSize is the highest number of multihashes in one Provide or Withdraw.
const MaxCallSize = 1 << 14

// Result is the end of announcing one multihash.
type Result struct {
	// IsStored means that every required keyspace confirmed the record. An
	// unconfirmed record is still served and retried.
	IsStored bool
	// HolderCounts has, at the index of each keyspace version, the servers that
	// had made the record durable when the call returned.
	HolderCounts [keyspace.MaxVersion + 1]int
	// Expiry ends the lease that was announced.
	Expiry time.Time
}

// MaxSampleCount bounds Progress.UnconfirmedSample.
const MaxSampleCount = 1000

// Progress is the state of a bulk announce.
type Progress struct {
	// AcceptedCount is the distinct ids that are durable in the catalog, and
	// DuplicateCount the repetitions that were skipped.
	AcceptedCount, DuplicateCount int
	// ProcessedCount is the accepted ids that were sent in every required keyspace.
	ProcessedCount int
	// StoredCount and UnconfirmedCount add up to AcceptedCount at the end.
	StoredCount, UnconfirmedCount int
	// Holders has a range at the index of each keyspace version.
	Holders [keyspace.MaxVersion + 1]HolderRange
	// UnconfirmedSample has the multihashes of some unconfirmed ids.
	UnconfirmedSample [][]byte
	// HasFailed marks the last update of a stream that an error has ended. The stream
	// returns that error as soon as its source yields or ends.
	HasFailed bool
}

func (p *Progress) addSample(multihash []byte) {
	if len(p.UnconfirmedSample) < MaxSampleCount {
		p.UnconfirmedSample = append(p.UnconfirmedSample, multihash)
	}
}

// HolderRange is the fewest and the most holders of any record in one keyspace.
type HolderRange struct {
	Min, Max int
	hasAny   bool
}

func newHolderRange(count int) HolderRange { return HolderRange{count, count, true} }

func (r *HolderRange) merge(other HolderRange) {
	if !r.hasAny {
		*r = other
	} else if other.hasAny {
		r.Min, r.Max = min(r.Min, other.Min), max(r.Max, other.Max)
	}
}

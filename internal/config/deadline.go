package config

import (
	"math/bits"
	"time"
)

// GetDeadlineMargin returns the time by which a key's deadline must exceed the expiry of a lease that
// a server acknowledges. Holders keep a record for that long after its expiry.
func (p *Parameters) GetDeadlineMargin() time.Duration { return 2 * p.ClockTolerance }

// GetMaxDeadline returns the latest expiry of an intent that a server acknowledges now, in Unix milliseconds.
// It suffices for every lease up to GetMaxExpiry, after it is rounded down to whole seconds.
func (n *Network) GetMaxDeadline(now time.Time) int64 {
	return max(now.Add(n.GetRetention()).UnixMilli(), n.getRetainedDeadline())
}

// minDeadlineCount is the fewest distinct deadlines that writers choose within the retention, unless that is under as many seconds.
const minDeadlineCount = 256

// GetDeadlineUnit returns the time of which writers make expiries a multiple: a power of two seconds, which is 17
// minutes in production. A filter then stores and sends a time in 9 bits, and a repeated intent seldom changes an entry.
func (p *Parameters) GetDeadlineUnit() time.Duration {
	return time.Second << bits.Len64(uint64(p.GetRetention()/time.Second/minDeadlineCount/2))
}

// GetIntentExpiry returns the expiry that a writer asks for now. It is in whole seconds,
// as filters store it, and a replica whose clock is up to 2ε behind accepts it.
func (n *Network) GetIntentExpiry(now time.Time) int64 {
	roundDown := func(milliseconds int64, unit time.Duration) int64 {
		return milliseconds - milliseconds%unit.Milliseconds()
	}
	return max(roundDown(now.Add(n.GetRetention()-2*n.ClockTolerance).UnixMilli(), n.GetDeadlineUnit()), roundDown(n.getRetainedDeadline(), time.Second))
}

// getRetainedDeadline suffices for the leases of earlier revisions.
func (n *Network) getRetainedDeadline() int64 {
	return n.RetainedExpiry + (n.GetDeadlineMargin() + time.Second).Milliseconds()
}

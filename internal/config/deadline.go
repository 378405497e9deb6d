package config

import "time"

// GetDeadlineMargin returns the time by which a key's deadline must exceed the expiry of a lease that
// a server acknowledges. Holders keep a record for that long after its expiry.
func (p *Parameters) GetDeadlineMargin() time.Duration { return 2 * p.ClockTolerance }

// GetMaxDeadline returns the latest expiry of an intent that a server acknowledges now, in Unix milliseconds.
// It suffices for every lease up to GetMaxExpiry, after it is rounded down to whole seconds.
func (n *Network) GetMaxDeadline(now time.Time) int64 {
	return max(now.Add(n.GetRetention()).UnixMilli(), n.RetainedExpiry+(n.GetDeadlineMargin()+time.Second).Milliseconds())
}

// GetIntentExpiry returns the expiry that a writer asks for now. It is in whole seconds,
// as filters store it, and a replica whose clock is up to 2ε behind accepts it.
func (n *Network) GetIntentExpiry(now time.Time) int64 {
	return time.UnixMilli(n.GetMaxDeadline(now.Add(-2 * n.ClockTolerance))).Truncate(time.Second).UnixMilli()
}

package replica

import (
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
)

// Deadlines judges the deadlines of a server's keys at one time. It is safe for concurrent use, and never blocks.
//
// A server serves a claim only before its key's deadline, and acknowledges only a lease that ends before it.
// A claim that outlives the deadline is dormant: it is stored and copied, and a refresh revives it.
type Deadlines struct {
	filter store.Filter
	// All three are in milliseconds. minDeadline is the one that every key has.
	minDeadline, now, margin int64
}

// NewDeadlines judges by the earlier of the local and the network's time, so a clock that jumps ahead hides no record.
func (rp *Replica) NewDeadlines() Deadlines {
	margin := rp.Router.Network.GetDeadlineMargin().Milliseconds()
	return Deadlines{rp.Records.GetFilter(), rp.Member.GetMinDeadline(), rp.Router.GetRetentionCutoff() + margin, margin}
}

// Get returns the deadline of position, in Unix milliseconds.
func (d Deadlines) Get(position keyspace.Position) int64 {
	return max(d.minDeadline, d.filter.GetDeadline(keyfilter.NewFingerprint(position)))
}

// HasPassed reports whether the claims at position are dormant, even with a further deadline of received.
func (d Deadlines) HasPassed(position keyspace.Position, received int64) bool {
	return received <= d.now && d.Get(position) <= d.now
}

// IsShort reports whether the deadline of position would end a record before expiry.
func (d Deadlines) IsShort(position keyspace.Position, expiry int64) bool {
	return d.Get(position) < expiry+d.margin
}

// IsShortOrPassed is IsShort or HasPassed for a record that the store has taken, or refused because its Deadline has passed.
func (d Deadlines) IsShortOrPassed(r *record.Record) bool {
	minDeadline := max(r.Lease.Expiry+d.margin, d.now+1)
	if r.Deadline >= minDeadline && r.Deadline > d.filter.GetFullUntil() { // so the filter has not left it out
		return false
	}
	return d.Get(r.Position) < minDeadline
}

// FillDeadlines sets the Deadline of records that are sent to another server. It is safe for concurrent use.
func (rp *Replica) FillDeadlines(records []record.Record) {
	filter := rp.Records.GetFilter()
	for i := range records {
		records[i].Deadline = filter.GetDeadline(keyfilter.NewFingerprint(records[i].Position))
	}
}

package proof

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// Read is a server's reply to a read, of which the lookup has verified every record of the key.
type Read struct {
	*wire.QueryReply
	SendTime time.Duration
	// IsCountable means that the reply is for the keyspace asked, under a known policy that serves the reader.
	IsCountable bool
	// ReadPrefixLength is that of the prefix which the server has read.
	ReadPrefixLength int
	// Page is that of the key, or nil.
	Page *record.Page
	// Previous is the evidence of the server's earlier pages, or nil for a first one.
	Previous *Evidence
}

// IsFilterTruncated reports whether a longer prefix may get a verdict of the server's filter.
func (r *Read) IsFilterTruncated() bool {
	return r.Page == nil && r.Filter != nil && r.Filter.IsTruncated
}

// IsTruncatedBeforeKey reports whether the server may have left out the key's page.
func (r *Read) IsTruncatedBeforeKey() bool { return r.Page == nil && r.IsTruncated }

// HasNextPage reports whether the server has more claims of the key.
func (r *Read) HasNextPage() bool { return r.Page != nil && r.Page.HasMore && len(r.Page.Claims) > 0 }

// Evidence is what a server's pages, all together, prove about the searched key.
type Evidence struct {
	answer Answer
	// viewEpoch is that of the server's view, or 0 if it is outside the key's region.
	viewEpoch view.Epoch
	// isReplica means that the server has authority under that view, but for any gaps.
	isReplica bool
	// standing is nil if the server has authority, or covers nothing.
	standing *wire.Standing
	// epochs is what standing covers of the key.
	epochs coverage.Epochs
	// requirements is those of standing, or nil.
	requirements *wire.Requirements
	// isRead means that the lookup has all the server's records of the key.
	isRead bool
}

func (e *Evidence) isEmpty() bool { return !e.isReplica && e.standing == nil }

// IsReplica reports whether the server has authority under its own view, but for any gaps.
func (e *Evidence) IsReplica() bool { return e.isReplica }

// HasStanding reports whether the server covers some epochs of the key, but has no authority.
func (e *Evidence) HasStanding() bool { return e.standing != nil }

// IsAuthoritative reports whether the server has authority under its own view.
func (e *Evidence) IsAuthoritative() bool { return e.isReplica && e.standing == nil }

// isWithheld reports whether a replica has no gap, but withholds its latest epochs until
// it has pulled from the other replicas. A read of all of them sees what those pulls would.
func (e *Evidence) isWithheld() bool {
	return e.isReplica && len(e.epochs) == 1 && e.epochs[0].First == 0 && e.epochs[0].Last < e.viewEpoch
}

// isContinuedBy reports whether the next page was read with all the standing of the earlier ones.
func (e *Evidence) isContinuedBy(next *Evidence) bool {
	return e.viewEpoch == next.viewEpoch && e.isReplica == next.isReplica && (e.standing == nil) == (next.standing == nil) &&
		(e.standing == nil || e.standing.Incarnation == next.standing.Incarnation) &&
		slices.EqualFunc(e.epochs, next.epochs, func(a, b coverage.Interval) bool { return a.First == b.First && a.Last <= b.Last })
}

// newEvidence judges a reply and the pages before it.
func (t *Tracker) newEvidence(read *Read) Evidence {
	e := Evidence{answer: Answer{SendTime: read.SendTime, PolicySequence: read.Context.PolicySequence, Keyspace: t.Keyspace}, viewEpoch: read.Context.ViewEpoch}
	e.isRead = read.IsCountable && !read.IsRefused && read.Versions.Contains(t.Keyspace)
	switch {
	case !e.isRead:
	case read.Authoritative.Contains(t.Position):
		e.isReplica = e.viewEpoch != 0
	case read.Standing != nil:
		if e.epochs = read.Standing.Coverage.FindEpochs(t.Position); len(e.epochs) > 0 {
			e.requirements = read.Requirements
			e.standing, e.isReplica = read.Standing, e.viewEpoch != 0 && read.Standing.Conditional.Contains(t.Position)
		}
	}
	switch {
	case read.Previous == nil:
		return e
	case read.Previous.isContinuedBy(&e):
		return *read.Previous
	}
	return Evidence{}
}

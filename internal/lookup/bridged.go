package lookup

import (
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/record"
)

// BridgedResult is the end of a lookup for another peer.
type BridgedResult struct {
	Page *record.Page
	// IsExhaustive means that no stored record is missing from Page.
	IsExhaustive bool
	// Reason says why it is not, if Page is empty.
	Reason string
	// Threshold is not 0 if overload has ended the lookup without a record. It refuses
	// the lookup's priority.
	Threshold flow.Threshold
}

// FindIn looks in one keyspace only, for another peer. That peer retries, so this
// lookup asks each replica once, and ends when no answer is outstanding.
func (f *Finder) FindIn(version keyspace.Version, multihash []byte, priority flow.Priority, timeout time.Duration, done func(BridgedResult)) {
	only := keyspace.NewVersions(version)
	fixed := &policy.Policy{Complete: only, Populated: only, Required: only}
	l := f.newLookup(multihash, Options{Timeout: timeout, Limit: record.MaxPageSize}, func() *policy.Policy { return fixed })
	l.priority, l.isBridged, l.budget, l.walkBudget = priority, true, flow.Budget{Burst: 1}, flow.Budget{Burst: 1}
	l.done = func(result Result, records []record.Record) {
		if expired := l.collector.lastExpired; len(records) == 0 && expired.Lease != nil {
			records = append(records, expired) // see isCurrent
		}
		bridged := BridgedResult{Page: record.NewPage(records, false), IsExhaustive: result.Outcome != Unavailable && l.isProven(proofExhaustive)}
		if direct := l.searches[version]; result.Outcome == Unavailable && direct != nil {
			bridged.Reason = direct.describe()
		}
		if result.Outcome == Unavailable && l.shedReason != "" {
			bridged.Threshold = max(flow.Threshold(priority), 1)
		}
		done(bridged)
	}
	l.start()
}

// isSingleRoundOver reports whether a bridged lookup has heard enough to give up:
// some replicas have replied, and the others have had several hedge delays.
func (l *lookup) isSingleRoundOver() bool {
	for _, s := range l.searches {
		if direct, isDirect := s.(*directSearch); isDirect && l.isBridged && l.attempt > 0 {
			repliedCount, _ := direct.countReplicas()
			isWaiting := repliedCount < len(direct.replicas) || direct.fetchCount > 0 || direct.isAwaitingSources() || direct.isFollowingChange()
			return repliedCount > 0 && (!isWaiting || l.attempt > walkAttempt)
		}
	}
	return false
}

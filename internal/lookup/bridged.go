package lookup

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxBridgedSize ends the pages of a reply. Only providers with kilobytes of addresses reach it.
const maxBridgedSize = 1 << 20

// BridgedResult is the end of a lookup for another peer.
type BridgedResult struct {
	Page *record.Page
	// MorePages continues Page.
	MorePages wire.Pages
	// IsExhaustive means that no stored record is missing from the pages.
	IsExhaustive bool
	// Reason says why it is not, if Page is empty.
	Reason string
	// Threshold is not 0 if overload has ended the lookup without a record. It refuses
	// the lookup's priority.
	Threshold flow.Threshold
}

// FindIn looks in one keyspace only, for another peer. That peer retries, so this
// lookup asks each replica once, and ends when no answer is outstanding.
func (f *Finder) FindIn(version keyspace.Version, request *wire.DelegatedRead, timeout time.Duration, done func(BridgedResult)) {
	priority, pageCount := request.Priority, 1
	if request.PageCount != nil {
		pageCount = min(max(int(*request.PageCount), 1), wire.MaxDelegatedPageCount)
	}
	only := keyspace.NewVersions(version)
	fixed := &policy.Policy{Complete: only, Populated: only, Required: only}
	l := f.newLookup(request.Read.Multihash, Options{Timeout: timeout, Limit: pageCount * record.MaxPageSize}, func() *policy.Policy { return fixed })
	l.priority, l.isBridged, l.budget, l.walkBudget = priority, true, flow.Budget{Burst: 1}, flow.Budget{Burst: 1}
	l.done = func(result Result, records []record.Record) {
		isComplete := result.Outcome != Unavailable && !l.isPartial()
		if expired := l.collector.lastExpired; len(records) == 0 && expired.Lease != nil {
			records = append(records, expired) // see proof.Freshness.IsCurrent
		}
		records = l.appendRecentlyExpired(records)
		isComplete = isComplete && (result.Outcome == NotFound || len(records) < l.options.Limit)
		pages, hasAll := newPages(l.collector.appendNewest(records, l.options.Limit))
		// The reader may have a claim from another keyspace, whose holders have missed its withdrawal.
		for index, withdrawals := range slices.Collect(slices.Chunk(l.collector.withdrawals, record.MaxPageWithdrawalCount)) {
			if index < len(pages) {
				pages[index].Withdrawals = withdrawals
			}
		}
		bridged := BridgedResult{Page: pages[0], MorePages: pages[1:], IsExhaustive: isComplete && hasAll}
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

// appendRecentlyExpired appends to records, up to the limit, the other providers that
// a reader may still take as live, since its clock can be 2ε behind this one.
func (l *lookup) appendRecentlyExpired(records []record.Record) []record.Record {
	if l.collector.lastExpired.Lease == nil || !l.isClockTrusted() {
		return records
	}
	earlier, readerTime := newCollector(l.collector.network, l.multihash, l.collector.signatures), l.Router.Now().Add(-2*l.Router.Network.ClockTolerance)
	earlier.withdrawals = l.collector.withdrawals
	for _, page := range l.collector.pages {
		earlier.addClaims(page, readerTime, l.options.Limit)
	}
	isListed := map[identity.PeerID]bool{}
	for i := range records {
		isListed[records[i].Lease.Provider] = true
	}
	for _, r := range earlier.records {
		if !isListed[r.Lease.Provider] && len(records) < l.options.Limit {
			records = append(records, r)
		}
	}
	return records
}

// newPages returns at least one page, and whether the pages have all records.
func newPages(records []record.Record) (pages wire.Pages, hasAll bool) {
	for size := 0; len(pages) == 0 || len(records) > 0 && size < maxBridgedSize; {
		count := min(len(records), record.MaxPageSize)
		page := record.NewPage(records[:count], false)
		if pages, records = append(pages, page), records[count:]; len(records) > 0 {
			size += len(codec.Encode(page))
		}
	}
	return pages, len(records) == 0
}

// isSingleRoundOver reports whether a bridged lookup has heard enough to give up:
// some replicas have replied, and the others have had several hedge delays.
func (l *lookup) isSingleRoundOver() bool {
	for _, s := range l.searches {
		if direct, isDirect := s.(*directSearch); isDirect && l.isBridged && l.attempt > 0 {
			repliedCount, _ := direct.tracker.CountReplicas()
			isWaiting := repliedCount < len(direct.replicas) || direct.isFetching() || direct.isAwaitingSources() || direct.isFollowingChange() || direct.isAwaitingChecks()
			return repliedCount > 0 && (!isWaiting || l.attempt > walkAttempt)
		}
	}
	return false
}

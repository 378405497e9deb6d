package replication

import (
	"slices"
	"sync"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/summary"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// shortIDsPerListed is how many short IDs are as long as a wire.ListedRecord.
	shortIDsPerListed = 6
	// listedPerRecordSize is how many of those are as long as a record.
	listedPerRecordSize = 12
)

// canUseShortIDs reports whether the server's short IDs are shorter than the initiator's list.
func canUseShortIDs(initiatorCount, serverCount int) bool {
	return serverCount > 0 && initiatorCount*shortIDsPerListed > serverCount
}

// match is a comparison of local records with the server's short IDs.
//
// Under bulk writes two replicas differ in every range, so bisection finds nothing equal.
// The server therefore names its records in a small range by 2 bytes each, and the two
// sides list only the remainder that those do not match. A collision could hide a
// difference, so a match counts only if it adds up to the server's digest.
type match struct {
	difference
	matched record.Summary
}

// balancePool has tables with an element for each short ID, which are 0 between uses.
var balancePool = sync.Pool{New: func() any { return new([1 << 16]int16) }}

// newMatch also returns the remainder of both sides: the items and the short IDs of d
// whose short ID they have a different number of times.
func newMatch(d difference, items []record.Item, salt uint64) (m *match, localItems []record.Item, remoteIDs []uint16) {
	balances, _ := balancePool.Get().(*[1 << 16]int16)
	defer balancePool.Put(balances)
	addIDs := func(sign int16) {
		for i := range items {
			balances[items[i].ComputeShortID(salt)] += sign
		}
		for _, id := range d.shortIDs {
			balances[id] -= sign
		}
	}
	addIDs(1)
	defer addIDs(-1)
	m = &match{difference: d}
	for _, item := range items {
		if balances[item.ComputeShortID(salt)] == 0 {
			m.matched.Add(item)
		} else {
			localItems = append(localItems, item)
		}
	}
	for _, id := range d.shortIDs {
		if balances[id] != 0 {
			remoteIDs = append(remoteIDs, id)
		}
	}
	return m, localItems, remoteIDs
}

// isConfirmed reports whether the server had exactly the matched records and its remainder.
func (m *match) isConfirmed(remainder record.Summary) bool {
	remainder.Merge(m.matched)
	return newDigest(remainder) == m.remote
}

// getFallback returns the difference with which the session goes on unless m is confirmed.
func (m *match) getFallback() difference {
	return difference{bounds: m.bounds, remote: m.remote, needsFullList: true}
}

// addRemainder matches the short IDs of d with the present local records, so it asks for
// none that has arrived meanwhile. It returns false if the reply would have no room.
func (r *round) addRemainder(s *session, summaries *summary.Reader, d difference) (hasRoom bool, err error) {
	items, err := summaries.ListItems(d.bounds, wire.MaxListSize+1)
	if err != nil {
		return false, err
	}
	m, localItems, remoteIDs := newMatch(d, items, s.shortIDSalt)
	if len(items) > wire.MaxListSize || len(remoteIDs) == 0 && !m.isConfirmed(record.Summary{}) {
		return true, r.addComparison(s, summaries, m.getFallback(), len(items))
	}
	// Without a push, the list only keeps the server from sending records with an earlier expiry.
	if !s.canPush && len(localItems) >= len(remoteIDs)*listedPerRecordSize {
		localItems = nil
	}
	switch {
	case len(localItems)+len(remoteIDs) == 0:
		return true, nil
	case !s.canPull:
	case r.getExpectedCount()+len(remoteIDs) > pageSize:
		return false, nil
	default:
		r.filteredCount += len(remoteIDs)
	}
	r.filters = append(r.filters, wire.ShortIDList{PartIndex: len(r.parts), IDs: remoteIDs})
	r.addList(d, localItems, s.local.cutoff)
	r.locals[len(r.locals)-1].match, r.localCount = m, r.localCount+len(items)
	return true, nil
}

// applyFilter clears isNeeded for the items that have none of ids, and returns the summary of the others.
func applyFilter(items []record.Item, isNeeded []bool, ids []uint16, salt uint64) (total record.Summary) {
	ids = slices.Sorted(slices.Values(ids))
	for i, item := range items {
		if _, isKept := slices.BinarySearch(ids, item.ComputeShortID(salt)); isKept {
			total.Add(item)
		} else {
			isNeeded[i] = false
		}
	}
	return total
}

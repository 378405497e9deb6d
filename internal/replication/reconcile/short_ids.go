package reconcile

import (
	"slices"
	"sync"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/summary"
	"github.com/wayfern/wayfern/internal/wire"
)

// shortIDsPerListed is how many wire.ShortRecord are as long as a wire.ListedRecord.
const shortIDsPerListed = 4

// canUseShortIDs reports whether the server's short IDs are shorter than the initiator's list.
func canUseShortIDs(initiatorCount, serverCount int) bool {
	return serverCount > 0 && initiatorCount*shortIDsPerListed > serverCount
}

func newShortList(partIndex int, items []record.Item, request *wire.Reconcile) wire.ShortList {
	list := wire.ShortList{PartIndex: partIndex, Records: make([]wire.ShortRecord, len(items))}
	sortKeys := make([]int64, len(items))
	for i := range items {
		sortKeys[i] = items[i].Expiry<<16 | int64(items[i].ComputeShortID(request.ShortIDs.Salt))
		list.Checksum += items[i].GetChecksum()
	}
	slices.Sort(sortKeys)
	previous := request.Cutoff
	for i, key := range sortKeys {
		list.Records[i], previous = wire.ShortRecord{ID: uint16(key), ExpiryStep: key>>16 - previous}, key>>16
	}
	return list
}

// match is a comparison of local records with the server's short list.
//
// Under bulk writes two replicas differ in every range, so bisection finds nothing equal.
// The server therefore names its records in a small range by about 3 bytes each, and the
// initiator asks only for the remainder that it does not match. A collision could hide a
// difference, so a match counts only if both add up to the list's checksum.
type match struct {
	difference
	checksum uint64
	// localItems need a full comparison, and remoteIDs is the server's remainder.
	localItems []record.Item
	remoteIDs  []uint16
}

// matchSlot is the records of both sides that have one short ID.
type matchSlot struct {
	localCount, remoteCount, remoteIndex uint16
	isMatched                            bool
}

// slotPool has tables whose elements are zero between uses.
var slotPool = sync.Pool{New: func() any { return new([1 << 16]matchSlot) }}

func (s *Session) newMatch(d difference, items []record.Item) *match {
	slots, _ := slotPool.Get().(*[1 << 16]matchSlot)
	defer slotPool.Put(slots)
	getSlot := func(item *record.Item) *matchSlot { return &slots[item.ComputeShortID(s.shortIDSalt)] }
	remote := d.shortList.Records
	expiries, expiry := make([]int64, len(remote)), s.Local.cutoff
	for i, r := range remote {
		expiry += r.ExpiryStep
		expiries[i], slots[r.ID] = expiry, matchSlot{remoteCount: slots[r.ID].remoteCount + 1, remoteIndex: uint16(i)}
	}
	for i := range items {
		if slot := getSlot(&items[i]); slot.remoteCount > 0 {
			slot.localCount++
		}
	}
	m := &match{difference: d}
	for _, item := range items {
		slot, isListed := getSlot(&item), s.CanPush
		switch {
		case slot.remoteCount == 0:
		case slot.remoteCount > 1 || slot.localCount > 1:
			isListed = true
		case expiries[slot.remoteIndex] > item.Expiry:
		default:
			slot.isMatched, isListed = true, s.CanPush && expiries[slot.remoteIndex] < item.Expiry
			m.checksum += item.GetChecksum()
		}
		if isListed {
			m.localItems = append(m.localItems, item)
		}
	}
	for _, r := range remote {
		if !slots[r.ID].isMatched {
			m.remoteIDs = append(m.remoteIDs, r.ID)
		}
		slots[r.ID] = matchSlot{}
	}
	return m
}

// isConfirmed reports whether the server had exactly the matched records and a remainder with that checksum.
func (m *match) isConfirmed(remainder uint64) bool {
	return m.checksum+remainder == m.shortList.Checksum
}

// getFallback returns the difference with which the session goes on unless a match of d is confirmed.
func (d difference) getFallback() difference {
	return difference{bounds: d.bounds, remote: d.remote, needsFullList: true}
}

// addRemainder matches the short IDs of d with the present local records, so it asks for
// none that has arrived meanwhile. It returns false if the reply would have no room.
func (r *round) addRemainder(s *Session, summaries *summary.Reader, d difference) (hasRoom bool, err error) {
	items, err := summaries.ListItems(d.bounds, wire.MaxListSize+1)
	if err != nil {
		return false, err
	}
	if len(items) > wire.MaxListSize {
		return true, r.addComparison(s, summaries, d.getFallback(), len(items))
	}
	m := s.newMatch(d, items)
	switch {
	case len(m.remoteIDs) == 0 && !m.isConfirmed(0):
		return true, r.addComparison(s, summaries, d.getFallback(), len(items))
	case len(m.localItems)+len(m.remoteIDs) == 0:
		return true, nil
	case !s.CanPull:
	case r.getExpectedCount()+len(m.remoteIDs) > pageSize:
		return false, nil
	default:
		r.filteredCount += len(m.remoteIDs)
	}
	r.filters = append(r.filters, wire.Filter{PartIndex: len(r.parts), IDs: m.remoteIDs})
	r.addList(d, m.localItems, s.Local.cutoff)
	r.locals[len(r.locals)-1].match, r.localCount = m, r.localCount+len(items)
	return true, nil
}

// applyFilter clears isNeeded for the items that have none of ids, and returns the checksum of the others.
func applyFilter(items []record.Item, isNeeded []bool, ids []uint16, salt uint64) (checksum uint64) {
	ids = slices.Sorted(slices.Values(ids))
	for i := range items {
		if _, isKept := slices.BinarySearch(ids, items[i].ComputeShortID(salt)); isKept {
			checksum += items[i].GetChecksum()
		} else {
			isNeeded[i] = false
		}
	}
	return checksum
}

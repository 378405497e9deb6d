package index

import (
	"slices"
	"sync"

	"github.com/wayfern/wayfern/internal/store"
)

// fingerprintBatchLength is the entries after which a FingerprintScan releases the lock and visits them.
const fingerprintBatchLength = 2048

// The states of a group in a FingerprintScan. The lowest bit is set for a live one.
const (
	groupUnseen  = 0
	groupExpired = 2
	groupLive    = 3
)

// FingerprintScan reads what a digest needs. It visits the row of a lease once, so an entry costs 24 sequential
// bytes and one from a table that fits in the second-level cache. Scan takes 5 times as long.
type FingerprintScan struct {
	index  *Index
	cutoff int64
	batch  store.FingerprintBatch
	// states has an element for each group number. It is valid while leaseTable.releaseCount equals releaseCount.
	states       []uint8
	seenNumbers  []uint32
	releaseCount uint64
}

var fingerprintScanPool = sync.Pool{New: func() any { return &FingerprintScan{} }}

// NewFingerprintScan returns a scan of the entries that expire after cutoff. The caller must close it.
func (x *Index) NewFingerprintScan(cutoff int64) *FingerprintScan {
	s, _ := fingerprintScanPool.Get().(*FingerprintScan)
	s.index, s.cutoff = x, cutoff
	return s
}

// Close ends the use of s.
func (s *FingerprintScan) Close() {
	s.resetStates()
	s.index = nil
	fingerprintScanPool.Put(s)
}

func (s *FingerprintScan) resetStates() {
	for _, number := range s.seenNumbers {
		s.states[number] = groupUnseen
	}
	s.seenNumbers = s.seenNumbers[:0]
}

// VisitRange visits the entries with an offset from first to last, inclusive, without the lock.
func (s *FingerprintScan) VisitRange(first, last uint64, visit func(*store.FingerprintBatch)) {
	for hasMore := true; hasMore; {
		if first, hasMore = s.readBatch(first, last); len(s.batch.Offsets) > 0 {
			visit(&s.batch)
		}
	}
}

// readBatch reads the first entries of the range. The others have an offset of at least next.
func (s *FingerprintScan) readBatch(first, last uint64) (next uint64, hasMore bool) {
	x, batch := s.index, &s.batch
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if s.releaseCount != x.leases.releaseCount { // a number may name another group by now
		s.resetStates()
		s.releaseCount = x.leases.releaseCount
	}
	if missingCount := len(x.leases.rows) - len(s.states); missingCount > 0 {
		s.states = append(s.states, make([]uint8, missingCount)...)
	}
	batch.Offsets, batch.Fingerprints, batch.Leases = batch.Offsets[:0], batch.Fingerprints[:0], batch.Leases[:0]
	examinedCount, previousOffset := 0, uint64(0)
	for offsets, entries := range x.entries.ScanChunks(x.entries.Seek(first), last) {
		if examinedCount >= fingerprintBatchLength && offsets[0] != previousOffset {
			return offsets[0], true
		}
		s.appendLive(offsets, entries)
		examinedCount, previousOffset = examinedCount+len(offsets), offsets[len(offsets)-1]
	}
	return 0, false
}

func (s *FingerprintScan) appendLive(offsets []uint64, entries []entry) {
	count, states := len(s.batch.Offsets), s.states
	liveOffsets := slices.Grow(s.batch.Offsets, len(entries))[:count+len(entries)]
	fingerprints := slices.Grow(s.batch.Fingerprints, len(entries))[:count+len(entries)]
	for i := range entries {
		state := states[entries[i].groupNumber]
		if state == groupUnseen {
			state = s.addGroup(entries[i].groupNumber, offsets[i])
		}
		liveOffsets[count], fingerprints[count] = offsets[i], entries[i].fingerprint
		count += int(state & 1)
	}
	s.batch.Offsets, s.batch.Fingerprints = liveOffsets[:count], fingerprints[:count]
}

func (s *FingerprintScan) addGroup(number uint32, offset uint64) (state uint8) {
	lease := &s.index.leases.rows[number].Lease
	if state = groupExpired; lease.Expiry > s.cutoff {
		state, s.batch.Leases = groupLive, append(s.batch.Leases, store.IndexedLease{Digest: lease.Digest, Expiry: lease.Expiry, Offset: offset})
	}
	s.states[number], s.seenNumbers = state, append(s.seenNumbers, number)
	return state
}

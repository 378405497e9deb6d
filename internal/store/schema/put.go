package schema

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/index"
)

// pendingEntry is a record of a Put.
type pendingEntry struct {
	id          entryID
	fingerprint uint64
	record      *record.Record
	// leaseIndex is that of the record's lease in its page.
	leaseIndex int
}

// splitRuns yields the longest runs of values that belong with their first one.
func splitRuns[T any](values []T, isSameRun func(first, other *T) bool) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for first, end := 0, 1; first < len(values); end++ {
			if end == len(values) || !isSameRun(&values[first], &values[end]) {
				if !yield(values[first:end]) {
					return
				}
				first = end
			}
		}
	}
}

func newPendingEntries(page *store.Page) []pendingEntry {
	entries := make([]pendingEntry, len(page.Records))
	for i := range entries {
		r := &page.Records[i]
		entries[i] = pendingEntry{newEntryID(r.Position, r.Entry.Claim.ClaimID), page.Fingerprints[i], r, page.LeaseIndexes[i]}
	}
	return entries
}

// sortEntries returns the first entry of each ID, in ascending order.
func sortEntries(entries []pendingEntry) []*pendingEntry {
	sorted := make([]*pendingEntry, len(entries))
	for i := range entries {
		sorted[i] = &entries[i]
	}
	slices.SortStableFunc(sorted, func(a, b *pendingEntry) int { return bytes.Compare(a.id[:], b.id[:]) })
	return slices.CompactFunc(sorted, func(a, b *pendingEntry) bool { return a.id == b.id })
}

// Put implements store.Records. It fails, and writes nothing, if a record's lease
// does not cover it.
func (r *Records) Put(writer identity.PeerID, records []record.Record, leases []*record.Lease) (int, error) {
	page, err := store.NewPage(records, leases)
	if err != nil {
		return 0, err
	}
	return r.PutPage(writer, page)
}

// maxUpdateRangeCount bounds the serial ranges of one update without entries. Each may rewrite a row, while all other writes wait.
const maxUpdateRangeCount = 4096

// GetPutCount implements store.Records.
func (r *Records) GetPutCount() uint64 { return r.putCount.Load() }

// PutPage implements store.Records.
func (r *Records) PutPage(writer identity.PeerID, page *store.Page) (int, error) {
	r.putCount.Add(1)
	defer r.putCount.Add(1)
	if len(page.Records) > 0 || countLeadingLeases(page.Leases) == len(page.Leases) {
		return r.putAtomically(writer, page)
	}
	var quotaErr error
	for rest := page.Leases; len(rest) > 0; {
		count := countLeadingLeases(rest)
		r.partMutex.Lock()
		_, err := r.putAtomically(writer, &store.Page{Leases: rest[:count]})
		r.partMutex.Unlock()
		if err != nil && !errors.Is(err, store.ErrQuota) {
			return 0, err
		}
		rest, quotaErr = rest[count:], cmp.Or(quotaErr, err)
	}
	return 0, quotaErr
}

// countLeadingLeases returns how many of leases fit one update.
func countLeadingLeases(leases []store.DigestedLease) (count int) {
	for rangeCount := 0; count < len(leases) && rangeCount < maxUpdateRangeCount; count++ {
		rangeCount += len(leases[count].Serials)
	}
	return count
}

func (r *Records) putAtomically(writer identity.PeerID, page *store.Page) (int, error) {
	put := newPendingPut(writer, page)
	addedCount, err := r.commitPuts([]*pendingPut{put}, nil)
	return addedCount, cmp.Or(err, put.quotaErr)
}

// pendingPut is one Put within an update.
type pendingPut struct {
	writer  identity.PeerID
	page    *store.Page
	offers  []offeredLease
	entries []*pendingEntry
	// quotaErr is set by the update.
	quotaErr error
}

func newPendingPut(writer identity.PeerID, page *store.Page) *pendingPut {
	return &pendingPut{writer: writer, page: page, offers: newOfferedLeases(page.Leases), entries: sortEntries(newPendingEntries(page))}
}

// commitPuts runs puts and merges filterEntries in one update. No put sees the rows of another, so they
// must share no account, and be in ascending order of their providers.
func (r *Records) commitPuts(puts []*pendingPut, filterEntries []keyfilter.Entry) (addedCount int, err error) {
	defer func() {
		for _, put := range puts {
			r.rankings.logChanges(put.offers)
		}
	}()
	return r.update(func(t *transaction) {
		entryCount := 0
		for _, put := range puts {
			entryCount += len(put.entries)
		}
		*t.batch, t.change.Additions = slices.Grow(*t.batch, entryCount+entryCount/64+2*len(puts)+16), make([]index.Addition, 0, entryCount)
		for _, put := range puts {
			if r.planPut(t, put) {
				filterEntries = r.filter.appendDeadlines(filterEntries, put.page.Records, put.quotaErr != nil)
			}
			t.writeReferences()
		}
		if len(puts) > 1 {
			slices.SortFunc(t.change.Additions, func(a, b index.Addition) int { return cmp.Compare(a.Offset, b.Offset) })
		}
		t.change.onCommit = r.filter.plan(t.Reader, t.batch, filterEntries, 2*len(t.change.Additions) > entryCount)
	})
}

// planPut adds put to t, as far as the quotas allow. It reports whether all its leases fit.
func (r *Records) planPut(t *transaction, put *pendingPut) bool {
	writer := put.writer
	var edits []leaseEdit
	for _, group := range t.groupUnlocatedLeases(put.offers) {
		edits = t.planLeaseEdits(edits, group)
	}
	added, keyErr := t.selectNewEntries(r.quota, writer, put.entries)
	growth := t.measureLeaseGrowth(writer, edits)
	if put.quotaErr = r.checkLeaseQuota(t, writer, growth, classifyWrite(writer, put.page.Leases, growth, len(put.entries), len(added))); put.quotaErr != nil {
		for _, edit := range r.selectRepairableEdits(t, writer, edits) {
			t.applyLeaseEdit(&edit)
		}
		return false
	}
	for i := range edits {
		t.applyLeaseEdit(&edits[i])
	}
	if put.quotaErr = cmp.Or(keyErr, t.checkEntryQuota(r.quota, writer, len(added))); put.quotaErr == nil {
		t.writeEntries(writer, added, put.offers)
	}
	return true
}

// selectNewEntries returns the entries that are not stored. It fails if they give
// a provider too many live entries of its own writing under one key.
//
// It omits the withdrawn entries of that provider for which their key or an entry quota has no room.
// The withdrawal is stored without them, and hides each entry that arrives later.
func (t *transaction) selectNewEntries(quota store.Quota, writer identity.PeerID, entries []*pendingEntry) ([]*pendingEntry, error) {
	added := make([]*pendingEntry, 0, len(entries))
	isOwnWithdrawn := func(entry *pendingEntry) bool {
		return entry.record.Lease.IsWithdrawal && entry.record.Lease.Provider == writer
	}
	var full store.KeyQuotaError
	for run := range splitRuns(entries, func(a, b **pendingEntry) bool { return bytes.Equal((*a).id[:serialOffset], (*b).id[:serialOffset]) }) {
		first, previousCount := run[0], len(added)
		var stored keyUsage
		if t.mayHaveEntries(&first.id) {
			added, run, stored = t.skipStored(added, run)
		}
		if added = append(added, run...); first.record.Entry.Claim.Provider != writer {
			continue
		}
		liveCount := 0
		for _, entry := range added[previousCount:] {
			if !entry.record.Lease.IsWithdrawal {
				liveCount++
			}
		}
		if err := checkLimit(liveCount, quota.MaxEntriesPerKey, "entries per key and provider", func() int { return stored.ownLiveCount }); err != nil {
			full.Positions, full.Cause = append(full.Positions, first.record.Position), err
		}
		if stored.rowCount+len(added)-previousCount > maxWithdrawnScanCount {
			added = added[:previousCount+len(slices.DeleteFunc(added[previousCount:], isOwnWithdrawn))]
		}
	}
	if slices.ContainsFunc(added, isOwnWithdrawn) && t.checkEntryQuota(quota, writer, len(added)) != nil {
		added = slices.DeleteFunc(added, isOwnWithdrawn)
	}
	if full.Cause != nil {
		return added, new(full)
	}
	return added, nil
}

// keyUsage is what one provider has under one key.
type keyUsage struct {
	// rowCount is exact up to maxWithdrawnScanCount. ownLiveCount is the entries without a withdrawal that it has written itself.
	rowCount, ownLiveCount int
}

// skipStored reads the stored entries with the position and the provider of run. It appends to added the new
// entries of run up to the last that it has read, and also returns the rest of run.
func (t *transaction) skipStored(added, run []*pendingEntry) (_, rest []*pendingEntry, stored keyUsage) {
	upper := entryTable.newKey(run[0].id[:serialOffset], maxKeySuffix[:9])
	skip := func(id entryID) []byte {
		next := t.skipWithdrawn(id)
		if len(run) > 0 && bytes.Compare(run[0].id[:], next[1:]) < 0 {
			return appendEntryKey(nil, &run[0].id)
		}
		return next
	}
	for row := range t.scanSkippingWithdrawn(upper[:1+serialOffset], upper, skip) {
		for ; len(run) > 0 && bytes.Compare(run[0].id[:], row.id[:]) <= 0; run = run[1:] {
			if run[0].id != row.id {
				added = append(added, run[0])
			}
		}
		stored.rowCount++
		if value, _ := parseEntryValue(t.Reader, row.key, row.data); len(value.writer) == 0 && (row.lease == nil || !row.lease.IsWithdrawal) {
			stored.ownLiveCount++
		}
	}
	return added, run, stored
}

// writeEntries takes ascending entries, which a backend inserts fastest, after the lease edits.
func (t *transaction) writeEntries(writer identity.PeerID, entries []*pendingEntry, offers []offeredLease) {
	const typicalValueSize = 108
	buffer := make([]byte, 0, len(entries)*(entryKeySize+typicalValueSize))
	take := func(appended []byte) []byte {
		buffer = appended[len(appended):]
		return slices.Clip(appended)
	}
	for _, entry := range entries {
		key, value := take(appendEntryKey(buffer, &entry.id)), newEntryValue(entry.record, &writer)
		t.batch.Set(key, take(value.appendEncoding(buffer)))
		t.change.Additions = append(t.change.Additions, index.Addition{Key: entry.id.getIndexKey()})
		added, offer := &t.change.Additions[len(t.change.Additions)-1], &offers[entry.leaseIndex]
		if added.Fingerprint = entry.fingerprint; offer.described.Location == index.LocationOwnRow && len(t.change.GetLeaseChanges(added.Provider)) == 0 {
			added.Lease, added.LikelyGroup = offer.described, offer.group
		} else {
			added.Lease = t.describeLease(added.Provider, added.Serial)
		}
	}
	t.addUsage(account(writer[:]), usage{entryCount: len(entries)})
}

package schema

import (
	"cmp"
	"fmt"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
)

// checkLimit fails if growth takes the value of getUsed beyond limit, which is 0 for none.
func checkLimit(growth, limit int, unit string, getUsed func() int) error {
	if growth <= 0 || limit == 0 {
		return nil
	}
	if used := getUsed(); used+growth > limit {
		return fmt.Errorf("%w: %d are stored and %d more exceed the limit of %d %s", store.ErrQuota, used, growth, limit, unit)
	}
	return nil
}

// checkWriterLimit is checkLimit for a limit that binds one writer.
func checkWriterLimit(growth, limit int, unit string, getUsed func() int) error {
	if err := checkLimit(growth, limit, unit, getUsed); err != nil {
		return &store.WriterQuotaError{Cause: err}
	}
	return nil
}

func (t *transaction) checkEntryQuota(quota store.Quota, writer identity.PeerID, addedCount int) error {
	if err := checkLimit(addedCount, quota.MaxEntries, "entries (max_entries)", func() int { return int(getCounter(t.Reader, countTable.newKey())) }); err != nil || writer == store.CopyWriter || writer == store.RepairWriter {
		return err
	}
	return checkWriterLimit(addedCount, quota.MaxEntriesPerWriter, "entries per writer (max_entries_per_writer)", func() int { return getUsage(t.Reader, account(writer[:])).entryCount })
}

// leaseGrowth is what the edits of a Put add.
type leaseGrowth struct {
	// ownSize is the part of size whose provider is the writer.
	size, ownSize, leaseCount int
	// hasOverlap means that an edit replaces stored rows.
	hasOverlap bool
}

func (t *transaction) measureLeaseGrowth(writer identity.PeerID, edits []leaseEdit) (growth leaseGrowth) {
	add := func(provider providerKey, size, leaseCount int) {
		if growth.size, growth.leaseCount = growth.size+size, growth.leaseCount+leaseCount; provider == record.NewProviderKey(writer) {
			growth.ownSize += size
		}
	}
	references := referenceChanges{}
	for i := range edits {
		edit := &edits[i]
		add(edit.provider, edit.getGrowth(), countUnsharedLeases(edit.added)-countUnsharedLeases(edit.removed))
		references.addEdit(edit)
		growth.hasOverlap = growth.hasOverlap || len(edit.removed) > 0
	}
	for _, change := range references {
		_, size := change.evaluate(t.Reader)
		add(change.provider, size, cmp.Compare(size, 0))
	}
	return growth
}

func countUnsharedLeases(rows []*leaseRow) (count int) {
	for _, row := range rows {
		count += len(row.leases) - len(row.sharedDigests)
	}
	return count
}

// checkLeaseQuota keeps the last quarter of each limit for renewals, so that a store
// that announces have filled still takes them. A copy may use it too, since its source
// may have. The limit per provider binds only the provider's own writes: what other
// holders have accepted must stay repairable.
//
// Announces overlap stored leases as well. Unlike a renewal, they have entries, and
// add either one of them or a lease.
func (r *Records) checkLeaseQuota(t *transaction, writer identity.PeerID, edits []leaseEdit, entryCount, addedCount int) error {
	quota, growth := r.quota, t.measureLeaseGrowth(writer, edits)
	isAnnounce := addedCount > 0 || entryCount > 0 && growth.leaseCount > 0 && writer != store.RepairWriter
	getLimit := func(limit int) int {
		if growth.hasOverlap && !isAnnounce || writer == store.CopyWriter {
			return limit
		}
		return getAnnounceLimit(limit)
	}
	if err := checkLimit(growth.size, getLimit(quota.MaxLeaseBytes), "bytes of leases (max_lease_bytes)", func() int { return int(getCounter(t.Reader, leaseSizeTable.newKey())) }); err != nil {
		r.refusedLeaseSize.Store(r.leaseSize.Load())
		return err
	}
	return checkWriterLimit(growth.ownSize, getLimit(quota.MaxLeaseBytesPerProvider), "bytes of leases per provider (max_lease_bytes_per_provider)", func() int { return getUsage(t.Reader, account(writer[:])).leaseSize })
}

func getAnnounceLimit(limit int) int { return limit - limit/4 }

// GetQuotaRatio implements store.Records.
func (r *Records) GetQuotaRatio() (ratio float64) {
	if r.IsLeaseQuotaFull() {
		ratio = 1
	} else if limit := getAnnounceLimit(r.quota.MaxLeaseBytes); limit > 0 {
		ratio = float64(r.leaseSize.Load()) / float64(limit)
	}
	if r.quota.MaxEntries > 0 {
		ratio = max(ratio, float64(r.GetCount())/float64(r.quota.MaxEntries))
	}
	return ratio
}

// IsLeaseQuotaFull implements store.Records. The last lease that fits may leave over 1%
// of a small quota, so a refusal counts too, unless the store was half empty.
func (r *Records) IsLeaseQuotaFull() bool {
	limit, size, refusedSize := int64(getAnnounceLimit(r.quota.MaxLeaseBytes)), r.leaseSize.Load(), r.refusedLeaseSize.Load()
	return limit > 0 && (size >= limit-limit/100 || refusedSize > limit/2 && size >= refusedSize)
}

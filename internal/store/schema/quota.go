package schema

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/index"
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

// getCountedEntries returns how many of entryCount entries count against limit. Withdrawn
// ones cannot be evicted before their expiry, so they have a quota of their own: half of limit.
func getCountedEntries(entryCount, withdrawnCount, limit int) int {
	return max(entryCount-min(withdrawnCount, limit/2), 0)
}

func (t *transaction) checkEntryQuota(quota store.Quota, writer identity.PeerID, addedCount int) error {
	if err := checkLimit(addedCount, quota.MaxEntries, "entries (max_entries)", func() int {
		return getCountedEntries(t.getTotalUsage().entryCount, t.committed.CountEntries().Withdrawn, quota.MaxEntries)
	}); err != nil || writer == store.CopyWriter || writer == store.RepairWriter {
		return err
	}
	return checkWriterLimit(addedCount, quota.MaxEntriesPerWriter, "entries per writer (max_entries_per_writer)", func() int {
		return getCountedEntries(t.getUsage(account(writer[:])).entryCount, t.committed.CountWithdrawn(record.NewProviderKey(writer)), quota.MaxEntriesPerWriter)
	})
}

// leaseGrowth is what the edits of a Put add.
type leaseGrowth struct {
	// ownSize is the part of size whose provider is the writer.
	size, ownSize, leaseCount int
	// overlapCount is how many of the editCount edits replace stored rows.
	editCount, overlapCount int
}

func (t *transaction) measureLeaseGrowth(writer identity.PeerID, edits []leaseEdit) (growth leaseGrowth) {
	add := func(provider providerKey, size, leaseCount int) {
		if growth.size, growth.leaseCount = growth.size+size, growth.leaseCount+leaseCount; provider == record.NewProviderKey(writer) {
			growth.ownSize += size
		}
	}
	growth.editCount = len(edits)
	references := referenceChanges{}
	for i := range edits {
		edit := &edits[i]
		add(edit.provider, edit.getGrowth(), countUnsharedLeases(edit.added)-countUnsharedLeases(edit.removed))
		references.addEdit(edit)
		growth.overlapCount += min(len(edit.removed), 1)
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

// writeClass decides how much of a lease quota a write may use. Each class may use more than the previous
// one, so announces leave room for withdrawals, and both leave room for renewals.
type writeClass uint8

const (
	classAnnounce writeClass = iota
	classWithdrawal
	classRenewal
)

const (
	// fragmentSize is the bytes of leases that the withdrawal of one entry may add: a lease of its own and two references.
	// It also splits a serial range, which may add as much to each later renewal.
	fragmentSize = 256
	// minFragmentLimit keeps a small lease quota from bounding the fragments of many entries.
	minFragmentLimit = 64 << 20
)

// getLeaseLimit returns the bytes up to which a write of class may fill a lease quota of limit, which is 0 for none.
// counts is that of the entries under the quota. Their fragments come on top, so that withdrawals do not fill it.
func (class writeClass) getLeaseLimit(limit int, counts index.EntryCounts) int {
	getFragmentLimit := func(entryCount int) int { return min(entryCount*fragmentSize, max(limit, minFragmentLimit)) }
	switch {
	case limit == 0:
		return 0
	case class == classAnnounce:
		return limit - limit/4 + getFragmentLimit(counts.Withdrawn)
	case class == classWithdrawal:
		return limit - limit/8 + getFragmentLimit(counts.Total)
	}
	return limit + 2*getFragmentLimit(counts.Total)
}

// classifyWrite returns the class of a Put of entryCount entries, of which addedCount are new.
//
// Announces overlap stored leases as well. Unlike a renewal, they have entries, and add either one of them or a lease.
// A copy counts as a renewal, since its source may have used that room. Repair also offers leases of entries
// that this store has refused, which must not pass beside a renewal.
func classifyWrite(writer identity.PeerID, leases []store.DigestedLease, growth leaseGrowth, entryCount, addedCount int) writeClass {
	isRepair := writer == store.RepairWriter
	switch {
	case writer == store.CopyWriter:
		return classRenewal
	case !slices.ContainsFunc(leases, func(lease store.DigestedLease) bool { return !lease.IsWithdrawal }):
		return classWithdrawal
	case addedCount > 0 || growth.overlapCount == 0 || isRepair && growth.overlapCount < growth.editCount || !isRepair && entryCount > 0 && growth.leaseCount > 0:
		return classAnnounce
	}
	return classRenewal
}

// checkLeaseQuota binds only a provider's own writes by the limit per provider: what other
// holders have accepted must stay repairable.
func (r *Records) checkLeaseQuota(t *transaction, writer identity.PeerID, growth leaseGrowth, class writeClass) error {
	limit := class.getLeaseLimit(r.quota.MaxLeaseBytes, t.committed.CountEntries())
	if err := checkLimit(growth.size, limit, "bytes of leases (max_lease_bytes)", func() int { return t.getTotalUsage().leaseSize }); err != nil {
		r.refusedLeaseSize.Store(r.leaseSize.Load())
		return err
	}
	if growth.ownSize <= 0 {
		return nil
	}
	// Counting a provider's entries takes a scan, which most writes do not need.
	usedSize := t.getUsage(account(writer[:])).leaseSize
	if limit = class.getLeaseLimit(r.quota.MaxLeaseBytesPerProvider, index.EntryCounts{}); limit > 0 && usedSize+growth.ownSize > limit {
		limit = class.getLeaseLimit(r.quota.MaxLeaseBytesPerProvider, t.committed.CountProviderEntries(record.NewProviderKey(writer)))
	}
	return checkWriterLimit(growth.ownSize, limit, "bytes of leases per provider (max_lease_bytes_per_provider)", func() int { return usedSize })
}

// selectRepairableEdits returns those edits of a refused Put that still apply: the ones with which
// repair renews or withdraws stored serials, if they fit.
func (r *Records) selectRepairableEdits(t *transaction, writer identity.PeerID, edits []leaseEdit) []leaseEdit {
	if writer != store.RepairWriter {
		return nil
	}
	edits = slices.DeleteFunc(edits, func(edit leaseEdit) bool { return len(edit.removed) == 0 })
	if r.checkLeaseQuota(t, writer, t.measureLeaseGrowth(writer, edits), classRenewal) != nil {
		return nil
	}
	return edits
}

// getAnnounceLimit returns the part of Quota.MaxLeaseBytes that announces may use. It does not block.
func (r *Records) getAnnounceLimit() int64 {
	return int64(classAnnounce.getLeaseLimit(r.quota.MaxLeaseBytes, index.EntryCounts{Withdrawn: r.countWithdrawn()}))
}

// countWithdrawn returns 0 while the index is pending.
func (r *Records) countWithdrawn() int {
	if !r.indexed.build.isBuilt() {
		return 0
	}
	return r.indexed.index.CountEntries().Withdrawn
}

// GetQuotaRatio implements store.Records.
func (r *Records) GetQuotaRatio() (ratio float64) {
	if r.IsLeaseQuotaFull() {
		ratio = 1
	} else if limit := r.getAnnounceLimit(); limit > 0 {
		ratio = float64(r.leaseSize.Load()) / float64(limit)
	}
	if limit := r.quota.MaxEntries; limit > 0 {
		ratio = max(ratio, float64(getCountedEntries(r.GetCount(), r.countWithdrawn(), limit))/float64(limit))
	}
	return ratio
}

// IsLeaseQuotaFull implements store.Records. The last lease that fits may leave over 1%
// of a small quota, so a refusal counts too, unless the store was half empty.
func (r *Records) IsLeaseQuotaFull() bool {
	limit, size, refusedSize := r.getAnnounceLimit(), r.leaseSize.Load(), r.refusedLeaseSize.Load()
	return limit > 0 && (size >= limit-limit/100 || refusedSize > limit/2 && size >= refusedSize)
}

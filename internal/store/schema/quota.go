package schema

import (
	"fmt"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/store"
)

// maxPutLeaseSize bounds the batch of one Put. It is 8 times the largest request,
// and only leases that are interleaved beyond maxLeaseRowSize can reach it.
const maxPutLeaseSize = 32 << 20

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

func (t *transaction) checkEntryQuota(quota store.Quota, writer identity.PeerID, addedCount int) error {
	if err := checkLimit(addedCount, quota.MaxEntries, "entries (max_entries)", func() int { return int(getCounter(t.Reader, countTable.newKey())) }); err != nil {
		return err
	}
	return checkLimit(addedCount, quota.MaxEntriesPerWriter, "entries per writer (max_entries_per_writer)", func() int { return getUsage(t.Reader, account(writer[:])).entryCount })
}

// checkLeaseQuota keeps the last quarter of each limit for edits that overlap
// stored leases, so that a store that new leases have filled still takes renewals.
// The limit per provider binds only the provider's own writes: what other holders
// have accepted must stay repairable.
func (t *transaction) checkLeaseQuota(quota store.Quota, writer identity.PeerID, edits []leaseEdit) error {
	growth, ownGrowth, isRenewal := 0, 0, false
	for i := range edits {
		editGrowth := edits[i].getGrowth()
		if growth += editGrowth; edits[i].provider == newProviderKey(writer) {
			ownGrowth += editGrowth
		}
		isRenewal = isRenewal || len(edits[i].removed) > 0
	}
	getLimit := func(limit int) int {
		if isRenewal {
			return limit
		}
		return limit - limit/4
	}
	if err := checkLimit(growth, maxPutLeaseSize, "bytes of leases per write", func() int { return 0 }); err != nil {
		return err
	}
	if err := checkLimit(growth, getLimit(quota.MaxLeaseBytes), "bytes of leases (max_lease_bytes)", func() int { return int(getCounter(t.Reader, leaseSizeTable.newKey())) }); err != nil {
		return err
	}
	return checkLimit(ownGrowth, getLimit(quota.MaxLeaseBytesPerProvider), "bytes of leases per provider (max_lease_bytes_per_provider)", func() int { return getUsage(t.Reader, account(writer[:])).leaseSize })
}

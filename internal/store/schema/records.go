package schema

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// Records implements store.Records. Every entry has a stored lease, except
// between the steps of an Expire.
type Records struct {
	base
	quota  store.Quota
	filter filter
	// indexed is base.database.
	indexed                     indexedDatabase
	decodedLeases, packedLeases digestCache
	rankings                    rankingCache
	// putCount is as in GetPutCount.
	putCount atomic.Uint64
	// partMutex lets one part of a divided Put at a time compete with the other writes.
	partMutex sync.Mutex
	// expireMutex lets one Expire at a time reset earliestExpiry.
	expireMutex sync.Mutex
	// earliestExpiry is at most that of any lease whose write has returned. It is 0
	// until an Expire has succeeded.
	earliestExpiry atomic.Int64
	// leaseSize mirrors the row of leaseSizeTable. refusedLeaseSize is its value at the
	// latest Put that Quota.MaxLeaseBytes has refused, or 0.
	leaseSize, refusedLeaseSize atomic.Int64
}

var _ store.Records = (*Records)(nil)

// OpenRecords returns the records in database. It reads all entries, leases and the key filter.
func OpenRecords(database kv.Database, quota store.Quota) (*Records, error) {
	r, err := OpenUnindexedRecords(database, quota)
	if err != nil {
		return r, err
	}
	return r, r.BuildIndex(context.Background(), nil)
}

// OpenUnindexedRecords is OpenRecords that reads only the key filter. BuildIndex must follow.
func OpenUnindexedRecords(database kv.Database, quota store.Quota) (*Records, error) {
	r := &Records{quota: quota, indexed: indexedDatabase{Database: database, build: indexBuild{done: make(chan struct{})}}, packedLeases: digestCache{isPacked: true}}
	database = &r.indexed
	if err := r.open(database); err != nil {
		return r, err
	}
	if err := r.filter.open(&r.indexed, quota); err != nil {
		return r, err
	}
	return r, database.View(func(reader kv.Reader) {
		r.leaseSize.Store(int64(getCounter(reader, leaseSizeTable.newKey())))
	})
}

// GetQuota implements store.Records.
func (r *Records) GetQuota() store.Quota { return r.quota }

// EndBulkLoad implements store.Records. Only a backend has such work.
func (*Records) EndBulkLoad() {}

// scanEntries visits the entries from the key lower to below upper that expire after cutoff.
func (l *leaseReader) scanEntries(lower, upper []byte, cutoff int64, visit func(*entryID, *record.Lease, entryValue) bool) {
	var id entryID
	for key, data := range l.Scan(lower, upper) {
		id = parseEntryKey(key)
		if lease := l.findLease(&id); lease != nil && lease.Expiry > cutoff {
			if value, isValid := parseEntryValue(l.Reader, key, data); !isValid || !visit(&id, lease, value) {
				return
			}
		}
	}
}

// Scan implements store.Records.
func (r *Records) Scan(bounds record.Range, cutoff int64, visit func(*record.Record) bool) error {
	lower, upper, isExact := newKeyBounds(entryTable.newKey(), bounds, sharedIDSize)
	return r.view(func(leases *leaseReader) {
		leases.scanEntries(lower, upper, cutoff, func(id *entryID, lease *record.Lease, value entryValue) bool {
			return !isExact && !bounds.Contains(id.expand(lease.Provider)) || visit(value.newRetainedRecord(id, lease))
		})
	})
}

// ListLongestLeases implements store.Records.
func (r *Records) ListLongestLeases(provider identity.PeerID, maxCount int) (longest []*record.Lease, err error) {
	addLease := func(lease *record.Lease) {
		index := slices.IndexFunc(longest, func(other *record.Lease) bool { return slices.EqualFunc(other.Addresses, lease.Addresses, bytes.Equal) })
		if index < 0 {
			longest = append(longest, lease)
		} else if lease.Outlasts(longest[index]) {
			longest[index] = lease
		}
		slices.SortFunc(longest, func(a, b *record.Lease) int { return cmp.Compare(b.Sequence, a.Sequence) })
		longest = longest[:min(len(longest), maxCount)]
	}
	err = r.database.View(func(reader kv.Reader) {
		for key, data := range scanLeaseRows(reader, record.NewProviderKey(provider), 0) {
			row := decodeLeaseRow(reader, &r.decodedLeases, key, data)
			if row == nil {
				return
			}
			for _, lease := range row.leases {
				if !lease.IsWithdrawal {
					addLease(&lease.Lease)
				}
			}
		}
	})
	return longest, err
}

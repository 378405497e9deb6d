package schema_test

import (
	"bytes"
	"errors"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/schema"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

var provider = storetest.NewPeerID(0)

// putLease writes the records of lease as its provider.
func putLease(t *testing.T, records store.Records, lease *record.Lease) {
	t.Helper()
	if _, err := records.Put(lease.Provider, storetest.NewRecords(v2.Scheme{}, lease), nil); err != nil {
		t.Error(err)
	}
}

func requireCount(t *testing.T, records store.Records, expected int) {
	t.Helper()
	if scannedCount := len(storetest.ScanAll(t, records, 0)); scannedCount != expected || records.GetCount() != expected {
		t.Fatalf("scanned %d records and counted %d, expected %d", scannedCount, records.GetCount(), expected)
	}
}

func countRows(t *testing.T, database kv.Database) (rowCount int) {
	storetest.RequireNoError(t, database.View(func(reader kv.Reader) {
		for range reader.Scan(nil, []byte{0xff}) {
			rowCount++
		}
	}))
	return rowCount
}

// countLeases counts the copies of provider's id, with which each stored lease starts.
func countLeases(t *testing.T, database kv.Database) (leaseCount int) {
	storetest.RequireNoError(t, database.View(func(reader kv.Reader) {
		for _, value := range reader.Scan([]byte("l"), []byte("n")) { // lease rows and shared leases
			leaseCount += bytes.Count(value, provider[:])
		}
	}))
	return leaseCount
}

func openRecords(t *testing.T, database kv.Database) *schema.Records {
	records, err := schema.OpenRecords(database, store.Quota{})
	storetest.RequireNoError(t, err)
	return records
}

func TestDominatedLeasesAreDroppedAndExpireLeavesNoRow(t *testing.T) {
	database := kv.NewMemory()
	records := openRecords(t, database)
	for first := uint64(0); first < 3000; first += 3 {
		putLease(t, records, storetest.NewLease(provider, first, first+2, 10))
	}
	for _, step := range []struct {
		lease         *record.Lease
		expectedCount int
	}{
		{storetest.NewLease(provider, 0, 2999, 9), 1000},
		{storetest.NewLease(provider, 0, 1500, 20), 501},
		{storetest.NewLease(provider, 1501, 2999, 21), 2},
		{storetest.NewLease(provider, 0, 2999, 22), 1},
	} {
		putLease(t, records, step.lease)
		if count := countLeases(t, database); count != step.expectedCount {
			t.Fatalf("%d leases are stored after %+v, expected %d", count, step.lease.Serials, step.expectedCount)
		}
	}
	storetest.RequireNoError(t, records.Expire(22))
	if count := countRows(t, database); count != 0 {
		t.Fatalf("%d rows remain", count)
	}
}

// interruptedDatabase calls beforeUpdate before its nth update, and fails that
// update if it returns an error.
type interruptedDatabase struct {
	kv.Database
	remainingCount int
	beforeUpdate   func() error
}

func (d *interruptedDatabase) Update(write func(kv.Reader, *kv.Batch)) error {
	if d.remainingCount--; d.remainingCount == 0 {
		if err := d.beforeUpdate(); err != nil {
			return err
		}
	}
	return d.Database.Update(write)
}

// An Expire of 1,500 entries has three updates: the leases, and two chunks.
const expiredCount, expireUpdateCount = 1500, 3

func TestExpireKeepsRecordsRenewedBetweenItsUpdates(t *testing.T) {
	for updateNumber := 1; updateNumber <= expireUpdateCount; updateNumber++ {
		database := &interruptedDatabase{Database: kv.NewMemory()}
		records := openRecords(t, database)
		putLease(t, records, storetest.NewLease(provider, 1, expiredCount, 10))
		database.remainingCount, database.beforeUpdate = updateNumber, func() error {
			putLease(t, records, storetest.NewLease(provider, 1, 100, 20))
			return nil
		}
		storetest.RequireNoError(t, records.Expire(10))
		requireCount(t, records, 100)
	}
}

func TestExpireResumesAfterInterruption(t *testing.T) {
	for updateNumber := 1; updateNumber <= expireUpdateCount; updateNumber++ {
		database, injected := &interruptedDatabase{Database: kv.NewMemory()}, errors.New("injected")
		records := openRecords(t, database)
		putLease(t, records, storetest.NewLease(provider, 1, expiredCount, 10))
		database.remainingCount, database.beforeUpdate = updateNumber, func() error { return injected }
		if err := records.Expire(10); !errors.Is(err, injected) {
			t.Fatalf("Expire returned %v, expected the error of update %d", err, updateNumber)
		}
		storetest.RequireNoError(t, openRecords(t, database).Expire(10))
		if count := countRows(t, database); count != 0 {
			t.Fatalf("%d rows remain after a failure of update %d", count, updateNumber)
		}
	}
}

func TestExpireKeepsConcurrentlyRenewedRecords(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		const writerCount, batchSize = 8, 150
		records := b.newRecordsOpener(t, store.Quota{})()
		putLease(t, records, storetest.NewLease(provider, 0, writerCount*batchSize-1, 1))
		for cutoff := int64(1); cutoff < 20; cutoff++ {
			var group sync.WaitGroup
			for first := uint64(0); first < writerCount*batchSize; first += batchSize {
				group.Go(func() { putLease(t, records, storetest.NewLease(provider, first, first+batchSize-1, cutoff+1)) })
			}
			err := records.Expire(cutoff)
			group.Wait()
			storetest.RequireNoError(t, err)
			requireCount(t, records, writerCount*batchSize)
		}
	})
}

func TestConcurrentPutsRespectQuota(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		records := b.newRecordsOpener(t, store.Quota{MaxEntries: 2505})()
		var group sync.WaitGroup
		for first := uint64(0); first < 4000; first += 100 {
			group.Go(func() {
				_, err := records.Put(provider, storetest.NewRecords(v2.Scheme{}, storetest.NewLease(provider, first, first+99, 10)), nil)
				if err != nil && !errors.Is(err, store.ErrQuota) {
					t.Error(err)
				}
			})
		}
		group.Wait()
		requireCount(t, records, 2500)
		storetest.RequireNoError(t, records.Delete(keyspace.FullSet()))
		requireCount(t, records, 0)
	})
}

// Each lease has every 40th serial, so a row per serial would repeat it 100 times.
func TestInterleavedLeasesAreStoredAtMostTwice(t *testing.T) {
	const leaseCount, rangeCount = 40, 100
	database := kv.NewMemory()
	records := openRecords(t, database)
	for i := range uint64(leaseCount) {
		lease := &record.Lease{Provider: provider, Sequence: i, Expiry: 10}
		for serial := i; serial < leaseCount*rangeCount; serial += leaseCount {
			lease.Serials = record.AppendSerial(lease.Serials, serial)
		}
		putLease(t, records, lease)
	}
	if requireCount(t, records, leaseCount); countLeases(t, database) > 2*leaseCount {
		t.Fatalf("%d copies of %d leases are stored", countLeases(t, database), leaseCount)
	}
}

// A reader that overlaps a renewal must not leave the old lease in the cache.
func TestReadAfterRenewalSeesItsLease(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		records, isDone := b.newRecordsOpener(t, store.Quota{})(), atomic.Bool{}
		var group sync.WaitGroup
		defer group.Wait()
		defer isDone.Store(true)
		group.Go(func() {
			for ; !isDone.Load(); runtime.Gosched() {
				_ = records.Scan(record.Range{}, 0, func(*record.Record) bool { return true })
			}
		})
		for expiry := int64(1); expiry <= 200; expiry++ {
			if putLease(t, records, storetest.NewLease(provider, 1, 3, expiry)); len(storetest.ScanAll(t, records, expiry-1)) != 3 {
				t.Fatalf("a read after the renewal until %d has an older lease", expiry)
			}
		}
	})
}

func TestPutRefusesEntryWithoutLease(t *testing.T) {
	database := kv.NewMemory()
	uncovered := storetest.NewRecord(v2.Scheme{}, storetest.NewLease(provider, 1, 1, 10), 2, 0)
	if _, err := openRecords(t, database).Put(provider, []record.Record{uncovered}, nil); err == nil || countRows(t, database) != 0 {
		t.Fatalf("Put returned %v and wrote %d rows, expected an error and none", err, countRows(t, database))
	}
}

func TestCorruptRowFailsScanAndOpen(t *testing.T) {
	for _, prefix := range []string{"e", "l"} {
		database := kv.NewMemory()
		records := openRecords(t, database)
		putLease(t, records, storetest.NewLease(provider, 1, 1, 10))
		storetest.RequireNoError(t, database.Update(func(reader kv.Reader, batch *kv.Batch) {
			for key, value := range kv.ScanPrefix(reader, []byte(prefix)) {
				batch.Set(key, value[:len(value)-1])
			}
		}))
		_, openErr := schema.OpenRecords(database, store.Quota{})
		for name, err := range map[string]error{"OpenRecords": openErr, "Scan": records.Scan(record.Range{}, 0, func(*record.Record) bool { return true })} {
			if err == nil || !strings.Contains(err.Error(), "corrupt") {
				t.Errorf("%s with a truncated row in table %q returned %v", name, prefix, err)
			}
		}
	}
}

func TestCheckFormatRejectsOtherVersion(t *testing.T) {
	database := kv.NewMemory()
	storetest.RequireNoError(t, database.Update(func(_ kv.Reader, batch *kv.Batch) { batch.Set([]byte("f"), []byte{2, 0}) }))
	if err := schema.CheckFormat(database, "a catalog"); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Fatalf("CheckFormat returned %v, expected an error that names version 2", err)
	}
}

package schema_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/schema"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// openUnindexedRecords returns a store with live, expired and withdrawn claims of 30 providers, which share keys.
func openUnindexedRecords(t *testing.T) *schema.Records {
	database := kv.NewMemory()
	filled := openRecords(t, database)
	for i := range 30 {
		lease := storetest.NewLease(storetest.NewPeerID(i), uint64(i*i), uint64(i*i+10*i), int64(100+i%3*100))
		_, err := filled.Put(lease.Provider, storetest.NewRecords(v2.Scheme{}, lease), nil)
		storetest.RequireNoError(t, err)
		withdrawal := storetest.NewLease(lease.Provider, uint64(i*i), uint64(i*i+i), 400)
		withdrawal.IsWithdrawal = true
		putLease(t, filled, withdrawal)
	}
	records, err := schema.OpenUnindexedRecords(database, store.Quota{})
	storetest.RequireNoError(t, err)
	return records
}

// describeLookupReads returns the results of the reads that need no index.
func describeLookupReads(t *testing.T, records *schema.Records) (results []string) {
	for _, prefix := range []keyspace.Prefix{{}, keyspace.NewPrefix(storetest.NewPeerID(1).Position(), 3), keyspace.NewPrefix(v2.Scheme{}.Locate(storetest.NewItem(provider, 0, 400).Multihash), keyspace.BitCount)} {
		for _, cutoff := range []int64{-1, 0, 200} {
			storetest.RequireNoError(t, records.ScanOffsets(prefix, cutoff, func(offset uint64) bool {
				results = append(results, fmt.Sprint(prefix, cutoff, offset))
				return true
			}))
			storetest.RequireNoError(t, records.ReadPages(prefix, nil, 3, max(cutoff, 0), func(found []record.Record, hasMore bool) bool {
				var page record.Page
				page.Fill(found, hasMore)
				results = append(results, fmt.Sprint(prefix, cutoff, string(codec.Encode(&page))))
				return true
			}))
		}
	}
	return results
}

func TestLookupReadsHaveTheSameResultsWhileTheIndexIsPending(t *testing.T) {
	records := openUnindexedRecords(t)
	pending := describeLookupReads(t, records)
	if _, isComplete := records.PeekIndex(keyspace.Prefix{}, nil); isComplete || !records.IsIndexPending() {
		t.Errorf("PeekIndex is complete: %t, and the index pending: %t, expected false and true", isComplete, records.IsIndexPending())
	}
	storetest.RequireNoError(t, records.BuildIndex(t.Context(), nil))
	if built := describeLookupReads(t, records); len(built) < 1000 || !slices.Equal(pending, built) {
		t.Errorf("%d results without the index differ from the %d with it, or those are fewer than 1000", len(pending), len(built))
	}
}

func TestWritesAndScansWaitForThePendingIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		records, results := openUnindexedRecords(t), make(chan int, 3)
		duplicates := storetest.NewRecords(v2.Scheme{}, storetest.NewLease(storetest.NewPeerID(2), 4, 24, 300))
		if doubtful := records.ListDoubtfulClaims(duplicates); len(doubtful) != len(duplicates) {
			t.Errorf("%d of %d claims are doubtful without the index, expected all", len(doubtful), len(duplicates))
		}
		go func() {
			addedCount, _ := records.Put(store.CopyWriter, duplicates, nil)
			results <- records.GetCount() - addedCount
		}()
		go func() {
			count := 0
			_ = records.ScanFingerprints(keyspace.FullSet(), 0, ^uint64(0), 0, func(batch *store.FingerprintBatch) { count += len(batch.Offsets) })
			results <- count
		}()
		go func() {
			count := 0
			_ = records.ScanIndex(keyspace.FullSet(), 0, ^uint64(0), 0, func(entries []store.IndexEntry) bool { count += len(entries); return true })
			results <- count
		}()
		storetest.RequireNoError(t, errors.Join(records.SaveState([]byte("state")), records.GetFilter().Merge([]keyfilter.Entry{{Fingerprint: 1, Expiry: 1000}})))
		if synctest.Wait(); len(results) > 0 {
			t.Errorf("%d calls have returned without the index, expected none", len(results))
		}
		expectedCount := records.GetCount()
		storetest.RequireNoError(t, records.BuildIndex(t.Context(), nil))
		for range cap(results) {
			if count := <-results; count != expectedCount || records.GetCount() != expectedCount {
				t.Errorf("a call saw %d entries and the store has %d, expected %d", count, records.GetCount(), expectedCount)
			}
		}
	})
}

func TestStoreFailsAfterItsIndexHasFailed(t *testing.T) {
	records := openUnindexedRecords(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	buildErr := records.BuildIndex(ctx, nil)
	_, putErr := records.Put(provider, nil, []*record.Lease{storetest.NewLease(provider, 1, 1, 100)})
	readErr := records.ReadPages(keyspace.Prefix{}, nil, 1, 0, func([]record.Record, bool) bool { return true })
	for _, err := range []error{buildErr, putErr, readErr, records.ScanOffsets(keyspace.Prefix{}, 0, func(uint64) bool { return true })} {
		if !errors.Is(err, context.Canceled) {
			t.Errorf("a call returned %v, expected the error of the build", err)
		}
	}
	if _, isComplete := records.PeekIndex(keyspace.Prefix{}, nil); isComplete || records.IsIndexPending() {
		t.Errorf("PeekIndex is complete: %t, and the index pending: %t, expected neither", isComplete, records.IsIndexPending())
	}
}

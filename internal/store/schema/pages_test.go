package schema_test

import (
	"reflect"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

type page struct {
	records []record.Record
	hasMore bool
}

// readPages returns copies of the pages that are not empty.
func readPages(t *testing.T, records store.Records, prefix keyspace.Prefix, after *record.ClaimID, pageSize int, cutoff int64) (pages []page) {
	storetest.RequireNoError(t, records.ReadPages(prefix, after, pageSize, cutoff, func(visited []record.Record, hasMore bool) bool {
		if visited = slices.Clone(visited); len(visited) > 0 {
			for i := range visited {
				visited[i].Entry.Key, visited[i].Entry.Tag = slices.Clone(visited[i].Entry.Key), slices.Clone(visited[i].Entry.Tag)
			}
			pages = append(pages, page{visited, hasMore})
		}
		return true
	}))
	return pages
}

// putPopularKey stores one key for each provider from first to below end.
func putPopularKey(t *testing.T, records store.Records, first, end int, getExpiry func(providerIndex int) int64) keyspace.Prefix {
	var batch []record.Record
	for i := first; i < end; i++ {
		batch = append(batch, storetest.NewRecord(v2.Scheme{}, storetest.NewLease(storetest.NewPeerID(i), 1, 1, getExpiry(i)), 1, 0))
	}
	_, err := records.Put(storetest.NewPeerID(-1), batch, nil)
	storetest.RequireNoError(t, err)
	return keyspace.NewPrefix(batch[0].Position, keyspace.BitCount)
}

func TestFirstPageOfPopularKeyHasTheLatestRenewals(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		const providerCount = 6000
		records := b.newRecordsOpener(t, store.Quota{})()
		key := putPopularKey(t, records, 0, providerCount, func(i int) int64 { return int64(10 + i%1000) })
		requireFreshest := func(step string) {
			expected := getExpectedPages(storetest.ScanAll(t, records, 0), nil, record.MaxPageSize)
			if found := readPages(t, records, key, nil, record.MaxPageSize, 0); !reflect.DeepEqual(found, expected) || !found[0].hasMore {
				t.Fatalf("%s: the first page is not the %d records that expire last", step, record.MaxPageSize)
			}
		}
		requireFreshest("first read")
		live := storetest.NewLease(storetest.NewPeerID(0), 1, 1, 2000)
		_, err := records.Put(live.Provider, nil, []*record.Lease{live})
		storetest.RequireNoError(t, err)
		if first := readPages(t, records, key, nil, 1, 0)[0].records[0]; !reflect.DeepEqual(first.Lease, live) {
			t.Fatalf("the first record has lease %+v, expected the only renewed one", first.Lease)
		}
		putPopularKey(t, records, providerCount-50, providerCount+50, func(i int) int64 { return int64(i % 3 * 1500) })
		requireFreshest("renewals and new providers")
		putPopularKey(t, records, 0, providerCount, func(i int) int64 { return int64(10_000 - i) })
		requireFreshest("more changes than the log holds")
		storetest.RequireNoError(t, records.Expire(9000))
		requireFreshest("after older records expired")
		storetest.RequireNoError(t, records.Delete(keyspace.FullSet()))
		putPopularKey(t, records, -200, -100, func(int) int64 { return 5 })
		requireFreshest("after a deletion")
	})
}

func TestPagingMissesNoClaimThatIsRenewedBetweenPages(t *testing.T) {
	const providerCount = 300
	records, seen := memory.NewRecords(store.Quota{}), map[record.ClaimID]bool{}
	key := putPopularKey(t, records, 0, providerCount, func(int) int64 { return 10 })
	for after, expiry := (record.ClaimID{}), int64(11); ; expiry++ {
		next := readPages(t, records, key, &after, record.MaxPageSize, 0)[0]
		for _, r := range next.records {
			after, seen[r.Entry.Claim.ClaimID] = r.Entry.Claim.ClaimID, true
		}
		if !next.hasMore {
			break
		}
		putPopularKey(t, records, 0, providerCount/2, func(int) int64 { return expiry })
	}
	if len(seen) != providerCount {
		t.Fatalf("the pages had %d of %d claims", len(seen), providerCount)
	}
}

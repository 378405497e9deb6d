package schema_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func newWithdrawal(providerIndex int, first, last uint64, expiry int64) *record.Lease {
	withdrawal := storetest.NewLease(storetest.NewPeerID(providerIndex), first, last, expiry)
	withdrawal.IsWithdrawal = true
	return withdrawal
}

func putWithoutEntries(t *testing.T, records store.Records, lease *record.Lease) {
	t.Helper()
	_, err := records.Put(lease.Provider, nil, []*record.Lease{lease})
	storetest.RequireNoError(t, err)
}

// readFirstPage returns the only first page under key, in the form in which a reader gets it.
func readFirstPage(t *testing.T, records store.Records, key keyspace.Prefix) *record.Page {
	t.Helper()
	pages := readPages(t, records, key, nil, record.MaxPageSize, 0)
	if len(pages) != 1 {
		t.Fatalf("the key has %d pages, expected 1", len(pages))
	}
	return record.NewPage(pages[0].records, pages[0].hasMore)
}

func TestWithdrawalHidesAnEntryInAnyOrderOfArrival(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		for _, isWithdrawalFirst := range []bool{false, true} {
			records, withdrawal := b.newRecordsOpener(t, store.Quota{})(), newWithdrawal(0, 1, 1, 100)
			if isWithdrawalFirst {
				putWithoutEntries(t, records, withdrawal)
			}
			key := putPopularKey(t, records, 0, 2, func(int) int64 { return 50 })
			putWithoutEntries(t, records, withdrawal)
			putWithoutEntries(t, records, storetest.NewLease(withdrawal.Provider, 1, 9, 200))
			if page := readFirstPage(t, records, key); len(page.Claims) != 1 || page.Claims[0].Provider == withdrawal.Provider || len(page.Withdrawals) != 1 {
				t.Errorf("the page is %+v, expected the other provider's claim and the withdrawal", page)
			}
			if scanned := storetest.ScanAll(t, records, 50); len(scanned) != 1 || !scanned[0].Lease.IsWithdrawal {
				t.Errorf("Scan visited %d records, expected the withdrawn one, which repair needs", len(scanned))
			}
			claims := []record.ClaimID{{Provider: withdrawal.Provider, Serial: 1}, {Provider: withdrawal.Provider, Serial: 1}, {Provider: withdrawal.Provider, Serial: 2}}
			if found, err := records.FindWithdrawals(claims, 9); err != nil || len(found) != 1 || found[0].ID() != withdrawal.ID() {
				t.Errorf("FindWithdrawals returned %+v and %v, expected %+v", found, err, withdrawal)
			}
			if longest, err := records.ListLongestLeases(withdrawal.Provider, 4); err != nil || len(longest) != 1 || longest[0].IsWithdrawal {
				t.Errorf("ListLongestLeases returned %+v and %v, expected the lease that expires at 200", longest, err)
			}
		}
	})
}

func TestWithdrawalExpiresBeforeALaterLeaseOfOtherSerials(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		records, lease := b.newRecordsOpener(t, store.Quota{})(), storetest.NewLease(storetest.NewPeerID(0), 1, 3, 50)
		_, err := records.Put(lease.Provider, storetest.NewRecords(v2.Scheme{}, lease), nil)
		storetest.RequireNoError(t, err)
		renewal := storetest.NewLease(lease.Provider, 1, 1, 200)
		renewal.Serials = append(renewal.Serials, record.SerialRange{First: 3, Last: 3})
		putWithoutEntries(t, records, newWithdrawal(0, 2, 2, 100))
		putWithoutEntries(t, records, renewal)
		storetest.RequireNoError(t, records.Expire(99))
		requireCount(t, records, 3)
		storetest.RequireNoError(t, records.Expire(100))
		requireCount(t, records, 2)
	})
}

func TestWithdrawnEntriesLeaveRoomUnderTheirKey(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		records, lease := b.newRecordsOpener(t, store.Quota{MaxEntriesPerKey: 1})(), storetest.NewLease(storetest.NewPeerID(0), 1, 9, 50)
		put := func(lease *record.Lease, serial uint64) error {
			_, err := records.Put(lease.Provider, []record.Record{storetest.NewRecord(v2.Scheme{}, lease, serial, 0)}, nil)
			return err
		}
		storetest.RequireNoError(t, put(lease, 1))
		if err := put(lease, 2); !errors.Is(err, store.ErrQuota) {
			t.Fatalf("a second live entry got %v, expected ErrQuota", err)
		}
		storetest.RequireNoError(t, put(newWithdrawal(0, 3, 3, 100), 3))
		putWithoutEntries(t, records, newWithdrawal(0, 1, 1, 101))
		storetest.RequireNoError(t, put(lease, 2))
	})
}

func TestPopularKeyRanksOnlyItsLiveRecords(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		const providerCount = 400
		records := b.newRecordsOpener(t, store.Quota{})()
		key := putPopularKey(t, records, 0, providerCount, func(i int) int64 { return int64(10 + i) })
		for liveCount := providerCount; liveCount >= 0; liveCount-- {
			if liveCount < providerCount {
				putWithoutEntries(t, records, newWithdrawal(liveCount, 1, 1, int64(2000-liveCount)))
			}
			page := readFirstPage(t, records, key)
			hasWithdrawnLease := slices.ContainsFunc(page.Leases, func(lease *record.Lease) bool { return lease.Expiry >= int64(10+liveCount) })
			if len(page.Claims) != min(liveCount, record.MaxPageSize) || hasWithdrawnLease || len(page.Withdrawals) > record.MaxPageWithdrawalCount ||
				liveCount != record.MaxPageSize && page.HasMore != (liveCount > record.MaxPageSize) {
				t.Fatalf("with %d live records, the page has %d claims and %d withdrawals, HasMore = %t, and a withdrawn lease: %t",
					liveCount, len(page.Claims), len(page.Withdrawals), page.HasMore, hasWithdrawnLease)
			}
		}
	})
}

func TestPendingWithdrawalsSurviveAReopening(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		open, multihashes := b.newCatalogOpener(t), [][]byte{{0, 1, 1}, {0, 1, 2}, {0, 1, 3}}
		catalog := open()
		_, err := catalog.Add(multihashes, 5, nil)
		storetest.RequireNoError(t, err)
		if count, err := catalog.RemoveAndWithdraw([][]byte{multihashes[2], multihashes[0], {0, 1, 4}}, 8); count != 2 || err != nil {
			t.Fatalf("RemoveAndWithdraw returned %d and %v, expected 2", count, err)
		}
		newPending := func(index int, serial, nextSerial uint64) store.PendingWithdrawal {
			return store.PendingWithdrawal{Provided: store.Provided{Multihash: multihashes[index], Serial: serial}, NextSerial: nextSerial, IsUrgent: nextSerial != 0}
		}
		catalog = open()
		changed := newPending(2, 7, 8)
		changed.Confirmed, changed.Expiry = keyspace.NewVersions(keyspace.BaseVersion), 9000
		difference, err := catalog.UpdatePendingWithdrawals(store.WithdrawalUpdate{Ended: []uint64{5}, Changed: []store.PendingWithdrawal{changed, newPending(1, 6, 8)}})
		storetest.RequireNoError(t, err)
		addedCount, err := catalog.UpdatePendingWithdrawals(store.WithdrawalUpdate{Added: []store.PendingWithdrawal{newPending(0, 2, 0), newPending(2, 7, 0)}})
		storetest.RequireNoError(t, err)
		pending, err := catalog.ListPendingWithdrawals(0, 9)
		if expected := []store.PendingWithdrawal{newPending(0, 2, 0), changed}; err != nil || difference != -1 || addedCount != 1 || catalog.GetCount() != 1 || !reflect.DeepEqual(pending, expected) {
			t.Errorf("pending withdrawals are %+v with error %v after a change of %d, expected %+v", pending, err, difference, expected)
		}
	})
}

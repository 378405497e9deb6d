package schema

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/record"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// In format 1, interleaved leases were copied into every row that had one of their serials.
func TestExpireRepacksTheRowsOfFormat1(t *testing.T) {
	const leaseCount, rowCount, expiry = 16, 100, 10
	provider := storetest.NewPeerID(0)
	records, err := OpenRecords(kv.NewMemory(), store.Quota{MaxLeaseBytesPerProvider: 1_000_000})
	storetest.RequireNoError(t, err)
	var expected []record.Record
	var leases []*record.Lease
	for index := range uint64(leaseCount) {
		lease := &record.Lease{Provider: provider, Sequence: leaseCount - index, Expiry: expiry, Addresses: slices.Repeat([][]byte{make([]byte, 256)}, 16)}
		for serial := index; serial < leaseCount*rowCount; serial += leaseCount {
			lease.Serials = record.AppendSerial(lease.Serials, serial)
			expected = append(expected, storetest.NewRecord(v2.Scheme{}, lease, serial, int(serial)))
		}
		leases = append(leases, lease)
	}
	page, err := store.NewPage(expected, leases)
	storetest.RequireNoError(t, err)
	entries, offers := newPendingEntries(page), newOfferedLeases(page.Leases)
	var stored []*storedLease
	for i := range offers {
		stored = append(stored, offers[i].newStoredLease())
	}
	slices.SortFunc(stored, func(a, b *storedLease) int { return int(b.Sequence) - int(a.Sequence) })
	_, err = records.update(func(t *transaction) {
		edit := leaseEdit{provider: record.NewProviderKey(provider)}
		for first := uint64(0); first < leaseCount*rowCount; first += leaseCount {
			edit.added = append(edit.added, &leaseRow{SerialRange: record.SerialRange{First: first, Last: first + leaseCount - 1}, leases: stored})
		}
		t.applyLeaseEdit(&edit)
		for _, row := range edit.added {
			t.batch.Set(newLeaseKey(edit.provider, row.Last), codec.Encode(row)) // without an index
		}
		t.writeEntries(provider, sortEntries(entries), offers)
		for i := range entries {
			id := &entries[i].id
			t.batch.Set(providerIndexTable.newKey(edit.provider[:], id[:positionSize], id[serialOffset:]), nil)
		}
		t.batch.Set(orphanTable.newKey(edit.provider[:]), []byte{1, 2})
	})
	storetest.RequireNoError(t, err)

	added := storetest.NewRecords(v2.Scheme{}, storetest.NewLease(provider, 5000, 5000, expiry))
	if _, err := records.Put(provider, added, nil); !errors.Is(err, store.ErrQuota) {
		t.Fatalf("a Put before the repacking returned %v, expected ErrQuota", err)
	}
	storetest.RequireNoError(t, records.Expire(0))
	_, err = records.Put(provider, added, nil)
	storetest.RequireNoError(t, err)
	expected = slices.SortedFunc(slices.Values(append(expected, added...)), record.CompareRecords)
	if !slices.EqualFunc(storetest.ScanAll(t, records, 0), expected, func(a, b record.Record) bool { return a.ID() == b.ID() && a.Lease.ID() == b.Lease.ID() }) {
		t.Fatal("the repacking changed the records or their leases")
	}
	storetest.RequireNoError(t, records.Expire(expiry))
	storetest.RequireNoError(t, records.database.View(func(reader kv.Reader) {
		for key := range reader.Scan(nil, []byte{0xff}) {
			t.Fatalf("row %x remains after all leases expired", key)
		}
	}))
}

func TestRecordStoreOfFormat1IsLabeledAsFormat3(t *testing.T) {
	database := kv.NewMemory()
	storetest.RequireNoError(t, CheckFormat(database, "records"))
	storetest.RequireNoError(t, UpgradeFormat(database, "records", RecordsFormatVersion))
	if err := CheckFormat(database, "records"); err == nil || !strings.Contains(err.Error(), "format version 3") {
		t.Fatalf("a reader of format 1 got %v, expected an error that names version 3", err)
	}
}

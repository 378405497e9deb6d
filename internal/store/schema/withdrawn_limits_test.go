package schema_test

import (
	"errors"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/store/schema"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// rowCountingDatabase counts the rows that its scans yield.
type rowCountingDatabase struct {
	kv.Database
	rowCount int
}

type rowCountingReader struct {
	kv.Reader
	rowCount *int
}

func (d *rowCountingDatabase) View(read func(kv.Reader)) error {
	return d.Database.View(func(reader kv.Reader) { read(rowCountingReader{reader, &d.rowCount}) })
}

func (d *rowCountingDatabase) Update(write func(kv.Reader, *kv.Batch)) error {
	return d.Database.Update(func(reader kv.Reader, batch *kv.Batch) { write(rowCountingReader{reader, &d.rowCount}, batch) })
}

func (r rowCountingReader) Scan(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for key, value := range r.Reader.Scan(lower, upper) {
			if *r.rowCount++; !yield(key, value) {
				return
			}
		}
	}
}

// putUnderOneKey writes an entry of content 0 for each serial of lease.
func putUnderOneKey(records store.Records, writer identity.PeerID, lease *record.Lease) (addedCount int, err error) {
	var batch []record.Record
	for serial := lease.Serials[0].First; serial <= lease.Serials[0].Last; serial++ {
		batch = append(batch, storetest.NewRecord(v2.Scheme{}, lease, serial, 0))
	}
	return records.Put(writer, batch, nil)
}

func TestWithdrawnEntriesOfOneKeyAreNotScanned(t *testing.T) {
	const withdrawnCount, maxRowCount = 20_000, 2000
	database, cycler := &rowCountingDatabase{Database: kv.NewMemory()}, storetest.NewPeerID(0)
	records, err := schema.OpenRecords(database, store.Quota{MaxEntriesPerKey: 2})
	storetest.RequireNoError(t, err)
	key := putPopularKey(t, records, 1, 1+record.MaxPageSize, func(int) int64 { return 50 })
	for _, lease := range []*record.Lease{newWithdrawal(0, 1, withdrawnCount/2, 100), newWithdrawal(0, withdrawnCount/2+2, withdrawnCount, 101)} {
		_, err = putUnderOneKey(records, store.RepairWriter, lease)
		storetest.RequireNoError(t, err)
	}
	requireFewRows := func(step string, run func()) {
		t.Helper()
		database.rowCount = 0
		if run(); database.rowCount > maxRowCount {
			t.Errorf("%s scanned %d rows, expected at most %d", step, database.rowCount, maxRowCount)
		}
	}
	putLive := func(serial uint64, expectedCount int, expectedErr error) {
		requireFewRows("a write", func() {
			if count, err := putUnderOneKey(records, cycler, storetest.NewLease(cycler, serial, serial, 60)); count != expectedCount || !errors.Is(err, expectedErr) {
				t.Fatalf("the write of serial %d added %d entries with error %v, expected %d and %v", serial, count, err, expectedCount, expectedErr)
			}
		})
	}
	requireSerials := func(expected ...uint64) {
		t.Helper()
		for _, after := range []*record.ClaimID{nil, {Provider: cycler}} {
			requireFewRows("a read", func() {
				var serials []uint64
				for _, r := range readPages(t, records, key, after, record.MaxPageSize, 0)[0].records {
					if !r.Lease.IsWithdrawal && r.Lease.Provider == cycler {
						serials = append(serials, r.Entry.Claim.Serial)
					}
				}
				if !slices.Equal(serials, expected) {
					t.Errorf("the page after %v has the serials %v, expected %v", after, serials, expected)
				}
			})
		}
	}
	putLive(withdrawnCount/2+1, 1, nil)
	requireSerials(withdrawnCount/2 + 1)
	putLive(withdrawnCount+1, 1, nil)
	putLive(withdrawnCount+2, 0, store.ErrQuota)
	putLive(withdrawnCount/4, 0, nil)
	for serial := range uint64(200) {
		putLease(t, records, storetest.NewLease(cycler, 2*withdrawnCount+serial, 2*withdrawnCount+serial, 60))
	}
	requireSerials(withdrawnCount/2+1, withdrawnCount+1)
	putWithoutEntries(t, records, newWithdrawal(0, withdrawnCount/2+1, withdrawnCount/2+1, 102))
	requireSerials(withdrawnCount + 1)
}

func TestWithdrawnEntriesBeyondALimitAreOmittedAndStillHidden(t *testing.T) {
	for name, quota := range map[string]store.Quota{"key": {}, "store": {MaxEntries: 100}, "writer": {MaxEntriesPerWriter: 100}} {
		records, withdrawal := memory.NewRecords(quota), newWithdrawal(0, 1, 1000, 100)
		if count, err := putUnderOneKey(records, withdrawal.Provider, withdrawal); count != 0 || err != nil {
			t.Errorf("limit per %s: the write added %d entries with error %v, expected 0 and no error", name, count, err)
		}
		_, err := putUnderOneKey(records, store.RepairWriter, storetest.NewLease(withdrawal.Provider, 7, 7, 200))
		storetest.RequireNoError(t, err)
		if page := readFirstPage(t, records, keyspace.Prefix{}); len(page.Claims) > 0 {
			t.Errorf("limit per %s: repair has brought back the claims %+v", name, page.Claims)
		}
	}
	withdrawal := newWithdrawal(0, 1, 101, 100)
	if _, err := memory.NewRecords(store.Quota{MaxEntriesPerWriter: 100}).Put(withdrawal.Provider, storetest.NewRecords(v2.Scheme{}, withdrawal), nil); err != nil {
		t.Errorf("withdrawn entries of 101 keys got %v, expected no error", err)
	}
	if _, err := putUnderOneKey(memory.NewRecords(store.Quota{MaxEntries: 100}), store.CopyWriter, withdrawal); !errors.Is(err, store.ErrQuota) {
		t.Errorf("an incomplete copy got %v, expected ErrQuota", err)
	}
}

func TestWithdrawnEntriesHaveHalfAnEntryQuotaOfTheirOwn(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		for _, quota := range []store.Quota{{MaxEntries: 100}, {MaxEntriesPerWriter: 100}} {
			open, owner := b.newRecordsOpener(t, quota), storetest.NewPeerID(0)
			records := open()
			putLease(t, records, storetest.NewLease(owner, 1, 100, 50))
			putWithoutEntries(t, records, newWithdrawal(0, 1, 100, 60))
			putLease(t, records, storetest.NewLease(owner, 101, 120, 70))
			records = open()
			if ratio := records.GetQuotaRatio(); quota.MaxEntries > 0 && ratio != 0.7 {
				t.Errorf("the quota ratio is %v, expected 0.7", ratio)
			}
			putLease(t, records, storetest.NewLease(owner, 121, 150, 70))
			requireFull := func(serial uint64) {
				if _, err := putUnderOneKey(records, owner, storetest.NewLease(owner, serial, serial, 70)); !errors.Is(err, store.ErrQuota) {
					t.Fatalf("serial %d got %v under %+v, expected ErrQuota", serial, err, quota)
				}
			}
			requireFull(151)
			storetest.RequireNoError(t, records.Expire(60))
			putLease(t, records, storetest.NewLease(owner, 151, 200, 70))
			requireFull(201)
		}
	})
}

// newLeasesOfSerials returns leases of provider 0 that cover serials.
func newLeasesOfSerials(serials []uint64, expiry int64, isWithdrawal bool) (leases []*record.Lease) {
	var ranges []record.SerialRange
	for _, serial := range slices.Sorted(slices.Values(serials)) {
		ranges = record.AppendSerial(ranges, serial)
	}
	for index, list := range record.SplitSerials(ranges) {
		leases = append(leases, &record.Lease{Provider: storetest.NewPeerID(0), Sequence: uint64(expiry)<<16 + uint64(index), Expiry: expiry, Serials: list, IsWithdrawal: isWithdrawal})
	}
	return leases
}

func TestScatteredWithdrawalsLeaveRoomForRenewalsAndAnnounces(t *testing.T) {
	const entryCount, batchSize = 8000, 200
	for _, quota := range []store.Quota{{MaxLeaseBytes: 4000}, {MaxLeaseBytesPerProvider: 4000}} {
		for _, isWithdrawal := range []bool{true, false} { // a withdrawal at expiry sends ordinary leases
			records, owner, serials := memory.NewRecords(quota), storetest.NewPeerID(0), make([]uint64, entryCount)
			putLease(t, records, storetest.NewLease(owner, 1, entryCount, 50))
			for index, serial := range rand.New(rand.NewPCG(1, 1)).Perm(entryCount) {
				serials[index] = uint64(serial + 1)
			}
			for first := 0; first < entryCount/2; first += batchSize {
				_, err := records.Put(owner, nil, newLeasesOfSerials(serials[first:first+batchSize], int64(100+first), isWithdrawal))
				storetest.RequireNoError(t, err)
			}
			_, err := records.Put(owner, nil, newLeasesOfSerials(serials[entryCount/2:], 10_000, false))
			storetest.RequireNoError(t, err)
			if isWithdrawal {
				putLease(t, records, storetest.NewLease(owner, entryCount+1, entryCount+1, 10_000))
			}
		}
	}
}

func TestFloodOfWithdrawalsIsRefusedBeforeRenewals(t *testing.T) {
	records, owner := memory.NewRecords(store.Quota{MaxLeaseBytesPerProvider: 8000}), storetest.NewPeerID(0)
	count := fillLeases(t, records, "(max_lease_bytes_per_provider)", func(uint64) identity.PeerID { return owner })
	var err error
	withdrawnCount := 0
	for ; err == nil && withdrawnCount < 1000; withdrawnCount++ {
		serial := uint64(10*withdrawnCount + 5)
		_, err = records.Put(owner, nil, []*record.Lease{newWithdrawal(0, serial, serial, 100)})
	}
	if !errors.Is(err, store.ErrQuota) || withdrawnCount < count {
		t.Fatalf("withdrawal %d got %v, expected ErrQuota after at least %d", withdrawnCount, err, count)
	}
	for serial := range uint64(count) {
		larger := storetest.NewLease(owner, 10*serial, 10*serial, 20)
		larger.Addresses = [][]byte{make([]byte, 100)}
		putLease(t, records, larger)
	}
}

func TestRefusedRepairStillRenewsStoredEntries(t *testing.T) {
	records := memory.NewRecords(store.Quota{MaxLeaseBytes: 8000})
	count := fillLeases(t, records, "(max_lease_bytes)", func(serial uint64) identity.PeerID { return storetest.NewPeerID(int(serial)) })
	renewal, unknown := storetest.NewLease(storetest.NewPeerID(0), 0, 0, 20), storetest.NewLease(storetest.NewPeerID(count), 1, 1, 20)
	if _, err := records.Put(store.RepairWriter, storetest.NewRecords(v2.Scheme{}, unknown), []*record.Lease{renewal}); !errors.Is(err, store.ErrQuota) {
		t.Fatalf("the repair got %v, expected ErrQuota", err)
	}
	if renewed := storetest.ScanAll(t, records, 10); len(renewed) != 1 || renewed[0].Lease.Provider != renewal.Provider {
		t.Errorf("%d records outlast their first lease, expected the renewed one", len(renewed))
	}
}

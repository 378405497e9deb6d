package schema_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/record"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/disk"
	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/schema"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// updateSizeDatabase records the most mutations of one update.
type updateSizeDatabase struct {
	kv.Database
	maxMutationCount int
}

func (d *updateSizeDatabase) Update(write func(kv.Reader, *kv.Batch)) error {
	return d.Database.Update(func(reader kv.Reader, batch *kv.Batch) {
		write(reader, batch)
		d.maxMutationCount = max(d.maxMutationCount, len(*batch))
	})
}

func TestFragmentedRenewalIsWrittenInSmallUpdates(t *testing.T) {
	const serialCount, maxMutationCount = 100_000, 200
	database, owner := &updateSizeDatabase{Database: kv.NewMemory()}, storetest.NewPeerID(0)
	records, err := schema.OpenRecords(database, store.Quota{})
	storetest.RequireNoError(t, err)
	first := storetest.NewLease(owner, 0, serialCount, 10)
	var renewed []uint64
	var entries []record.Record
	for serial := uint64(0); serial < serialCount; serial += 2 {
		if renewed = append(renewed, serial); serial%1000 == 0 {
			entries = append(entries, storetest.NewRecord(v2.Scheme{}, first, serial, int(serial)), storetest.NewRecord(v2.Scheme{}, first, serial+1, int(serial+1)))
		}
	}
	_, err = records.Put(owner, entries, nil)
	storetest.RequireNoError(t, err)
	database.maxMutationCount = 0
	_, err = records.Put(owner, nil, newLeasesOfSerials(renewed, 20, false))
	storetest.RequireNoError(t, err)
	if count := len(storetest.ScanAll(t, records, 10)); count != len(entries)/2 || database.maxMutationCount > maxMutationCount {
		t.Errorf("%d records are renewed with up to %d mutations in one update, expected %d and at most %d", count, database.maxMutationCount, len(entries)/2, maxMutationCount)
	}
}

// BenchmarkFragmentedRenewal measures one renewal page of a provider that has withdrawn every second of its serials.
func BenchmarkFragmentedRenewal(b *testing.B) {
	const serialCount, pageCount = 2_000_000, 16
	records, err := disk.OpenRecords(b.TempDir(), v2.Scheme{}, store.Quota{})
	storetest.RequireNoError(b, err)
	defer func() { storetest.RequireNoError(b, records.Close()) }()
	owner, random := storetest.NewPeerID(0), rand.New(rand.NewPCG(1, 1))
	put := func(leases []*record.Lease) {
		_, err := records.Put(owner, nil, leases)
		storetest.RequireNoError(b, err)
	}
	put([]*record.Lease{storetest.NewLease(owner, 0, serialCount, 10)})
	var withdrawn []uint64
	var pages [pageCount][]uint64
	for serial := uint64(0); serial < serialCount; serial += 2 {
		index := random.IntN(pageCount)
		withdrawn, pages[index] = append(withdrawn, serial), append(pages[index], serial+1)
	}
	for leases := range slices.Chunk(newLeasesOfSerials(withdrawn, 20, true), 256) {
		put(leases)
	}
	for index := 0; b.Loop(); index++ {
		put(newLeasesOfSerials(pages[index%pageCount], int64(30+index), false))
	}
}

package schema

import (
	"errors"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/index"
	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

var errInjected = errors.New("injected write error")

// unreliableDatabase fails one update in five. Half of those prove durable.
type unreliableDatabase struct {
	kv.Database
	// random is used only within an update.
	random *rand.Rand
}

func (d *unreliableDatabase) Update(write func(kv.Reader, *kv.Batch)) error {
	var choice int
	err := d.Database.Update(func(reader kv.Reader, batch *kv.Batch) {
		write(reader, batch)
		if choice = d.random.IntN(10); choice == 0 {
			*batch = nil
		}
	})
	if runtime.Gosched(); choice < 2 { // lets later updates find this one pending
		return errInjected
	}
	return err
}

// requireIndexOfRows compares the index with the entries and leases that a reader without it finds.
func requireIndexOfRows(t *testing.T, records *Records) {
	t.Helper()
	var expected, actual []store.IndexEntry
	storetest.RequireNoError(t, records.database.View(func(reader kv.Reader) {
		rows := leaseReader{Reader: reader, decoded: &digestCache{}, rows: &leaseRowSet{}}
		for key, data := range kv.ScanPrefix(reader, entryTable.newKey()) {
			id := parseEntryKey(key)
			value, _ := parseEntryValue(reader, key, data)
			found, described := value.getIndexKey(&id), index.NoLease
			if lease, location := rows.findInRows(found.Provider, found.Serial); lease != nil {
				described = lease.describe(location)
			}
			if indexed, _ := records.indexed.index.FindLease(found); indexed != described {
				t.Fatalf("serial %d has the lease %+v in the index, expected %+v", found.Serial, indexed, described)
			}
			expected = append(expected, store.IndexEntry{
				Offset: found.Offset, Fingerprint: found.Fingerprint, Provider: found.Provider, Serial: found.Serial,
				Expiry: described.Expiry, LeaseDigest: described.Digest, IsWithdrawn: described.IsWithdrawal,
			})
		}
		var used usage
		getRow(reader, usageTable.newKey(store.RepairWriter[:len(account{})]), &used)
		if count := getCounter(reader, countTable.newKey()); int(count) != len(expected) || used.entryCount != len(expected) {
			t.Fatalf("the store counts %d entries and %d of their writer, expected %d", count, used.entryCount, len(expected))
		}
	}))
	slices.SortFunc(expected, store.CompareIndexEntries)
	records.indexed.index.Scan(index.Query{Last: math.MaxUint64, MinExpiry: math.MinInt64, MaxExpiry: math.MaxInt64}, func(entries []store.IndexEntry) bool {
		actual = append(actual, entries...)
		return true
	})
	if !slices.Equal(actual, expected) {
		t.Fatalf("the %d entries of the index differ from the %d rows", len(actual), len(expected))
	}
	for providerIndex := range 8 {
		provider := storetest.NewPeerID(providerIndex)
		actual = nil
		storetest.RequireNoError(t, records.ScanProviderIndex(provider, 0, math.MaxUint64, func(entry *store.IndexEntry) bool { actual = append(actual, *entry); return true }))
		if own := slices.DeleteFunc(slices.Clone(expected), func(entry store.IndexEntry) bool { return entry.Provider != record.NewProviderKey(provider) }); !slices.Equal(actual, own) {
			t.Fatalf("the %d entries of provider %d differ from its %d rows", len(actual), providerIndex, len(own))
		}
	}
}

// writeRandomly makes one write of two large providers or many small ones. Their leases are contiguous, fragmented or withdrawals.
func writeRandomly(random *rand.Rand, records *Records, now int64) error {
	switch random.IntN(25) {
	case 0:
		return records.Delete(keyspace.NewPrefix(keyspace.NewRandomPosition(random, keyspace.Prefix{}), 4).Set())
	case 1:
		return records.Expire(now)
	case 2:
		return records.SaveState([]byte{1})
	}
	providerIndex, serialCount := random.IntN(2), 1500
	if random.IntN(2) == 0 {
		providerIndex, serialCount = 2+random.IntN(20), 8
	}
	var added []record.Record
	// Few sequences and spans make a lease arrive again.
	shape := rand.New(rand.NewPCG(random.Uint64N(12), uint64(now/20)))
	lease := &record.Lease{Provider: storetest.NewPeerID(providerIndex), Sequence: shape.Uint64(), Expiry: now/20*20 + 30 + shape.Int64N(60), IsWithdrawal: shape.IntN(8) == 0}
	first, maxGap := uint64(math.MaxUint32-serialCount/2+shape.IntN(serialCount)), 1+3*shape.Uint64N(2)
	for serial, count := first, 1+shape.IntN(min(serialCount/4, 120)); count > 0; serial, count = serial+1+shape.Uint64N(maxGap), count-1 {
		if lease.Serials = record.AppendSerial(lease.Serials, serial); random.IntN(2) == 0 {
			added = append(added, storetest.NewRecord(v2.Scheme{}, lease, serial, int(serial)*min(random.IntN(10), 1)))
		}
	}
	_, err := records.Put(store.RepairWriter, added, []*record.Lease{lease})
	return err
}

func TestIndexMatchesTheRowsThroughConcurrentAndFailedWritesAndRestarts(t *testing.T) {
	t.Parallel()
	database := &unreliableDatabase{kv.NewMemory(), rand.New(rand.NewPCG(1, 0))}
	var records *Records
	for step := range int64(300) {
		if step%40 == 0 {
			var err error
			records, err = OpenRecords(database, store.Quota{})
			storetest.RequireNoError(t, err)
			requireIndexOfRows(t, records)
		}
		var group sync.WaitGroup
		for writerIndex := range uint64(1 + step%4) {
			group.Go(func() {
				if err := writeRandomly(rand.New(rand.NewPCG(uint64(step), writerIndex)), records, step); err != nil && !errors.Is(err, errInjected) {
					t.Error(err)
				}
			})
		}
		group.Wait()
		requireIndexOfRows(t, records)
	}
}

func TestEntryIsInTheIndexWhenAnyOfItsConcurrentPutsReturns(t *testing.T) {
	records, err := OpenRecords(&unreliableDatabase{kv.NewMemory(), rand.New(rand.NewPCG(2, 0))}, store.Quota{})
	storetest.RequireNoError(t, err)
	for serial := range uint64(500) {
		added := storetest.NewRecords(v2.Scheme{}, storetest.NewLease(storetest.NewPeerID(0), serial, serial, 10))
		var group sync.WaitGroup
		for range 3 {
			group.Go(func() {
				if _, err := records.Put(store.RepairWriter, added, nil); err == nil && !records.indexed.index.HasProviderAt(record.GetOffset(added[0].Position), record.NewProviderKey(added[0].Lease.Provider)) {
					t.Errorf("the index lacks serial %d after its Put has returned", serial)
				}
			})
		}
		group.Wait()
	}
	requireIndexOfRows(t, records)
}

// pausingDatabase calls afterUpdate once, between an update and its return.
type pausingDatabase struct {
	kv.Database
	afterUpdate func()
}

func (d *pausingDatabase) Update(write func(kv.Reader, *kv.Batch)) error {
	err := d.Database.Update(write)
	if afterUpdate := d.afterUpdate; afterUpdate != nil {
		d.afterUpdate = nil
		afterUpdate()
	}
	return err
}

func TestNewEntryGetsAWithdrawalThatIsStillPendingInTheIndex(t *testing.T) {
	database, provider := &pausingDatabase{Database: kv.NewMemory()}, storetest.NewPeerID(0)
	records, err := OpenRecords(database, store.Quota{})
	storetest.RequireNoError(t, err)
	put := func(added []record.Record, leases ...*record.Lease) {
		_, err := records.Put(store.RepairWriter, added, leases)
		storetest.RequireNoError(t, err)
	}
	added, withdrawal := storetest.NewRecords(v2.Scheme{}, storetest.NewLease(provider, 1, 2, 10)), storetest.NewLease(provider, 2, 2, 20)
	withdrawal.IsWithdrawal = true
	put(added[:1])
	database.afterUpdate = func() { put(added[1:]) }
	put(nil, withdrawal)
	requireIndexOfRows(t, records)
	if claims := records.ListDoubtfulClaims(added); len(claims) != 1 || claims[0].Serial != 2 {
		t.Errorf("the doubtful claims are %v, expected that of serial 2", claims)
	}
}

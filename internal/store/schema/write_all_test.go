package schema

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// newRandomWrite returns an intent, or records of one provider under a fragmented lease. Serials and keys recur.
func newRandomWrite(random *rand.Rand, providerIndex int, mayWithdraw bool) *store.Write {
	write := &store.Write{Writer: storetest.NewPeerID(providerIndex)}
	lease := &record.Lease{Provider: write.Writer, Sequence: random.Uint64(), Expiry: 1 + random.Int64N(100), IsWithdrawal: mayWithdraw && random.IntN(10) == 0}
	for serial, count := random.Uint64N(300), 1+random.IntN(20); count > 0; serial, count = serial+1+random.Uint64N(3), count-1 {
		lease.Serials = record.AppendSerial(lease.Serials, serial)
		added := storetest.NewRecord(v2.Scheme{}, lease, serial, int(serial))
		added.Deadline = 1 + random.Int64N(100_000)
		write.Records = append(write.Records, added)
	}
	if random.IntN(4) == 0 {
		for _, r := range write.Records {
			write.FilterEntries = append(write.FilterEntries, keyfilter.Entry{Fingerprint: keyfilter.NewFingerprint(r.Position), Expiry: r.Deadline})
		}
		write.Records = nil
	}
	return write
}

// describeStore returns the index, the filter, and every row but those of the filter's log.
func describeStore(t *testing.T, records *Records) (lines []string) {
	storetest.RequireNoError(t, records.database.View(func(reader kv.Reader) {
		for key, value := range reader.Scan([]byte{0}, []byte{0xff}) {
			if table(key[0]) != filterLogTable {
				lines = append(lines, string(key)+string(value))
			}
		}
	}))
	storetest.RequireNoError(t, records.ScanIndex(keyspace.FullSet(), 0, math.MaxUint64, 0, func(entries []store.IndexEntry) bool {
		for _, entry := range entries {
			lines = append(lines, fmt.Sprint(entry.Fingerprint, entry.Expiry))
		}
		return true
	}))
	records.filter.Scan(0, keyfilter.MaxFingerprint, 0, func(entry keyfilter.Entry) bool { lines = append(lines, fmt.Sprint(entry)); return true })
	return lines
}

func TestWriteAllEqualsItsWritesOneAfterTheOther(t *testing.T) {
	for name, quota := range map[string]store.Quota{
		"no quota": {}, "entries": {MaxEntries: 500}, "entries per writer": {MaxEntriesPerWriter: 60}, "leases": {MaxLeaseBytes: 8000},
	} {
		t.Run(name, func(t *testing.T) {
			random, database := rand.New(rand.NewPCG(1, 0)), kv.NewMemory()
			grouped, err := OpenRecords(database, quota)
			storetest.RequireNoError(t, err)
			sequential, err := OpenRecords(kv.NewMemory(), quota)
			storetest.RequireNoError(t, err)
			refusalCount := 0
			for step := range 40 {
				var writes []*store.Write
				for _, providerIndex := range random.Perm(12)[:1+random.IntN(8)] {
					// A quota counts withdrawn entries only once their update is durable.
					writes = append(writes, newRandomWrite(random, providerIndex, quota.MaxEntries+quota.MaxLeaseBytes == 0))
				}
				commitCount := database.GetCommitCount()
				if grouped.WriteAll(writes); database.GetCommitCount() > commitCount+1 {
					t.Fatalf("step %d took %d updates, expected one", step, database.GetCommitCount()-commitCount)
				}
				slices.SortFunc(writes, func(a, b *store.Write) int { return bytes.Compare(a.Writer[:], b.Writer[:]) })
				for _, write := range writes {
					_, err := sequential.Put(write.Writer, write.Records, nil)
					if storetest.RequireNoError(t, sequential.filter.Merge(write.FilterEntries)); fmt.Sprint(err) != fmt.Sprint(write.Err) {
						t.Fatalf("a write of step %d has the error %v, expected %v", step, write.Err, err)
					} else if err != nil {
						refusalCount++
					}
				}
				if !slices.Equal(describeStore(t, grouped), describeStore(t, sequential)) {
					t.Fatalf("the stores differ after step %d", step)
				}
			}
			reopened, err := OpenRecords(database, quota)
			if storetest.RequireNoError(t, err); !slices.Equal(describeStore(t, reopened), describeStore(t, sequential)) {
				t.Error("the stores differ after a restart")
			}
			if (refusalCount == 0) != (quota == store.Quota{}) {
				t.Errorf("the quota %+v has refused %d writes", quota, refusalCount)
			}
		})
	}
}

func TestWriteAllSeparatesWritesThatShareAnAccountOrHaveOthersRecords(t *testing.T) {
	grouped, err := OpenRecords(kv.NewMemory(), store.Quota{})
	storetest.RequireNoError(t, err)
	provider := storetest.NewPeerID(0)
	negation := provider
	negation[len(negation)-1] ^= 0x80
	writes := []*store.Write{
		{Writer: provider, Records: storetest.NewRecords(v2.Scheme{}, storetest.NewLease(provider, 1, 10, 5))},
		{Writer: provider, Records: storetest.NewRecords(v2.Scheme{}, storetest.NewLease(provider, 6, 15, 9))},
		{Writer: negation, Records: storetest.NewRecords(v2.Scheme{}, storetest.NewLease(negation, 1, 10, 5))},
		{Writer: store.RepairWriter, Records: storetest.NewRecords(v2.Scheme{}, storetest.NewLease(provider, 11, 20, 7))},
	}
	grouped.WriteAll(writes)
	sequential, err := OpenRecords(kv.NewMemory(), store.Quota{})
	storetest.RequireNoError(t, err)
	for _, write := range writes {
		storetest.RequireNoError(t, write.Err)
		_, err := sequential.Put(write.Writer, write.Records, nil)
		storetest.RequireNoError(t, err)
	}
	if grouped.GetCount() != 30 || !slices.Equal(describeStore(t, grouped), describeStore(t, sequential)) {
		t.Errorf("the store has %d entries, expected 30 and the rows of sequential writes", grouped.GetCount())
	}
}

// readCountingDatabase counts the seeks of its updates.
type readCountingDatabase struct {
	kv.Database
	kv.Reader
	seekCount int
}

func (d *readCountingDatabase) Update(write func(kv.Reader, *kv.Batch)) error {
	return d.Database.Update(func(reader kv.Reader, batch *kv.Batch) { d.Reader = reader; write(d, batch) })
}

func (d *readCountingDatabase) Get(key []byte) ([]byte, bool) {
	d.seekCount++
	return d.Reader.Get(key)
}

func (d *readCountingDatabase) Scan(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	d.seekCount++
	return d.Reader.Scan(lower, upper)
}

func TestWriteOfNewSerialsReadsNoRow(t *testing.T) {
	const providerCount = 1000
	database := &readCountingDatabase{Database: kv.NewMemory()}
	for round := range uint64(3) {
		records, err := OpenRecords(database, store.Quota{MaxEntriesPerWriter: 2, MaxLeaseBytesPerProvider: 1 << 20})
		storetest.RequireNoError(t, err)
		for index := range providerCount {
			provider := storetest.NewPeerID(index)
			_, err := records.Put(provider, storetest.NewRecords(v2.Scheme{}, storetest.NewLease(provider, round, round, 10)), nil)
			if errors.Is(err, store.ErrQuota) != (round == 2) {
				t.Fatalf("entry %d of provider %d has the error %v, expected a quota of 2", round+1, index, err)
			}
			if index == 0 { // which loads the accounts
				database.seekCount = 0
			}
		}
		if database.seekCount > 0 {
			t.Errorf("round %d has made %d seeks, expected none", round, database.seekCount)
		}
	}
}

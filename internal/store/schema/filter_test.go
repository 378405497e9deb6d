package schema_test

import (
	"errors"
	"sync"
	"testing"

	"github.com/wayfern/wayfern/internal/keyfilter"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func newFilterEntry(fingerprint keyfilter.Fingerprint, expirySeconds, deadlineSeconds int64) keyfilter.Entry {
	return keyfilter.Entry{Fingerprint: fingerprint, Expiry: 1000 * expirySeconds, Deadline: 1000 * deadlineSeconds}
}

func requireFilterEntries(t *testing.T, records store.Records, expected ...keyfilter.Entry) {
	t.Helper()
	for _, entry := range expected {
		if actual := records.GetFilter().Get(entry.Fingerprint); actual != entry {
			t.Fatalf("filter entry is %v, expected %v", actual, entry)
		}
	}
}

func TestFilterKeepsTheLatestTimesUntilTheyExpire(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		open := b.newRecordsOpener(t, store.Quota{})
		filter := open().GetFilter()
		storetest.RequireNoError(t, filter.Merge([]keyfilter.Entry{newFilterEntry(1, 9, 0), newFilterEntry(2, 0, 7), newFilterEntry(1, 3, 3), newFilterEntry(3, 5, 0)}))
		storetest.RequireNoError(t, filter.Merge([]keyfilter.Entry{newFilterEntry(2, 6, 6), newFilterEntry(keyfilter.MaxFingerprint, 8, 8)}))
		records := open()
		requireFilterEntries(t, records, newFilterEntry(1, 9, 3), newFilterEntry(2, 7, 7), newFilterEntry(3, 5, 0))
		storetest.RequireNoError(t, records.GetFilter().Expire(7000))
		remaining := []keyfilter.Entry{newFilterEntry(1, 9, 3), newFilterEntry(2, 0, 0), newFilterEntry(3, 0, 0), newFilterEntry(keyfilter.MaxFingerprint, 8, 8)}
		requireFilterEntries(t, records, remaining...)
		requireFilterEntries(t, open(), remaining...)
	})
}

func TestConcurrentMergesNeverLowerAFilterRow(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		const writerCount, fingerprintCount = 8, 40
		open := b.newRecordsOpener(t, store.Quota{})
		filter := open().GetFilter()
		for fingerprint := range keyfilter.Fingerprint(fingerprintCount) {
			var group sync.WaitGroup
			for index := range int64(writerCount) {
				group.Go(func() {
					if err := errors.Join(filter.Merge([]keyfilter.Entry{newFilterEntry(fingerprint, 20+index, 10-index)}), filter.Expire(1000)); err != nil {
						t.Error(err)
					}
				})
			}
			group.Wait()
		}
		records := open()
		for fingerprint := range keyfilter.Fingerprint(fingerprintCount) {
			requireFilterEntries(t, records, newFilterEntry(fingerprint, 20+writerCount-1, 10))
		}
	})
}

func TestFullFilterRecordsTheExpiryOfWhatItOmits(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		open := b.newRecordsOpener(t, store.Quota{MaxIntents: 1})
		filter := open().GetFilter()
		storetest.RequireNoError(t, filter.Merge([]keyfilter.Entry{newFilterEntry(1, 5, 0), newFilterEntry(2, 8, 0)}))
		storetest.RequireNoError(t, filter.Merge([]keyfilter.Entry{newFilterEntry(1, 20, 0), newFilterEntry(3, 7, 0), newFilterEntry(4, 30, 30)}))
		records := open()
		requireFilterEntries(t, records, newFilterEntry(1, 20, 0), newFilterEntry(2, 0, 0), newFilterEntry(3, 0, 0), newFilterEntry(4, 30, 30))
		if fullUntil := records.GetFilter().GetFullUntil(); fullUntil != 8000 {
			t.Errorf("GetFullUntil = %d, expected 8000", fullUntil)
		}
	})
}

func TestPutMergesDeadlinesOnlyForAcceptedKeys(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		open, provider := b.newRecordsOpener(t, store.Quota{MaxEntries: 1}), storetest.NewPeerID(1)
		records, written := open(), storetest.NewRecords(v2.Scheme{}, storetest.NewLease(provider, 1, 2, 1000))
		first, second := keyfilter.NewFingerprint(written[0].Position), keyfilter.NewFingerprint(written[1].Position)
		written[0].Deadline = 4000
		_, err := records.Put(provider, written[:1], nil)
		storetest.RequireNoError(t, err)
		requireFilterEntries(t, records, newFilterEntry(first, 4, 4))
		written[0].Deadline, written[1].Deadline = 6000, 6000
		if _, err = records.Put(provider, written, nil); !errors.Is(err, store.ErrQuota) {
			t.Fatalf("Put beyond MaxEntries returned %v, expected ErrQuota", err)
		}
		requireFilterEntries(t, open(), newFilterEntry(first, 6, 6), newFilterEntry(second, 0, 0))
	})
}

func TestFilterSurvivesARewriteOfItsLogThatFailsAtAnyUpdate(t *testing.T) {
	const entryCount, rewriteUpdateCount = 20_000, 4
	for updateNumber := 1; updateNumber <= rewriteUpdateCount+1; updateNumber++ {
		database, injected := &interruptedDatabase{Database: kv.NewMemory()}, errors.New("injected")
		filter, entries := openRecords(t, database).GetFilter(), make([]keyfilter.Entry, entryCount)
		for seconds := range int64(4) {
			for i := range entries {
				entries[i] = newFilterEntry(keyfilter.Fingerprint(i), 10+seconds, 5)
			}
			storetest.RequireNoError(t, filter.Merge(entries))
		}
		rowCount := countRows(t, database)
		database.remainingCount, database.beforeUpdate = updateNumber, func() error {
			entries = append(entries, newFilterEntry(entryCount, 20, 0))
			return errors.Join(filter.Merge(entries[entryCount:]), injected)
		}
		if err := filter.Expire(1000); errors.Is(err, injected) != (updateNumber <= rewriteUpdateCount) {
			t.Fatalf("with a failure of update %d, Expire returned %v", updateNumber, err)
		}
		database.remainingCount = 0
		reopened := openRecords(t, database)
		requireFilterEntries(t, reopened, entries...)
		storetest.RequireNoError(t, reopened.GetFilter().Expire(1000))
		requireFilterEntries(t, openRecords(t, database), entries...)
		if count := countRows(t, database); count > rowCount/3 {
			t.Errorf("after a failure of update %d the log has %d rows, expected at most a third of %d", updateNumber, count, rowCount)
		}
	}
}

// A clock that was ahead must not cost the entries that follow its correction.
func TestFilterKeepsAnEntryThatWasMergedAfterALaterCutoff(t *testing.T) {
	database := kv.NewMemory()
	filter := openRecords(t, database).GetFilter()
	storetest.RequireNoError(t, errors.Join(
		filter.Merge([]keyfilter.Entry{newFilterEntry(1, 5, 0), newFilterEntry(2, 20, 0)}), filter.Expire(10_000), filter.Merge([]keyfilter.Entry{newFilterEntry(3, 5, 0)}),
	))
	requireFilterEntries(t, openRecords(t, database), newFilterEntry(1, 0, 0), newFilterEntry(2, 20, 0), newFilterEntry(3, 5, 0))
}

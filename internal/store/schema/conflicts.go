package schema

import (
	"slices"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/index"
)

// Replace implements store.Records.
func (r *Records) Replace(records []record.Record) error {
	page, err := store.NewPage(records, nil)
	if err != nil {
		return err
	}
	defer r.rankings.invalidate()
	_, err = r.update(func(t *transaction) {
		for _, entry := range sortEntries(newPendingEntries(page)) {
			key := appendEntryKey(nil, &entry.id)
			data, exists := t.Get(key)
			if !exists {
				continue
			}
			value, _ := parseEntryValue(t.Reader, key, data)
			removed := value.getIndexKey(&entry.id)
			value.signature, value.tag = entry.record.Entry.Claim.Signature[:], entry.record.Entry.Tag
			if added := value.getIndexKey(&entry.id); added != removed {
				t.batch.Set(key, value.appendEncoding(nil))
				t.change.Additions = append(t.change.Additions, index.Addition{Key: added, Lease: t.describeLease(added.Provider, added.Serial)})
				t.change.Removals = append(t.change.Removals, removed)
			}
		}
	})
	return err
}

// DeleteIndexed implements store.Records.
func (r *Records) DeleteIndexed(entries []store.IndexEntry) error {
	defer r.rankings.invalidate()
	entries = slices.SortedFunc(slices.Values(entries), store.CompareIndexEntries)
	_, err := r.update(func(t *transaction) {
		findEntryRows(t.Reader, entries, func(_ *store.IndexEntry, id *entryID, value entryValue) bool {
			t.deleteRow(id, value)
			return true
		})
	})
	return err
}

package reconcile

import (
	"fmt"
	"slices"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxSessionInvalidCount ends a session with a server that makes up claims. A correct one has deleted most of them by then.
const maxSessionInvalidCount = 1 << 15

// noteInvalid queues the names of the server's invalid entries for the next request. They fail no session: a
// correct server holds those that their own provider wrote, and a faulty one could as well have omitted records.
func (s *Session) noteInvalid(names []wire.EntryName) error {
	if len(names) == 0 {
		return nil
	}
	s.Logger.Debug("a source has sent invalid claims", "keyspace", s.Version, "source", s.Server.ID, "count", len(names))
	s.downloads.pageLimits.endStream(s.Server.ID) // each takes 9 times as long to check
	if s.invalidCount += len(names); s.invalidCount > maxSessionInvalidCount {
		return fmt.Errorf("the server has sent %d invalid claims, expected at most %d", s.invalidCount, maxSessionInvalidCount)
	}
	s.invalidEntries = append(s.invalidEntries, names...)
	return nil
}

// takeInvalidEntries returns the names for one request.
func (s *Session) takeInvalidEntries() (names []wire.EntryName) {
	count := min(len(s.invalidEntries), wire.MaxInvalidCount)
	names, s.invalidEntries = s.invalidEntries[:count:count], s.invalidEntries[count:]
	return names
}

// deleteNamed deletes those of the named entries whose claims this server finds invalid too. It blocks.
func (s Selection) deleteNamed(names []wire.EntryName, validator record.Validator) error {
	var entries []store.IndexEntry
	isNamed, isScanned := make(map[wire.EntryName]bool, len(names)), map[uint64]bool{}
	for _, name := range names {
		isNamed[name] = true
	}
	for _, name := range names {
		if isScanned[name.Offset] {
			continue
		}
		isScanned[name.Offset] = true
		found, err := s.listEntries(record.NewOffsetRange(name.Offset, name.Offset), len(names), func(entry *store.IndexEntry) bool {
			return isNamed[wire.EntryName{Offset: entry.Offset, Fingerprint: entry.Fingerprint}]
		})
		if entries = append(entries, found...); err != nil {
			return err
		}
	}
	records, err := s.readRecords(entries)
	if err == nil {
		_, err = s.deleteInvalid(records, validator)
	}
	return err
}

// deleteInvalid verifies the claims of stored records, deletes the invalid ones, and returns the others. It blocks.
func (s Selection) deleteInvalid(records []record.Record, validator record.Validator) (valid []record.Record, err error) {
	valid, invalid := record.PartitionRecords(slices.Clone(records), validator.FindInvalidClaims(records))
	if len(invalid) > 0 {
		err = s.records.DeleteIndexed(newIndexEntries(invalid))
	}
	return valid, err
}

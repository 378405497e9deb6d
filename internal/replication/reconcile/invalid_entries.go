package reconcile

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxSessionInvalidCount ends a session with a server that makes up claims. A correct one has deleted most of them by then.
const maxSessionInvalidCount = 1 << 15

// invalidEntries is the entries of a server whose claims have failed this one's check. A correct server may hold
// some, which their own provider wrote, so they fail no session. But one must not stand in for a true record.
type invalidEntries struct {
	// unnamed has yet to be named to the server. count includes those that have been.
	unnamed []wire.EntryName
	count   int
}

// noteInvalid queues the names of the invalid entries of pulled for the next request.
func (s *Session) noteInvalid(pulled *pulledPage, names []wire.EntryName) error {
	if len(names) == 0 {
		return nil
	}
	s.Logger.Debug("a source has sent invalid claims", "keyspace", s.Version, "source", s.Server.ID, "count", len(names))
	s.pageLimits.endStream(s.Server.ID) // each takes 9 times as long to check
	if s.invalid.count += len(names); s.invalid.count > maxSessionInvalidCount {
		return fmt.Errorf("the server has sent %d invalid claims, expected at most %d", s.invalid.count, maxSessionInvalidCount)
	}
	if pulled.selected != nil && slices.ContainsFunc(names, func(name wire.EntryName) bool {
		return !pulled.selected.Contains(pulled.namer.nameFingerprint(name.Offset, name.Fingerprint))
	}) {
		return errors.New("the server has sent an invalid claim that its sketch did not have")
	}
	// By the next pass a correct server has deleted them, and one that has forged a page still shows the true records.
	s.invalid.unnamed, s.needsPass = append(s.invalid.unnamed, names...), s.needsPass || pulled.selected == nil
	return nil
}

// takeUnnamed returns the names for one request.
func (e *invalidEntries) takeUnnamed() (names []wire.EntryName) {
	count := min(len(e.unnamed), wire.MaxInvalidCount)
	names, e.unnamed = e.unnamed[:count:count], e.unnamed[count:]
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

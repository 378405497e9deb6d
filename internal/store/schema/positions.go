package schema

import (
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// maxSkippedEntryCount is about the entries whose iteration costs as much as a seek.
const maxSkippedEntryCount = 32

// ScanPositions implements store.Records.
func (r *Records) ScanPositions(prefix keyspace.Prefix, visit func(keyspace.Position) bool) error {
	first := prefix.First()
	return r.database.View(func(reader kv.Reader) {
		for lower, upper := entryTable.newKey(first[:]), newPositionEnd(prefix.Last()); lower != nil; {
			lower = scanPositionsUntilSeek(reader, lower, upper, visit)
		}
	})
}

// scanPositionsUntilSeek returns the key that follows a position with many entries, or nil at the end.
func scanPositionsUntilSeek(reader kv.Reader, lower, upper []byte, visit func(keyspace.Position) bool) (next []byte) {
	var position keyspace.Position
	entryCount := 0
	for key := range reader.Scan(lower, upper) {
		switch {
		case !checkKeySize(reader, key, entryKeySize):
			return nil
		case entryCount == 0 || keyspace.Position(key[1:]) != position:
			if position, entryCount = keyspace.Position(key[1:]), 1; !visit(position) {
				return nil
			}
		case entryCount == maxSkippedEntryCount:
			return newPositionEnd(position)
		default:
			entryCount++
		}
	}
	return nil
}

package schema

import (
	"bytes"
	"encoding/binary"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/index"
)

type providerKey = record.ProviderKey

const (
	positionSize = len(keyspace.Position{})
	// sharedIDSize is the bytes with which both a record.ID and its entryID start.
	sharedIDSize = positionSize + len(providerKey{}) - 1
	serialOffset = positionSize + len(providerKey{})
	entryKeySize = 1 + len(entryID{})
)

// maxKeySuffix follows the start of a key to make a bound above all keys with that start.
var maxKeySuffix = bytes.Repeat([]byte{0xff}, positionSize+8+1)

// entryID is a record.ID with a providerKey in place of the provider.
type entryID [serialOffset + 8]byte

func newEntryID(position keyspace.Position, claim record.ClaimID) (id entryID) {
	provider := record.NewProviderKey(claim.Provider)
	binary.BigEndian.AppendUint64(append(append(id[:0], position[:]...), provider[:]...), claim.Serial)
	return id
}

func (id *entryID) getPosition() keyspace.Position { return keyspace.Position(id[:]) }
func (id *entryID) getProvider() providerKey       { return providerKey(id[positionSize:]) }
func (id *entryID) getSerial() uint64              { return binary.BigEndian.Uint64(id[serialOffset:]) }

// getIndexKey returns a key without a fingerprint.
func (id *entryID) getIndexKey() index.Key {
	return index.Key{Offset: binary.BigEndian.Uint64(id[:]), Provider: id.getProvider(), Serial: id.getSerial()}
}

// expand returns the whole ID.
func (id *entryID) expand(provider identity.PeerID) record.ID {
	return record.NewID(id.getPosition(), record.ClaimID{Provider: provider, Serial: id.getSerial()})
}

func appendEntryKey(buffer []byte, id *entryID) []byte {
	return append(append(buffer, byte(entryTable)), id[:]...)
}

// IsEntryKey reports whether key is in the table of a record store's entries.
func IsEntryKey(key []byte) bool { return len(key) > 0 && table(key[0]) == entryTable }

func parseEntryKey(key []byte) (id entryID) {
	copy(id[:], key[1:])
	return id
}

// newKeyBounds returns the keys that start with start and go on with the first
// sharedSize bytes of an ID in bounds. isExact means that they have no other ID.
func newKeyBounds(start []byte, bounds record.Range, sharedSize int) (lower, upper []byte, isExact bool) {
	newBound := func(bound []byte) []byte {
		return append(append(make([]byte, 0, 2*entryKeySize), start...), bound[:min(len(bound), sharedSize)]...)
	}
	lower, upper = newBound(bounds.Lower), newBound(bounds.Upper)
	if len(bounds.Upper) == 0 || len(bounds.Upper) > sharedSize {
		upper = append(upper, maxKeySuffix...)
	}
	return lower, upper, max(len(bounds.Lower), len(bounds.Upper)) <= sharedSize
}

// GetFilterPrefixLength returns how much of a key a backend should put in its
// filters. Most scans of a record store stay within one such prefix: the start of
// a position, or a provider.
func GetFilterPrefixLength(key []byte) int {
	switch {
	case len(key) > 0 && table(key[0]) == entryTable:
		return min(len(key), 1+8)
	case len(key) > 0 && (table(key[0]) == providerIndexTable || table(key[0]) == leaseTable):
		return min(len(key), 1+len(providerKey{}))
	}
	return len(key)
}

// GetTableGroupEnd returns the key at which a backend should end a file that starts
// at key, or nil. Entries and the filter's log get files of their own, so that the
// counters, which every write changes, make no file overlap them.
func GetTableGroupEnd(key []byte) []byte {
	for _, end := range []table{entryTable, entryTable + 1, filterLogTable + 1} {
		if len(key) == 0 || table(key[0]) < end {
			return end.newKey()
		}
	}
	return nil
}

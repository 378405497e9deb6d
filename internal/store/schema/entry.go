package schema

import (
	"bytes"
	"encoding/binary"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
)

// The offsets of the parts of a record.ID.
const (
	providerOffset = len(keyspace.Position{})
	serialOffset   = providerOffset + len(identity.PeerID{})
)

func getPosition(id *record.ID) keyspace.Position { return keyspace.Position(id[:providerOffset]) }

func getClaimID(id *record.ID) record.ClaimID {
	return record.ClaimID{Provider: identity.PeerID(id[providerOffset:serialOffset]), Serial: binary.BigEndian.Uint64(id[serialOffset:])}
}

func newEntryKey(id *record.ID) []byte { return entryTable.newKey(id[:]) }

func parseEntryKey(key []byte) (id record.ID) {
	copy(id[:], key[1:])
	return id
}

// newIndexKey returns the provider, the position and the serial.
func newIndexKey(id *record.ID) []byte {
	return providerIndexTable.newKey(id[providerOffset:serialOffset], id[:providerOffset], id[serialOffset:])
}

func parseIndexKey(key []byte) record.ID {
	id := parseEntryKey(key)
	provider := identity.PeerID(id[:]) // a position has the length of a peer id
	copy(id[:], id[providerOffset:serialOffset])
	copy(id[providerOffset:], provider[:])
	return id
}

// entryRow is an entry and the writer whose quota it uses. Its layout omits
// all that the row's key implies.
type entryRow struct {
	record.Record
	writer identity.PeerID
}

// newEntryRow returns a row that has only the fields in id, for decoding.
func newEntryRow(id *record.ID) *entryRow {
	row := &entryRow{}
	row.Position, row.Entry.Claim.ClaimID = getPosition(id), getClaimID(id)
	return row
}

func (row *entryRow) Code(c *codec.Codec) {
	entry := &row.Entry
	hasKey, hasWriter := !bytes.Equal(entry.Key, row.Position[:]), row.writer != entry.Claim.Provider
	c.Flags(&hasKey, &hasWriter)
	if hasWriter {
		row.writer.Code(c)
	} else if c.IsDecoding() {
		row.writer = entry.Claim.Provider
	}
	if hasKey {
		codec.Bytes(c, &entry.Key, record.MaxMultihashLength)
	} else if c.IsDecoding() {
		entry.Key = row.Position[:]
	}
	codec.Bytes(c, &entry.Tag, len(record.Tag{}))
	c.Fixed(entry.Claim.Signature[:])
}

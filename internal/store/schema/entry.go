package schema

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// The offsets of the parts of a record.ID.
const (
	providerOffset = len(keyspace.Position{})
	serialOffset   = providerOffset + len(identity.PeerID{})
	// idKeySize is the length of the key of an entry or of its index row.
	idKeySize = 1 + len(record.ID{})
)

// maxKeySuffix follows the start of a key to make a bound above all keys with that start.
var maxKeySuffix = bytes.Repeat([]byte{0xff}, len(record.ID{})-providerOffset+1)

// GetFilterPrefixLength returns how much of a record store's key a backend should
// put in its filters. Most scans stay within one such prefix: the start of a
// position, or a provider.
func GetFilterPrefixLength(key []byte) int {
	switch {
	case len(key) > 0 && table(key[0]) == entryTable:
		return min(len(key), 1+8)
	case len(key) > 0 && (table(key[0]) == providerIndexTable || table(key[0]) == leaseTable):
		return min(len(key), 1+len(identity.PeerID{}))
	}
	return len(key)
}

// GetTableGroupEnd returns the key at which a backend should end a file that starts
// at key, or nil. Entries and their index get files of their own, so that the
// counters, which every write changes, make no file overlap them.
func GetTableGroupEnd(key []byte) []byte {
	for _, end := range []table{entryTable, entryTable + 1, providerIndexTable + 1} {
		if len(key) == 0 || table(key[0]) < end {
			return end.newKey()
		}
	}
	return nil
}

func getPosition(id *record.ID) keyspace.Position { return keyspace.Position(id[:providerOffset]) }

func getClaimID(id *record.ID) record.ClaimID {
	return record.ClaimID{Provider: identity.PeerID(id[providerOffset:serialOffset]), Serial: binary.BigEndian.Uint64(id[serialOffset:])}
}

func appendEntryKey(buffer []byte, id *record.ID) []byte {
	return append(append(buffer, byte(entryTable)), id[:]...)
}

func parseEntryKey(key []byte) (id record.ID) {
	copy(id[:], key[1:])
	return id
}

// appendIndexKey appends the provider, the position and the serial.
func appendIndexKey(buffer []byte, id *record.ID) []byte {
	buffer = append(append(buffer, byte(providerIndexTable)), id[providerOffset:serialOffset]...)
	return append(append(buffer, id[:providerOffset]...), id[serialOffset:]...)
}

func parseIndexKey(key []byte) record.ID {
	id := parseEntryKey(key)
	provider := identity.PeerID(id[:]) // a position has the length of a peer id
	copy(id[:], id[providerOffset:serialOffset])
	copy(id[providerOffset:], provider[:])
	return id
}

func scanEntries(reader kv.Reader, bounds record.Range) iter.Seq2[[]byte, []byte] {
	upper := bounds.Upper
	if len(upper) == 0 {
		return reader.Scan(entryTable.newKey(bounds.Lower), kv.GetPrefixEnd(entryTable.newKey()))
	}
	return reader.Scan(entryTable.newKey(bounds.Lower), entryTable.newKey(upper))
}

// scanIndex yields the IDs of a provider's entries in bounds. It reuses the ID.
func scanIndex(reader kv.Reader, provider identity.PeerID, bounds record.Range) iter.Seq[*record.ID] {
	// The index keys have another layout after the position, so only that part
	// of bounds narrows the scan.
	newBound := func(bound []byte) []byte {
		return providerIndexTable.newKey(provider[:], bound[:min(len(bound), providerOffset)])
	}
	upper := newBound(bounds.Upper)
	if len(bounds.Upper) == 0 || len(bounds.Upper) > providerOffset {
		upper = append(upper, maxKeySuffix...)
	}
	isExact := max(len(bounds.Lower), len(bounds.Upper)) <= providerOffset
	return func(yield func(*record.ID) bool) {
		var id record.ID
		for key := range reader.Scan(newBound(bounds.Lower), upper) {
			if id = parseIndexKey(key); (isExact || bounds.Contains(id)) && !yield(&id) {
				return
			}
		}
	}
}

// entryValue is an entry without what its ID implies, and the writer whose quota
// it uses. It is coded without the codec package, which would allocate four
// times for each entry that a read visits.
type entryValue struct {
	signature []byte
	// writer is empty if it is the provider, and key if it is the position.
	writer, key, tag []byte
}

func appendEntryValue(buffer []byte, r *record.Record, writer *identity.PeerID) []byte {
	value := entryValue{tag: r.Entry.Tag}
	if *writer != r.Entry.Claim.Provider {
		value.writer = writer[:]
	}
	if !bytes.Equal(r.Entry.Key, r.Position[:]) {
		value.key = r.Entry.Key
	}
	buffer = append(buffer, r.Entry.Claim.Signature[:]...)
	for _, field := range [...][]byte{value.writer, value.key, value.tag} {
		buffer = append(append(buffer, byte(len(field))), field...)
	}
	return buffer
}

// parseEntryValue returns slices of data, or fails reader.
func parseEntryValue(reader kv.Reader, key, data []byte) (value entryValue, isValid bool) {
	offset := len(identity.Signature{})
	for _, field := range [...]*[]byte{&value.writer, &value.key, &value.tag} {
		if offset >= len(data) || offset+1+int(data[offset]) > len(data) {
			reader.Fail(fmt.Errorf("stored row %x is corrupt: its %d bytes end within a field", key, len(data)))
			return value, false
		}
		*field = data[offset+1:][:data[offset]]
		offset += 1 + len(*field)
	}
	value.signature = data[:len(identity.Signature{})]
	return value, true
}

func (value *entryValue) getWriter(id *record.ID) identity.PeerID {
	writer := getClaimID(id).Provider
	copy(writer[:], value.writer)
	return writer
}

// newRecord returns the record of an entry. Its key and tag are appended to buffer.
func (value *entryValue) newRecord(id *record.ID, lease *record.Lease, buffer *[]byte) record.Record {
	r := record.Record{Position: getPosition(id), Lease: lease}
	r.Entry.Claim = record.Claim{ClaimID: getClaimID(id), Signature: identity.Signature(value.signature)}
	if len(value.key) > 0 {
		r.Entry.Key = appendField(buffer, value.key)
	} else {
		r.Entry.Key = appendField(buffer, id[:providerOffset])
	}
	if len(value.tag) > 0 {
		r.Entry.Tag = appendField(buffer, value.tag)
	}
	return r
}

// appendField appends field to buffer and returns the copy.
func appendField(buffer *[]byte, field []byte) []byte {
	start := len(*buffer)
	*buffer = append(*buffer, field...)
	return (*buffer)[start:len(*buffer):len(*buffer)]
}

// newRetainedRecord is newRecord with one allocation.
func (value *entryValue) newRetainedRecord(id *record.ID, lease *record.Lease) *record.Record {
	var retained struct {
		record.Record
		fields [providerOffset + len(record.Tag{})]byte
	}
	retained.Record = value.newRecord(id, lease, new(retained.fields[:0]))
	return &retained.Record
}

package schema

import (
	"bytes"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/index"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// entryValue is an entry without what its ID implies, and the account of the
// writer whose quota it uses. It is coded without the codec package, which would
// allocate four times for each entry that a read visits.
type entryValue struct {
	signature []byte
	// writer is empty if it is the provider, and key if it is the position.
	writer, tag, key []byte
}

// newEntryValue returns slices of r and writer.
func newEntryValue(r *record.Record, writer *identity.PeerID) entryValue {
	value := entryValue{signature: r.Entry.Claim.Signature[:], tag: r.Entry.Tag}
	if *writer != r.Entry.Claim.Provider {
		value.writer = writer[:len(account{})]
	}
	if !bytes.Equal(r.Entry.Key, r.Position[:]) {
		value.key = r.Entry.Key
	}
	return value
}

func (value *entryValue) appendEncoding(buffer []byte) []byte {
	buffer = append(append(buffer, value.signature...), byte(len(value.tag)<<1|len(value.writer)/len(account{})))
	return append(append(append(buffer, value.writer...), value.tag...), value.key...)
}

// parseEntryValue returns slices of data, or fails reader.
func parseEntryValue(reader kv.Reader, key, data []byte) (value entryValue, isValid bool) {
	const headerOffset = len(identity.Signature{})
	if len(data) > headerOffset {
		tagOffset := headerOffset + 1 + int(data[headerOffset]&1)*len(account{})
		if keyOffset := tagOffset + int(data[headerOffset]>>1); keyOffset <= len(data) {
			return entryValue{data[:headerOffset], data[headerOffset+1 : tagOffset], data[tagOffset:keyOffset], data[keyOffset:]}, true
		}
	}
	reader.Fail(newRowError(key, "its %d bytes end within a field", len(data)))
	return value, false
}

func (value *entryValue) getIndexKey(id *entryID) index.Key {
	key := id.getIndexKey()
	key.Fingerprint = record.ComputeFingerprint(id.getPosition(), key.Provider, key.Serial, value.signature, value.tag)
	return key
}

func (value *entryValue) getWriter(id *entryID) account {
	writer := account(id[positionSize:])
	copy(writer[:], value.writer)
	return writer
}

// newRecord returns the record of an entry. Its key and tag are appended to buffer.
func (value *entryValue) newRecord(id *entryID, lease *record.Lease, buffer *[]byte) record.Record {
	r := record.Record{Position: id.getPosition(), Lease: lease}
	r.Entry.Claim = record.Claim{ClaimID: record.ClaimID{Provider: lease.Provider, Serial: id.getSerial()}, Signature: identity.Signature(value.signature)}
	if len(value.key) > 0 {
		r.Entry.Key = appendField(buffer, value.key)
	} else {
		r.Entry.Key = appendField(buffer, id[:positionSize])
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
func (value *entryValue) newRetainedRecord(id *entryID, lease *record.Lease) *record.Record {
	var retained struct {
		record.Record
		fields [positionSize + len(record.Tag{})]byte
	}
	retained.Record = value.newRecord(id, lease, new(retained.fields[:0]))
	return &retained.Record
}

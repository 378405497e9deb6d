// Package schema implements store.Records and store.Catalog over any
// kv.Database. docs/storage.md describes the rows.
package schema

import (
	"encoding/binary"
	"fmt"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// A database stores the version of its rows once.
const (
	// FormatVersion is that of every database but a record store.
	FormatVersion = 1
	// RecordsFormatVersion adds shared leases (2), and indexed rows, withdrawals and the key filter (3),
	// and drops two tables (3). Every row of an earlier version is valid in it.
	RecordsFormatVersion = 3
)

// table is the first byte of a key.
type table byte

const (
	// Both stores.
	formatTable table = 'f'
	stateTable  table = 's'
	countTable  table = 'c'
	updateTable table = 'a'
	// Records.
	entryTable       table = 'e'
	leaseTable       table = 'l'
	sharedLeaseTable table = 'm'
	referenceTable   table = 'q'
	leaseSizeTable   table = 'd'
	usageTable       table = 'w'
	// Records of formats 1 and 2 only. The first Expire removes them.
	providerIndexTable table = 'i'
	orphanTable        table = 'o'
	// Catalog.
	itemTable              table = 'n'
	serialTable            table = 'b'
	positionIndexTable     table = 'x'
	cursorTable            table = 'u'
	withdrawalTable        table = 'g'
	pendingWithdrawalTable table = 'p'
	removalTable           table = 'r'
	// Catalog, for a keyspace whose scheme the software lacks.
	conversionTable       table = 'v'
	offsetTable           table = 't'
	conversionCursorTable table = 'k'
)

// chunkSize is the highest number of rows that a long operation handles in one
// update, and so bounds how long it delays other writes.
const chunkSize = 1024

func (t table) newKey(parts ...[]byte) []byte {
	length := 1
	for _, part := range parts {
		length += len(part)
	}
	key := append(make([]byte, 0, length), byte(t))
	for _, part := range parts {
		key = append(key, part...)
	}
	return key
}

// encodeKeyPart returns a number in the form that sorts numerically.
func encodeKeyPart(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }

// decodeNumberKey returns the number after a key's table, and fails reader if there is none.
func decodeNumberKey(reader kv.Reader, key []byte) uint64 {
	var number [8]byte
	decodeRow(reader, key, key[1:], codec.Func(func(c *codec.Codec) { c.Fixed(number[:]) }))
	return binary.BigEndian.Uint64(number[:])
}

// newRowError describes a corrupt row. It names only the table of key, whose rest may be a multihash or a position, since errors reach the logs.
func newRowError(key []byte, format string, arguments ...any) error {
	return fmt.Errorf("a stored row of table %q is corrupt: %w", key[:min(len(key), 1)], fmt.Errorf(format, arguments...))
}

// checkKeySize reports whether key has the expected size, and fails reader if not.
func checkKeySize(reader kv.Reader, key []byte, expected int) bool {
	if len(key) != expected {
		reader.Fail(newRowError(key, "its key has %d bytes, expected %d", len(key), expected))
	}
	return len(key) == expected
}

// decodeRow reports whether data decodes into value, and fails reader if not.
func decodeRow(reader kv.Reader, key, data []byte, value codec.Value) bool {
	err := codec.Decode(data, value)
	if err != nil {
		reader.Fail(newRowError(key, "%w", err))
	}
	return err == nil
}

// getRow decodes the row of key into value, and leaves value as it is if there is none.
func getRow(reader kv.Reader, key []byte, value codec.Value) {
	if data, exists := reader.Get(key); exists {
		decodeRow(reader, key, data, value)
	}
}

// counter is a row that is absent while it is 0.
type counter uint64

func (n *counter) Code(c *codec.Codec) { codec.Uint(c, n) }

func getCounter(reader kv.Reader, key []byte) uint64 {
	var value counter
	getRow(reader, key, &value)
	return uint64(value)
}

func setCounter(batch *kv.Batch, key []byte, value uint64) {
	if value == 0 {
		batch.Delete(key)
	} else {
		batch.Set(key, codec.Append(nil, (*counter)(&value)))
	}
}

// addToCounter may run once per key in an update.
func addToCounter(reader kv.Reader, batch *kv.Batch, key []byte, difference int) {
	if difference != 0 {
		setCounter(batch, key, getCounter(reader, key)+uint64(difference))
	}
}

// CheckFormat labels a new database with FormatVersion and a description of its
// content. It fails for a database that has another version or content.
func CheckFormat(database kv.Database, content string) error {
	return UpgradeFormat(database, content, FormatVersion)
}

// UpgradeFormat is CheckFormat for version. It relabels a database of an earlier
// version, which earlier releases then refuse.
func UpgradeFormat(database kv.Database, content string, version uint64) error {
	storedContent, storedVersion := content, uint64(0)
	newFormat := func(maxVersion uint64) codec.Func {
		return func(c *codec.Codec) {
			storedVersion = c.FormatVersions("the database", FormatVersion, maxVersion)
			c.String(&storedContent, 256)
		}
	}
	return database.Update(func(reader kv.Reader, batch *kv.Batch) {
		if data, exists := reader.Get(formatTable.newKey()); exists {
			if codec.Decode(data, newFormat(RecordsFormatVersion)) == nil && storedContent != content {
				reader.Fail(fmt.Errorf("the database of format version %d holds %s, expected %s", storedVersion, storedContent, content))
			}
			reader.Fail(codec.Decode(data, newFormat(version)))
		}
		if storedVersion != version {
			batch.Set(formatTable.newKey(), codec.Encode(newFormat(version)))
		}
	})
}

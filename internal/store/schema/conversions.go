package schema

import (
	"bytes"
	"encoding/binary"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// Software that lacks the scheme of a keyspace orders its items by conversions.
// A row of conversionTable has the version, the offset and the serial as its key.
// offsetTable finds it by version and serial, and conversionCursorTable has a serial of
// each version up to which all items are converted, and under a longer key the highest checked one.

func newCheckCursorKey(version keyspace.Version) []byte {
	return conversionCursorTable.newKey([]byte{byte(version), 'c'})
}

func newConversionKey(version keyspace.Version, offset, serial uint64) []byte {
	return conversionTable.newKey([]byte{byte(version)}, encodeKeyPart(offset), encodeKeyPart(serial))
}

func newOffsetKey(version keyspace.Version, serial uint64) []byte {
	return offsetTable.newKey([]byte{byte(version)}, encodeKeyPart(serial))
}

// convertedRow is the value of a row of conversionTable.
type convertedRow store.Provided

func (row *convertedRow) Code(c *codec.Codec) {
	codec.Bytes(c, &row.Multihash, record.MaxMultihashLength)
	row.Conversion.Code(c)
}

// findConversionKey returns the key of an item's row in conversionTable.
func findConversionKey(reader kv.Reader, version keyspace.Version, serial uint64) (key []byte, exists bool) {
	key = newConversionKey(version, getCounter(reader, newOffsetKey(version, serial)), serial)
	_, exists = reader.Get(key)
	return key, exists
}

// removeConversions deletes the conversions of an item.
func removeConversions(reader kv.Reader, batch *kv.Batch, serial uint64) {
	for version := keyspace.BaseVersion + 1; version <= keyspace.MaxVersion; version++ {
		if key, exists := findConversionKey(reader, version, serial); exists {
			batch.Delete(key)
			batch.Delete(newOffsetKey(version, serial))
		}
	}
}

// ListUnconverted implements store.Catalog.
func (c *Catalog) ListUnconverted(version keyspace.Version, maxCount int) (items []store.Provided, err error) {
	err = c.database.View(func(reader kv.Reader) {
		for serial, multihash := range scanItemsAfter(reader, getCursors(reader, conversionCursorTable)[version]) {
			if _, isConverted := findConversionKey(reader, version, serial); isConverted {
				continue
			}
			if items = append(items, store.Provided{Multihash: bytes.Clone(multihash), Serial: serial}); len(items) == maxCount {
				return
			}
		}
	})
	return items, err
}

// AddConversions implements store.Catalog.
func (c *Catalog) AddConversions(version keyspace.Version, items []store.Provided) error {
	if len(items) == 0 {
		return nil
	}
	return c.database.Update(func(reader kv.Reader, batch *kv.Batch) {
		var added []store.Provided
		isGiven := make(map[uint64]bool, len(items))
		for _, item := range items {
			isGiven[item.Serial] = true
			if _, isConverted := findConversionKey(reader, version, item.Serial); !isConverted {
				added = append(added, item)
			}
		}
		setConversions(reader, batch, version, added)
		var cursor uint64
		for serial := range scanItemsAfter(reader, getCursors(reader, conversionCursorTable)[version]) {
			if !isGiven[serial] {
				if _, isConverted := findConversionKey(reader, version, serial); !isConverted {
					break
				}
			}
			cursor = serial
		}
		if cursor != 0 {
			setCounter(batch, conversionCursorTable.newKey([]byte{byte(version)}), cursor)
		}
	})
}

// setConversions skips the items that are not in the catalog.
func setConversions(reader kv.Reader, batch *kv.Batch, version keyspace.Version, items []store.Provided) {
	var added kv.Batch
	for _, item := range items {
		if _, exists := reader.Get(newItemKey(item.Serial)); exists {
			offset := record.GetOffset(item.Conversion.Position)
			added.Set(newConversionKey(version, offset, item.Serial), codec.Encode((*convertedRow)(&item)))
			setCounter(batch, newOffsetKey(version, item.Serial), offset)
		}
	}
	appendSorted(batch, added)
}

// LoadConversions implements store.Catalog.
func (c *Catalog) LoadConversions(version keyspace.Version, items []store.Provided) error {
	return c.database.View(func(reader kv.Reader) {
		for i := range items {
			key, _ := findConversionKey(reader, version, items[i].Serial)
			row := convertedRow{Conversion: &record.Conversion{}}
			if data, exists := reader.Get(key); exists && decodeRow(reader, key, data, &row) {
				items[i].Conversion = row.Conversion
			}
		}
	})
}

// ListUnchecked implements store.Catalog.
func (c *Catalog) ListUnchecked(version keyspace.Version, maxCount int) (items []store.Provided, err error) {
	err = c.database.View(func(reader kv.Reader) {
		lastSerial := getCursors(reader, conversionCursorTable)[version]
		for serial := range scanItemsAfter(reader, getCounter(reader, newCheckCursorKey(version))) {
			key, isConverted := findConversionKey(reader, version, serial)
			if !isConverted && serial > lastSerial || len(items) == maxCount {
				return
			}
			row := convertedRow{Serial: serial, Conversion: &record.Conversion{}}
			if data, exists := reader.Get(key); exists && decodeRow(reader, key, data, &row) {
				items = append(items, store.Provided(row))
			}
		}
	})
	return items, err
}

// AddChecks implements store.Catalog.
func (c *Catalog) AddChecks(version keyspace.Version, lastSerial uint64, corrected []store.Provided) error {
	return c.database.Update(func(reader kv.Reader, batch *kv.Batch) {
		for _, item := range corrected {
			if offset := getCounter(reader, newOffsetKey(version, item.Serial)); offset != record.GetOffset(item.Conversion.Position) {
				batch.Delete(newConversionKey(version, offset, item.Serial))
			}
		}
		setConversions(reader, batch, version, corrected)
		setCounter(batch, newCheckCursorKey(version), lastSerial)
	})
}

// ScanConverted implements store.Catalog.
func (c *Catalog) ScanConverted(version keyspace.Version, start uint64, visit func(uint64, store.Provided) bool) error {
	lower := newConversionKey(version, start, 0)
	return c.database.View(func(reader kv.Reader) {
		for key, data := range reader.Scan(lower, kv.GetPrefixEnd(lower[:offsetStart])) {
			row := convertedRow{Conversion: &record.Conversion{}}
			if !checkKeySize(reader, key, len(lower)) || !decodeRow(reader, key, data, &row) {
				return
			}
			row.Serial = binary.BigEndian.Uint64(key[len(key)-8:])
			if !visit(record.GetOffset(row.Conversion.Position), store.Provided(row)) {
				return
			}
		}
	})
}

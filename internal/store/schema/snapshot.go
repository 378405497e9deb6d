package schema

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/wayfern/wayfern/internal/store/kv"
)

// A snapshot is a catalog's rows by ascending key: the lengths of the key and of the value
// as varints, and their bytes. An empty key ends it.

const (
	// maxSnapshotRowSize is far above the provider's state, the largest row.
	maxSnapshotRowSize = 64 << 20
	// snapshotBatchSize is the bytes that a restore commits at once.
	snapshotBatchSize = 4 << 20
)

// isDatabaseRow reports whether key belongs to the database on disk, which writes its own.
func isDatabaseRow(key []byte) bool {
	return table(key[0]) == formatTable || table(key[0]) == updateTable
}

// WriteSnapshot implements store.Snapshotter.
func (c *Catalog) WriteSnapshot(output io.Writer) (itemCount int, err error) {
	buffered := bufio.NewWriterSize(output, 256<<10)
	var writeErr error // no fault of the database
	err = c.database.View(func(reader kv.Reader) {
		itemCount = int(getCounter(reader, countTable.newKey()))
		for key, value := range reader.Scan([]byte{0}, []byte{0xff}) {
			if isDatabaseRow(key) {
				continue
			}
			row := binary.AppendUvarint(binary.AppendUvarint(buffered.AvailableBuffer(), uint64(len(key))), uint64(len(value)))
			if _, writeErr = buffered.Write(append(append(row, key...), value...)); writeErr != nil {
				return
			}
		}
	})
	if err = errors.Join(err, writeErr); err != nil {
		return 0, err
	}
	_ = buffered.WriteByte(0) // Flush has the error
	return itemCount, buffered.Flush()
}

// LoadSnapshot adds the rows of a snapshot to an empty catalog. It reads nothing beyond the snapshot's end.
func (c *Catalog) LoadSnapshot(input *bufio.Reader) error {
	var rows kv.Batch
	for size := 0; ; {
		row, err := readSnapshotRow(input)
		if err != nil {
			return err
		}
		if row.Key != nil {
			rows, size = append(rows, row), size+len(row.Key)+len(row.Value)
		}
		if row.Key != nil && size < snapshotBatchSize {
			continue
		}
		if err := c.database.Update(func(_ kv.Reader, batch *kv.Batch) { *batch = append(*batch, rows...) }); err != nil {
			return err
		}
		if rows, size = nil, 0; row.Key == nil {
			return c.open(c.database)
		}
	}
}

// CountSnapshotItems reads a snapshot to its end, and returns the number of its items.
func CountSnapshotItems(input *bufio.Reader) (itemCount int, err error) {
	for {
		row, err := readSnapshotRow(input)
		if err != nil || row.Key == nil {
			return itemCount, err
		}
		if table(row.Key[0]) == itemTable {
			itemCount++
		}
	}
}

// readSnapshotRow returns a nil key at the end.
func readSnapshotRow(input *bufio.Reader) (row kv.Mutation, err error) {
	keySize, err := binary.ReadUvarint(input)
	if err != nil || keySize == 0 {
		return row, err
	}
	valueSize, err := binary.ReadUvarint(input)
	if err != nil {
		return row, err
	}
	if keySize > maxSnapshotRowSize || valueSize > maxSnapshotRowSize {
		return row, fmt.Errorf("a row has a key of %d bytes and a value of %d, expected at most %d", keySize, valueSize, maxSnapshotRowSize)
	}
	data := make([]byte, keySize+valueSize)
	if _, err := io.ReadFull(input, data); err != nil {
		return row, err
	}
	if isDatabaseRow(data) {
		return row, fmt.Errorf("a row is in table %q, which no snapshot has", data[0])
	}
	return kv.Mutation{Key: data[:keySize:keySize], Value: data[keySize:]}, nil
}

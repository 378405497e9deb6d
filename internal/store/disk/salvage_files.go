package disk

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"github.com/wayfern/wayfern/internal/store/kv"
)

// mutationVisitor gets a mutation, whose slices are valid during the call, and its sequence number in Pebble.
type mutationVisitor func(mutation kv.Mutation, sequence uint64) error

// visitReadableMutations reads the tables and logs of a damaged database, without its
// manifest and in no order. It skips what is corrupt, and fails with any other error.
func visitReadableMutations(config databaseConfig, visit mutationVisitor) error {
	names, err := config.fileSystem.List(config.directory)
	for i := 0; i < len(names) && err == nil; i++ {
		err = visitFile(config, names[i], visit)
	}
	return err
}

// visitFile is visitReadableMutations for the file name.
func visitFile(config databaseConfig, name string, visit mutationVisitor) error {
	switch {
	case strings.HasSuffix(name, tableSuffix):
		return ignoreCorruption(useTable(config, name, func(table *sstable.Reader) error { return visitTable(table, visit) }))
	case strings.HasSuffix(name, logSuffix):
		return visitLog(config, name, visit)
	}
	return nil
}

func ignoreCorruption(err error) error {
	if pebble.IsCorruptionError(err) {
		return nil
	}
	return err
}

// useTable opens the table with the file name for the duration of use.
func useTable(config databaseConfig, name string, use func(*sstable.Reader) error) error {
	options := newOptions(config.fileSystem, &failure{}, &watermark{}, config.tune)
	options.EnsureDefaults()
	file, err := options.FS.Open(options.FS.PathJoin(config.directory, name))
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	table, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, file.Close())
	}
	return errors.Join(use(table), table.Close())
}

// visitTable goes on after a corrupt block, at the next one.
func visitTable(table *sstable.Reader, visit mutationVisitor) error {
	var separators [][]byte
	for start := []byte{0}; ; {
		lastKey, err := visitTableFrom(table, start, visit)
		if !pebble.IsCorruptionError(err) {
			return err
		}
		if separators == nil {
			if separators, err = listSeparators(table); err != nil {
				return err
			}
		}
		index, _ := slices.BinarySearchFunc(separators, lastKey, bytes.Compare)
		if index == len(separators) {
			return nil
		}
		start = slices.Concat(separators[index], []byte{0})
	}
}

// visitTableFrom returns the last key that it has visited, or start.
func visitTableFrom(table *sstable.Reader, start []byte, visit mutationVisitor) (lastKey []byte, err error) {
	lastKey = bytes.Clone(start)
	iterator, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return lastKey, err
	}
	defer iterator.Close()
	for row := iterator.SeekGE(start, 0); row != nil; row = iterator.Next() {
		lastKey = append(lastKey[:0], row.K.UserKey...)
		value, _, err := row.Value(nil)
		if err == nil {
			err = visit(newMutation(row.Kind(), row.K.UserKey, value), uint64(row.SeqNum()))
		}
		if err = ignoreCorruption(err); err != nil {
			return lastKey, err
		}
	}
	return lastKey, iterator.Error()
}

// listSeparators returns for each data block a key that is at least its last one, and below the next block's.
func listSeparators(table *sstable.Reader) (separators [][]byte, err error) {
	layout, err := table.Layout()
	if err != nil {
		return nil, err
	}
	for _, handle := range layout.Index {
		buffer, err := table.BlockReader().Read(context.Background(), block.NoReadEnv, nil, handle, blockkind.Index, func(*block.Metadata, []byte) error { return nil })
		if err != nil {
			return nil, err
		}
		var index colblk.IndexIter
		err = index.Init(table.Comparer, buffer.BlockData(), sstable.NoTransforms)
		for isValid := err == nil && index.First(); isValid; isValid = index.Next() {
			separators = append(separators, bytes.Clone(index.Separator()))
		}
		if buffer.Release(); err != nil {
			return nil, err
		}
	}
	return separators, nil
}

// newMutation relies on the database writing only sets and deletions. It reduces a deleted range to its first key.
func newMutation(kind pebble.InternalKeyKind, key, value []byte) kv.Mutation {
	return kv.Mutation{Key: key, Value: value, IsDeletion: kind != pebble.InternalKeyKindSet && kind != pebble.InternalKeyKindSetWithDelete}
}

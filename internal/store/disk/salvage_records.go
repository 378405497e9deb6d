package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"strings"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/schema"
)

// salvageRecords moves the readable records of the directory with salvagingSuffix, if it exists, to the store of
// config. It deletes a file only once that store has all its entries that still have a lease, so it needs little space and can be interrupted.
// Files with damage end in the directory with damagedSuffix.
func salvageRecords(config databaseConfig, scheme record.Scheme, onDamage func(error)) error {
	source := config
	source.fileSystem, source.directory, source.tune = zeroFillingFS{config.fileSystem}, config.directory+salvagingSuffix, tuneForRecords
	names, err := source.fileSystem.List(source.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	config.volatileWatermark = nil
	target, err := openRecords(config, scheme, store.Quota{}, math.MaxInt, onDamage)
	if err != nil {
		return err
	}
	copiedNames, err := copyReadableRecords(source, names, schema.NewRecordSalvage(target.Records))
	if err = errors.Join(err, target.Close()); err == nil {
		err = ReplaceDirectory(source.fileSystem, source.directory, config.directory+damagedSuffix)
	}
	for i := 0; i < len(copiedNames) && err == nil; i++ {
		err = source.fileSystem.Remove(source.fileSystem.PathJoin(config.directory+damagedSuffix, copiedNames[i]))
	}
	if err != nil {
		return fmt.Errorf("keep the readable records of %s: %w", source.directory, err)
	}
	return nil
}

// copyReadableRecords deletes the intact files without leases as it goes. It returns the other intact ones,
// which a repetition would need.
func copyReadableRecords(source databaseConfig, names []string, salvage *schema.RecordSalvage) (copiedNames []string, err error) {
	hasLeases := map[string]bool{}
	for _, name := range names {
		if err := visitFile(source, name, func(mutation kv.Mutation, _ uint64) error {
			hasLeases[name] = salvage.CollectLeases(mutation) || hasLeases[name]
			return nil
		}); err != nil {
			return nil, err
		}
	}
	for _, name := range names {
		isIntact, err := isIntactFile(source, name)
		if err == nil {
			err = visitFile(source, name, func(mutation kv.Mutation, _ uint64) error { return salvage.CopyRow(mutation) })
		}
		if err == nil {
			err = salvage.Flush()
		}
		if err == nil && isIntact && !hasLeases[name] {
			err = source.fileSystem.Remove(source.fileSystem.PathJoin(source.directory, name))
		} else if isIntact {
			copiedNames = append(copiedNames, name)
		}
		if err != nil {
			return nil, err
		}
	}
	return copiedNames, nil
}

// isIntactFile reports whether name is a table or a log of which visitFile skips nothing.
func isIntactFile(config databaseConfig, name string) (bool, error) {
	switch {
	case strings.HasSuffix(name, tableSuffix):
		err := useTable(config, name, (*sstable.Reader).ValidateBlockChecksums)
		return err == nil, ignoreCorruption(err)
	case strings.HasSuffix(name, logSuffix):
		_, isDamaged, err := readLog(config, name)
		return !isDamaged, err
	}
	return false, nil
}

package disk

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// openReadOnlyDatabase serves views while the disk has no room for a log. It replays the
// logs into memory, so it has what openDatabase would find, and it syncs them first.
// Only View and Close may be called.
func openReadOnlyDatabase(config databaseConfig, durableNumber uint64) (*database, error) {
	config.mergesForReads = false
	d := &database{config: config, failure: &failure{}, watermark: &watermark{number: durableNumber}}
	var err error
	if d.pebble, d.split, err = openVerifiedFiles(config, d.failure, d.watermark, durableNumber); err != nil {
		return nil, err
	}
	numbers, err := readUpdateNumbers(d.pebble, d.split) // exactly one, since the files are verified
	if err == nil {
		err = syncFiles(config.fileSystem, config.directory, func(name string) bool { return strings.HasSuffix(name, logSuffix) })
	}
	if err != nil {
		return nil, errors.Join(err, d.pebble.Close())
	}
	d.updateNumber = numbers[0]
	d.durable = d.newSnapshot()
	return d, nil
}

const logSuffix = ".log"

// syncFiles syncs the selected files of directory, and then directory.
func syncFiles(fileSystem vfs.FS, directory string, isSelected func(name string) bool) error {
	names, err := fileSystem.List(directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if !isSelected(name) {
			continue
		}
		file, err := fileSystem.OpenReadWrite(fileSystem.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return syncDirectory(fileSystem, directory)
}

// listLiveTables returns the file numbers of the tables in the manifest.
func listLiveTables(database *pebble.DB) (numbers []uint64, err error) {
	levels, err := database.SSTables()
	for _, table := range slices.Concat(levels...) {
		numbers = append(numbers, uint64(table.BackingSSTNum))
	}
	return numbers, err
}

// parseTableName returns 0 for another file.
func parseTableName(name string) (number uint64) {
	if digits, isTable := strings.CutSuffix(name, tableSuffix); isTable {
		number, _ = strconv.ParseUint(digits, 10, 64)
	}
	return number
}

// selectNewerTables returns those of names that are tables with a higher number than all of live.
func selectNewerTables(names []string, live []uint64) []string {
	lastNumber := slices.Max(append([]uint64{0}, live...))
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return parseTableName(name) <= lastNumber })
}

// removeUnfinishedTables deletes the tables that are newer than all live ones, which a failed
// flush or compaction has left. Pebble does so only after it has opened, which needs their space.
// Older tables stay, since the edit that made them obsolete may not be durable.
func removeUnfinishedTables(fileSystem vfs.FS, directory string, database *pebble.DB) error {
	live, err := listLiveTables(database)
	if err != nil {
		return err
	}
	names, err := fileSystem.List(directory)
	if names = selectNewerTables(names, live); len(names) == 0 {
		return err
	}
	if err := syncFiles(fileSystem, directory, func(name string) bool { return strings.HasPrefix(name, "MANIFEST-") }); err != nil {
		return err
	}
	for _, name := range names {
		err = errors.Join(err, fileSystem.Remove(fileSystem.PathJoin(directory, name)))
	}
	return err
}

package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/store/schema"
)

// These follow the name of a database's directory during a salvage.
const (
	// salvagingSuffix is for the directory that has a catalog's unfinished work, or the remaining files of a record store.
	salvagingSuffix = ".salvaging"
	// salvagedSuffix is for the complete new catalog, until it replaces the damaged one.
	salvagedSuffix = ".salvaged"
)

// salvageCatalog replaces a damaged catalog that has no watermark with one of its readable
// items, and returns the damage. It does nothing to any other catalog. A crash leaves
// the damaged catalog or the new one.
func salvageCatalog(config databaseConfig) (damage, err error) {
	config.fileSystem = zeroFillingFS{config.fileSystem}
	fileSystem, directory := config.fileSystem, config.directory
	names, err := fileSystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		if _, err := fileSystem.Stat(directory + salvagedSuffix); err != nil {
			return nil, nil
		}
		return ErrDamaged, renameDirectory(fileSystem, directory+salvagedSuffix, directory)
	}
	if err == nil {
		err = errors.Join(fileSystem.RemoveAll(directory+salvagingSuffix), fileSystem.RemoveAll(directory+salvagedSuffix))
	}
	hasRows := func(name string) bool {
		return strings.HasSuffix(name, tableSuffix) || strings.HasSuffix(name, logSuffix)
	}
	if err != nil || slices.Contains(names, WatermarkName) || !slices.ContainsFunc(names, hasRows) {
		return nil, err
	}
	if damage = classifyOpenError(verifyRows(config, names)); !errors.Is(damage, ErrDamaged) {
		return nil, damage
	}
	if err := writeSalvagedCatalog(config, names); err != nil {
		return damage, fmt.Errorf("keep the readable part of %s: %w", directory, err)
	}
	if err := moveDamagedDirectory(fileSystem, directory); err != nil {
		return damage, err
	}
	return damage, renameDirectory(fileSystem, directory+salvagedSuffix, directory)
}

// verifyRows fails unless Pebble would keep every row of the files with names. It takes
// damage in the last log for a torn write.
func verifyRows(config databaseConfig, names []string) error {
	for _, name := range names {
		if !strings.HasSuffix(name, logSuffix) {
			continue
		}
		if _, isDamaged, err := readLog(config, name); err != nil {
			return err
		} else if isDamaged {
			return fmt.Errorf("%w: the log %s in %s has an invalid chunk", ErrDamaged, name, config.directory)
		}
	}
	return verifyTables(config, names)
}

// verifyTables checks every block of the live tables. A newer table among names may
// mean that the manifest has lost its end, and Pebble would delete it.
func verifyTables(config databaseConfig, names []string) error {
	database, _, err := openReadOnlyFiles(config, &failure{}, &watermark{})
	if errors.Is(err, record.ErrInvalidChunk) || errors.Is(err, record.ErrZeroedChunk) || errors.Is(err, record.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return err
	}
	numbers, err := listLiveTables(database)
	if unlisted := selectNewerTables(names, numbers); err == nil && len(unlisted) > 0 {
		err = fmt.Errorf("%w: the manifest in %s lacks the table %s", ErrDamaged, config.directory, unlisted[0])
	}
	for i := 0; i < len(numbers) && err == nil; i++ {
		err = useTable(config, fmt.Sprintf("%06d%s", numbers[i], tableSuffix), (*sstable.Reader).ValidateBlockChecksums)
	}
	return errors.Join(err, database.Close())
}

// writeSalvagedCatalog creates the directory with salvagedSuffix. names is the files of the damaged one.
func writeSalvagedCatalog(config databaseConfig, names []string) error {
	fileSystem, workDirectory := config.fileSystem, config.directory+salvagingSuffix
	rowsConfig, targetConfig := config, config
	rowsConfig.directory, targetConfig.directory = fileSystem.PathJoin(workDirectory, "rows"), fileSystem.PathJoin(workDirectory, "catalog")
	rows, err := openDatabase(rowsConfig, 0)
	if err != nil {
		return err
	}
	target, err := openDatabase(targetConfig, 0)
	if err != nil {
		return errors.Join(err, rows.Close())
	}
	salvage := schema.NewSalvage(rows)
	if err = visitReadableMutations(config, salvage.AddMutation); err == nil {
		err = salvage.WriteCatalog(target)
	}
	err = errors.Join(err, rows.Close(), target.Close())
	for _, name := range names {
		if err == nil && strings.HasSuffix(name, ".state") { // such as the catalog's owner
			err = vfs.Copy(fileSystem, fileSystem.PathJoin(config.directory, name), fileSystem.PathJoin(targetConfig.directory, name))
		}
	}
	if err == nil {
		err = syncDirectory(fileSystem, targetConfig.directory)
	}
	if err == nil {
		err = renameDirectory(fileSystem, targetConfig.directory, config.directory+salvagedSuffix)
	}
	return errors.Join(err, fileSystem.RemoveAll(workDirectory))
}

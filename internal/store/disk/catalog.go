package disk

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/store/schema"
)

// Catalog implements store.Catalog.
type Catalog struct {
	*schema.Catalog
	// Damage is not nil if opening has replaced a damaged catalog with its readable items.
	Damage error

	database *lazyDatabase
}

// OpenCatalog opens a catalog. If directory does not exist, the first write
// creates and locks it. It fails with ErrDamaged, since a catalog has no replica,
// unless its watermark was deleted: it then keeps what is readable.
func OpenCatalog(directory string) (*Catalog, error) {
	return OpenCatalogOn(SystemFS, directory, func() error { return nil })
}

// OpenCatalogOn is OpenCatalog on fileSystem. It runs checkDirectory once directory
// exists and before the catalog is first read or written there, and fails with its error.
func OpenCatalogOn(fileSystem vfs.FS, directory string, checkDirectory func() error) (*Catalog, error) {
	config := databaseConfig{fileSystem: fileSystem, directory: directory, content: "a catalog", tune: tuneForCatalog}
	damage, err := salvageCatalog(config)
	if err != nil {
		return nil, err
	} else if damage != nil {
		damage = fmt.Errorf("%w; moved them to %s, which may be deleted", damage, directory+damagedSuffix)
	}
	database, err := openLazyDatabase(fileSystem, directory, func() (*markedDatabase, error) {
		opened, err := openReopeningDatabase(config)
		if err != nil {
			return nil, err
		}
		if err := checkDirectory(); err != nil {
			return nil, errors.Join(err, opened.Close())
		}
		if err = flagRestoredCatalog(opened, damage != nil); err == nil {
			err = opened.startMarking()
		}
		if err != nil {
			return nil, errors.Join(err, opened.Close())
		}
		return &markedDatabase{opened}, nil
	})
	if err != nil {
		return nil, addRemedy(err, fileSystem, directory)
	}
	catalog, err := schema.OpenCatalog(database)
	if err != nil {
		return nil, errors.Join(addRemedy(classifyOpenError(err), fileSystem, directory), database.Close())
	}
	return &Catalog{Catalog: catalog, Damage: damage, database: database}, nil
}

// flagRestoredCatalog also flags a salvaged catalog, which can lack withdrawals as a backup does.
func flagRestoredCatalog(database *reopeningDatabase, isSalvaged bool) error {
	if err := database.checkMarker(); !errors.Is(err, ErrRestored) && (err != nil || !isSalvaged) {
		return err
	}
	catalog, err := schema.OpenCatalog(database)
	if err != nil {
		return classifyOpenError(err)
	}
	return catalog.SetRestored(true)
}

func addRemedy(err error, fileSystem vfs.FS, directory string) error {
	if err = classifyBadBlock(fileSystem, err); !errors.Is(err, ErrDamaged) {
		return err
	}
	return fmt.Errorf("%w; restore %s from a backup, or delete it and provide every CID again; to start with the CIDs that are still readable, delete %s",
		err, directory, fileSystem.PathJoin(directory, WatermarkName))
}

// Close waits for the calls in progress and releases the directory.
func (c *Catalog) Close() error { return c.database.Close() }

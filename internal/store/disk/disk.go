// Package disk implements the stores on Pebble and in plain files.
//
// After an I/O error, every method of a database returns that error until it is
// opened again. Its files are then as after a crash. If the disk was full, the
// database reopens itself once there is space.
package disk

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/schema"
)

var (
	// ErrLocked marks a directory that another store has open.
	ErrLocked = errors.New("the directory is locked; another process may be using it")
	// ErrClosed is the result of using a store after Close.
	ErrClosed = errors.New("the store is closed")
)

// Records implements store.Records.
type Records struct {
	*schema.Records
	database *reopeningDatabase
	bulk     bulkState
}

// OpenRecords opens or creates the records of the keyspace of scheme.
func OpenRecords(directory string, scheme record.Scheme, quota store.Quota) (*Records, error) {
	return OpenRecordsOn(vfs.Default, directory, scheme, quota)
}

// OpenRecordsOn is OpenRecords on fileSystem.
func OpenRecordsOn(fileSystem vfs.FS, directory string, scheme record.Scheme, quota store.Quota) (*Records, error) {
	database, err := openReopeningDatabase(fileSystem, directory, fmt.Sprintf("the records of keyspace v%d", scheme.Version()), tuneForRecords)
	if err != nil {
		return nil, err
	}
	records, err := schema.OpenRecords(database, quota)
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return &Records{Records: records, database: database}, nil
}

// Close waits for the calls in progress and releases the directory.
func (r *Records) Close() error {
	r.bulk.stopTimer()
	return r.database.Close()
}

// Catalog implements store.Catalog.
type Catalog struct {
	*schema.Catalog
	database *lazyDatabase
}

// OpenCatalog opens a catalog. If directory does not exist, the first write
// creates and locks it.
func OpenCatalog(directory string) (*Catalog, error) { return OpenCatalogOn(vfs.Default, directory) }

// OpenCatalogOn is OpenCatalog on fileSystem.
func OpenCatalogOn(fileSystem vfs.FS, directory string) (*Catalog, error) {
	database, err := openLazyDatabase(fileSystem, directory, "a catalog")
	if err != nil {
		return nil, err
	}
	catalog, err := schema.OpenCatalog(database)
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return &Catalog{Catalog: catalog, database: database}, nil
}

// Close waits for the calls in progress and releases the directory.
func (c *Catalog) Close() error { return c.database.Close() }

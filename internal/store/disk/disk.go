// Package disk implements the stores on Pebble and in plain files.
//
// After an I/O error, every method of a database returns that error until it is
// opened again. Its files are then as after a crash. After a lack of space,
// descriptors or memory, the database reopens itself.
package disk

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/schema"
)

var (
	// ErrLocked marks a directory that another store has open.
	ErrLocked = errors.New("the directory is locked; another process may be using it")
	// ErrClosed is the result of using a store after Close.
	ErrClosed = errors.New("the store is closed")
)

// recordsContent starts the description of a record store's content.
const recordsContent = "the records of keyspace"

// Records implements store.Records.
type Records struct {
	*schema.Records
	database *reopeningDatabase
	bulk     bulkState
}

// OpenRecords opens or creates the records of the keyspace of scheme. It fails with ErrDamaged.
func OpenRecords(directory string, scheme record.Scheme, quota store.Quota) (*Records, error) {
	return OpenRecordsOn(vfs.Default, directory, scheme, quota)
}

// OpenRecordsOn is OpenRecords on fileSystem.
func OpenRecordsOn(fileSystem vfs.FS, directory string, scheme record.Scheme, quota store.Quota) (*Records, error) {
	return openRecords(databaseConfig{fileSystem: fileSystem, directory: directory}, scheme, quota)
}

// RecoverRecords is OpenRecordsOn, except that a damaged store opens without its
// state, which makes its server a new incarnation. It keeps its records if only the
// latest updates are lost, and is otherwise empty. onDamage gets the cause.
func RecoverRecords(fileSystem vfs.FS, directory string, scheme record.Scheme, quota store.Quota, onDamage func(error)) (*Records, error) {
	config := databaseConfig{fileSystem: fileSystem, directory: directory, onTruncation: func(cause error, repair *kv.Batch) {
		onDamage(cause)
		schema.DeleteState(repair)
	}}
	return OpenOrReplace(fileSystem, directory, onDamage, func() (*Records, error) { return openRecords(config, scheme, quota) })
}

func openRecords(config databaseConfig, scheme record.Scheme, quota store.Quota) (*Records, error) {
	config.content, config.tune = fmt.Sprintf("%s v%d", recordsContent, scheme.Version()), tuneForRecords
	config.formatVersion = schema.RecordsFormatVersion
	database, err := openReopeningDatabase(config)
	if err != nil {
		return nil, err
	}
	records, err := schema.OpenRecords(database, quota)
	if err != nil {
		return nil, errors.Join(classifyOpenError(err), database.Close())
	}
	return &Records{Records: records, database: database}, nil
}

// Close waits for the calls in progress and releases the directory.
func (r *Records) Close() error {
	r.bulk.stopTimer()
	return r.database.Close()
}

// Package disk implements the stores on Pebble and in plain files.
//
// After an I/O error, every method of a database returns that error until it is
// opened again. Its files are then as after a crash. After a lack of space,
// descriptors or memory, the database reopens itself.
package disk

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"syscall"
	"time"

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

// minDeferredCount is the entries from which RecoverRecords builds the index in the background. Fewer
// take under 50 ms, and a store whose open finds a corrupt table is replaced without a second start.
const minDeferredCount = 64 << 10

// recordsContent starts the description of a record store's content.
const recordsContent = "the records of keyspace"

// Records implements store.Records.
type Records struct {
	*schema.Records
	database *reopeningDatabase
	// stopBuild ends the build of the index.
	stopBuild context.CancelFunc
	isIntact  bool
	damaged   chan struct{}
}

// OpenRecords opens or creates the records of the keyspace of scheme. It fails with ErrDamaged,
// and with ErrRestored for a copy.
func OpenRecords(directory string, scheme record.Scheme, quota store.Quota) (*Records, error) {
	return OpenRecordsOn(SystemFS, directory, scheme, quota)
}

// OpenRecordsOn is OpenRecords on fileSystem.
func OpenRecordsOn(fileSystem vfs.FS, directory string, scheme record.Scheme, quota store.Quota) (*Records, error) {
	return openRecords(databaseConfig{fileSystem: fileSystem, directory: directory}, scheme, quota, math.MaxInt, nil)
}

// RecoverRecords is OpenRecordsOn, except that a damaged or restored store opens without its
// state, which makes its server a new incarnation. It keeps the records that are
// readable. onDamage gets the cause. A large store returns while its index is pending.
func RecoverRecords(fileSystem vfs.FS, directory string, scheme record.Scheme, quota store.Quota, onDamage func(error)) (*Records, error) {
	return ResumeRecords(fileSystem, directory, "", scheme, quota, onDamage)
}

// ResumeRecords is RecoverRecords for a store that can report IsIntact. volatileDirectory is empty, or a
// directory that a reboot empties and that no restore of the disk changes, like that of PrepareVolatileDirectory.
func ResumeRecords(fileSystem vfs.FS, directory, volatileDirectory string, scheme record.Scheme, quota store.Quota, onDamage func(error)) (*Records, error) {
	config := databaseConfig{fileSystem: fileSystem, directory: directory, volatileWatermark: newVolatileWatermark(fileSystem, directory, volatileDirectory)}
	config.onTruncation = func(cause error, repair *kv.Batch) {
		onDamage(cause)
		schema.DeleteState(repair)
	}
	return openOrMove(fileSystem, directory, salvagingSuffix, func(damage error) {
		onDamage(fmt.Errorf("%w; keeping the readable records, and moving the other files to %s, which may be deleted", damage, directory+damagedSuffix))
	}, func() (*Records, error) {
		if err := salvageRecords(config, scheme, onDamage); err != nil {
			return nil, err
		}
		return openRecords(config, scheme, quota, minDeferredCount, onDamage)
	})
}

func openRecords(config databaseConfig, scheme record.Scheme, quota store.Quota, minDeferredCount int, onRestore func(error)) (*Records, error) {
	config.content, config.tune = fmt.Sprintf("%s v%d", recordsContent, scheme.Version()), tuneForRecords
	config.formatVersion, config.mergesForReads = schema.RecordsFormatVersion, true
	config.hasLazyWatermark = true // a server verifies its store after an unclean start
	damaged := make(chan struct{})
	config.onCorruption = sync.OnceFunc(func() { close(damaged) })
	database, err := openReopeningDatabase(config)
	if err != nil {
		return nil, err
	}
	token, err := takeToken(config.fileSystem, config.directory)
	isIntact := config.volatileWatermark.isReached(token, database.current.openedNumber)
	if err == nil {
		err = database.checkMarker()
	}
	if errors.Is(err, ErrRestored) && onRestore != nil {
		onRestore(err)
		isIntact, err = false, database.Update(func(_ kv.Reader, batch *kv.Batch) { schema.DeleteState(batch) })
	}
	if err == nil {
		err = database.startMarking()
	}
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	records, err := schema.OpenUnindexedRecords(database, quota)
	if err == nil {
		_, err = records.LoadState() // its damage must show here, where it can be repaired
	}
	ctx, stopBuild := context.WithCancel(context.Background())
	switch {
	case err != nil:
	case records.GetCount() < minDeferredCount:
		err = records.BuildIndex(ctx, nil)
	default:
		go func() { // later calls return the error
			_ = records.BuildIndex(ctx, func(err error) bool { return database.waitForRetry(ctx, err) })
		}()
	}
	if err != nil {
		stopBuild()
		return nil, errors.Join(classifyOpenError(err), database.Close())
	}
	return &Records{Records: records, database: database, stopBuild: stopBuild, isIntact: isIntact, damaged: damaged}, nil
}

// waitForRetry reports whether the database may recover from err, and then returns when it may have.
func (r *reopeningDatabase) waitForRetry(ctx context.Context, err error) bool {
	if !isTransient(err) && (!errors.Is(err, syscall.EIO) || r.getFailure() != nil) {
		return false
	}
	select {
	case <-time.After(reopenInterval):
		return true
	case <-ctx.Done():
		return false
	}
}

// IsIntact reports whether the store was opened with every update that its last process has confirmed, and
// that process has saved a state. If it is false, the files may be a snapshot.
func (r *Records) IsIntact() bool { return r.isIntact }

// Damaged returns a channel that is closed once a read has found a corrupt table or a bad block.
// Every call then fails, and the next RecoverRecords keeps the readable records.
func (r *Records) Damaged() <-chan struct{} { return r.damaged }

// SaveState implements store.State. A server calls it before each renewal of its lease, so the
// marker advances here, and not in the far more frequent writes of records.
func (r *Records) SaveState(state []byte) error {
	err := r.Records.SaveState(state)
	if err == nil {
		r.database.config.volatileWatermark.arm()
		err = r.database.advanceMarker()
	}
	return err
}

// Close waits for the calls in progress and releases the directory.
func (r *Records) Close() error {
	r.stopBuild()
	return errors.Join(r.database.Close(), r.database.config.volatileWatermark.close())
}

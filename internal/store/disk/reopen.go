package disk

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/wayfern/wayfern/internal/store/kv"
)

// reopenInterval bounds the log replays on a disk that stays full.
const reopenInterval = time.Second

// drainDelay is how long overlapping views may put off the reopening of a read-only
// database. New ones then fail until the others have ended.
const drainDelay = 5 * reopenInterval

// reopeningDatabase is a kv.Database that replaces a database that failed with
// a transient error. As after a crash, an update that failed may then prove durable.
// While it cannot be opened for writing, a read-only database serves the views.
type reopeningDatabase struct {
	config databaseConfig
	marker marker

	mutex   sync.Mutex
	current *database
	// activeCount counts transactions. They nest, so reopening cannot wait for them.
	activeCount int
	// reopenErr is the result of the last attempt, which ended at reopenTime.
	reopenErr  error
	reopenTime time.Time
	// isReadable means that the attempt has left a read-only database.
	isReadable bool
	isClosed   bool
}

func openReopeningDatabase(config databaseConfig) (_ *reopeningDatabase, err error) {
	r := &reopeningDatabase{config: config, marker: marker{fileSystem: config.fileSystem, directory: config.fileSystem.PathJoin(config.directory, MarkerName)}}
	if r.current, err = openDatabase(config, 0); err != nil {
		return nil, err
	}
	r.config.onTruncation = nil // a running peer still vouches for every durable update
	return r, nil
}

// isTransient reports a lack of space, descriptors or memory, which damages no file.
func isTransient(err error) bool {
	return slices.ContainsFunc([]error{syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM},
		func(transient error) bool { return errors.Is(err, transient) })
}

// acquire returns the database for one transaction. Unless it fails, release must follow.
func (r *reopeningDatabase) acquire(isWrite bool) (*database, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if (r.reopenErr != nil || isTransient(r.current.failure.get())) && !r.isClosed && r.activeCount == 0 && time.Since(r.reopenTime) >= reopenInterval {
		r.reopenErr = r.reopen()
		r.reopenTime = time.Now()
	}
	if r.reopenErr != nil && (isWrite || !r.isReadable || time.Since(r.reopenTime) >= drainDelay) {
		return nil, r.reopenErr
	}
	r.activeCount++
	return r.current, nil
}

func (r *reopeningDatabase) release() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.activeCount--
}

func (r *reopeningDatabase) getFailure() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.current.failure.get()
}

func (r *reopeningDatabase) reopen() error {
	_ = r.current.Close() // it repeats the failure
	durableNumber := r.current.watermark.get()
	reopened, err := openDatabase(r.config, durableNumber)
	r.isReadable = false
	if errors.Is(err, ErrDamaged) { // as when files were deleted to free space
		return fmt.Errorf("%w; restart the peer", err)
	}
	if err == nil {
		r.current = reopened
	} else if readOnly, readErr := openReadOnlyDatabase(r.config, durableNumber); readErr == nil {
		r.current, r.isReadable = readOnly, true
	}
	return err
}

func (r *reopeningDatabase) View(read func(kv.Reader)) error {
	current, err := r.acquire(false)
	if err != nil {
		return err
	}
	defer r.release()
	return current.View(read)
}

func (r *reopeningDatabase) Update(write func(kv.Reader, *kv.Batch)) error {
	return r.use(func(current *database) error { return current.Update(write) })
}

// use runs function on a writable database.
func (r *reopeningDatabase) use(function func(*database) error) error {
	current, err := r.acquire(true)
	if err != nil {
		return err
	}
	defer r.release()
	return function(current)
}

// Close may be called more than once.
func (r *reopeningDatabase) Close() error {
	markerErr := r.advanceMarker()
	r.marker.setActive(false)
	r.mutex.Lock()
	r.isClosed = true
	current := r.current
	r.mutex.Unlock()
	return errors.Join(current.Close(), markerErr)
}

package disk

import (
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/store/kv"
)

// reopenInterval bounds the log replays on a disk that stays full.
const reopenInterval = time.Second

// reopeningDatabase is a kv.Database that replaces a database that failed for
// lack of space. As after a crash, an update that failed may then prove durable.
type reopeningDatabase struct {
	open func() (*database, error)

	mutex   sync.Mutex
	current *database
	// activeCount counts transactions. They nest, so reopening cannot wait for them.
	activeCount int
	// reopenErr is the result of the last attempt, which ended at reopenTime.
	reopenErr  error
	reopenTime time.Time
	isClosed   bool
}

func openReopeningDatabase(fileSystem vfs.FS, directory, content string, tune tuning) (_ *reopeningDatabase, err error) {
	r := &reopeningDatabase{open: func() (*database, error) { return openDatabase(fileSystem, directory, content, tune) }}
	if r.current, err = r.open(); err != nil {
		return nil, err
	}
	return r, nil
}

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// acquire returns the database for one transaction. Unless it fails, release must follow.
func (r *reopeningDatabase) acquire() (*database, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isOutOfSpace(r.current.failure.get()) && !r.isClosed && r.activeCount == 0 && time.Since(r.reopenTime) >= reopenInterval {
		r.reopenErr = r.reopen()
		r.reopenTime = time.Now()
	}
	if r.reopenErr != nil {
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

func (r *reopeningDatabase) reopen() error {
	_ = r.current.Close() // it repeats the failure
	reopened, err := r.open()
	if err != nil {
		return err
	}
	if err := reopened.checkSequence(r.current.durableSequence); err != nil {
		_ = reopened.Close() // it could only repeat err
		return err
	}
	r.current = reopened
	return nil
}

// checkSequence fails if the files lack the update with durableSequence, as when
// some were deleted to free space. The running peer still vouches for that update.
func (d *database) checkSequence(durableSequence uint64) error {
	batch := d.pebble.NewBatch()
	defer batch.Close()
	err := errors.Join(batch.LogData(nil, nil), batch.Commit(pebble.Sync))
	if next := uint64(batch.SeqNum()); err == nil && next <= durableSequence {
		err = fmt.Errorf("the files end before durable update %d; restart the peer", durableSequence)
	}
	d.durableSequence = durableSequence
	return d.describeError(err)
}

func (r *reopeningDatabase) View(read func(kv.Reader)) error {
	current, err := r.acquire()
	if err != nil {
		return err
	}
	defer r.release()
	return current.View(read)
}

func (r *reopeningDatabase) Update(write func(kv.Reader, *kv.Batch)) error {
	current, err := r.acquire()
	if err != nil {
		return err
	}
	defer r.release()
	return current.Update(write)
}

// Close may be called more than once.
func (r *reopeningDatabase) Close() error {
	r.mutex.Lock()
	r.isClosed = true
	current := r.current
	r.mutex.Unlock()
	return current.Close()
}

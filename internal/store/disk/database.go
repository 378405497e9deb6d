package disk

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/schema"
)

// database is a kv.Database on Pebble. Pebble shows a batch to readers before
// its sync ends, so views read the snapshot of the latest durable update. They
// never wait for a sync.
type database struct {
	directory string
	pebble    *pebble.DB
	split     pebble.Split
	failure   *failure
	// deletedCount is the rows deleted since opening or the last reclaim.
	deletedCount atomic.Int64
	// transactions counts the calls that Close waits for.
	transactions sync.WaitGroup

	// updateMutex is held until a batch is applied, but not while it is synced,
	// so that concurrent updates share syncs.
	updateMutex sync.Mutex
	// latestCommit is closed once every applied batch is published or has failed.
	latestCommit chan struct{}

	mutex   sync.Mutex // guards the fields below and snapshot.referenceCount
	durable *snapshot
	// durableSequence is Pebble's sequence number of a recent durable update.
	durableSequence uint64
	isClosed        bool
	// stopReclaim is set while a reclaim runs.
	stopReclaim func()
}

type snapshot struct {
	*pebble.Snapshot
	referenceCount int
}

func openDatabase(fileSystem vfs.FS, directory, content string, tune tuning) (*database, error) {
	d := &database{directory: directory, failure: &failure{}, latestCommit: make(chan struct{})}
	close(d.latestCommit)
	options := newOptions(fileSystem, d.failure, tune)
	d.split = options.Comparer.Split
	var err error
	if d.pebble, err = pebble.Open(directory, options); err != nil {
		return nil, d.describeError(err)
	}
	d.durable = d.newSnapshot()
	if err := schema.CheckFormat(d, content); err != nil {
		_ = d.Close() // it could only repeat err
		return nil, err
	}
	return d, nil
}

// describeError returns the failure of the database, or else err, with the
// directory. It returns nil if there is neither.
func (d *database) describeError(err error) error {
	if err = cmp.Or(d.failure.get(), err); err != nil {
		return fmt.Errorf("store in %s: %w", d.directory, err)
	}
	return nil
}

func (d *database) newSnapshot() *snapshot { return &snapshot{d.pebble.NewSnapshot(), 1} }

func (d *database) releaseSnapshot(released *snapshot) {
	d.mutex.Lock()
	released.referenceCount--
	isUnused := released.referenceCount == 0
	d.mutex.Unlock()
	if isUnused {
		d.failure.set(released.Close())
	}
}

// runTransaction runs a function that Close waits for, unless the database is
// closed or has failed.
func (d *database) runTransaction(run func() error) error {
	d.mutex.Lock()
	if d.isClosed || d.failure.get() != nil {
		d.mutex.Unlock()
		return d.describeError(ErrClosed)
	}
	d.transactions.Add(1)
	d.mutex.Unlock()
	defer d.transactions.Done()
	return d.describeError(run())
}

func (d *database) View(read func(kv.Reader)) error {
	return d.runTransaction(func() error {
		d.mutex.Lock()
		durable := d.durable
		durable.referenceCount++
		d.mutex.Unlock()
		defer d.releaseSnapshot(durable)
		return runReader(durable, d.split, read)
	})
}

func (d *database) Update(write func(kv.Reader, *kv.Batch)) error {
	return d.runTransaction(func() error {
		waitUntilDurable, err := d.applyUpdate(write)
		if err == nil {
			waitUntilDurable()
		}
		return err
	})
}

// applyUpdate makes an update visible to the next one, and starts its sync.
func (d *database) applyUpdate(write func(kv.Reader, *kv.Batch)) (waitUntilDurable func(), err error) {
	d.updateMutex.Lock()
	defer d.updateMutex.Unlock()
	var mutations kv.Batch
	if err := cmp.Or(runReader(d.pebble, d.split, func(reader kv.Reader) { write(reader, &mutations) }), d.failure.get()); err != nil {
		return nil, err
	}
	previousCommit := d.latestCommit
	if len(mutations) == 0 {
		return func() { <-previousCommit }, nil
	}
	batch := d.pebble.NewBatchWithSize(getEncodedSize(mutations))
	for _, mutation := range mutations {
		if mutation.IsDeletion {
			err = cmp.Or(err, batch.Delete(mutation.Key, nil))
			d.deletedCount.Add(1)
		} else {
			err = cmp.Or(err, batch.Set(mutation.Key, mutation.Value, nil))
		}
	}
	if err == nil {
		err = d.pebble.ApplyNoSyncWait(batch, pebble.Sync)
	}
	if err != nil {
		return nil, errors.Join(err, batch.Close())
	}
	applied, commit := d.newSnapshot(), make(chan struct{})
	d.latestCommit = commit
	return func() {
		defer close(commit)
		d.failure.set(batch.SyncWait())
		sequence := uint64(batch.SeqNum()) // 0 for a batch above half a memtable
		d.failure.set(batch.Close())
		<-previousCommit
		d.publishSnapshot(applied, sequence)
	}, nil
}

func getEncodedSize(mutations kv.Batch) int {
	const headerSize, mutationOverhead = 32, 5
	size := headerSize
	for i := range mutations {
		size += mutationOverhead + len(mutations[i].Key) + len(mutations[i].Value)
	}
	return size
}

// publishSnapshot gives later views a snapshot whose sync has ended, unless it failed.
func (d *database) publishSnapshot(synced *snapshot, sequence uint64) {
	unused := synced
	d.mutex.Lock()
	if d.failure.get() == nil {
		unused, d.durable, d.durableSequence = d.durable, synced, max(d.durableSequence, sequence)
	}
	d.mutex.Unlock()
	d.releaseSnapshot(unused)
}

// Close may be called more than once.
func (d *database) Close() error {
	d.mutex.Lock()
	wasClosed := d.isClosed
	if d.isClosed = true; d.stopReclaim != nil {
		d.stopReclaim()
	}
	d.mutex.Unlock()
	if wasClosed {
		return nil
	}
	d.transactions.Wait()
	d.releaseSnapshot(d.durable)
	return d.describeError(d.pebble.Close())
}

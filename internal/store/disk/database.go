package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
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
	config    databaseConfig
	pebble    *pebble.DB
	split     pebble.Split
	failure   *failure
	watermark *watermark
	readCost  readCost
	// mergeGate is nil without databaseConfig.mergesForReads.
	mergeGate *mergeGate
	// deletedCount is the rows deleted since opening or the last reclaim.
	deletedCount atomic.Int64
	// reservedSize is the free space that deletions must leave; see reserveSpace.
	reservedSize atomic.Uint64
	// transactions counts the calls that Close waits for.
	transactions sync.WaitGroup

	// updateMutex is held until a batch is applied, but not while it is synced,
	// so that concurrent updates share syncs.
	updateMutex sync.Mutex
	// latestCommit is closed once every applied batch is published or has failed.
	latestCommit chan struct{}
	// updateNumber is that of the last applied update.
	updateNumber uint64
	// openedNumber is that of the last update that the files had when they were opened, or 0 if they lacked an earlier one.
	openedNumber uint64
	// hadWatermark is false until one opening of the files has succeeded.
	hadWatermark bool
	// repair is added to the first update, which it makes non-empty.
	repair kv.Batch

	mutex    sync.Mutex // guards the fields below and snapshot.referenceCount
	durable  *snapshot
	isClosed bool
	// stopReclaim is set while a reclaim runs.
	stopReclaim func()
}

type snapshot struct {
	*pebble.Snapshot
	updateNumber   uint64
	referenceCount int
}

// databaseConfig describes a database to open.
type databaseConfig struct {
	fileSystem         vfs.FS
	directory, content string
	tune               tuning
	// formatVersion is 0 for schema.FormatVersion.
	formatVersion uint64
	// hasLazyWatermark halves the syncs of an update: the watermark is synced only at opening and closing. After
	// a loss of power, a damaged end of the log can then look like an intact database of an earlier update. So
	// the owner must treat every unclean start as a possible rollback. See journal/syncs.md.
	hasLazyWatermark bool
	// volatileWatermark, which may be nil, follows the watermark.
	volatileWatermark *volatileWatermark
	// mergesForReads compacts the database once its sorted runs have cost reads as much. It also installs a mergeGate.
	mergesForReads bool
	// onCorruption, if set, follows a read that has found a corrupt table. A bad block then counts as one.
	onCorruption func()
	// onTruncation, if set, lets a database that has lost only its latest updates
	// open. It gets the cause, and adds the mutations that must become durable before
	// the loss is forgotten.
	onTruncation func(cause error, repair *kv.Batch)
}

// openDatabase fails with ErrDamaged unless the files have the update with
// durableNumber, which may be 0, and that of their watermark.
func openDatabase(config databaseConfig, durableNumber uint64) (*database, error) {
	d := &database{config: config, failure: &failure{}, watermark: &watermark{onCorruption: config.onCorruption}, latestCommit: make(chan struct{})}
	close(d.latestCommit)
	if err := d.openFiles(config, durableNumber); err != nil {
		return nil, classifyOpenError(d.describeError(err))
	}
	d.durable = d.newSnapshot()
	err := schema.UpgradeFormat(d, config.content, cmp.Or(config.formatVersion, schema.FormatVersion)) // an update, so it applies d.repair
	if err == nil && !d.hadWatermark {
		err = d.describeError(syncAncestors(config.fileSystem, config.directory))
	}
	if err == nil {
		_ = d.watermark.raise(d.updateNumber) // it has no file yet
		err = d.describeError(d.watermark.open(config.fileSystem, config.directory))
	}
	if err != nil {
		_ = d.Close() // it could only repeat err
		return nil, classifyOpenError(err)
	}
	d.mergeGate.activate()
	return d, nil
}

func (d *database) openFiles(config databaseConfig, durableNumber uint64) error {
	savedNumber, err := readWatermark(config.fileSystem, config.directory)
	d.hadWatermark = savedNumber > 0
	if durableNumber = max(durableNumber, savedNumber); err == nil && durableNumber > 0 {
		err = verifyFiles(config, durableNumber)
	}
	if errors.Is(err, errTruncated) && config.onTruncation != nil {
		config.onTruncation(d.describeError(err), &d.repair)
	} else if err != nil {
		return err
	}
	options := newOptions(config.fileSystem, d.failure, d.watermark, config.tune)
	options.EventListener.BackgroundError = func(err error) {
		if d.failure.get() == nil {
			go d.checkDamage(err) // Pebble holds its lock
		}
		d.failure.set(err)
	}
	if d.split = options.Comparer.Split; config.mergesForReads {
		d.mergeGate = installMergeGate(d, options)
	}
	if d.pebble, err = openPebble(config.directory, options); err != nil {
		return err
	}
	var numbers []uint64
	if err = d.failure.get(); err == nil {
		numbers, err = readUpdateNumbers(d.pebble, d.split)
	}
	if err != nil {
		return errors.Join(err, d.pebble.Close())
	}
	if len(numbers) == 0 { // the first release did not number its updates
		numbers = []uint64{0}
		d.repair.Delete(schema.NewUpdateKey(0))
	}
	if len(numbers) == 1 {
		d.openedNumber = numbers[0]
	}
	d.updateNumber = max(numbers[len(numbers)-1], durableNumber)
	for _, number := range numbers {
		if number != d.updateNumber {
			d.repair.Delete(schema.NewUpdateKey(number))
		}
	}
	return nil
}

// describeError returns the failure of the database, or else err, with the
// directory. It returns nil if there is neither.
func (d *database) describeError(err error) error {
	if err = cmp.Or(d.failure.get(), err); err != nil {
		return fmt.Errorf("store in %s: %w", d.config.directory, err)
	}
	return nil
}

func (d *database) newSnapshot() *snapshot {
	return &snapshot{d.pebble.NewSnapshot(), d.updateNumber, 1}
}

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
	err := run()
	if err != nil && d.failure.get() == nil {
		d.checkDamage(err)
	}
	return d.describeError(err)
}

// checkDamage fails the database as corrupt if err shows a corrupt or short file, or a bad block. Pebble
// reports only some of those. err must precede any other failure, after which tables are discarded.
func (d *database) checkDamage(err error) {
	isShort := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
	if d.config.onCorruption != nil && (isShort || pebble.IsCorruptionError(err) || isBadBlock(d.config.fileSystem, err)) {
		d.failure.set(fmt.Errorf("%w: %w", ErrDamaged, err))
		d.watermark.markCorrupt()
	}
}

func (d *database) View(read func(kv.Reader)) error {
	return d.runTransaction(func() error {
		d.mutex.Lock()
		durable := d.durable
		durable.referenceCount++
		d.mutex.Unlock()
		defer d.releaseSnapshot(durable)
		seekCost, err := runReader(durable, d.split, durable.updateNumber, read)
		d.addSeekCost(seekCost)
		return err
	})
}

func (d *database) Update(write func(kv.Reader, *kv.Batch)) error {
	return d.runTransaction(func() error {
		waitUntilDurable, err := d.applyUpdate(write)
		if err != nil {
			if isTransient(err) { // a compaction that waits for the same table would fail the next update
				d.failure.set(err)
			}
			return err
		}
		if waitUntilDurable(); d.config.hasLazyWatermark {
			return nil
		}
		number := d.watermark.get()
		return d.failure.runWrite(func() error { return d.watermark.sync(number) })
	})
}

// applyUpdate makes an update visible to the next one, and starts its sync.
func (d *database) applyUpdate(write func(kv.Reader, *kv.Batch)) (waitUntilDurable func(), err error) {
	d.updateMutex.Lock()
	defer d.updateMutex.Unlock()
	var mutations kv.Batch
	seekCost, err := runReader(d.pebble, d.split, d.updateNumber, func(reader kv.Reader) { write(reader, &mutations) })
	if err = cmp.Or(err, d.failure.get()); err != nil {
		return nil, err
	}
	d.addSeekCost(seekCost)
	previousCommit, number := d.latestCommit, d.updateNumber+1
	if mutations = append(mutations, d.repair...); len(mutations) == 0 {
		return func() { <-previousCommit }, nil
	}
	mutations, ranges, err := d.fitDeletions(mutations)
	if err != nil {
		return nil, err
	}
	mutations.Set(schema.NewUpdateKey(number), nil)
	batch := d.pebble.NewBatchWithSize(getEncodedSize(mutations))
	// Unlike a plain tombstone, this one vanishes together with its row in a flush.
	err = batch.SingleDelete(schema.NewUpdateKey(d.updateNumber), nil)
	for _, deleted := range ranges {
		err = cmp.Or(err, batch.DeleteRange(deleted.start, deleted.end, nil))
		d.deletedCount.Add(int64(deleted.rowCount))
	}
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
	commit := make(chan struct{})
	d.latestCommit, d.updateNumber, d.repair = commit, number, nil
	applied := d.newSnapshot()
	return func() {
		defer close(commit)
		d.failure.set(batch.SyncWait())
		d.failure.set(batch.Close())
		<-previousCommit
		_ = d.failure.runWrite(func() error { return errors.Join(d.watermark.raise(number), d.config.volatileWatermark.raise(number)) })
		d.publishSnapshot(applied)
	}, nil
}

func getEncodedSize(mutations kv.Batch) int {
	const headerSize, mutationOverhead = 48, 5 // the header includes the deletion of an update's row
	size := headerSize
	for i := range mutations {
		size += mutationOverhead + len(mutations[i].Key) + len(mutations[i].Value)
	}
	return size
}

// publishSnapshot gives later views a snapshot whose sync has ended, unless it failed.
func (d *database) publishSnapshot(synced *snapshot) {
	unused := synced
	d.mutex.Lock()
	if d.failure.get() == nil {
		unused, d.durable = d.durable, synced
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
	return d.describeError(errors.Join(d.pebble.Close(), d.watermark.close()))
}

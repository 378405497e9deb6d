package schema

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wayfern/wayfern/internal/store/index"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// indexedDatabase is a kv.Database with an index of its entries. The index gets the change of an
// update once that is durable, before any call that waits for it returns, and in the order of the updates.
//
// An update that has failed may prove durable when the database reopens. Its change therefore
// stays pending until a later transaction's update number shows whether the database has it.
type indexedDatabase struct {
	kv.Database
	// index belongs to Records.BuildIndex until build has ended.
	index index.Index
	build indexBuild
	cache updateCache
	// applyMutex lets one goroutine at a time change the index.
	applyMutex sync.Mutex
	// hasFailedChange means that pending may have a change for which no update waits.
	hasFailedChange atomic.Bool
	// hasFailedView means that the last view has failed.
	hasFailedView atomic.Bool

	mutex sync.Mutex
	// pending is in ascending order. Its elements are never overwritten, so a copy of the slice stays valid.
	pending []pendingChange
}

// memoryChange is the effect of one update on what the store keeps in memory.
type memoryChange struct {
	index.Change
	// onCommit is nil, or runs before the index changes.
	onCommit func()
}

type pendingChange struct {
	*memoryChange
	updateNumber uint64
}

func (d *indexedDatabase) View(read func(kv.Reader)) error {
	err := d.Database.View(func(reader kv.Reader) {
		if d.hasFailedChange.Load() {
			d.applyChanges(reader.GetUpdateNumber())
		}
		read(reader)
	})
	d.hasFailedView.Store(err != nil)
	return err
}

func (d *indexedDatabase) Update(write func(kv.Reader, *kv.Batch)) error {
	return d.updateWithMemory(func(reader kv.Reader, batch *kv.Batch, _ []pendingChange) *memoryChange {
		write(reader, batch)
		return nil
	})
}

// updateWithMemory is Update. write gets every change that its reader sees and that
// the index may still lack, and returns its own, or nil.
func (d *indexedDatabase) updateWithMemory(write func(kv.Reader, *kv.Batch, []pendingChange) *memoryChange) error {
	var number uint64
	err := d.Database.Update(func(reader kv.Reader, batch *kv.Batch) {
		number = reader.GetUpdateNumber()
		change := write(d.cache.beginUpdate(reader), batch, d.dropLostChanges(number))
		if d.cache.endUpdate(reader, *batch); len(*batch) == 0 {
			return
		}
		if number++; change != nil {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.pending = append(d.pending, pendingChange{change, number})
		}
	})
	if err != nil {
		d.hasFailedChange.Store(true)
		return err
	}
	d.applyChanges(number)
	return nil
}

// dropLostChanges removes those that follow the last update of the database, and returns the others.
func (d *indexedDatabase) dropLostChanges(lastNumber uint64) []pendingChange {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if count := slices.IndexFunc(d.pending, func(change pendingChange) bool { return change.updateNumber > lastNumber }); count >= 0 {
		d.pending = slices.Clip(d.pending[:count])
	}
	return d.pending
}

// applyChanges applies the pending changes up to the durable update with durableNumber.
func (d *indexedDatabase) applyChanges(durableNumber uint64) {
	if d.getDurableChange(durableNumber) == nil {
		return
	}
	d.applyMutex.Lock()
	defer d.applyMutex.Unlock()
	for change := d.getDurableChange(durableNumber); change != nil; change = d.getDurableChange(durableNumber) {
		if change.onCommit != nil {
			change.onCommit()
		}
		if d.build.isBuilt() { // earlier updates change no entry or lease
			d.index.Apply(&change.Change)
		}
		d.mutex.Lock()
		d.pending = slices.Clone(d.pending[1:]) // frees the change
		d.mutex.Unlock()
	}
}

// getDurableChange returns the first pending change if its number is at most durableNumber, and otherwise nil.
func (d *indexedDatabase) getDurableChange(durableNumber uint64) *memoryChange {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.pending) == 0 {
		d.hasFailedChange.Store(false)
	} else if d.pending[0].updateNumber <= durableNumber {
		return d.pending[0].memoryChange
	}
	return nil
}

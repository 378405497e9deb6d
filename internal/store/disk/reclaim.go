package disk

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
)

const (
	// minReclaimedRowCount, about 0.4 MB, is what is worth a compaction of its own.
	minReclaimedRowCount = 2048
	// reclaimedTableCount is the tables of one step, which bounds the extra disk
	// space and how long other compactions wait.
	reclaimedTableCount = 2
	// A bulk load is at least minBulkEntryCount entries, in writes of at least
	// minBulkPutSize. It has ended after bulkIdleTime without such a write.
	minBulkEntryCount = 100_000
	minBulkPutSize    = 64
	bulkIdleTime      = time.Second
)

// bulkState tracks a bulk load.
type bulkState struct {
	mutex      sync.Mutex
	addedCount int
	// timer is set from when the load is large enough until it has ended.
	timer *time.Timer
}

func (b *bulkState) stopTimer() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.timer != nil {
		b.timer.Stop()
	}
}

// Put implements store.Records.
func (r *Records) Put(writer identity.PeerID, records []record.Record, leases []*record.Lease) (int, error) {
	return r.countBulkLoad(r.Records.Put(writer, records, leases))
}

// PutPage implements store.Records.
func (r *Records) PutPage(writer identity.PeerID, page *store.Page) (int, error) {
	return r.countBulkLoad(r.Records.PutPage(writer, page))
}

// countBulkLoad returns its arguments, which are the results of a Put. Once a bulk load has added
// half of the entries, the store is compacted to one level, so that a read loads one block.
func (r *Records) countBulkLoad(addedCount int, err error) (int, error) {
	if addedCount < minBulkPutSize {
		return addedCount, err
	}
	b := &r.bulk
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.addedCount += addedCount; b.addedCount >= max(minBulkEntryCount, r.GetCount()/2) {
		if b.timer == nil {
			b.timer = time.AfterFunc(bulkIdleTime, r.finishBulkLoad)
		}
		b.timer.Reset(bulkIdleTime)
	}
	return addedCount, err
}

func (r *Records) finishBulkLoad() {
	r.startReclaim(0)
	r.bulk.mutex.Lock()
	defer r.bulk.mutex.Unlock()
	if r.bulk.timer != nil {
		r.bulk.timer.Stop() // a Put may have restarted it meanwhile
	}
	r.bulk.addedCount, r.bulk.timer = 0, nil
}

// Delete implements store.Records.
func (r *Records) Delete(keys keyspace.Set) error {
	defer r.reclaimDeleted()
	return r.Records.Delete(keys)
}

// Expire implements store.Records.
func (r *Records) Expire(cutoff int64) error {
	defer r.reclaimDeleted()
	return r.Records.Expire(cutoff)
}

// reclaimDeleted frees the space of deleted entries once
// they amount to a sixteenth of the live ones. Pebble alone would keep them until
// later writes push their tombstones to the last level.
func (r *Records) reclaimDeleted() { r.startReclaim(max(r.GetCount()/16, minReclaimedRowCount)) }

func (r *Records) startReclaim(minDeletedCount int) {
	if current, err := r.database.acquire(true); err == nil {
		defer r.database.release()
		current.startReclaim(minDeletedCount)
	}
}

// startReclaim compacts the whole database in the background, if at least
// minDeletedCount rows were deleted since it last did.
func (d *database) startReclaim(minDeletedCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed || d.stopReclaim != nil || d.deletedCount.Load() < int64(minDeletedCount) {
		return
	}
	d.deletedCount.Store(0)
	ctx, cancel := context.WithCancel(context.Background())
	d.stopReclaim = cancel
	d.transactions.Go(func() {
		defer cancel()
		if err := d.compactInSteps(ctx); ctx.Err() == nil {
			d.failure.set(err)
		}
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.stopReclaim = nil
	})
}

func (d *database) compactInSteps(ctx context.Context) error {
	levels, err := d.pebble.SSTables()
	if err != nil {
		return err
	}
	start := []byte{0}
	for _, end := range getStepEnds(levels[len(levels)-1]) {
		if err := d.pebble.Compact(ctx, start, end, false); err != nil {
			return err
		}
		start = append(bytes.Clone(end), 0)
	}
	return nil
}

func getStepEnds(tables []pebble.SSTableInfo) (ends [][]byte) {
	for i := reclaimedTableCount - 1; i < len(tables)-1; i += reclaimedTableCount {
		ends = append(ends, tables[i].Largest.UserKey)
	}
	return append(ends, []byte{0xff})
}

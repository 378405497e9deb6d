package announce

import (
	"errors"
	"slices"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// maxStoreConcurrency keeps a distant server as busy as a near one.
	maxStoreConcurrency = 16
	// maxEntryOverhead is the encoding of an entry without its key, tag and provider.
	maxEntryOverhead = 77
)

// transfer sends the records of some cells to one server.
type transfer struct {
	attempt  *regionAttempt
	exchange *exchange
	cells    []*cell
	// unsent is the cells that have records for later requests, from offset in the first.
	unsent []*cell
	offset int
	// concurrency is the limit of window. It doubles with each reply, and is 1 while the server is busy.
	concurrency int
	window      flow.Window
	// refused is the indexes of the records whose keys are full.
	refused   []int
	hasFailed bool
}

// storeRequest is a Store of the records at indexes.
type storeRequest struct {
	request
	indexes []int
	leases  []*record.Lease
}

// push sends the records of cells, and then counts the server's receipt for them.
func (a *regionAttempt) push(e *exchange, cells []*cell) {
	t := &transfer{attempt: a, exchange: e, cells: cells, unsent: cells, concurrency: 1}
	if len(cells) == 0 {
		t.finish()
	} else {
		a.write.hasPushed = true
		t.window.Submit(1, t.sendNext)
	}
}

func (t *transfer) setConcurrency(count int) {
	t.concurrency = min(count, maxStoreConcurrency)
	t.window.SetLimit(t.concurrency)
}

// sendNext fills a large request only when its turn has come, since the throttle's size may change meanwhile.
func (t *transfer) sendNext(release func()) {
	r := &storeRequest{}
	if t.addRecords(r, maxUnthrottledSize+1); len(t.unsent) > 0 {
		r.fill = func() {
			if t.addRecords(r, t.attempt.throttle.getStoreSize()); len(t.unsent) > 0 && !t.hasFailed {
				t.attempt.isLong = true
				t.window.Submit(1, t.sendNext)
			}
		}
	}
	t.send(r, true, func() {
		if release(); t.window.GetLoad() == 0 {
			t.finish()
		} else {
			t.setConcurrency(2 * t.concurrency)
		}
	})
}

// addRecords moves unsent records to r until it has at least minSize bytes.
func (t *transfer) addRecords(r *storeRequest, minSize int) {
	for len(t.unsent) > 0 && r.size < minSize && len(r.indexes) < record.MaxBatchSize {
		index := t.unsent[0].indexes[t.offset]
		added := &t.attempt.write.Records[index]
		r.indexes, r.size = append(r.indexes, index), r.size+maxEntryOverhead+len(added.Entry.Key)+len(added.Entry.Tag)
		if !slices.Contains(r.leases, added.Lease) {
			r.leases, r.size = append(r.leases, added.Lease), r.size+getLeaseSize(added.Lease)
		}
		if t.offset++; t.offset == len(t.unsent[0].indexes) {
			t.unsent, t.offset = t.unsent[1:], 0
		}
	}
	r.recordCount = len(r.indexes)
}

// send runs done unless the transfer fails. With canSplit, a refusal for full keys
// is followed by a request without them.
func (t *transfer) send(r *storeRequest, canSplit bool, done func()) {
	a := t.attempt
	r.isStore = true
	r.onBusy = func() {
		t.setConcurrency(1)
		a.scheduleEnd()
	}
	r.newMessage = func(context wire.Context) wire.Message {
		entries := make([]record.Entry, len(r.indexes))
		for i, index := range r.indexes {
			entries[i] = a.write.Records[index].Entry
		}
		return &wire.Store{Context: context, Batch: record.Batch{Entries: entries, Leases: r.leases}, Purpose: a.write.getPurpose()}
	}
	r.done = func(_ []wire.CellDigest, err error) {
		remainder := &storeRequest{leases: r.leases}
		switch {
		case t.hasFailed:
			return
		case isFailure(err, wire.FailureKeyQuota) && canSplit:
			failure, _ := errors.AsType[*wire.Failure](err)
			for i, index := range r.indexes {
				if slices.Contains(failure.EntryIndexes, i) {
					t.refused = append(t.refused, index)
				} else {
					remainder.indexes = append(remainder.indexes, index)
				}
			}
		case err != nil:
			t.hasFailed = true
			a.finishServer()
			return
		}
		if remainder.size, remainder.recordCount = r.size, len(remainder.indexes); len(remainder.indexes) > 0 {
			t.send(remainder, false, done)
		} else {
			done()
		}
		a.scheduleEnd()
	}
	t.exchange.send(&r.request)
}

func (t *transfer) finish() {
	a, e := t.attempt, t.exchange
	for _, index := range t.refused {
		a.refusalCounts[index]++
	}
	// A server that stored nothing has given no receipt.
	if e.received != nil {
		a.settled[e.server.ID] = e.receipt.IsSettled && len(t.refused) == 0
		a.addReceipt(t.cells, e.receipt)
	} else {
		a.addReceipt(t.cells, wire.Receipt{})
	}
	a.finishServer()
}

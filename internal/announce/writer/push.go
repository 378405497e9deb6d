package writer

import (
	"errors"
	"slices"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// maxStoreConcurrency keeps a distant server as busy as a near one.
	maxStoreConcurrency = 16
	// grantedConcurrency follows a grant that the transfer did not wait for.
	grantedConcurrency = 2
	// concurrencyGrowth is the factor for each reply without pressure.
	concurrencyGrowth = 4
	// contendedStoreSize fits one flight of datagrams. A busy server needs the fewest fsyncs.
	contendedStoreSize = 30_000
	// maxEntryOverhead is the encoding of an entry and its deadline, without its key, tag and provider.
	maxEntryOverhead = 78
	// TypicalEntrySize is the encoding of an entry with a key of 34 bytes.
	TypicalEntrySize = maxEntryOverhead + 34
	// minPartSize is the fewest records that are worth comparing or resending separately.
	minPartSize = 64
)

// transfer sends the records of some cells to one server.
type transfer struct {
	attempt  *regionAttempt
	exchange *exchange
	cells    []*cell
	// unsent is the cells that have records for later requests, from offset in the first.
	unsent []*cell
	offset int
	// unsentCount is the number of those records.
	unsentCount int
	// concurrency bounds runningCount, the requests that have not ended. It follows the server's pressure.
	concurrency, runningCount int
	// isFilling means that a request may still take more of unsent.
	isFilling bool
	admission admissionState
	// isContended means that writes queue at the server.
	isContended bool
	// refused is the indexes of the records whose keys are full, or whose deadlines are short.
	refused   []int
	hasFailed bool
}

// storeRequest is a Store of the records at indexes.
type storeRequest struct {
	request
	indexes []int
	leases  []*record.Lease
}

// push sends the records of cells, and then counts the server's receipt for them. If the server's
// digests show that a cell lacks only the records whose keys are full, it sends only those.
func (a *regionAttempt) push(e *exchange, cells []*cell, digests []wire.CellDigest) {
	// If all providers began with the same cells, those would be denser than the prefixes of readers allow for.
	first := a.router.Random().IntN(len(cells) + 1)
	t := &transfer{attempt: a, exchange: e, cells: cells, unsent: slices.Concat(cells[first:], cells[:first]), concurrency: 1}
	t.unsent = slices.DeleteFunc(t.unsent, func(c *cell) bool {
		isFutile := a.isFutile(c, e.server)
		if isFutile {
			t.refused = append(t.refused, c.indexes...)
		}
		return isFutile
	})
	for i, c := range t.unsent {
		if len(c.fullKeyIndexes) > 0 && slices.Contains(digests, c.partialDigest) {
			c = &cell{indexes: c.fullKeyIndexes}
			t.unsent[i] = c
		} else if len(c.indexes) > minPartSize && slices.ContainsFunc(digests, func(d wire.CellDigest) bool { return d.Cell == c.digest.Cell }) {
			// The server has a part of the cell. Transfers that keep being interrupted must not all send that part.
			start := a.router.Random().IntN(len(c.indexes))
			t.unsent[i] = &cell{indexes: slices.Concat(c.indexes[start:], c.indexes[:start])}
		}
		a.write.HasPushed, t.unsentCount = true, t.unsentCount+len(c.indexes)
	}
	t.admission = a.getAdmission(e.server.ID)
	t.advance()
}

// advance starts the next request if there is room, or ends the transfer.
func (t *transfer) advance() {
	switch {
	case t.hasFailed || t.isFilling:
	case t.unsentCount > 0 && t.runningCount < t.concurrency:
		t.sendNext()
	case t.runningCount == 0:
		t.finish()
	case t.unsentCount > 0:
		t.attempt.isLong = true
	}
}

// sendNext fills a large request only when its turn has come, since the throttle's size may change meanwhile.
func (t *transfer) sendNext() {
	r := &storeRequest{}
	t.addRecords(r, minStoreSize)
	isFilling := t.unsentCount > 0
	t.isFilling = isFilling
	r.fill = func() {
		size := t.attempt.throttle.GetStoreSize()
		if t.isContended {
			size = max(size, contendedStoreSize)
		}
		t.addRecords(r, size)
		if isFilling {
			isFilling, t.isFilling = false, false
			t.advance()
		}
	}
	t.runningCount++
	t.send(r, true, func() {
		t.runningCount--
		t.applyPressure(t.exchange.pressure)
		t.advance()
	})
}

// applyPressure takes nil from a server that has room.
func (t *transfer) applyPressure(pressure *wire.Pressure) {
	t.attempt.throttle.busy.addReply(pressure != nil, t.attempt.router.Uptime())
	switch t.isContended, t.admission = pressure != nil, admissionGranted; {
	case t.isContended && pressure.IsFull:
		t.concurrency, t.admission = 1, admissionDenied
	case t.isContended:
		t.concurrency = max(t.concurrency/2, 1)
	default:
		t.concurrency = min(concurrencyGrowth*t.concurrency, maxStoreConcurrency)
	}
}

func (t *transfer) applyGrant() {
	if t.admission = admissionGranted; !t.isContended {
		t.concurrency = grantedConcurrency
	}
}

// getUnadmittedCount returns the entries, from r on, that need a Reserve.
func (t *transfer) getUnadmittedCount(r *storeRequest) int {
	if t.admission != admissionDenied {
		return 0
	}
	return r.recordCount + t.unsentCount
}

// addRecords moves unsent records to r until it has at least minSize bytes.
func (t *transfer) addRecords(r *storeRequest, minSize int) {
	for ; t.unsentCount > 0 && r.size < minSize && len(r.indexes) < record.MaxBatchSize; t.unsentCount-- {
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

// isBlocking reports whether a cell of the transfer lacks a required quorum although half of its replicas have
// finished. In the attempt's first moments, that may only mean that the others are more distant.
func (t *transfer) isBlocking() bool {
	a := t.attempt
	if a.view == nil || a.router.Uptime()-a.startTime < blockingCheckInterval || !a.isRequired() {
		return false
	}
	return slices.ContainsFunc(t.cells, func(c *cell) bool { return a.needsHolders(c) && 2*c.tally.HolderCount >= a.view.GetReplicaCount() })
}

// send runs done unless the transfer fails. With canSplit, a refusal for full keys
// is followed by a request without them.
func (t *transfer) send(r *storeRequest, canSplit bool, done func()) {
	a := t.attempt
	r.getUnadmittedCount, r.onGrant = func() int { return t.getUnadmittedCount(r) }, t.applyGrant
	r.isBlocking = t.isBlocking
	r.onBusy = func() {
		t.applyPressure(&wire.Pressure{IsFull: true})
		a.hasMetBusyServer = true
		a.scheduleEnd()
	}
	r.newMessage = func(context wire.Context) wire.Message {
		store := &wire.Store{Context: context, Credential: a.write.Credential, Batch: a.write.newBatch(r.indexes, r.leases), Purpose: a.write.getPurpose()}
		a.hasSentRecords = true
		if r.asksForAdmission = t.admission == admissionQueued && r.size > MaxUnthrottledSize; r.asksForAdmission {
			store.Admission = a.newAdmission()
		}
		return store
	}
	r.done = func(_ []wire.CellDigest, err error) {
		remainder := &storeRequest{leases: r.leases}
		switch {
		case t.hasFailed:
			return
		case isFailure(err, wire.FailureKeyQuota) && canSplit:
			failure, _ := errors.AsType[*wire.Failure](err)
			a.write.addStoredClaims(r.indexes, failure)
			for i, index := range r.indexes {
				if slices.Contains(failure.EntryIndexes, i) {
					t.refused = append(t.refused, index)
				} else {
					remainder.indexes = append(remainder.indexes, index)
				}
			}
		case err != nil || !t.addShortEntries(r, t.exchange.shortIndexes):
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
	if a.finishServer(); e.received != nil && (e.receipt.IsAcknowledged || a.isLong && a.isSuperseded()) && a.canPush {
		if a.finishedCount++; 2*a.finishedCount >= a.serverCount {
			a.onHalfFinished()
		}
	}
}

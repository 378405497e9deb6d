package announce

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/replication"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// maxStoreSize keeps a Store, with a view, in datagrams.
	maxStoreSize = 56_000
	// storeConcurrency keeps a distant server as busy as a near one.
	storeConcurrency = 8
	// maxEntryOverhead is the encoding of an entry without its key, tag and provider.
	maxEntryOverhead = 77
	// maxStragglerFactor bounds an attempt, as a multiple of the time that its quorum took.
	maxStragglerFactor = 3
	// minAttemptDuration lets all replicas on a fast network count as holders.
	minAttemptDuration = 50 * time.Millisecond
)

// cell is the records of an attempt that have one replica set.
type cell struct {
	indexes []int
	digest  wire.CellDigest
	tally
	isConfirmed bool
}

// regionAttempt sends records of one region to their replicas. Each server
// answers once for a cell, so no acknowledgement can count twice.
type regionAttempt struct {
	round
	write   *Write
	indexes []int
	// leases, if not nil, are sent first, and the records only of cells that differ.
	leases []*record.Lease
	// canPush is false while differences are only being counted. Repair removes
	// those that leave a quorum.
	canPush bool
	// number counts the attempts for these records, from 1.
	number int
	// settled has the settled servers that acknowledged them under view, in this
	// attempt or earlier ones. They are not asked again.
	settled map[identity.PeerID]bool
	done    func()

	// refusalCounts has the servers that count for a record's cell but refused the record.
	refusalCounts map[int]int
	// shares has the cells of each server.
	shares                                  [][]*cell
	unconfirmedCount                        int
	serverCount, startedCount, runningCount int
	startTime, quorumDuration               time.Duration
	timer                                   *host.Timer
	// isAcknowledged means that some server acknowledged a request under view.
	isAcknowledged bool
	hasDifference  bool
	// isLong means that some server needs more than one Store.
	isLong bool
}

// divide fills shares for serverCount servers. It may run outside the host's callbacks.
func (a *regionAttempt) divide(serverCount int) {
	a.shares = make([][]*cell, serverCount)
	if a.view == nil {
		a.shares, a.unconfirmedCount = slices.Repeat([][]*cell{{{indexes: a.indexes}}}, serverCount), 1
		return
	}
	var cells []*cell
	finder := replication.NewCellFinder(a.view)
	for _, index := range a.indexes {
		r := &a.write.Records[index]
		number := finder.Find(&r.Position)
		if number == len(cells) {
			cells = append(cells, &cell{digest: wire.CellDigest{Cell: finder.Cells[number].ID}})
			for _, i := range finder.Cells[number].Replicas {
				a.shares[i] = append(a.shares[i], cells[number])
			}
		}
		if cells[number].indexes = append(cells[number].indexes, index); a.leases != nil {
			cells[number].digest.Add(r.Position, r.Entry.Claim.Serial)
		}
	}
	a.unconfirmedCount = len(cells)
}

// start spaces the first requests to servers evenly over spread.
func (a *regionAttempt) start(servers []identity.Endpoint, spread time.Duration) {
	a.startTime, a.timer, a.onReply = a.router.Uptime(), host.NewTimer(a.router, a.finish), a.stopIfSuperseded
	a.refusalCounts = map[int]int{}
	var asked []int
	var skipped []identity.Endpoint
	for i, share := range a.shares {
		if a.settled[servers[i].ID] {
			skipped = append(skipped, servers[i])
			a.addReceipt(share, wire.Receipt{IsAcknowledged: true, IsSettled: true})
		} else if len(share) > 0 {
			asked = append(asked, i)
		}
	}
	a.serverCount, a.runningCount = len(asked), len(asked)
	for rank, i := range asked {
		if spread == 0 {
			a.send(servers[i], a.shares[i])
		} else {
			a.router.AfterFunc(spread*time.Duration(rank)/time.Duration(len(asked)), func() { a.send(servers[i], a.shares[i]) })
		}
	}
	if len(asked) == 0 {
		a.timer.Schedule(0)
	}
	if len(skipped) > 0 { // the others may be dead, and then cannot report their own removal
		query := a.router.NewQuery(a.keyspace, a.position)
		query.NeedsView = true
		a.router.SendQuery(skipped[a.router.Random().IntN(len(skipped))], query, func(*routing.Reply, error) { a.stopIfSuperseded() })
	}
}

func (a *regionAttempt) send(server identity.Endpoint, share []*cell) {
	e := a.newExchange(server)
	if a.startedCount++; a.leases != nil {
		a.extend(e, share)
	} else {
		a.push(e, share)
	}
}

// extend sends the leases, and then the records of the cells whose digests differ.
func (a *regionAttempt) extend(e *exchange, share []*cell) {
	records := a.write.Records
	bounds := record.NewOffsetRange(record.GetOffset(a.position), record.GetOffset(records[a.indexes[len(a.indexes)-1]].Position))
	e.extend(wire.Extend{Bounds: bounds, Leases: a.leases}, len(a.indexes), func(digests []wire.CellDigest, err error) {
		if err != nil {
			a.finishServer()
			return
		}
		var equal, different []*cell
		for _, c := range share {
			// Without a view there is nothing to compare, and the leases were the point.
			if slices.Contains(digests, c.digest) || a.view == nil && len(digests) > 0 {
				equal = append(equal, c)
			} else {
				different = append(different, c)
			}
		}
		a.addReceipt(equal, e.receipt)
		if a.hasDifference = a.hasDifference || len(different) > 0; len(different) == 0 || a.canPush {
			a.push(e, different)
		} else {
			a.finishServer()
		}
	})
}

// push sends the records of cells, with up to storeConcurrency requests in flight.
func (a *regionAttempt) push(e *exchange, cells []*cell) {
	cursor, runningCount, hasFailed := cellCursor{cells: cells}, 0, false
	var refused []int
	var sendMore func()
	var sendBatch func(indexes []int, leases []*record.Lease, size int, isRemainder bool)
	sendBatch = func(indexes []int, leases []*record.Lease, size int, isRemainder bool) {
		runningCount++
		e.send(&request{size: size, recordCount: len(indexes), newMessage: func(context wire.Context) wire.Message {
			entries := make([]record.Entry, len(indexes))
			for i, index := range indexes {
				entries[i] = a.write.Records[index].Entry
			}
			return &wire.Store{Context: context, Batch: record.Batch{Entries: entries, Leases: leases}, Purpose: a.write.getPurpose()}
		}, done: func(_ []wire.CellDigest, err error) {
			switch runningCount--; {
			case hasFailed:
				return
			case isFailure(err, wire.FailureKeyQuota) && !isRemainder: // a full key must not block the others
				var remainder []int
				failure, _ := errors.AsType[*wire.Failure](err)
				for i, index := range indexes {
					if slices.Contains(failure.EntryIndexes, i) {
						refused = append(refused, index)
					} else {
						remainder = append(remainder, index)
					}
				}
				if len(remainder) > 0 {
					sendBatch(remainder, leases, size, true)
				}
			case err != nil:
				hasFailed = true
				a.finishServer()
				return
			}
			sendMore()
			a.scheduleEnd()
		}})
	}
	sendMore = func() {
		if runningCount == 0 && len(cursor.cells) == 0 {
			for _, index := range refused {
				a.refusalCounts[index]++
			}
			// A server that stored nothing has given no receipt.
			if e.received != nil {
				a.settled[e.server.ID] = e.receipt.IsSettled && len(refused) == 0
				a.addReceipt(cells, e.receipt)
			} else {
				a.addReceipt(cells, wire.Receipt{})
			}
			a.finishServer()
		}
		// The first reply shows that the server is alive and has room.
		for len(cursor.cells) > 0 && (runningCount == 0 || e.received != nil && runningCount < storeConcurrency) {
			indexes, leases, size := cursor.takeBatch(a.write.Records)
			a.isLong, a.write.hasPushed = a.isLong || len(cursor.cells) > 0, true
			sendBatch(indexes, leases, size, false)
		}
	}
	sendMore()
}

// cellCursor is the records of cells, from offset in the first.
type cellCursor struct {
	cells  []*cell
	offset int
}

// takeBatch removes the records of one Store, and returns its estimated size.
func (c *cellCursor) takeBatch(records []record.Record) (indexes []int, leases []*record.Lease, size int) {
	for len(c.cells) > 0 && size < maxStoreSize && len(indexes) < record.MaxBatchSize {
		index := c.cells[0].indexes[c.offset]
		r := &records[index]
		if indexes, size = append(indexes, index), size+maxEntryOverhead+len(r.Entry.Key)+len(r.Entry.Tag); !slices.Contains(leases, r.Lease) {
			leases, size = append(leases, r.Lease), size+getLeaseSize(r.Lease)
		}
		if c.offset++; c.offset == len(c.cells[0].indexes) {
			c.cells, c.offset = c.cells[1:], 0
		}
	}
	return indexes, leases, size
}

// stopIfSuperseded lets a long attempt finish, or frequent view changes would keep
// it at its first records. The next one then needs only digests.
func (a *regionAttempt) stopIfSuperseded() {
	if !a.isStopped && !a.isLong && a.unconfirmedCount > 0 && a.isSuperseded() {
		a.isStopped = true
		a.timer.Schedule(0)
	}
}

func (a *regionAttempt) addReceipt(cells []*cell, receipt wire.Receipt) {
	a.isAcknowledged = a.isAcknowledged || receipt.IsAcknowledged
	for _, c := range cells {
		if c.add(receipt); !c.isConfirmed && a.isConfirmed(c.tally) {
			c.isConfirmed = true
			a.unconfirmedCount--
		}
		for _, index := range c.indexes {
			result, holderCount, isConfirmed := &a.write.placements[index], c.holderCount, c.isConfirmed
			if count := a.refusalCounts[index]; count > 0 {
				holderCount, isConfirmed = holderCount-count, a.isConfirmed(tally{acknowledgedCount: c.acknowledgedCount - count, settledCount: c.settledCount - count})
			}
			*result = placement{HolderCount: max(result.HolderCount, holderCount), IsConfirmed: result.IsConfirmed || isConfirmed}
		}
	}
}

func (a *regionAttempt) finishServer() {
	if a.runningCount--; a.runningCount == 0 {
		a.finish()
	} else {
		a.scheduleEnd()
	}
}

// scheduleEnd follows each reply, and ends the attempt soon after its quorum.
func (a *regionAttempt) scheduleEnd() {
	elapsed := a.router.Uptime() - a.startTime
	switch {
	case a.isStopped || a.unconfirmedCount > 0 || a.startedCount < a.serverCount:
	case a.isLong || a.write.throttle.isFull():
		// The other replicas may have larger shares, and go on while they make
		// progress. Repair brings the slowest the rest.
		a.quorumDuration = cmp.Or(a.quorumDuration, elapsed)
		idleTimeout := max(queueDelay+2*a.router.GetHedgeDelay(), a.quorumDuration/2)
		a.timer.Stop()
		a.timer.Schedule(max(idleTimeout+min(maxStragglerFactor*a.quorumDuration-elapsed, 0), 0))
	default:
		// Their only request has been sent.
		a.timer.Schedule(max(minAttemptDuration-elapsed, 0))
	}
}

func (a *regionAttempt) finish() {
	a.isStopped = true
	a.timer.Stop()
	a.done()
}

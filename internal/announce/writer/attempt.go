package writer

import (
	"cmp"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/announce/confirm"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// maxStragglerFactor bounds an attempt, as a multiple of the time that its quorum took.
	maxStragglerFactor = 3
	// maxBusyStragglerWait bounds the time after its quorum if some server has been busy. That server's time is better
	// spent on writes that lack a quorum. The wait outlasts one pause of its budget.
	maxBusyStragglerWait = flow.MaxPause + time.Second
	// minAttemptDuration lets all replicas on a fast network count as holders.
	minAttemptDuration = 50 * time.Millisecond
)

// cell is the records of an attempt that have one replica set.
type cell struct {
	indexes []int
	digest  wire.CellDigest
	// partialDigest omits the records at fullKeyIndexes, which holders have under other serials.
	partialDigest  wire.CellDigest
	fullKeyIndexes []int
	tally          confirm.Tally
	isConfirmed    bool
	// isHeld means that some server has shown digest.
	isHeld bool
	// leaseTally counts the replies to a write that sends only leases, whatever their digests.
	leaseTally confirm.Tally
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
	number        int
	intentHistory IntentHistory
	// createTime precedes the intent. supersededCount is the earlier attempts in a row that had other views.
	createTime      time.Duration
	supersededCount int
	// intent is nil if the attempt has needed none, and failedIntent unless it has left a record without a deadline.
	intent, failedIntent *Intent
	// settled has the settled servers that acknowledged them under view, in this
	// attempt or earlier ones. They are not asked again.
	settled map[identity.PeerID]bool
	done    func()
	// onHalfFinished runs after each receipt from the one with which half of the servers have stored their records.
	onHalfFinished func()
	finishedCount  int

	// refusalCounts has the servers that count for a record's cell but refused the record.
	refusalCounts map[int]int
	// cells is nil without a view. shares has the cells of each server.
	cells                                   []*cell
	shares                                  [][]*cell
	unconfirmedCount                        int
	serverCount, startedCount, runningCount int
	startTime, quorumDuration               time.Duration
	timer                                   *host.Timer
	// isAcknowledged means that some server acknowledged a request under view.
	isAcknowledged bool
	hasDifference  bool
	// hasSentRecords means that this attempt or an earlier one has sent a Store. Until then a retry has nothing to compare.
	hasSentRecords bool
	// hasHolder means that some server has shown a record.
	hasHolder bool
	// isLingering means that the attempt is in the write's lingering.
	isLingering bool
	// maxStoredCount is the most records that one server can have of its differing cells.
	maxStoredCount int
	// isLong means that the records for some server have waited for its reply to earlier ones.
	isLong bool
	// hasMetBusyServer means that a Store has had to wait for its server's admission.
	hasMetBusyServer bool
	// hasTransferTimedOut means that the write's transferDeadline has ended the attempt.
	hasTransferTimedOut bool
	cancelTransferTimer func()
}

// divide fills shares for serverCount servers. It may run outside the host's callbacks.
func (a *regionAttempt) divide(serverCount int) {
	a.shares = make([][]*cell, serverCount)
	if a.view == nil {
		a.shares, a.unconfirmedCount = slices.Repeat([][]*cell{{{indexes: a.indexes}}}, serverCount), 1
		return
	}
	var cells []*cell
	finder := view.NewCellFinder(a.view)
	for _, index := range a.indexes {
		r := &a.write.Records[index]
		number := finder.Find(&r.Position)
		if number == len(cells) {
			empty := wire.CellDigest{Cell: finder.Cells[number].ID}
			cells = append(cells, &cell{digest: empty, partialDigest: empty})
			for _, i := range finder.Cells[number].Replicas {
				a.shares[i] = append(a.shares[i], cells[number])
			}
		}
		c := cells[number]
		if c.indexes = append(c.indexes, index); a.leases == nil {
			continue
		}
		if c.digest.Add(r.Position, r.Entry.Claim.Serial); a.write.HasFullKey[index] {
			c.fullKeyIndexes = append(c.fullKeyIndexes, index)
		} else if len(a.write.HasFullKey) > 0 {
			c.partialDigest.Add(r.Position, r.Entry.Claim.Serial)
		}
	}
	if a.cells, a.unconfirmedCount = cells, len(cells); a.leases != nil {
		a.addFinishedRecords(finder, cells)
	}
}

// addFinishedRecords adds the write's other records between those of the attempt to the digests of cells. Servers
// count them too, and after a change of the view they share cells with unconfirmed ones, which would all be sent again.
func (a *regionAttempt) addFinishedRecords(finder *view.CellFinder, cells []*cell) {
	w, remaining := a.write, a.indexes
	first, _ := slices.BinarySearchFunc(w.order, a.position, func(index int, position keyspace.Position) int { return w.Records[index].Position.Compare(position) })
	for _, index := range w.order[first:] {
		r := &w.Records[index]
		if index == remaining[0] {
			if remaining = remaining[1:]; len(remaining) == 0 {
				return
			}
		} else if number := finder.Find(&r.Position); number < len(cells) && !w.HasFullKey[index] {
			cells[number].digest.Add(r.Position, r.Entry.Claim.Serial)
			cells[number].partialDigest.Add(r.Position, r.Entry.Claim.Serial)
		}
	}
}

// start spaces the first requests to servers evenly over spread.
func (a *regionAttempt) start(servers []identity.Endpoint, spread time.Duration) {
	a.startTime, a.timer, a.onReply = a.router.Uptime(), host.NewTimer(a.router, a.finish), a.stopIfSuperseded
	a.refusalCounts = map[int]int{}
	a.cancelTransferTimer = a.startTransferTimer(a.finish)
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
	// Providers that start together must not all begin with the same server.
	first := int(a.position[len(a.position)-1]) * len(asked) / 256
	for rank, i := range slices.Concat(asked[first:], asked[:first]) {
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

// startTransferTimer runs stop at the write's TransferDeadline, if it has one.
func (a *regionAttempt) startTransferTimer(stop func()) (cancel func()) {
	if !a.canPush || a.write.TransferDeadline == 0 {
		return func() {}
	}
	return a.router.AfterFunc(max(a.write.TransferDeadline-a.router.Uptime(), a.router.Network.RequestTimeout), func() {
		a.hasTransferTimedOut = true
		stop()
	})
}

func (a *regionAttempt) send(server identity.Endpoint, share []*cell) {
	if a.write.OnServer != nil && !a.isStopped {
		a.write.OnServer(server)
	}
	e := a.newExchange(server)
	if a.startedCount++; a.leases != nil {
		a.extend(e, share)
	} else {
		a.push(e, share, nil)
	}
}

// newExtend returns a request for the range of the attempt's records.
func (a *regionAttempt) newExtend(leases []*record.Lease) wire.Extend {
	last := a.write.Records[a.indexes[len(a.indexes)-1]].Position
	return wire.Extend{Bounds: record.NewOffsetRange(record.GetOffset(a.position), record.GetOffset(last)), Leases: leases}
}

// extend sends the leases, and then the records of the cells whose digests differ.
func (a *regionAttempt) extend(e *exchange, share []*cell) {
	request := a.newExtend(a.leases)
	request.Search = a.write.newClaimSearch(share)
	e.extend(request, len(a.indexes), func(digests []wire.CellDigest, err error) {
		if err != nil {
			a.finishServer()
			return
		}
		a.hasHolder = a.hasHolder || len(digests) > 0
		var equal, different []*cell
		for _, c := range share {
			hasDigest := slices.Contains(digests, c.digest)
			c.isHeld = c.isHeld || hasDigest
			// Without a view there is nothing to compare, and the leases were the point.
			if a.write.Mode == ModeExtend || hasDigest || a.view == nil && len(digests) > 0 {
				equal = append(equal, c)
			} else if !e.hasRegionBounds {
				different = append(different, c)
			}
		}
		// Only a digest shows which records a short deadline affects.
		receipt, blindReceipt := e.receipt, e.receipt
		if e.hasShortDeadline {
			blindReceipt = wire.Receipt{}
		}
		if a.write.Mode == ModeExtend {
			receipt = blindReceipt
		}
		if a.addReceipt(equal, receipt); a.write.Mode.SendsOnlyLeases() {
			a.addLeaseReceipt(share, blindReceipt)
		}
		// The transfer settles the server by this receipt, and later attempts then count it for all its cells.
		if e.receipt = receipt; len(equal)+len(different) < len(share) {
			e.receipt = wire.Receipt{}
		}
		a.maxStoredCount = max(a.maxStoredCount, countStoredRecords(different, digests))
		if a.hasDifference = a.hasDifference || len(different) > 0; len(different) == 0 || a.canPush {
			a.push(e, different, digests)
		} else {
			a.finishServer()
		}
	})
}

// stopIfSuperseded lets a long attempt store a quorum of copies, or frequent view changes would keep
// it at its first records. The next one then needs only digests.
func (a *regionAttempt) stopIfSuperseded() {
	if !a.isStopped && a.unconfirmedCount > 0 && a.isSuperseded() && (!a.isLong || a.view != nil && !slices.ContainsFunc(a.cells, a.needsHolders)) {
		a.isStopped = true
		a.timer.Schedule(0)
	}
}

func (a *regionAttempt) addReceipt(cells []*cell, receipt wire.Receipt) {
	a.isAcknowledged = a.isAcknowledged || receipt.IsAcknowledged
	rule := a.getRule()
	for _, c := range cells {
		if c.tally.Add(receipt.IsAcknowledged, receipt.IsSettled); !c.isConfirmed && rule.IsConfirmed(c.tally) {
			c.isConfirmed = true
			a.unconfirmedCount--
		}
		for _, index := range c.indexes {
			result, tally := &a.write.Placements[index], c.tally.SubtractRefusals(a.refusalCounts[index])
			if !result.IsWithdrawn {
				result.HolderCount, result.IsConfirmed = max(result.HolderCount, tally.HolderCount), result.IsConfirmed || rule.IsConfirmed(tally)
			}
		}
	}
}

// addLeaseReceipt sets IsExtended and HasReachedAll.
func (a *regionAttempt) addLeaseReceipt(cells []*cell, receipt wire.Receipt) {
	for _, c := range cells {
		c.leaseTally.Add(receipt.IsAcknowledged, receipt.IsSettled)
		isExtended, hasReachedAll := a.getRule().IsExtended(c.leaseTally), a.getRule().HasReachedAll(c.leaseTally)
		if !isExtended && !hasReachedAll {
			continue
		}
		for _, index := range c.indexes {
			if placed := &a.write.Placements[index]; !placed.IsWithdrawn {
				placed.IsExtended, placed.HasReachedAll = placed.IsExtended || isExtended, hasReachedAll
			}
		}
	}
}

// needsHolders reports whether further replies can help c to its quorum. Under a superseded view
// servers store records without acknowledging them, and the next attempt confirms those by digests.
func (a *regionAttempt) needsHolders(c *cell) bool {
	return !c.isConfirmed && (c.tally.HolderCount < a.getRule().GetWriteQuorum() || !a.isSuperseded())
}

func (a *regionAttempt) finishServer() {
	if a.runningCount--; a.runningCount == 0 {
		a.finish()
	} else {
		a.stopIfSuperseded()
		a.scheduleEnd()
	}
}

// scheduleEnd follows each reply, and ends the attempt soon after its quorum.
func (a *regionAttempt) scheduleEnd() {
	elapsed := a.router.Uptime() - a.startTime
	switch {
	case a.isStopped || a.unconfirmedCount > 0 || a.startedCount < a.serverCount:
	case (a.isLong || a.unsentCount > 0) && a.write.hasQueuedRegions:
		if a.quorumDuration = cmp.Or(a.quorumDuration, elapsed); !a.isLingering {
			a.isLingering, a.write.lingering = true, append(a.write.lingering, a)
		}
	case a.isLong || a.unsentCount > 0:
		// The other replicas may have larger shares, and go on while they make
		// progress. Repair brings the slowest the rest.
		a.quorumDuration = cmp.Or(a.quorumDuration, elapsed)
		idleTimeout := max(overdueMargin+2*a.router.GetHedgeDelay(), a.quorumDuration/2)
		delay := idleTimeout + min(maxStragglerFactor*a.quorumDuration-elapsed, 0)
		if a.hasMetBusyServer {
			delay = min(delay, a.quorumDuration+maxBusyStragglerWait-elapsed)
		}
		a.timer.Stop()
		a.timer.Schedule(max(delay, 0))
	default:
		// Their only request has been sent.
		a.timer.Schedule(max(minAttemptDuration-elapsed, 0))
	}
}

func (a *regionAttempt) finish() {
	a.isStopped = true
	a.timer.Stop()
	a.cancelTransferTimer()
	a.done()
}

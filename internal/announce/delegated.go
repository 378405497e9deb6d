package announce

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/replication"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// A batch is in random order for the delegate's keyspace, so it grows by
	// record.MaxBatchSize for every regionsPerBatch regions, and the delegate sorts it.
	regionsPerBatch  = 4
	smallBatchSize   = 16
	batchConcurrency = 4
	// spareDelegateCount keeps one crashed delegate or lost packet from delaying an
	// announce of one small batch (journal/bridged-announces.md).
	spareDelegateCount = 1
	// delegatedHedgeFactor allows for the walk and the write that a delegate makes.
	delegatedHedgeFactor = 8
	// delegatedHedgePerRecord allows for a delegate's and the holders' signature checks.
	delegatedHedgePerRecord = 2 * time.Millisecond
)

// startDelegatedWrite has servers of a later version convert base-keyspace
// records and write them in theirs. It updates placements until done runs.
func startDelegatedWrite(router *routing.Router, version keyspace.Version, records []record.Record, placements []wire.Placement, timeout time.Duration, done func()) {
	deadline := router.Uptime() + timeout
	sendBatches := func(v *view.View, spareCount int) {
		batchSize := min(max(getRegionCount(v)/regionsPerBatch, 1)*record.MaxBatchSize, wire.MaxDelegatedCount)
		host.ForEach((len(records)+batchSize-1)/batchSize, batchConcurrency, func(index int, finish func()) {
			first, end := index*batchSize, min((index+1)*batchSize, len(records))
			// Every batch is sent, or the same records would miss every renewal.
			batchTimeout := max(deadline-router.Uptime(), min(timeout, router.Network.RequestTimeout))
			delegateBatch(router, version, records[first:end], placements[first:end], spareCount, batchTimeout, func() {
				if slices.ContainsFunc(placements[first:end], func(p wire.Placement) bool { return p.IsConfirmed }) {
					deadline = router.Uptime() + timeout
				}
				finish()
			})
		}, done)
	}
	router.AfterFunc(0, func() {
		if len(records) <= smallBatchSize {
			sendBatches(nil, spareDelegateCount)
		} else {
			router.Resolve(version, records[0].Position, func(v *view.View, _ []identity.Endpoint) { sendBatches(v, 0) })
		}
	})
}

// getRegionCount estimates the regions of a keyspace from one view, which may be nil.
func getRegionCount(v *view.View) int {
	if v == nil {
		return 1
	}
	return 1 << min(v.Prefix.Len(), 20)
}

// delegateBatch confirms a record once wire.DelegateCount delegates have each
// had it confirmed, so that one faulty delegate cannot lose it. With spares, all
// delegates write at once, which is faster. Without, one writes and the others check.
func delegateBatch(router *routing.Router, version keyspace.Version, records []record.Record, placements []wire.Placement, spareCount int, timeout time.Duration, done func()) {
	var batches []record.Batch
	for chunk := range slices.Chunk(records, record.MaxBatchSize) {
		batches = append(batches, record.NewBatch(chunk))
	}
	confirmers := make([][]identity.PeerID, len(records))
	var delegation *routing.Delegation
	var timer *host.Timer
	isDone := false
	isConfirmed := func() bool {
		return !slices.ContainsFunc(placements, func(p wire.Placement) bool { return !p.IsConfirmed })
	}
	finish := func() {
		isDone = true
		timer.Stop()
		delegation.Stop()
		done()
	}
	timer = host.NewTimer(router, finish)
	timer.Schedule(timeout)
	isWritten := false
	send := func(delegate identity.Endpoint, report func(isSuccess bool)) {
		request := &wire.DelegatedWrite{Context: router.Directory.NewContext(version, nil, nil), IsWritten: isWritten, Batch: batches[0], More: batches[1:]}
		timeout := replication.GetTimeout(3*router.Network.RequestTimeout, len(records))
		host.Call(router, delegate, request, timeout, func(reply *wire.DelegatedWriteReply, err error) {
			if isDone || err != nil || !router.Directory.Absorb(&reply.Context) || len(reply.Placements) != len(records) {
				report(false)
				return
			}
			isSuccess := true
			for i, placement := range reply.Placements {
				if placement.IsConfirmed && !slices.Contains(confirmers[i], delegate.ID) {
					confirmers[i] = append(confirmers[i], delegate.ID)
				}
				isSuccess = isSuccess && placement.IsConfirmed
				placements[i].HolderCount = max(placements[i].HolderCount, min(placement.HolderCount, keyspace.ReplicaCount))
				placements[i].IsConfirmed = len(confirmers[i]) >= wire.DelegateCount
			}
			if isWritten = isWritten || isSuccess; isConfirmed() {
				finish()
			}
			report(isSuccess)
		})
	}
	if spareCount == 0 {
		send = delayAfterFirst(send, func() bool { return isDone })
	}
	hedgeDelay := delegatedHedgeFactor*router.GetHedgeDelay() + time.Duration(len(records))*delegatedHedgePerRecord
	delegation = router.StartDelegation(version, records[0].Position, hedgeDelay, send)
	delegation.SpareCount = spareCount
}

// delayAfterFirst returns a send that makes the second and third delegates wait
// until the first has answered or is late, so that they only check its write.
func delayAfterFirst(send func(identity.Endpoint, func(bool)), isDone func() bool) func(identity.Endpoint, func(bool)) {
	var waiting []func()
	askedCount, isReleased := 0, false
	release := func() {
		for isReleased = true; len(waiting) > 0 && !isDone(); waiting = waiting[1:] {
			waiting[0]()
		}
	}
	return func(delegate identity.Endpoint, report func(isSuccess bool)) {
		switch askedCount++; {
		case askedCount == 1:
			send(delegate, func(isSuccess bool) {
				release()
				report(isSuccess)
			})
		case askedCount <= wire.DelegateCount && !isReleased:
			waiting = append(waiting, func() { send(delegate, report) })
		default:
			release()
			send(delegate, report)
		}
	}
}

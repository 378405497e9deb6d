package eventloop

import (
	"time"

	"github.com/wayfern/wayfern/internal/transport"
	"github.com/wayfern/wayfern/internal/transport/workqueue"
	"github.com/wayfern/wayfern/internal/wire"
)

// laneID names a kind of work that has its own queues, offload workers and
// share of the loop's time.
type laneID uint8

const (
	// laneControl is this peer's own lease, and consensus.
	laneControl laneID = iota
	// laneLocal is timers, calls of the API and replies to this peer's reads.
	laneLocal
	// laneBackground is replies to this peer's writes and reconciliations.
	laneBackground
	// The other lanes serve requests.
	laneMembership
	laneRelay
	laneRead
	// laneRenewal is the share of renewals. It also has reservations, whose delay steers writers.
	laneRenewal
	laneWrite
	laneBulkWrite
	laneReconcile
	laneCount
)

// maxSmallWriteSize separates writes that mostly wait for an fsync from those
// that mostly check signatures.
const maxSmallWriteSize = 2048

type laneLimits struct {
	// weight is the relative share of the loop's time when other lanes are busy too.
	weight time.Duration
	// workerCount bounds concurrent Offload work. Go's scheduler has no
	// priorities, and each busy goroutine beyond the core count delays a
	// runnable one by up to 10 ms, so CPU-bound lanes have few workers.
	workerCount int
	// offloadBacklog is the Offload work that may wait for a worker before the
	// lane stops dispatching requests. Until its dispatch a request can be dropped.
	offloadBacklog int
	// A request is refused if more than minQueueLength wait and it would wait
	// longer than maxQueueDelay or half of its timeout.
	minQueueLength int
	maxQueueDelay  time.Duration
	// maxPendingCount bounds the requests that are queued or unanswered.
	maxPendingCount int
}

func getLaneLimits(coreCount int) [laneCount]laneLimits {
	return [laneCount]laneLimits{
		laneControl:    {8, 8, 64, 1024, time.Second, 4096},
		laneLocal:      {weight: 4, workerCount: max(8, coreCount)},
		laneBackground: {weight: 1, workerCount: max(4, coreCount/2)},
		// A leader holds each renewal for a round of consensus, and a join for an epoch.
		laneMembership: {4, 8, 64, 4096, 500 * time.Millisecond, 1 << 16},
		// A relay holds each request until its target has answered.
		laneRelay:     {2, max(2, coreCount/2), 64, 256, 100 * time.Millisecond, 1 << 14},
		laneRead:      {4, max(8, 2*coreCount), 64, 256, 100 * time.Millisecond, 1 << 14},
		laneRenewal:   {2, 8, 16, 256, 500 * time.Millisecond, 4096},
		laneWrite:     {2, 32, 16, 256, 500 * time.Millisecond, 4096},
		laneBulkWrite: {1, max(2, coreCount/2), 1, 32, time.Second, 4096},
		laneReconcile: {1, max(4, coreCount/2), 2, 64, time.Second, 4096},
	}
}

func getRequestLane(request wire.Message, size int) laneID {
	switch request.(type) {
	case *wire.Extend, *wire.Reserve:
		return laneRenewal
	}
	switch class := wire.GetClass(request); {
	case class == wire.ClassConsensus:
		return laneControl
	case class == wire.ClassMembership:
		return laneMembership
	case class == wire.ClassRelay:
		return laneRelay
	case class == wire.ClassReconcile:
		return laneReconcile
	case class == wire.ClassRead:
		return laneRead
	case size <= maxSmallWriteSize:
		return laneWrite
	default:
		return laneBulkWrite
	}
}

func getReplyLane(request wire.Message) laneID {
	switch wire.GetClass(request) {
	case wire.ClassConsensus, wire.ClassMembership:
		return laneControl
	case wire.ClassRead, wire.ClassRelay:
		return laneLocal
	default:
		return laneBackground
	}
}

// lane is the state of one laneID. Loop.mutex guards all but the first three fields.
type lane struct {
	id laneID
	laneLimits
	workers Workers

	// callbacks run before requests, because they finish admitted work.
	callbacks workqueue.FIFO[func()]
	requests  workqueue.FIFO[*inboundRequest]
	// virtualTime is the loop time that the lane has used, divided by its weight.
	virtualTime time.Duration
	// offloadCount counts Offload work that is queued or running.
	offloadCount int
	// pendingCount and pendingBytes count requests that are queued or unanswered.
	pendingCount, pendingBytes int
	shares                     map[shareKey]share
	// serviceInterval is the smoothed time between dispatches while requests wait.
	serviceInterval time.Duration
	// dispatchTime is that of the last dispatch, or 0 if it emptied the queue.
	dispatchTime time.Duration
	served       ServedCounts
}

func (n *lane) canDispatch() bool {
	return n.requests.Len() > 0 && n.offloadCount < n.workerCount+n.offloadBacklog
}

// getQueueDelay returns how long the oldest request has waited.
func (n *lane) getQueueDelay(now time.Duration) time.Duration {
	if n.requests.Len() == 0 {
		return 0
	}
	return max(now-n.requests.Peek().arrivalTime, 0)
}

// hasCapacity reports whether request may join the queue.
func (n *lane) hasCapacity(request *transport.Request, now time.Duration) bool {
	if n.pendingCount >= n.maxPendingCount || n.pendingBytes+len(request.Payload) > maxPendingRequestBytes || !n.isWithinShare(request) {
		return false
	}
	length, maxDelay := n.requests.Len(), min(n.maxQueueDelay, request.Timeout/2)
	return length < n.minQueueLength ||
		time.Duration(length)*n.serviceInterval < maxDelay && n.getQueueDelay(now) < 2*n.maxQueueDelay
}

func (n *lane) takeRequest(now time.Duration) *inboundRequest {
	request := n.requests.Pop()
	if n.dispatchTime != 0 {
		// The upper bound keeps one suspension from dominating the mean.
		n.serviceInterval += (min(now-n.dispatchTime, n.maxQueueDelay/8) - n.serviceInterval) / 64
	}
	if n.dispatchTime = now; n.requests.Len() == 0 {
		n.dispatchTime = 0
	}
	return request
}

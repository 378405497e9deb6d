package eventloop

import (
	"math/bits"
	"time"

	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// LatencyBucketCount includes a last bucket without an upper bound.
	LatencyBucketCount = 18
	// MinLatencyBound is the upper bound of the first bucket. Each later bound is twice the one before, up to 8.192 s.
	MinLatencyBound = 125 * time.Microsecond
)

var laneNames = [laneCount]string{
	laneControl: "control", laneLocal: "local", laneBackground: "background", laneMembership: "membership", laneRelay: "relay",
	laneRead: "read", laneRenewal: "renewal", laneWrite: "write", laneBulkWrite: "bulk_write", laneReconcile: "reconcile",
}

// ServedCounts describes the replies of one lane. Updates use the lock that every reply
// takes anyway, so they cost no atomic operation and no allocation.
type ServedCounts struct {
	// Latencies counts the replies other than a wire.Failure by their time since the request reached the host.
	Latencies    [LatencyBucketCount]uint64
	TotalLatency time.Duration
	// BusyCount is the replies with wire.FailureBusy, InternalErrorCount those with wire.FailureInternal,
	// and RefusalCount all other failures.
	BusyCount, InternalErrorCount, RefusalCount uint64
}

func (c *ServedCounts) addReply(reply wire.Message, latency time.Duration) {
	switch failure, isFailure := reply.(*wire.Failure); {
	case !isFailure:
		c.Latencies[min(bits.Len64(uint64(max(latency-1, 0)/MinLatencyBound)), LatencyBucketCount-1)]++
		c.TotalLatency += max(latency, 0)
	case failure.Reason == wire.FailureBusy:
		c.BusyCount++
	case failure.Reason == wire.FailureInternal:
		c.InternalErrorCount++
	default:
		c.RefusalCount++
	}
}

// LaneStatus is a snapshot of one lane.
type LaneStatus struct {
	Name   string
	Served ServedCounts
	// RequestCount and CallbackCount wait for the loop. OffloadCount waits for a worker, or is running.
	RequestCount, CallbackCount, OffloadCount int
	// PendingCount is the requests that are queued or unanswered.
	PendingCount int
}

// ListLanes does not wait for the running callback, so it also describes a loop that is stalled.
func (l *Loop) ListLanes() []LaneStatus {
	statuses := make([]LaneStatus, laneCount)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := range l.lanes {
		n := &l.lanes[index]
		statuses[index] = LaneStatus{laneNames[index], n.served, n.requests.Len(), n.callbacks.Len(), n.offloadCount, n.pendingCount}
	}
	return statuses
}

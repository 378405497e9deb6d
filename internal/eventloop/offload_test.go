package eventloop

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
)

// countingWorkers counts the tasks that it passes on.
type countingWorkers struct {
	Workers
	taskCount int
}

func (w *countingWorkers) Submit(task func()) bool {
	w.taskCount++
	return w.Workers.Submit(task)
}

func TestOnlyBackgroundWorkYieldsToSlowReads(t *testing.T) {
	client, _ := openLoop(t, nil)
	server, endpoint := openLoop(t, nil)
	shared := &countingWorkers{Workers: server.sharedWorkers}
	server.sharedWorkers = shared
	listYieldingLanes := func() (ids []laneID) {
		for id := range laneCount {
			previousCount := shared.taskCount
			server.currentLane, server.hasPriority = id, id == laneControl
			if server.Offload(func() {}, func() {}); shared.taskCount > previousCount {
				ids = append(ids, id)
			}
		}
		return ids
	}
	results := make(chan [2][]laneID, 1)
	server.SetHandler(handlerFunc(func(_ host.Caller, _ wire.Message, reply func(wire.Message)) {
		before := listYieldingLanes()
		server.AfterFunc(maxReadSample, func() {
			reply(&wire.QueryReply{})
			results <- [2][]laneID{before, listYieldingLanes()}
		})
	}))
	client.Post(func() {
		client.Call(endpoint, newLaneRequests()[laneRead], host.CallOptions{Timeout: testTimeout}, func(wire.Message, error) {})
	})
	expected := []laneID{laneLocal, laneBackground, laneRenewal, laneBulkWrite, laneReconcile}
	if result := <-results; len(result[0]) > 0 || !slices.Equal(result[1], expected) {
		t.Errorf("lanes %v shared workers before a slow read and %v after it, expected none and %v", result[0], result[1], expected)
	}
}

func TestReadDelayRecoversAfterFastReadsOrNone(t *testing.T) {
	var d readDelay
	if d.addSample(time.Hour, time.Hour); !d.isSlow(time.Hour) || d.isSlow(time.Hour+readDelayMemory) {
		t.Errorf("mean %v after a suspension, expected it to count as slow for %v", d.mean, readDelayMemory)
	}
	if d.addSample(time.Millisecond, time.Hour); d.isSlow(time.Hour) {
		t.Errorf("mean %v after one fast read, expected at most %v", d.mean, slowReadDelay)
	}
}

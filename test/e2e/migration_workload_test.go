package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/lookup"
)

const (
	lookupInterval   = 100 * time.Millisecond
	announceInterval = time.Second
	// faultTimeout replaces findTimeout during a fault, so that the workload goes on.
	faultTimeout = 2 * time.Second
	// recentRecordCount is how many of the newest records get half of the lookups.
	recentRecordCount = 4
	// recordsPerGoroutine sets the concurrency of requireAllFound.
	recordsPerGoroutine = 10

	churnDowntime = 5 * time.Second
	// minServerCount is F+3. Churn spares the first servers, which are the last in v2.
	minServerCount = 8
)

// workload has every running client of a network look up stored and absent
// content and announce new content, and records each answer for checkOperations.
// Its methods must run on the goroutine of the test, except those named run*.
type workload struct {
	*testNetwork
	clients   map[string]*workloadClient
	cancel    context.CancelFunc
	waitGroup sync.WaitGroup
	// faultCounter increases at the start and the end of a fault, so it is odd during one.
	faultCounter atomic.Int64

	mutex      sync.Mutex
	records    []storedRecord
	operations []operation
	readings   []phaseReading
}

// workloadClient is write-locked while its process is replaced.
type workloadClient struct {
	sync.RWMutex
	peer devnet.Peer
}

// startWorkload starts a workload that also looks up records. Its answers are
// checked at the end of the test.
func startWorkload(network *testNetwork, records ...storedRecord) *workload {
	ctx, cancel := context.WithCancel(network.t.Context())
	w := &workload{testNetwork: network, clients: map[string]*workloadClient{}, cancel: cancel, records: slices.Clone(records)}
	network.t.Cleanup(func() {
		w.stop()
		w.checkOperations()
	})
	coordinators := network.getPeers(roleCoordinator)
	w.waitGroup.Go(func() { w.runMonitor(ctx, coordinators) })
	w.waitForReading("a first reading", func(phaseReading) bool { return true })
	for _, peer := range network.getPeers(roleClient) {
		client := &workloadClient{peer: peer}
		w.clients[peer.Name] = client
		w.waitGroup.Go(func() { w.runClient(ctx, client, storedLookup, lookupInterval) })
		w.waitGroup.Go(func() { w.runClient(ctx, client, absentLookup, lookupInterval) })
		w.waitGroup.Go(func() { w.runClient(ctx, client, announcement, announceInterval) })
	}
	return w
}

// stop abandons the operations in progress. It may be called again.
func (w *workload) stop() {
	w.cancel()
	w.waitGroup.Wait()
}

// sleepUnlessCanceled reports whether duration passed before ctx ended.
func sleepUnlessCanceled(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

func (w *workload) runClient(ctx context.Context, client *workloadClient, kind operationKind, interval time.Duration) {
	for sleepUnlessCanceled(ctx, interval) {
		client.RLock()
		if client.peer.PID != 0 {
			w.runOperation(ctx, client.peer, kind)
		}
		client.RUnlock()
	}
}

func (w *workload) runOperation(ctx context.Context, client devnet.Peer, kind operationKind) {
	o := operation{kind: kind, client: client, target: storedRecord{cid: newCID()}}
	if kind == storedLookup {
		records := w.getRecords()
		if len(records) == 0 {
			return
		}
		if rand.IntN(2) == 0 {
			records = records[max(0, len(records)-recentRecordCount):]
		}
		o.target = records[rand.IntN(len(records))]
	}
	faultCounter, timeout := w.faultCounter.Load(), findTimeout
	if faultCounter%2 == 1 {
		timeout = faultTimeout
	}
	requestContext, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	o.startTime = time.Now()
	if kind == announcement {
		o.target.provider = client
		o.provideResponse, o.err = client.NewClient().Provide(requestContext, []string{o.target.cid}, timeout)
	} else {
		o.findResponse, o.err = client.NewClient().Find(requestContext, o.target.cid, timeout)
	}
	o.endTime, o.overlapsFault = time.Now(), faultCounter%2 == 1 || w.faultCounter.Load() != faultCounter
	if ctx.Err() != nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.operations = append(w.operations, o)
	if o.provideResponse.Stored == 1 {
		w.records = append(w.records, o.target)
	}
}

// getRecords returns every record that was reported stored. The caller must not modify it.
func (w *workload) getRecords() []storedRecord {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clip(w.records)
}

// withFault runs inject, which must end with the network whole again. Operations
// that overlap it may end without a definite answer.
func (w *workload) withFault(inject func()) {
	w.t.Helper()
	w.faultCounter.Add(1)
	inject()
	w.waitUntilStable()
	w.faultCounter.Add(1)
}

// changePeers runs a devnet subcommand on peers, while those that are clients are idle.
func (w *workload) changePeers(subcommand string, peers ...devnet.Peer) {
	w.t.Helper()
	for _, peer := range peers {
		if client := w.clients[peer.Name]; client != nil {
			client.Lock()
			defer client.Unlock()
		}
	}
	w.runDevnet(subcommand, devnet.Peers(peers).Names()...)
	for _, peer := range devnet.Peers(peers).WithRole(roleClient) {
		w.clients[peer.Name].peer = w.getPeer(peer.Name)
	}
}

// withChurn runs action while one server after another stops, alternately with a
// handoff and with SIGKILL, and starts again. Churn is not a fault.
func (w *workload) withChurn(action func()) {
	w.t.Helper()
	ctx, cancel := context.WithCancel(w.t.Context())
	names := w.getPeers(roleServer)[minServerCount:].Names()
	var waitGroup sync.WaitGroup
	defer waitGroup.Wait()
	defer cancel()
	waitGroup.Go(func() {
		restartCount := 0
		for isRunning := true; isRunning; isRunning = sleepUnlessCanceled(ctx, time.Second) {
			name := names[rand.IntN(len(names))]
			w.runChurnCommand([][]string{{"stop", "--kill", name}, {"stop", name}}[restartCount%2]...)
			sleepUnlessCanceled(ctx, churnDowntime)
			w.runChurnCommand("start", name)
			restartCount++
		}
		w.t.Logf("churn restarted %d servers", restartCount)
	})
	action()
}

func (w *workload) runChurnCommand(arguments ...string) {
	if _, err := w.RunDevnet(newCommandContext(w.t), arguments[0], arguments[1:]...); err != nil {
		w.t.Errorf("churn: %v", err)
	}
}

// requireAllFound requires each of readers to find every record stored so far.
// The lookups are concurrent, since each takes a second when no server has a lease.
func (w *workload) requireAllFound(readers ...devnet.Peer) {
	w.t.Helper()
	ctx, cancel := context.WithCancelCause(newCommandContext(w.t))
	defer cancel(nil)
	var waitGroup sync.WaitGroup
	for records := range slices.Chunk(w.getRecords(), recordsPerGoroutine) {
		waitGroup.Go(func() {
			for _, stored := range records {
				for _, reader := range readers {
					response, err := reader.NewClient().Find(ctx, stored.cid, findTimeout)
					if err == nil {
						err = checkFindResponse(response, lookup.Found, stored.provider)
					}
					if err != nil {
						cancel(fmt.Errorf("lookup of %s by %s returned %+v: %w", stored.cid, reader.Name, response, err))
						return
					}
				}
			}
		})
	}
	waitGroup.Wait()
	requireNoError(w.t, context.Cause(ctx))
}

// Package worker runs real nodes in one process, for a parent that controls it
// with net/rpc calls over a pair of pipes.
package worker

import (
	"context"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/wayfern/wayfern/internal/callstats"
	"github.com/wayfern/wayfern/internal/heap"
	"github.com/wayfern/wayfern/lab/fleet/link"
	"github.com/wayfern/wayfern/lab/world"
)

// Service is the state of a worker. Its exported methods have the form that
// net/rpc requires, and run concurrently.
type Service struct {
	setup   Setup
	network *link.Network
	probe   world.Probe
	calls   callstats.Table
	syncs   syncCounter
	// saveSemaphore is that of every queuedState.
	saveSemaphore chan struct{}

	// tuneOnce applies the settings of a peer's process, which another system's workers do not get, and sets stopTuning.
	tuneOnce   sync.Once
	stopTuning func()

	mutex     sync.Mutex
	instances map[world.NodeID]*instance
}

// Pipes is the two directions of a connection between a worker and its parent.
type Pipes struct {
	io.Reader
	io.WriteCloser
}

// NewService returns the state of a worker without a node.
func NewService() *Service {
	return &Service{instances: map[world.NodeID]*instance{}, saveSemaphore: make(chan struct{}, 1)}
}

// Serve answers the calls in input with service, which is or embeds a *Service.
// It returns as soon as input ends, as it does when the parent dies. The process
// should then exit.
func Serve(service any, input io.Reader, output io.WriteCloser) error {
	server := rpc.NewServer()
	if err := server.RegisterName(ServiceName, service); err != nil {
		return err
	}
	// ServeConn itself would wait for the calls on a paused node.
	reader, writer := io.Pipe()
	go server.ServeConn(Pipes{reader, output})
	_, err := io.Copy(writer, input)
	return err
}

// SetUp must have returned before any other call.
func (s *Service) SetUp(setup Setup, _ *None) error {
	s.setup, s.network = setup, link.NewNetwork(setup.Seed)
	s.network.SetLinks(&setup.Links.Links)
	if setup.IsCoordinator {
		heap.Relax()
	} else {
		heap.LimitShared(context.Background(), s.countPeers)
	}
	return nil
}

func (s *Service) countPeers() (counts heap.PeerCounts) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, i := range s.instances {
		if len(i.stores) > 0 {
			counts.ServerCount++
		} else {
			counts.ClientCount++
		}
	}
	return counts
}

// SetLinks replaces the link model of all nodes.
func (s *Service) SetLinks(update LinksUpdate, _ *None) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if update.Sequence > s.setup.Links.Sequence {
		s.setup.Links.Sequence = update.Sequence
		s.network.SetLinks(&update.Links)
	}
	return nil
}

// DrainProbe returns what the probe saw since the previous call.
func (s *Service) DrainProbe(_ None, report *world.ProbeReport) error {
	*report = s.probe.Drain()
	return nil
}

// GetCost returns the totals of the process.
func (s *Service) GetCost(_ None, cost *world.Cost) error {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		return err
	}
	cost.Calls, cost.Syncs = s.calls.GetTotals(), s.syncs.getCounts()
	cost.PacketCount, cost.ByteCount = s.network.GetTotals()
	cost.CPUTime, cost.ResidentBytes = time.Duration(usage.Utime.Nano()+usage.Stime.Nano()), readResidentBytes()
	if s.setup.IsCoordinator {
		cost.CoordinatorBytes, cost.CoordinatorCPUTime = cost.ByteCount, cost.CPUTime
	}
	return nil
}

// GetTraffic returns the bytes that nodes have sent and received in this worker.
func (s *Service) GetTraffic(nodes []world.NodeID, byteCount *int64) error {
	for _, node := range nodes {
		*byteCount += s.network.GetTraffic(node)
	}
	return nil
}

// readResidentBytes returns 0 on a system without /proc.
func readResidentBytes() int64 {
	var totalPageCount, residentPageCount int64
	if text, err := os.ReadFile("/proc/self/statm"); err == nil {
		_, _ = fmt.Sscan(string(text), &totalPageCount, &residentPageCount) // leaves 0 on failure
	}
	return residentPageCount * int64(os.Getpagesize())
}

// findInstance returns the latest start of a node, or nil once it has stopped.
func (s *Service) findInstance(node world.NodeID) *instance {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.instances[node]
}

// runOnInstance fails with world.ErrStopped unless run is still running when
// operation returns, since a crash discards what a node does afterwards.
func (s *Service) runOnInstance(run Run, operation func(*instance) error) error {
	i := s.findInstance(run.Node)
	if i == nil || i.run != run {
		return world.ErrStopped
	}
	err := operation(i)
	if i.context.Err() != nil {
		return world.ErrStopped
	}
	return err
}

// Package fleet runs real nodes, each with its own UDP socket and data
// directory, in worker processes. Fleet has blocking methods that are safe for
// concurrent use, and World adapts it to the scenario engine.
package fleet

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"sync"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/lab/fleet/worker"
	"github.com/wayfern/wayfern/lab/world"
)

// Config is what a Fleet is made of.
type Config struct {
	world.Config
	// Machines share the nodes in turn, by NodeID.
	Machines []Machine
	// ProcessCount is the worker processes that share the peers of each
	// machine. 0 gives each peer its own, as every coordinator has. A server
	// needs up to 30 file descriptors.
	ProcessCount int
	// CoordinatorAddresses, if not nil, makes the fleet a part of a network that
	// other fleets with the same Config share.
	CoordinatorAddresses []netip.AddrPort
	// OperatorIP is where the machines reach this process. The default is 127.0.0.1.
	OperatorIP netip.Addr
	// HasProbes enables DrainProbes, which must then be called now and then.
	HasProbes bool
	// IsVerbose writes the logs of all nodes to standard error.
	IsVerbose bool
	// IsUnshaped gives nodes plain sockets: no link model, and no byte counts.
	IsUnshaped bool
}

// Fleet is a network of real nodes.
type Fleet struct {
	// Network is the network file of all nodes.
	Network *config.Network
	// Operator is this process's own endpoint.
	Operator *Caller

	config Config
	// failure ends, with a cause, when a worker exits unexpectedly.
	failure    context.Context
	setFailure context.CancelCauseFunc
	// retirementMutex is held exclusively while totals move from a process to retired.
	retirementMutex sync.RWMutex
	retired         totals
	// isolated has the world.NodeID of each peer with a process of its own.
	isolated sync.Map

	mutex          sync.Mutex
	isClosed       bool
	processes      map[slot]*process
	processIndexes map[world.NodeID]int
	links          worker.LinksUpdate
	addresses      map[world.NodeID]netip.AddrPort
	// addressCounts has the number of addresses allocated on each machine.
	addressCounts []int
	runCount      int
}

// totals is what the processes that have exited leave behind.
type totals struct {
	cost   world.Cost
	report world.ProbeReport
}

// New returns a fleet without a running node. The caller removes the directories
// of the machines after Close.
func New(fleetConfig Config) (*Fleet, error) {
	if len(fleetConfig.Machines) == 0 || fleetConfig.ProcessCount < 0 {
		return nil, fmt.Errorf("a fleet has %d machines and process count %d, expected at least 1 and 0", len(fleetConfig.Machines), fleetConfig.ProcessCount)
	}
	if !fleetConfig.OperatorIP.IsValid() {
		fleetConfig.OperatorIP = netip.AddrFrom4([4]byte{127, 0, 0, 1})
	}
	operatorKey := identity.NewKey(sha256.Sum256(fmt.Appendf(nil, "lab operator %s", fleetConfig.NetworkID)))
	f := &Fleet{
		Network:        &config.Network{ID: fleetConfig.NetworkID, Operators: []identity.PeerID{operatorKey.ID()}, Parameters: fleetConfig.Parameters},
		config:         fleetConfig,
		processes:      map[slot]*process{},
		processIndexes: map[world.NodeID]int{},
		addresses:      map[world.NodeID]netip.AddrPort{},
		addressCounts:  make([]int, len(fleetConfig.Machines)),
	}
	f.failure, f.setFailure = context.WithCancelCause(context.Background())
	for index, seed := range fleetConfig.Coordinators {
		if fleetConfig.CoordinatorAddresses != nil {
			f.addresses[world.NodeID(index)] = fleetConfig.CoordinatorAddresses[index]
		}
		address, err := f.getAddress(world.NodeID(index), false)
		if err != nil {
			return nil, err
		}
		f.Network.Coordinators = append(f.Network.Coordinators, identity.Endpoint{ID: seed.NewKey().ID(), Address: address})
	}
	err := f.Network.Validate()
	if err == nil {
		f.Operator, err = f.NewCaller(operatorKey)
	}
	if err != nil {
		return nil, err
	}
	return f, nil
}

// Close ends all workers. It fails if one of them has exited unexpectedly.
func (f *Fleet) Close() error {
	f.retirementMutex.RLock()
	defer f.retirementMutex.RUnlock()
	f.mutex.Lock()
	processes := f.processes
	f.isClosed, f.processes = true, nil
	f.mutex.Unlock()
	var group sync.WaitGroup
	for _, p := range processes {
		group.Go(p.close)
	}
	group.Wait()
	return errors.Join(context.Cause(f.failure), f.Operator.Close())
}

// getSlot needs mutex.
func (f *Fleet) getSlot(node world.NodeID) slot {
	machine, index := int(node)%len(f.config.Machines), int(node)/len(f.config.Machines)
	_, isIsolated := f.isolated.Load(node)
	if processCount := f.config.ProcessCount; processCount > 0 && !isIsolated && int(node) >= len(f.config.Coordinators) {
		if _, isAssigned := f.processIndexes[node]; !isAssigned && f.config.CoordinatorAddresses != nil {
			f.processIndexes[node] = len(f.processIndexes) // this fleet has only some of the ids
		}
		if assigned, isAssigned := f.processIndexes[node]; isAssigned {
			index = assigned
		}
		return slot{machine, index % processCount}
	}
	return slot{machine, f.config.ProcessCount + index}
}

// getAddress allocates an address if node has none or isNew is set.
func (f *Fleet) getAddress(node world.NodeID, isNew bool) (address netip.AddrPort, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if machine := f.getSlot(node).machine; isNew || !f.addresses[node].IsValid() {
		f.addresses[node], err = f.config.Machines[machine].Addresses.getAddress(f.addressCounts[machine])
		f.addressCounts[machine]++
	}
	return f.addresses[node], err
}

// acquireProcess returns the process of node, which lives until releaseProcess.
func (f *Fleet) acquireProcess(node world.NodeID) (*process, error) {
	if node < 0 {
		return nil, fmt.Errorf("node id is %d, expected 0 or more", node)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed {
		return nil, world.ErrStopped
	}
	s := f.getSlot(node)
	if f.processes[s] == nil {
		machine := f.config.Machines[s.machine]
		setup := worker.Setup{Network: f.Network, Seed: f.config.Seed, Directory: machine.Directory, Links: f.links, HasProbe: f.config.HasProbes, IsVerbose: f.config.IsVerbose, IsUnshaped: f.config.IsUnshaped}
		setup.IsCoordinator = int(node) < len(f.config.Coordinators)
		command := exec.Command(machine.WorkerCommand[0], machine.WorkerCommand[1:]...)
		command.Stderr, command.Env = os.Stderr, append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", f.getThreadCount(machine, node)))
		f.processes[s] = newProcess(s, command, setup, f.setFailure)
	}
	f.processes[s].useCount++
	return f.processes[s], nil
}

// getThreadCount keeps the workers of a machine from each starting a scheduler
// and a garbage collector for all its cores.
func (f *Fleet) getThreadCount(machine Machine, node world.NodeID) int {
	const minThreadCount, maxCoordinatorThreadCount = 2, 8
	switch {
	case int(node) < len(f.config.Coordinators):
		return min(max(minThreadCount, machine.CoreCount), maxCoordinatorThreadCount)
	case f.config.ProcessCount == 0:
		return min(minThreadCount, max(machine.CoreCount, 1))
	}
	return max(minThreadCount, 2*machine.CoreCount/f.config.ProcessCount)
}

// releaseProcess ends a process that is no longer used, and keeps its totals.
func (f *Fleet) releaseProcess(p *process) {
	f.mutex.Lock()
	p.useCount--
	isUnused := p.useCount == 0
	f.mutex.Unlock()
	if !isUnused {
		return
	}
	f.retirementMutex.Lock()
	defer f.retirementMutex.Unlock()
	f.mutex.Lock()
	if isUnused = p.useCount == 0 && f.processes[p.slot] == p; isUnused {
		delete(f.processes, p.slot)
	}
	f.mutex.Unlock()
	if isUnused {
		cost, _ := call[world.Cost](p, "GetCost", worker.None{}) // an exit is reported as the fleet's failure
		report, err := call[world.ProbeReport](p, "DrainProbe", worker.None{})
		cost.ResidentBytes, report.IsIncomplete = 0, err != nil
		addCost(&f.retired.cost, cost)
		f.retired.report.Merge(report)
		p.close()
	}
}

package simulation

import (
	"container/list"
	"fmt"
	"log/slog"
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/lab/faulty"
	"github.com/wayfern/wayfern/lab/world"
)

// worldNode is a Node under the engine's number.
type worldNode struct {
	*Node
	id    world.NodeID
	shard *shard
	// machine is nil if the node has unlimited CPU time.
	machine *machine
	// linked wraps Node.Host, and is nil when that is.
	linked     *linkedHost
	snapshot   *Disk
	conditions world.Conditions
	// startTime is when the host started, on the network's clock.
	startTime      time.Duration
	stopClockSteps func()
	// calls has the pending calls of the engine, in order of their start.
	calls list.List
}

func (w *World) addNode(id world.NodeID, node *Node) *worldNode {
	node.Name = fmt.Sprintf("%s-%d", node.Role, id)
	n := &worldNode{Node: node, id: id, shard: w.selectShard(id), stopClockSteps: func() {}}
	w.nodes[id] = n
	w.addresses[node.Endpoint.Address] = n
	return n
}

// assignMachine puts a peer on the machine with index, if the world has machines.
func (w *World) assignMachine(n *worldNode, index int) {
	if w.machineModel == nil {
		return
	}
	if w.machines[index] == nil {
		w.machines[index] = newMachine(w.machineModel.GetMachine(index), w.selectShard(world.NodeID(len(w.cluster.Coordinators)+index)))
	}
	n.machine, n.shard = w.machines[index], w.machines[index].shard
}

func (w *World) addHost(n *worldNode) {
	n.Host, n.startTime = n.shard.AddHost(n.Endpoint), n.shard.Elapsed()
	n.linked = &linkedHost{Host: n.Host, world: w, node: n, sessions: map[sessionKey]*session{}, sendTimes: map[world.NodeID]time.Duration{}}
	if n.machine != nil {
		n.linked.process = newProcess(n.linked)
	}
}

// getOpenStore returns nil unless n is a running server of the keyspace.
func (n *worldNode) getOpenStore(version keyspace.Version) store.Records {
	if n == nil || n.Peer == nil || n.Version < version {
		return nil
	}
	return n.Disk.Stores[version]
}

// Start implements world.World.
func (w *World) Start(spec world.NodeSpec, done func(world.Started, error)) {
	n := w.nodes[spec.ID]
	if n == nil {
		n = w.addNode(spec.ID, w.cluster.newNode(spec.Key.NewKey(), spec.Role, spec.Version))
		w.assignMachine(n, spec.Machine)
	} else if spec.HasNewAddress {
		n.Endpoint = w.cluster.newEndpoint(n.Key)
		w.addresses[n.Endpoint.Address] = n
	}
	switch spec.Disk {
	case world.DiskWiped:
		n.WipeDisk()
	case world.DiskSnapshot:
		n.Disk = n.snapshot.Clone()
	}
	n.Disk.countLogCommits()
	n.Version, n.MaxEntriesPerWriter = spec.Version, spec.MaxEntriesPerWriter
	w.addHost(n)
	w.applyConditions(n, spec.Conditions)
	var logger *slog.Logger
	if w.logger != nil {
		logger = slog.New(elapsedHandler{w.logger.Handler(), n.shard.Network})
	}
	n.linked.handler = n.startOnHost(n.linked.getHost(), logger)
	started := world.Started{ProviderAddresses: [][]byte{n.GetProviderAddress()}}
	w.AfterFunc(0, func() { done(started, nil) })
}

// Stop implements world.World.
func (w *World) Stop(id world.NodeID, mode world.StopMode, done func(error)) {
	n := w.nodes[id]
	if n.Peer == nil || mode != world.StopGraceful && mode != world.StopForDowngrade {
		w.crash(n)
		if mode == world.StopPowerLoss {
			n.Crash()
		}
		w.finish(done, nil)
		return
	}
	callPeer(w, id, func(finish func(struct{}, error)) {
		handOff := n.Peer.Leave
		if mode == world.StopForDowngrade {
			handOff = n.Peer.PrepareDowngrade
		}
		handOff(world.HandoffTimeout, func(err error) {
			if finish(struct{}{}, err); err == nil || mode == world.StopGraceful {
				w.crash(n)
			}
		})
	}, func(_ struct{}, err error) { done(err) })
}

func (w *World) crash(n *worldNode) {
	if n.Kill(); n.linked != nil {
		if n.linked.releaseState(); n.linked.process != nil {
			n.linked.process.closeSockets()
		}
	}
	n.linked = nil
	n.stopClockSteps()
	n.abortCalls()
}

// SaveSnapshot implements world.World.
func (w *World) SaveSnapshot(id world.NodeID, done func(error)) {
	w.nodes[id].snapshot = new(w.nodes[id].Disk.Clone())
	w.finish(done, nil)
}

// SetConditions implements world.World.
func (w *World) SetConditions(id world.NodeID, conditions world.Conditions, done func(error)) {
	if w.nodes[id].Host == nil {
		w.finish(done, world.ErrStopped)
		return
	}
	w.applyConditions(w.nodes[id], conditions)
	w.finish(done, nil)
}

func (w *World) applyConditions(n *worldNode, conditions world.Conditions) {
	if conditions.IsPaused {
		n.Host.Pause()
	} else {
		n.Host.Resume()
	}
	if n.conditions = conditions; conditions.Behavior == world.BehaviorCorrect {
		delete(w.faultyNodes, n)
	} else {
		w.faultyNodes[n] = true
	}
	n.Faults.SetDiskFull(conditions.IsDiskFull)
	n.Faults.SetBehavior(faulty.Behavior(conditions.Behavior))
	n.Host.SetClockRate(1 + conditions.ClockDrift)
	n.stopClockSteps()
	w.stepClock(n)
}

// stepClock removes from the wall clock the drift that the uptime has accumulated.
func (w *World) stepClock(n *worldNode) {
	n.Host.SetClockOffset(n.conditions.ClockOffset - (n.Host.Uptime() - (n.shard.Elapsed() - n.startTime)))
	if n.conditions.ClockDrift != 0 {
		n.stopClockSteps = n.shard.AfterFunc(world.ClockStepInterval, func() { w.stepClock(n) })
	}
}

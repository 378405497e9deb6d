package runner

import (
	"cmp"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/faulty"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/world"
)

var stopModes = map[scenario.Action]world.StopMode{
	scenario.ActionCrash: world.StopCrash, scenario.ActionPowerLoss: world.StopPowerLoss, scenario.ActionStop: world.StopGraceful,
}

func (r *runner) scheduleEvent(index int) {
	event := &r.scenario.Timeline[index]
	if event.Action == scenario.ActionResumeV1Writes {
		r.runAt(event.At.Get(), r.resumeV1Writes)
		return
	}
	if _, isCommand := commands[event.Action]; isCommand {
		r.runAt(event.At.Get(), func() { r.execute(event.Action, func() {}) })
		return
	}
	if event.Action == scenario.ActionCutLinks {
		r.scheduleCut(event)
		return
	}
	selections := event.Sides
	if event.Action != scenario.ActionPartition {
		selections = []scenario.Selection{event.Select}
	}
	r.runAt((event.At - event.SnapshotAge).Get(), func() {
		r.selectNodes(selections, func(sides [][]*node) {
			nodes := slices.Concat(sides...)
			if len(nodes) == 0 && event.Action != scenario.ActionJoin {
				r.addWarning("timeline[%d] (%s) selected no node", index, event.Action)
				return
			}
			if r.options.IsControl {
				return
			}
			if event.Return == scenario.ReturnStale {
				for _, n := range nodes {
					r.saveSnapshot(n)
				}
			}
			r.runAt(event.At.Get(), func() {
				r.reportProgress("%s: %d nodes", event.Action, len(nodes)+event.Count)
				r.sampleHolders(func() { r.startAction(event, sides) })
			})
		})
	})
}

func (r *runner) startAction(event *scenario.Event, sides [][]*node) {
	nodes := sides[0]
	switch event.Action {
	case scenario.ActionCrash, scenario.ActionPowerLoss, scenario.ActionStop:
		r.stopNodes(event, nodes)
	case scenario.ActionPartition:
		r.startPartition(event, sides)
	case scenario.ActionJoin:
		r.joinNodes(event)
	case scenario.ActionUpgrade, scenario.ActionDowngrade:
		version := map[scenario.Action]keyspace.Version{scenario.ActionUpgrade: world.NewVersion, scenario.ActionDowngrade: world.OldVersion}[event.Action]
		endFault := r.startFault(history.FaultStart{Kind: history.FaultMassRestart, Peers: listPeers(nodes)})
		spread(r, nodes, event.Over.Get(), func(n *node, finish func()) { r.changeVersion(n.slot, version, finish) }, endFault)
	case scenario.ActionSlowLink:
		fault := &slowLink{nodes, *event.Link}
		r.holdFault(history.FaultStart{Kind: history.FaultSlowNetwork, Peers: listPeers(nodes)}, event.Duration.Get(), func(isActive bool, done func()) {
			r.setSlowLink(fault, isActive, done)
		})
	default:
		kind, fault := newConditionFault(event)
		r.holdFault(history.FaultStart{Kind: kind, Peers: listPeers(nodes)}, event.Duration.Get(), func(isActive bool, done func()) {
			spread(r, nodes, 0, func(n *node, finish func()) { r.setFault(n, fault, isActive, finish) }, done)
		})
	}
}

func newConditionFault(event *scenario.Event) (history.FaultKind, *conditionFault) {
	setBehavior := func(behavior world.Behavior) *conditionFault {
		return &conditionFault{apply: func(c *world.Conditions) { c.Behavior = behavior }}
	}
	switch event.Action {
	case scenario.ActionPause:
		return history.FaultPause, &conditionFault{apply: func(c *world.Conditions) { c.IsPaused = true }, isPause: true}
	case scenario.ActionMute:
		return history.FaultMute, setBehavior(world.BehaviorMute)
	case scenario.ActionPingOnly:
		return history.FaultMute, setBehavior(world.BehaviorPingOnly)
	case scenario.ActionBadReplies:
		if event.Behavior == faulty.FalseLease {
			return history.FaultFalseLease, setBehavior(world.Behavior(event.Behavior))
		}
		return history.FaultBadReplies, setBehavior(cmp.Or(world.Behavior(event.Behavior), world.BehaviorBadReplies))
	case scenario.ActionFullDisk:
		return history.FaultFullDisk, &conditionFault{apply: func(c *world.Conditions) { c.IsDiskFull = true }}
	case scenario.ActionSlowDisk:
		return history.FaultSlowDisk, &conditionFault{apply: func(c *world.Conditions) { c.FsyncDelay = event.FsyncDelay.Get() }}
	default:
		return history.FaultClockSkew, &conditionFault{apply: func(c *world.Conditions) { c.ClockOffset += event.Offset.Get() }}
	}
}

// startFault records the start of a fault, and returns what records its end.
func (r *runner) startFault(start history.FaultStart) (endFault func()) {
	r.faultCount++
	start.ID = r.faultCount
	r.record(history.Event{FaultStart: &start})
	return func() { r.record(history.Event{FaultEnd: &history.FaultEnd{ID: start.ID}}) }
}

// holdFault injects a fault, and undoes it after duration unless that is zero.
func (r *runner) holdFault(start history.FaultStart, duration time.Duration, set func(isActive bool, done func())) {
	endFault := r.startFault(start)
	set(true, func() {})
	if duration > 0 {
		r.world.AfterFunc(duration, func() { set(false, endFault) })
	}
}

// stopNodes is a fault until the last node is back, or has stopped for good.
func (r *runner) stopNodes(event *scenario.Event, nodes []*node) {
	endFault := r.startFault(history.FaultStart{Kind: history.FaultCrash, Peers: listPeers(nodes)})
	spread(r, nodes, event.Over.Get(), func(n *node, finish func()) {
		r.stop(n, stopModes[event.Action], func(wasRunning bool) {
			if !wasRunning || event.Duration == 0 {
				finish()
				return
			}
			r.world.AfterFunc(event.Duration.Get(), func() { r.bringBack(n, event.Return, event.HasNewAddress, finish) })
		})
	}, endFault)
}

func (r *runner) joinNodes(event *scenario.Event) {
	cohort := r.findCohort(event.Cohort)
	slots := r.addSlots(cohort, event.Count, cohort.Upgraded.GetShare(r.getElapsed()))
	endFault := r.startFault(history.FaultStart{Kind: history.FaultMassRestart})
	spread(r, slots, event.Over.Get(), func(s *slot, finish func()) {
		r.startNew(s.node, finish)
		r.scheduleSessionEnd(s, false)
	}, endFault)
}

// startPartition puts all other nodes, stopped ones too, on a last side.
func (r *runner) startPartition(event *scenario.Event, sides [][]*node) {
	getSide := func(index int) uint8 {
		if event.Drop == scenario.DropInbound {
			index = len(sides) - index
		}
		return uint8(index + 1)
	}
	partition := &world.Partition{
		Sides: slices.Repeat([]uint8{getSide(len(sides))}, len(r.population.nodes)), IsOneWay: cmp.Or(event.Drop, scenario.DropBoth) != scenario.DropBoth,
	}
	for index, side := range sides {
		for _, n := range side {
			partition.Sides[n.id] = getSide(index)
		}
	}
	start := history.FaultStart{Kind: history.FaultPartition, Sides: make([][]history.Peer, len(sides)+1), OneWay: partition.IsOneWay}
	for id, side := range partition.Sides {
		start.Sides[side-1] = append(start.Sides[side-1], history.Peer(id))
	}
	set := func(isActive bool, done func()) { r.setPartition(partition, isActive, done) }
	duration, interval := event.Duration.Get(), event.FlapInterval.Get()
	if interval == 0 {
		r.holdFault(start, duration, set)
		return
	}
	for offset := time.Duration(0); offset < duration; offset += 2 * interval {
		r.world.AfterFunc(offset, func() { r.holdFault(start, min(interval, duration-offset), set) })
	}
}

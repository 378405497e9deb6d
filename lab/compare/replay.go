package compare

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/runner"
	"github.com/wayfern/wayfern/lab/world"
)

// replay repeats the load of a recording on the peer, open-loop.
type replay struct {
	*driver
	recording *Recording
	starts    map[history.Peer]*history.PeerStart
	// nodes belongs to the goroutine that dispatches events.
	nodes    map[history.Peer]nodeFuture
	recorder history.MemoryRecorder
}

// nodeFuture waits for the latest start or stop of a peer. Its node is nil after a stop.
type nodeFuture func() (*fleet.Node, error)

func newNodeFuture(operation func() (*fleet.Node, error)) nodeFuture {
	return sync.OnceValues(operation)
}

// replayRecording runs the peer through the starts, stops, announces and lookups of recording.
func replayRecording(ctx context.Context, recording *Recording, options Options) (run Run, err error) {
	d := &driver{scenario: recording.Scenario, options: options, plan: &runner.Plan{Config: recording.Config, Links: recording.Links}, peers: map[identity.PeerID]history.Peer{}}
	r := &replay{driver: d, recording: recording, starts: recording.indexStarts(), nodes: map[history.Peer]nodeFuture{}}
	for peer, key := range recording.Keys {
		r.peers[key.NewKey().ID()] = peer
	}
	var members []runner.Member
	for _, event := range recording.Events {
		if event.PeerStart != nil && event.Time < recording.LoadStart {
			members = append(members, r.newMember(event.PeerStart))
		}
	}
	err = d.withFleet(func() error {
		nodes, err := d.system.warmUp(ctx, members)
		if err != nil {
			return err
		}
		for _, node := range nodes {
			r.nodes[history.Peer(node.Spec.ID)] = func() (*fleet.Node, error) { return node, nil }
		}
		d.reportProgress("replaying %v of load", d.scenario.Duration)
		run, err = r.runLoad(ctx)
		return err
	})
	return run, err
}

func (r *replay) newMember(start *history.PeerStart) runner.Member {
	spec := world.NodeSpec{ID: world.NodeID(start.Peer), Key: r.recording.Keys[start.Peer], Role: config.Role(start.Role), Disk: world.DiskWiped}
	if start.Disk == history.DiskKept {
		spec.Disk = world.DiskKept
	}
	return runner.Member{NodeSpec: spec, Cohort: start.Cohort}
}

func (r *replay) startNode(start *history.PeerStart) (*fleet.Node, error) {
	member := r.newMember(start)
	r.fleet.IsolateLateClient(member.NodeSpec)
	return r.system.start(member)
}

func getStartTime(event history.Event) history.Time {
	if event.Lookup != nil {
		return event.Lookup.Scheduled
	}
	return event.Time
}

func (r *replay) runLoad(parent context.Context) (Run, error) {
	loadStart := r.recording.LoadStart
	events := slices.DeleteFunc(slices.Clone(r.recording.Events), func(event history.Event) bool { return getStartTime(event) < loadStart })
	slices.SortStableFunc(events, func(a, b history.Event) int { return cmp.Compare(getStartTime(a), getStartTime(b)) })
	r.clock.Origin = time.Now().Round(0).Add(-loadStart)
	var run Run
	group, ctx := errgroup.WithContext(parent)
	group.Go(func() error {
		for at := loadStart; at <= loadStart+r.scenario.Duration.Get() && r.clock.WaitUntil(ctx, at) == nil; at += costInterval {
			cost, err := r.sampleCost()
			if err != nil {
				return err
			}
			run.Costs = append(run.Costs, cost)
		}
		return nil
	})
	for _, event := range events {
		if operation := r.prepareOperation(event); operation != nil && r.clock.WaitUntil(ctx, getStartTime(event)) == nil {
			group.Go(operation)
		}
	}
	err := cmp.Or(group.Wait(), parent.Err())
	run.Events = history.SortByTime(r.recorder.Events())
	return run, err
}

// prepareOperation returns the blocking equivalent of event, or nil if it has none.
func (r *replay) prepareOperation(event history.Event) func() error {
	switch {
	case event.PeerStart != nil && r.isReplayed(event.PeerStart.Peer):
		return r.changeNode(event.PeerStart.Peer, func(*fleet.Node) (*fleet.Node, error) { return r.startNode(event.PeerStart) })
	case event.PeerStop != nil && r.isReplayed(event.PeerStop.Peer):
		mode := map[bool]world.StopMode{false: world.StopCrash, true: world.StopGraceful}[event.PeerStop.Graceful]
		return r.changeNode(event.PeerStop.Peer, func(node *fleet.Node) (*fleet.Node, error) { return nil, node.Stop(mode) })
	case event.AnnounceStart != nil:
		getNode := r.nodes[event.AnnounceStart.Provider]
		return func() error { return r.replayAnnounce(getNode, event) }
	case event.Lookup == nil:
		return nil
	case r.isCold(event.Lookup.Reader):
		return func() error {
			getNode := newNodeFuture(func() (*fleet.Node, error) { return r.startNode(r.starts[event.Lookup.Reader]) })
			if err := r.replayLookup(getNode, event.Lookup); err != nil {
				return err
			}
			node, _ := getNode() // replayLookup has returned its error
			return node.Stop(world.StopCrash)
		}
	}
	getNode := r.nodes[event.Lookup.Reader]
	return func() error { return r.replayLookup(getNode, event.Lookup) }
}

// isCold reports whether peer runs for one lookup only, however long that takes.
func (r *replay) isCold(peer history.Peer) bool {
	return isColdCohort(r.scenario, r.starts[peer].Cohort)
}

func (r *replay) isReplayed(peer history.Peer) bool {
	return r.starts[peer].Role != history.RoleCoordinator && !r.isCold(peer)
}

// changeNode returns an operation that runs change after the previous change of peer.
func (r *replay) changeNode(peer history.Peer, change func(*fleet.Node) (*fleet.Node, error)) func() error {
	getPrevious := r.nodes[peer]
	getNode := newNodeFuture(func() (node *fleet.Node, err error) {
		if getPrevious != nil {
			if node, err = getPrevious(); err != nil {
				return nil, err
			}
		}
		return change(node)
	})
	r.nodes[peer] = getNode
	return func() error {
		_, err := getNode()
		return err
	}
}

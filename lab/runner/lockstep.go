package runner

import (
	"fmt"
	"hash"
	"hash/fnv"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/lab/world"
)

// linkUpdateInterval limits the updates of the link model that only add nodes.
const linkUpdateInterval = 5 * time.Second

// lockstepWorld keeps the engines of several machines in step. Its timers run in
// planned time, however late they are, and an operation that changes a node ends
// at once in planned time. The node's own machine then carries it out. Every
// engine therefore takes the same decisions, as long as none of them depends on
// the result of a call or on runner.loadRandom.
type lockstepWorld struct {
	world.World
	runner *runner
	clock  *virtual.Network
	// isPlanned means that a timer's callback is running.
	isPlanned bool
	// plan hashes the operations, so that the checker notices engines that diverge.
	plan hash.Hash64
	// pending has the operations that a local node has not completed.
	pending map[world.NodeID]*operationQueue
	// links is the latest model, and sentLinks the one that the nodes have.
	links, sentLinks *world.Links
}

func newLockstepWorld(r *runner) *lockstepWorld {
	return &lockstepWorld{World: r.world, runner: r, clock: virtual.NewNetwork(0), plan: fnv.New64a(), pending: map[world.NodeID]*operationQueue{}}
}

// Now returns the planned time in a timer, and the true time in a call's completion.
// An event that is recorded in planned time thus precedes its effect.
func (w *lockstepWorld) Now() time.Time {
	if w.isPlanned {
		return w.runner.origin.Add(w.clock.Elapsed())
	}
	return w.World.Now()
}

func (w *lockstepWorld) AfterFunc(delay time.Duration, callback func()) {
	deadline := w.Now().Add(max(delay, 0))
	if w.runner.origin.After(deadline) {
		deadline = w.runner.origin
	}
	w.clock.AfterFunc(deadline.Sub(w.runner.origin)-w.clock.Elapsed(), callback)
	if !w.isPlanned || delay > 0 {
		w.runTimersAt(deadline)
	}
}

// runTimersAt runs the timers up to deadline once the true clock has reached it.
func (w *lockstepWorld) runTimersAt(deadline time.Time) {
	w.World.AfterFunc(deadline.Sub(w.World.Now()), func() {
		w.isPlanned = true
		w.clock.RunUntil(deadline.Sub(w.runner.origin)-w.clock.Elapsed(), func() bool { return w.runner.isDone })
		w.isPlanned = false
	})
}

// enqueue runs operation once the earlier ones of a local node have finished.
func (w *lockstepWorld) enqueue(id world.NodeID, operation func(finish func())) {
	if w.pending[id] == nil {
		w.pending[id] = &operationQueue{}
	}
	w.pending[id].enqueue(operation, func() {})
}

// control ends an operation in planned time, and carries it out if the node is local.
func (w *lockstepWorld) control(id world.NodeID, name string, done func(error), operation func(finish func(error))) {
	_, _ = fmt.Fprintln(w.plan, w.clock.Elapsed(), id, name) // a hash never fails
	w.AfterFunc(0, func() { done(nil) })
	if w.runner.isLocal(w.runner.population.nodes[id]) {
		w.enqueue(id, func(finish func()) {
			operation(func(err error) {
				if !w.runner.failOnError(fmt.Sprintf("%s node %d", name, id), err) {
					finish()
				}
			})
		})
	}
}

func (w *lockstepWorld) Start(spec world.NodeSpec, done func(world.Started, error)) {
	event := w.runner.population.nodes[spec.ID].lastStart
	w.control(spec.ID, "start", func(err error) { done(world.Started{}, err) }, func(finish func(error)) {
		w.World.Start(spec, func(started world.Started, err error) {
			event.Addresses = formatAddresses(started.ProviderAddresses)
			finish(err)
		})
	})
}

// Stop crashes a server whose downgrade is refused, since the other machines count on the stop.
func (w *lockstepWorld) Stop(id world.NodeID, mode world.StopMode, done func(error)) {
	w.control(id, "stop", done, func(finish func(error)) {
		w.World.Stop(id, mode, func(err error) {
			switch {
			case err != nil && mode == world.StopForDowngrade:
				w.runner.addWarning("server %d is crashed instead of downgraded: %v", id, err)
				w.World.Stop(id, world.StopCrash, finish)
			case mode == world.StopGraceful:
				finish(nil)
			default:
				finish(err)
			}
		})
	})
}

func (w *lockstepWorld) SaveSnapshot(id world.NodeID, done func(error)) {
	w.control(id, "copy the disk of", done, func(finish func(error)) { w.World.SaveSnapshot(id, finish) })
}

func (w *lockstepWorld) SetConditions(id world.NodeID, conditions world.Conditions, done func(error)) {
	w.control(id, "set the conditions of", done, func(finish func(error)) { w.World.SetConditions(id, conditions, finish) })
}

// SetLinks defers a model that only has more nodes, because every new node of the
// network would otherwise send the whole model to every process.
func (w *lockstepWorld) SetLinks(links *world.Links, done func(error)) {
	w.AfterFunc(0, func() { done(nil) })
	previous, isDeferred := w.links, w.links != w.sentLinks
	w.links = links
	switch {
	case previous == nil || len(previous.Nodes) == len(links.Nodes) || len(previous.Partitions) != len(links.Partitions) || len(previous.Cuts) != len(links.Cuts):
		w.sendLinks()
	case !isDeferred:
		w.World.AfterFunc(linkUpdateInterval, w.sendLinks)
	}
}

func (w *lockstepWorld) sendLinks() {
	w.sentLinks = w.links
	links := *w.links
	if !slices.ContainsFunc(links.Nodes, func(link world.NodeLink) bool { return link != world.NodeLink{} }) {
		links.Nodes = nil
	}
	w.World.SetLinks(&links, func(err error) { w.runner.failOnError("set the links", err) })
}

// Find aborts a lookup on a node that is still restarting.
func (w *lockstepWorld) Find(id world.NodeID, content world.Content, options world.FindOptions, done func(world.FindResult, error)) {
	if len(w.pending[id].operations) > 0 {
		w.AfterFunc(0, func() { done(world.FindResult{}, world.ErrStopped) })
		return
	}
	w.World.Find(id, content, options, done)
}

// GetPeerStatus fails on a node that is still restarting, whose former start might answer.
func (w *lockstepWorld) GetPeerStatus(id world.NodeID, done func(peer.Status, error)) {
	if len(w.pending[id].operations) > 0 {
		w.AfterFunc(0, func() { done(peer.Status{}, world.ErrStopped) })
		return
	}
	w.World.GetPeerStatus(id, done)
}

// Provide waits for a node that is still restarting.
func (w *lockstepWorld) Provide(id world.NodeID, contents []world.Content, timeout time.Duration, done func([]announce.Result, error)) {
	w.enqueue(id, func(finish func()) {
		w.World.Provide(id, contents, timeout, done)
		finish()
	})
}

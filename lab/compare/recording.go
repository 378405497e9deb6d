package compare

import (
	"context"
	"time"

	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/runner"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/lab/world"
)

// Recording is Wayfern's run, with all that a replay needs. It can be stored as JSON.
type Recording struct {
	Run
	Scenario *scenario.Scenario
	// LoadStart is time 0 of the scenario. It and the later fields are zero with stages.
	LoadStart history.Time
	Config    world.Config
	// Links lists every node.
	Links world.Links
	Keys  map[history.Peer]world.KeySeed
}

// record has package runner drive Wayfern through a timed scenario.
func record(ctx context.Context, s *scenario.Scenario, options Options) (*Recording, error) {
	recording := &Recording{Scenario: s, Keys: map[history.Peer]world.KeySeed{}}
	options.Fleet.OmitsProbes = true // their CPU time would count as Wayfern's
	options.Fleet.IsolatesLateClients = true
	result, events, err := runner.Run(ctx, s, runner.Options{OnProgress: options.OnProgress, NewWorld: func(worldConfig world.Config) (inner world.World, err error) {
		if options.IsSimulated {
			inner = simulation.NewWorld(worldConfig, nil)
		} else if inner, err = fleet.NewWorld(worldConfig, options.Fleet); err != nil {
			return nil, err
		}
		recording.Config = worldConfig
		w := &recordingWorld{World: inner, recording: recording, origin: inner.Now(), hasProbes: options.IsSimulated, onProgress: options.OnProgress}
		w.AfterFunc(0, w.sampleCost)
		return w, nil
	}})
	if err != nil {
		return nil, err
	}
	recording.Events, recording.LoadStart = events, time.Duration(result.WarmUpSeconds*float64(time.Second))
	recording.WrongAnswerCount, recording.ViolationCount = result.Check.WrongAnswerCount, result.Check.ViolationCount
	return recording, nil
}

// indexStarts returns the first start of each peer.
func (r *Recording) indexStarts() map[history.Peer]*history.PeerStart {
	starts := map[history.Peer]*history.PeerStart{}
	for _, event := range r.Events {
		if start := event.PeerStart; start != nil && starts[start.Peer] == nil {
			starts[start.Peer] = start
		}
	}
	return starts
}

// recordingWorld keeps what the history omits: keys, links and costs over time.
type recordingWorld struct {
	world.World
	recording *Recording
	origin    time.Time
	hasProbes bool
	// onProgress may be nil.
	onProgress func(line string)
}

// Close implements world.World. It takes a minute with 20,000 nodes on a disk.
func (w *recordingWorld) Close() error {
	if w.onProgress != nil {
		w.onProgress("stopping the nodes and removing their disks")
	}
	return w.World.Close()
}

// Start implements world.World.
func (w *recordingWorld) Start(spec world.NodeSpec, done func(world.Started, error)) {
	w.recording.Keys[history.Peer(spec.ID)] = spec.Key
	w.World.Start(spec, done)
}

// SetLinks implements world.World.
func (w *recordingWorld) SetLinks(links *world.Links, done func(error)) {
	w.recording.Links = *links
	w.World.SetLinks(links, done)
}

// DrainProbes implements world.World. Without probes, it tells the checker that no lease is observed.
func (w *recordingWorld) DrainProbes(done func(world.ProbeReport, error)) {
	if w.hasProbes {
		w.World.DrainProbes(done)
		return
	}
	w.AfterFunc(0, func() { done(world.ProbeReport{IsIncomplete: true}, nil) })
}

func (w *recordingWorld) sampleCost() {
	w.GetCost(func(cost world.Cost, err error) {
		if err == nil { // the exit of a worker ends the run
			w.recording.Costs = append(w.recording.Costs, CostSample{w.Now().Sub(w.origin), cost})
		}
		w.AfterFunc(costInterval, w.sampleCost)
	})
}

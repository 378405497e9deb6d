package compare

import (
	"context"
	"fmt"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/openloop"
	"github.com/wayfern/wayfern/lab/runner"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/world"
)

// system is what differs between Wayfern and the peer.
type system interface {
	// warmUp starts members, and returns those that are not coordinators. Only the peer takes clients among them.
	warmUp(ctx context.Context, members []runner.Member) ([]*fleet.Node, error)
	// start returns once a node takes calls.
	start(member runner.Member) (*fleet.Node, error)
	// settle waits until a started node is like one that has run for long.
	settle(ctx context.Context, node *fleet.Node) error
	// listKeyspaces returns the keyspaces that hold each record.
	listKeyspaces() []keyspace.Version
}

// driver is the state of one system's run. Its fields belong to the goroutine that runs the load.
type driver struct {
	scenario *scenario.Scenario
	options  Options
	// plan has no Members in a replay.
	plan   *runner.Plan
	peers  map[identity.PeerID]history.Peer
	fleet  *fleet.Fleet
	system system
	clock  openloop.Clock
	// startTime is that of the run.
	startTime time.Time
	stageState
}

// withFleet runs runLoad on a new fleet with the links of d.plan, on which no node runs yet.
func (d *driver) withFleet(runLoad func() error) error {
	// The times of other processes have no monotonic reading.
	d.startTime, d.clock.Origin = time.Now(), time.Now().Round(0)
	fleetConfig := fleet.Config{Config: d.plan.Config, IsUnshaped: hasAction(d.scenario, scenario.StageAnswer)}
	return fleet.WithLocalFleet(fleetConfig, d.options.Fleet, d.options.PeerWorkerCommand, func(f *fleet.Fleet) error {
		if d.fleet, d.system = f, (&wayfernSystem{d}); d.isPeer() {
			d.system = &peerSystem{driver: d}
		}
		if err := f.SetLinks(&d.plan.Links); err != nil {
			return err
		}
		return runLoad()
	})
}

// find completes lookup with the answer of reader.
func (d *driver) find(reader *fleet.Node, lookup history.Lookup, options world.FindOptions) (history.Event, error) {
	result, err := reader.Find(world.Content(lookup.Content), options)
	lookup.Outcome = history.Outcome(result.Outcome)
	for _, provider := range result.Providers {
		peer, isKnown := d.peers[provider.ID]
		if !isKnown {
			peer = history.UnknownPeer
		}
		lookup.Providers, lookup.FirstProvider = append(lookup.Providers, history.ProviderRecord{Provider: peer}), result.FirstProviderTime.Sub(d.clock.Origin)
	}
	return history.Event{Time: result.EndTime.Sub(d.clock.Origin), Lookup: &lookup}, err
}

func (d *driver) isPeer() bool { return d.options.PeerWorkerCommand != nil }

func (d *driver) reportProgress(format string, arguments ...any) {
	d.options.OnProgress(fmt.Sprintf("%v: %s", time.Since(d.startTime).Round(100*time.Millisecond), fmt.Sprintf(format, arguments...)))
}

func listIDs(nodes []*fleet.Node) (ids []world.NodeID) {
	for _, node := range nodes {
		ids = append(ids, node.Spec.ID)
	}
	return ids
}

// sleep returns early with the error of ctx.
func sleep(ctx context.Context, duration time.Duration) error {
	return openloop.Clock{Origin: time.Now()}.WaitUntil(ctx, duration)
}

// waitUntil polls isMet until it is true or fails.
func waitUntil(ctx context.Context, description string, isMet func() (bool, error)) error {
	const pollInterval = 250 * time.Millisecond
	for {
		if isTrue, err := isMet(); isTrue || err != nil {
			return err
		}
		if err := sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("wait for %s: %w", description, err)
		}
	}
}

// Package stages measures Wayfern and go-libp2p-kad-dht, "the peer", in stages
// that each last as long as their work. The same code drives both systems on
// the same population. docs/benchmarks.md describes the method.
package stages

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/runner"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/world"
)

const (
	// maxIsolatedCount is the largest cohort whose clients each get a process.
	maxIsolatedCount = 16
	// startConcurrency is the nodes of a cohort that start, stop or are polled at once.
	startConcurrency = 64
)

// Options controls the run of one system.
type Options struct {
	Fleet fleet.Options
	// PeerWorkerCommand starts the worker of the module lab/kaddht. If it is nil, Wayfern runs.
	PeerWorkerCommand []string
	OnProgress        func(line string)
}

// system is what differs between Wayfern and the peer.
type system interface {
	// warmUp starts the coordinators and the first servers, and returns the servers.
	warmUp(ctx context.Context, members []runner.Member) ([]*fleet.Node, error)
	// start returns once a node takes calls.
	start(member runner.Member) (*fleet.Node, error)
	// settle waits until a started node is like one that has run for long.
	settle(ctx context.Context, node *fleet.Node) error
	// listKeyspaces returns the keyspaces that hold each record.
	listKeyspaces() []keyspace.Version
}

// driver is the state of one run. Its fields belong to the goroutine that runs the stages.
type driver struct {
	scenario *scenario.Scenario
	options  Options
	plan     *runner.Plan
	fleet    *fleet.Fleet
	system   system
	random   *rand.Rand
	// startTime is that of the run.
	startTime time.Time
	// servers and cohorts have the running nodes.
	servers []*fleet.Node
	cohorts map[string][]*fleet.Node
	catalog catalog
	// wrongAnswerCount counts false answers, and violations describes other broken promises.
	wrongAnswerCount atomic.Int64
	violations       []string
}

// RunSystem runs the stages of a scenario that has passed Validate on one system.
func RunSystem(ctx context.Context, s *scenario.Scenario, options Options) (*Run, error) {
	plan, err := runner.NewPlan(s)
	if err != nil {
		return nil, err
	}
	d := &driver{scenario: s, options: options, plan: plan, random: rand.New(rand.NewPCG(s.Seed, 0)), startTime: time.Now(), cohorts: map[string][]*fleet.Node{}}
	run := &Run{}
	fleetConfig := fleet.Config{Config: plan.Config, IsUnshaped: hasAction(s, scenario.StageAnswer)}
	err = fleet.WithLocalFleet(fleetConfig, options.Fleet, options.PeerWorkerCommand, func(f *fleet.Fleet) error {
		if d.fleet, d.system = f, (&wayfernSystem{d}); d.isPeer() {
			d.system = newPeerSystem(d)
		}
		if err := d.warmUp(ctx); err != nil {
			return fmt.Errorf("warm-up: %w", err)
		}
		return d.runStages(ctx, run)
	})
	run.WrongAnswerCount, run.Violations = int(d.wrongAnswerCount.Load()), d.violations
	return run, err
}

func (d *driver) isPeer() bool { return d.options.PeerWorkerCommand != nil }

func (d *driver) reportProgress(format string, arguments ...any) {
	d.options.OnProgress(fmt.Sprintf("%v: %s", time.Since(d.startTime).Round(100*time.Millisecond), fmt.Sprintf(format, arguments...)))
}

func (d *driver) addViolation(format string, arguments ...any) {
	d.violations = append(d.violations, fmt.Sprintf(format, arguments...))
}

func (d *driver) warmUp(ctx context.Context) (err error) {
	if err := d.fleet.SetLinks(&d.plan.Links); err != nil {
		return err
	}
	members := slices.DeleteFunc(slices.Clone(d.plan.Members), func(member runner.Member) bool {
		return member.Role == config.RoleClient || isReplacement(d.scenario, member.Cohort)
	})
	if hasAction(d.scenario, scenario.StageAnswer) {
		for _, member := range members {
			d.fleet.Isolate(member.ID)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, d.scenario.Duration.Get())
	defer cancel()
	d.servers, err = d.system.warmUp(ctx, members)
	return err
}

func (d *driver) runStages(ctx context.Context, run *Run) error {
	for _, stage := range d.scenario.Stages {
		if d.isPeer() && (stage.IsWayfernOnly || stage.Action == scenario.StagePace || stage.Action == scenario.StageChurn) {
			continue
		}
		d.reportProgress("stage %s", stage.Name)
		var figures Figures
		var err error
		if stage.WaveSize > 0 {
			figures, err = d.runInWaves(ctx, stage)
		} else {
			figures, err = d.runStage(ctx, stage, d.listMembers(stage.Cohort))
		}
		if err != nil {
			return fmt.Errorf("stage %s: %w", stage.Name, err)
		}
		d.reportProgress("%s: %v", stage.Name, figures)
		run.Stages = append(run.Stages, StageResult{stage.Name, figures})
	}
	return nil
}

// runStage has members act as the stage's cohort.
func (d *driver) runStage(ctx context.Context, stage scenario.Stage, members []runner.Member) (Figures, error) {
	actions := map[scenario.StageAction]func(context.Context, scenario.Stage) (Figures, error){
		scenario.StageAnnounce: d.runAnnounce, scenario.StageRenew: d.runRenewal, scenario.StagePace: d.runPacing, scenario.StageChurn: d.runChurn,
		scenario.StageLookups: d.runLookups, scenario.StageFlashCrowd: d.runFlashCrowd, scenario.StageUpkeep: d.runUpkeep, scenario.StageAnswer: d.runAnswers,
	}
	ctx, cancel := context.WithTimeout(ctx, d.scenario.Duration.Get())
	defer cancel()
	var err error
	if stage.Readers != "" {
		err = d.startCohort(ctx, d.listMembers(stage.Readers))
	}
	if err == nil && stage.Action != scenario.StageChurn {
		err = d.startCohort(ctx, members)
	}
	if err != nil {
		return nil, err
	}
	return awaitFigures(ctx, func() (Figures, error) { return actions[stage.Action](ctx, stage) })
}

// awaitFigures returns when ctx ends even if run waits for a worker, which the end of the fleet then releases.
func awaitFigures(ctx context.Context, run func() (Figures, error)) (Figures, error) {
	var figures Figures
	done := make(chan error, 1)
	go func() {
		var err error
		figures, err = run()
		done <- err
	}()
	select {
	case err := <-done:
		return figures, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (d *driver) listMembers(cohort string) []runner.Member {
	return slices.DeleteFunc(slices.Clone(d.plan.Members), func(member runner.Member) bool { return member.Cohort != cohort })
}

// startCohort starts and settles consecutive clients of one cohort, unless that runs.
func (d *driver) startCohort(ctx context.Context, members []runner.Member) error {
	if len(members) == 0 || d.cohorts[members[0].Cohort] != nil {
		return nil
	}
	nodes := make([]*fleet.Node, len(members))
	d.cohorts[members[0].Cohort] = nodes
	isIsolated := len(d.listMembers(members[0].Cohort)) <= maxIsolatedCount
	return fleet.ForEach(ctx, members, startConcurrency, func(member runner.Member) error {
		if isIsolated {
			d.fleet.Isolate(member.ID)
		}
		node, err := d.system.start(member)
		if err != nil {
			return err
		}
		nodes[member.ID-members[0].ID] = node
		return d.system.settle(ctx, node)
	})
}

func listIDs(nodes []*fleet.Node) (ids []world.NodeID) {
	for _, node := range nodes {
		ids = append(ids, node.Spec.ID)
	}
	return ids
}

// sleep returns early with the error of ctx.
func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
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

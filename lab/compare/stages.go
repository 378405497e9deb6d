package compare

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/runner"
	"github.com/wayfern/wayfern/lab/scenario"
)

const (
	// maxIsolatedCount is the largest cohort whose clients each get a process.
	maxIsolatedCount = 16
	// startConcurrency is the nodes of a cohort that start, stop or are polled at once.
	startConcurrency = 64
)

// stageState is what the stages of a run leave to the later ones.
type stageState struct {
	random *rand.Rand
	// servers and cohorts have the running nodes.
	servers []*fleet.Node
	cohorts map[string][]*fleet.Node
	catalog catalog
	// run gets its counts at the end.
	run              Run
	wrongAnswerCount atomic.Int64
}

// runStages runs the stages of a scenario on the peer, or without options.PeerWorkerCommand on Wayfern.
func runStages(ctx context.Context, s *scenario.Scenario, options Options) (Run, error) {
	plan, err := runner.NewPlan(s)
	if err != nil {
		return Run{}, err
	}
	d := &driver{scenario: s, options: options, plan: plan, peers: map[identity.PeerID]history.Peer{}}
	d.random, d.cohorts = rand.New(rand.NewPCG(s.Seed, 0)), map[string][]*fleet.Node{}
	for _, member := range plan.Members {
		d.peers[member.Key.NewKey().ID()] = history.Peer(member.ID)
	}
	if err := d.withFleet(func() error {
		if err := d.startServers(ctx); err != nil {
			return fmt.Errorf("warm-up: %w", err)
		}
		return d.runEachStage(ctx)
	}); err != nil {
		return Run{}, err
	}
	d.run.WrongAnswerCount, d.run.ViolationCount = int(d.wrongAnswerCount.Load()), len(d.run.Violations)
	return d.run, nil
}

func (d *driver) addViolation(format string, arguments ...any) {
	d.run.Violations = append(d.run.Violations, fmt.Sprintf(format, arguments...))
}

func (d *driver) startServers(ctx context.Context) (err error) {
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

func (d *driver) runEachStage(ctx context.Context) error {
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
		d.run.Stages = append(d.run.Stages, StageResult{stage.Name, figures})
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

// stageErrorTimeout is how long a stage may take to report the end of its context.
const stageErrorTimeout = time.Second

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
	}
	select {
	case err := <-done: // it names what the stage was waiting for
		return nil, cmp.Or(err, ctx.Err())
	case <-time.After(stageErrorTimeout):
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

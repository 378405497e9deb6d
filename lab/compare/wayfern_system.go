package compare

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/runner"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/world"
)

type wayfernSystem struct{ *driver }

func (s *wayfernSystem) warmUp(ctx context.Context, members []runner.Member) (servers []*fleet.Node, err error) {
	// Coordinators start first and upgraded servers last, so that no partial population opens a gate.
	slices.SortStableFunc(members, func(a, b runner.Member) int { return cmp.Compare(a.Version, b.Version) })
	s.reportProgress("starting %d coordinators and servers", len(members))
	nodes, startTime := make([]*fleet.Node, len(s.plan.Members)), time.Now()
	if err := fleet.ForEach(ctx, listIndexes(members), startConcurrency, func(index int) (err error) {
		if err = sleep(ctx, time.Until(startTime.Add(s.scenario.JoinDuration.Get()*time.Duration(index)/time.Duration(len(members))))); err == nil {
			nodes[members[index].ID], err = s.start(members[index])
		}
		return err
	}); err != nil {
		return nil, err
	}
	servers = slices.DeleteFunc(nodes, func(node *fleet.Node) bool { return node == nil || node.Spec.Role != config.RoleServer })
	if err := fleet.ForEach(ctx, servers, startConcurrency, func(node *fleet.Node) error { return s.settle(ctx, node) }); err != nil {
		return nil, err
	}
	s.reportProgress("all servers are ready")
	return servers, s.advancePhase(ctx)
}

func listIndexes[T any](elements []T) []int {
	indexes := make([]int, len(elements))
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

// advancePhase lets the gates move the network to the scenario's starting phase, and holds it.
func (d *driver) advancePhase(ctx context.Context) error {
	if err := d.execute(ctx, policy.CommandResume); err != nil {
		return err
	}
	if err := d.waitForPhase(ctx, cmp.Or(d.scenario.StartPhase, history.ServeBoth)); err != nil {
		return err
	}
	return d.execute(ctx, policy.CommandHold)
}

func (d *driver) execute(ctx context.Context, kind policy.CommandKind) (err error) {
	if waitUntil(ctx, "a command", func() (bool, error) {
		err = d.fleet.Operator.Execute(kind)
		return err == nil, nil
	}) != nil {
		return fmt.Errorf("execute command %d: %w", kind, err)
	}
	return nil
}

func (d *driver) waitForPhase(ctx context.Context, phase history.Phase) error {
	const reportInterval = 30 * time.Second
	var governor migration.Status
	reportTime := time.Now()
	if err := waitUntil(ctx, string(phase), func() (bool, error) {
		status, err := d.fleet.Operator.GetNetworkStatus()
		if err != nil {
			return false, nil // no leader
		}
		governor = migration.Status{}
		err = json.Unmarshal(status.Governor, &governor)
		if time.Since(reportTime) >= reportInterval {
			reportTime = time.Now()
			d.reportProgress("the phase is %s, and %s is waiting for %s", governor.Phase, phase, governor.WaitingFor)
		}
		return governor.Phase.String() == string(phase) && governor.PendingPhase == nil, err
	}); err != nil {
		return fmt.Errorf("%w; the next step is waiting for %s", err, governor.WaitingFor)
	}
	return nil
}

func (s *wayfernSystem) start(member runner.Member) (*fleet.Node, error) {
	parameters := s.plan.Config.Parameters
	for _, stage := range s.scenario.Stages {
		switch {
		case stage.Action == scenario.StagePace && stage.Cohort == member.Cohort:
			parameters.ReannounceInterval = stage.Duration.Get()
		case stage.Action == scenario.StageUpkeep:
			parameters.RefreshInterval = concentrateInterval(parameters.RefreshInterval, stage.Duration.Get(), member.ID)
			parameters.RepairInterval = concentrateInterval(parameters.RepairInterval, stage.Duration.Get(), member.ID)
		}
	}
	return s.fleet.StartWithParameters(member.NodeSpec, &parameters)
}

// concentrateInterval gives a few nodes the interval of one window, and the
// others a much longer one than they had, so that the network does a periodic task at its
// steady rate although all nodes have just started.
func concentrateInterval(interval, window time.Duration, node world.NodeID) time.Duration {
	const stretchFactor = 50
	if stride := world.NodeID(interval / window); stride <= 1 {
		return interval
	} else if node%stride == 0 {
		return interval / time.Duration(stride)
	}
	return stretchFactor * interval
}

func (s *wayfernSystem) settle(ctx context.Context, node *fleet.Node) error {
	return waitUntil(ctx, fmt.Sprintf("the readiness of node %d", node.Spec.ID), func() (bool, error) {
		status, err := node.GetStatus()
		return status.IsReady, err
	})
}

func (s *wayfernSystem) listKeyspaces() []keyspace.Version {
	switch s.scenario.StartPhase {
	case history.PreferNew:
		return []keyspace.Version{world.OldVersion, world.NewVersion}
	case history.NewOnly:
		return []keyspace.Version{world.NewVersion}
	}
	return []keyspace.Version{world.OldVersion}
}

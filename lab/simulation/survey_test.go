package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/survey"
	"github.com/wayfern/wayfern/lab/simulation"
)

// maxSurveyDuration is the time after which the status page calls its map outdated.
const maxSurveyDuration = 20 * time.Second

func (n *network) runSurvey() []survey.Keyspace {
	n.t.Helper()
	h, startTime := n.oldClient.Host, n.Elapsed()
	surveyor := &survey.Surveyor{Host: h, Client: membership.NewClient(h, &n.Config.Coordinators), Parameters: &n.Config.Parameters}
	result := simulation.Await(n.Cluster, func(done func(survey.Result)) {
		surveyor.Run(func(result survey.Result, err error) {
			if done(result); err != nil {
				n.t.Error(err)
			}
		})
	})
	if elapsed := n.Elapsed() - startTime; elapsed > maxSurveyDuration {
		n.t.Errorf("the survey took %v, expected at most %v", elapsed, maxSurveyDuration)
	}
	return result.Keyspaces
}

func countCoverage(space survey.Keyspace, health survey.Health) int {
	return len(slices.DeleteFunc(slices.Clone(space.Cells), func(cell survey.Cell) bool { return cell.Coverage != health }))
}

func TestSurveyOfALargeNetworkWithProductionTimers(t *testing.T) {
	n := newNetwork(t, 1050, 3, func(p *config.Parameters) {
		*p = config.NewProductionParameters()
		p.MaxServersPerSubnet = 0
	})
	spaces := n.runSurvey()
	if len(spaces) != 2 || !spaces[0].IsRequired || spaces[1].IsRequired || countCoverage(spaces[0], survey.Healthy) != survey.CellCount {
		t.Fatalf("the survey of a healthy network is %+v", spaces)
	}
	crash(n.GetClosest(oldVersion, keyspace.Position{0b10})[:6]...)
	first := n.runSurvey()[0]
	if cell := first.Cells[0]; cell.Replicas != survey.Failing || cell.Coverage != survey.Failing || countCoverage(first, survey.Healthy) < survey.CellCount-4 {
		t.Errorf("after the loss of 6 replicas of the first range, the survey is %+v", first)
	}
}

func TestMonitoringShowsThatSuspectsPreventWrites(t *testing.T) {
	n := newNetwork(t, 20, 0)
	crash(n.getServers()[:6]...)
	n.Run(3 * n.Config.MembershipLease)
	if cell := n.runSurvey()[0].Cells[0]; cell.ReplicaCount != 14 || cell.Replicas != survey.Failing {
		t.Errorf("the first cell is %+v, expected 14 replicas that cannot confirm writes", cell)
	}
	leader := n.Coordinators[slices.IndexFunc(n.Coordinators, isLeader)]
	if count := leader.Coordinator.GetStatus().SpareCounts[oldVersion]; count != -1 {
		t.Errorf("14 running servers of 15 that are needed count as %d spare ones", count)
	}
}

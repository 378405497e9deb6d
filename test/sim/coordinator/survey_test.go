package coordinator_test

import (
	"slices"
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/survey"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func countCoverage(space survey.Keyspace, health survey.Health) int {
	return len(slices.DeleteFunc(slices.Clone(space.Cells), func(cell survey.Cell) bool { return cell.Coverage != health }))
}

func TestSurveyOfALargeNetworkWithProductionTimers(t *testing.T) {
	n := simtest.NewNetwork(t, 1050, 3, func(p *config.Parameters) {
		*p = config.NewProductionParameters()
		p.MaxServersPerSubnet = 0
	})
	spaces := n.RunSurvey()
	if len(spaces) != 2 || !spaces[0].IsRequired || spaces[1].IsRequired || countCoverage(spaces[0], survey.Healthy) != survey.CellCount {
		t.Fatalf("the survey of a healthy network is %+v", spaces)
	}
	simtest.Crash(n.GetClosest(simtest.OldVersion, keyspace.Position{0b10})[:6]...)
	first := n.RunSurvey()[0]
	if cell := first.Cells[0]; cell.Replicas != survey.Failing || cell.Coverage != survey.Failing || countCoverage(first, survey.Healthy) < survey.CellCount-4 {
		t.Errorf("after the loss of 6 replicas of the first range, the survey is %+v", first)
	}
}

func TestMonitoringShowsThatSuspectsPreventWrites(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0)
	simtest.Crash(n.GetServers()[:6]...)
	n.Run(3 * n.Config.MembershipLease)
	if cell := n.RunSurvey()[0].Cells[0]; cell.ReplicaCount != 14 || cell.Replicas != survey.Failing {
		t.Errorf("the first cell is %+v, expected 14 replicas that cannot confirm writes", cell)
	}
	leader := n.Coordinators[slices.IndexFunc(n.Coordinators, isLeader)]
	if count := leader.Coordinator.GetStatus().SpareCounts[simtest.OldVersion]; count != -1 {
		t.Errorf("14 running servers of 15 that are needed count as %d spare ones", count)
	}
}

func TestSurveyCountsNoHeldKeyAsAffectedWhileFiltersProveAbsence(t *testing.T) {
	n := simtest.NewNetwork(t, 30, 0)
	simtest.Crash(n.GetServers()[:8]...)
	n.Run(5 * n.Config.MembershipLease)
	n.ExpectOutcome(n.OldClient, n.NewContents(1)[0], lookup.NotFound)
	space := n.RunSurvey()[0]
	if absence, _ := space.GetFailingShares(); absence != 0 || space.Cells[0].AuthoritativeCount != 0 {
		t.Errorf("the failing share is %v and the first cell %+v, expected 0 although no replica has authority", absence, space.Cells[0])
	}
}

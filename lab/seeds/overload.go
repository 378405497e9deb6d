package seeds

import (
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/scenario"
)

const (
	// coresPerPeer is so few that an overload is cheap to simulate. Upkeep takes about a fifth of it.
	coresPerPeer = 0.04
	// lookupCapacity is about the lookups per second that coresPerPeer serves.
	lookupCapacity = 10
	// recoveredSeconds at the end must have only definite lookups.
	recoveredSeconds = 6
	// bulkCallSize is the ids in one announce of the bulk group.
	bulkCallSize = 100
)

// drawOverload gives a quarter of the runs slow machines, and a burst of lookups
// beyond their capacity. Some also get narrow links, or a bulk announce.
func (g *generator) drawOverload() {
	if !g.drawChance(0.25) {
		return
	}
	s := g.scenario
	s.Machines = &scenario.Machines{PeerCount: drawOption(g, 1, 4, 10)}
	peersPerMachine := float64(s.GetPeerCount()) / float64(s.GetMachineCount())
	s.Machines.Speed, s.Machines.BytesPerSecond = coresPerPeer*peersPerMachine, drawOption(g, 0, 0, 100e3)*peersPerMachine
	start := g.drawRange(firstFaultSeconds, g.faultSeconds-8)
	s.Lookups = append(s.Lookups, scenario.LookupLoad{
		Rate: g.drawRange(1.5, 5) * lookupCapacity * float64(max(s.Cohorts[0].Count, keyspace.ReplicaCount)),
		From: newDuration(start), Until: newDuration(start + g.drawRange(2, 6)),
		Cohort: drawOption(g, "", clientCohort), AbsentShare: 0.7, Timeout: newDuration(4),
	})
	if g.drawChance(0.5) {
		s.Records = append(s.Records, scenario.RecordGroup{Name: bulkGroup, Count: 300, At: newDuration(start), ProviderCount: 3, BatchSize: bulkCallSize, IsBackground: true})
	}
	for _, metric := range []scenario.Metric{scenario.MetricFound, scenario.MetricNotFound} {
		s.Targets = append(s.Targets, scenario.Target{Metric: metric, MinShare: 1, From: new(s.Duration - newDuration(recoveredSeconds))})
	}
}

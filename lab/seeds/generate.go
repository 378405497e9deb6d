// Package seeds generates small random fault schedules and runs them in the
// simulator. A seed alone determines its scenario and its whole run.
package seeds

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/scenario"
)

// The names in a generated scenario.
const (
	serverCohort  = "servers"
	clientCohort  = "clients"
	earlyGroup    = "early"
	bulkGroup     = "bulk"
	plantedPrefix = "planted"
)

// calmSeconds at the end have no fault, so that the checker can tell a lost
// record from one that is cut off.
const calmSeconds = 16

// maxRequestsPerSecond bounds one provider. It is half of the requests that one call
// of the bulk group would need in one keyspace without batches.
const maxRequestsPerSecond = bulkCallSize * keyspace.ReplicaCount / 2

// generator draws one scenario.
type generator struct {
	*rand.Rand
	scenario *scenario.Scenario
	// faultSeconds is the time by which every fault has ended.
	faultSeconds float64
	// hasLostCoordinatorDisk keeps such losses to a minority, which Raft needs.
	hasLostCoordinatorDisk bool
}

// Generate returns the scenario of seed.
func Generate(seed uint64) *scenario.Scenario {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0x7365656473))}
	g.faultSeconds = math.Round(g.drawRange(22, 55))
	g.scenario = &scenario.Scenario{
		Name: fmt.Sprintf("seed-%d", seed), Seed: seed, Duration: newDuration(g.faultSeconds + calmSeconds),
		JoinDuration: g.drawDuration(0, 2), CoordinatorCount: drawOption(g, 1, 3, 3, 3, 3, 3, 3, 5),
		Checks: scenario.Checks{Pacing: history.PacingLimits{RequestsPerSecond: maxRequestsPerSecond}},
	}
	g.drawParameters()
	g.drawNetwork()
	g.drawCohorts()
	g.drawLoad()
	g.drawTimeline()
	// In half of the seeds, an operator resumes v1 writes after the first step back from new-only.
	if seed/4%2 == 1 {
		g.addEvent(scenario.Event{Action: scenario.ActionResumeV1Writes})
	}
	g.drawCut()
	g.drawOverload()
	// A third of the seeds have none, among them those that tests of earlier bugs name.
	if seed%3 != 2 {
		g.drawWithdrawals()
	}
	if hasSteps(seed) {
		g.drawProviderSteps()
	} else {
		g.scenario.PowerLossShare = new(0.0) // only their power_loss events are power losses
	}
	slices.SortStableFunc(g.scenario.Timeline, func(a, b scenario.Event) int { return int(a.At - b.At) })
	return g.scenario
}

func newDuration(seconds float64) scenario.Duration {
	return scenario.Duration(time.Duration(seconds*1000) * time.Millisecond)
}

func (g *generator) drawRange(low, high float64) float64 {
	return math.Floor((low+g.Float64()*(high-low))*1000) / 1000
}

func (g *generator) drawDuration(lowSeconds, highSeconds float64) scenario.Duration {
	return newDuration(g.drawRange(lowSeconds, highSeconds))
}

func (g *generator) drawCount(low, high int) int { return low + g.IntN(high-low+1) }

func (g *generator) drawChance(probability float64) bool { return g.Float64() < probability }

func drawOption[T any](g *generator, options ...T) T { return options[g.IntN(len(options))] }

// drawParameters keeps the horizon short in most runs, so that completeness marks are reached.
func (g *generator) drawParameters() {
	p := scenario.Parameters{}
	p.Set("record_lifetime", newDuration(drawOption(g, 10.0, 14, 18, 30, 300)))
	p.Set("write_grace", newDuration(drawOption(g, 2.0, 5, 10, 20)))
	p.Set("clock_tolerance", newDuration(drawOption(g, 0.5, 1, 2)))
	p.Set("repair_interval", newDuration(drawOption(g, 10.0, 20, 30)))
	p.Set("probe_interval", newDuration(drawOption(g, 1.0, 2, 2)))
	p.Set("dwell", newDuration(drawOption(g, 1.0, 3, 6)))
	p.Set("await_complete", g.drawChance(0.25))
	p.Set("fault_count", drawOption(g, 5, 5, 5, 2))
	if g.scenario.Seed%4 == 3 {
		p.Set("shard_threshold", 0)
	}
	g.scenario.Parameters = p
}

func (g *generator) drawNetwork() {
	near, far := g.drawRange(1, 20), drawOption(g, 5.0, 40, 150)
	g.scenario.Network = scenario.Network{
		Regions: []scenario.Region{
			{Name: "a", Weight: g.drawRange(1, 3), RTTMilliseconds: []float64{near, far, far}},
			{Name: "b", Weight: g.drawRange(1, 3), RTTMilliseconds: []float64{far, near, far}},
			{Name: "c", Weight: 1, RTTMilliseconds: []float64{far, far, near}},
		},
		Jitter: newDuration(drawOption(g, 0, 0.002, 0.02)), Loss: drawOption(g, 0, 0, 0.01, 0.05),
	}
}

// drawCurve returns upgraded shares that stay, cross both gates, or go back and forth.
func (g *generator) drawCurve() scenario.Curve {
	shares := drawOption(g,
		[]float64{0}, []float64{0.1, 0.5}, []float64{0.8}, []float64{1}, []float64{0.3, 0.8}, []float64{0.3, 1}, []float64{0.8, 1},
		[]float64{1, 0.8}, []float64{1, 0.4}, []float64{0.8, 0.3}, []float64{0.8, 1, 0.8}, []float64{1, 0.5, 1}, []float64{1, 0}, []float64{0.5, 1, 0.8, 1},
	)
	curve := scenario.Curve{{Share: shares[0]}}
	stage := g.faultSeconds / float64(len(shares))
	for i := 1; i < len(shares); i++ {
		start := stage * (float64(i) + g.drawRange(-0.4, 0.4))
		curve = append(curve,
			scenario.Point{At: newDuration(start), Share: shares[i-1]},
			scenario.Point{At: newDuration(start + stage*g.drawRange(0, 0.19)), Share: shares[i]})
	}
	return curve
}

func (g *generator) drawChurn(maxRatePerHour float64) *scenario.Churn {
	if g.drawChance(0.5) {
		return nil
	}
	return &scenario.Churn{
		RatePerHour: g.drawRange(maxRatePerHour/5, maxRatePerHour), SessionShape: drawOption(g, 0, 1.5), GracefulShare: g.drawRange(0, 1),
		Downtime: g.drawDuration(0.1, 8), NewAddressShare: g.drawRange(0, 0.5),
		ReturnWeights: map[scenario.ReturnMode]float64{scenario.ReturnKept: 2, scenario.ReturnWiped: 1, scenario.ReturnStale: 1, scenario.ReturnNewID: 2},
	}
}

func (g *generator) drawCohorts() {
	s, curve := g.scenario, g.drawCurve()
	// Below 20 servers one replica set is everyone; from about 45 the membership has several regions.
	serverCount := drawOption(g,
		g.drawCount(9, 14), g.drawCount(9, 14), g.drawCount(12, 20), g.drawCount(12, 20), g.drawCount(21, 26), g.drawCount(21, 26), g.drawCount(24, 32), g.drawCount(32, 56),
	)
	servers := scenario.Cohort{Name: serverCohort, Role: config.RoleServer, Count: serverCount, Upgraded: curve, Churn: g.drawChurn(15)}
	clients := scenario.Cohort{Name: clientCohort, Role: config.RoleClient, Count: g.drawCount(3, 6), Upgraded: curve, Churn: g.drawChurn(60)}
	clients.Link.IsOutboundOnly = g.drawChance(0.5)
	if servers.Churn != nil && g.drawChance(0.5) {
		s.Parameters.Set("churn_rate", servers.Churn.RatePerHour)
	}
	if g.drawChance(0.1) {
		servers.IDPrefix = drawOption(g, "0", "101")
	}
	s.Cohorts = []scenario.Cohort{servers, clients}
	if curve[0].Share == 1 || g.drawChance(0.3) {
		// Below both gates' margins, old peers are a minority that the network refuses in new-only.
		s.Parameters.Set("prefer_new_gate", 0.6)
		s.Parameters.Set("new_only_gate", 0.75)
		s.Cohorts[1].Count = g.drawCount(5, 7)
		s.Cohorts = append(s.Cohorts, scenario.Cohort{Name: "old-clients", Role: config.RoleClient, Count: 1})
	}
	parameters, _ := s.GetParameters() // the tests validate generated scenarios
	if g.drawChance(0.5) {
		for i := range s.Cohorts {
			s.Cohorts[i].MaxClockOffset, s.Cohorts[i].MaxClockDrift = scenario.Duration(parameters.ClockTolerance*2/5), 0.02
		}
	}
	if curve[0].Share == 1 && serverCount >= parameters.GetQuorums().GetMinMemberCount() && g.drawChance(0.5) {
		s.StartPhase = history.PreferNew
	}
}

func (g *generator) drawLoad() {
	s := g.scenario
	addGroup := func(group scenario.RecordGroup) {
		group.TrackedCount = group.Count
		s.Records = append(s.Records, group)
	}
	addGroup(scenario.RecordGroup{
		Name: earlyGroup, Count: 6, Over: newDuration(2), ProviderCount: 3, BatchSize: 3,
		ProvidersPerCID: []scenario.WeightedCount{{Count: 1, Weight: 4}, {Count: 2, Weight: 1}},
	})
	addGroup(scenario.RecordGroup{Name: "steady", Count: 14, Over: s.Duration - newDuration(5), ProviderCount: 5, RaceShare: 0.7})
	addGroup(scenario.RecordGroup{Name: "orphaned", Count: 6, Over: newDuration(g.faultSeconds), Cohort: clientCohort, ProviderCount: 3, BatchSize: 6, Then: scenario.EndingLeave})
	addGroup(scenario.RecordGroup{Name: "withdrawn", Count: 4, Over: newDuration(g.faultSeconds), Cohort: clientCohort, BatchSize: 2, Then: scenario.EndingStop})
	s.Lookups = []scenario.LookupLoad{
		{Rate: 1.5, AbsentShare: 0.3, Timeout: newDuration(4)},
		{Rate: 1, Cohort: clientCohort, Zipf: 0.5, Timeout: newDuration(drawOption(g, 2.0, 10))},
	}
	if len(s.Cohorts) > 2 {
		s.Lookups = append(s.Lookups, scenario.LookupLoad{Rate: 0.5, Cohort: s.Cohorts[2].Name, AbsentShare: 0.2, Timeout: newDuration(4)})
	}
	if g.drawChance(0.15) {
		s.Lookups = append(s.Lookups, scenario.LookupLoad{Rate: 0.1, Cohort: clientCohort, AbsentShare: 0.2, IsCold: true})
	}
}

// drawWithdrawals adds ids that are withdrawn before and during the faults.
func (g *generator) drawWithdrawals() {
	for _, group := range []scenario.RecordGroup{
		{Name: "hidden-early", Count: 3, Over: newDuration(2), Then: scenario.EndingWithdraw},
		{Name: "hidden", Count: 4, Over: newDuration(g.faultSeconds), Then: scenario.EndingWithdraw, ProvidersPerCID: []scenario.WeightedCount{{Count: 1, Weight: 3}, {Count: 2, Weight: 1}}},
		{Name: "provided-again", Count: 3, Over: newDuration(g.faultSeconds), Then: scenario.EndingProvideAgain},
	} {
		group.ProviderCount, group.BatchSize, group.TrackedCount = 3, g.drawCount(1, 2), group.Count
		g.scenario.Records = append(g.scenario.Records, group)
	}
}

package seeds

import (
	"fmt"
	"slices"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/lab/scenario"
)

// FirstStepSeed is the first seed whose providers have steps.
const FirstStepSeed = 4_360_000

const (
	// stepCalmSeconds more without faults let repair deliver every withdrawal, after which no stream may have its record.
	stepCalmSeconds = 24
	// writerQuota is above what any provider announces outside the groups "refused" and "bulk".
	writerQuota = 60
	// stepTimeoutSeconds ends an announce of a provider that is cut off, so that its next step runs.
	stepTimeoutSeconds = 3
)

// hasSteps is true for seeds that end in 0 to 5. The others keep the scenarios under which the journal names them.
func hasSteps(seed uint64) bool { return seed >= FirstStepSeed && seed%10 <= 5 }

// drawProviderSteps combines withdrawals with further announces, restarts, restores, changes of
// the software, quotas and other providers. It must follow every other draw.
func (g *generator) drawProviderSteps() {
	s := g.scenario
	s.Duration += newDuration(stepCalmSeconds)
	if g.drawChance(0.6) { // a withdrawn record that has expired shows nothing
		s.Parameters.Set("record_lifetime", newDuration(drawOption(g, 60.0, 100)))
		s.Parameters.Set("repair_interval", newDuration(10))
	}
	for range g.drawCount(2, 4) {
		g.addStepGroup("steps", scenario.RecordGroup{
			Count: g.drawCount(1, 3), At: g.drawDuration(0, g.faultSeconds*0.6), Cohort: clientCohort, ProviderCount: 2, BatchSize: 3,
			ProvidersPerCID: []scenario.WeightedCount{{Count: 1, Weight: 2}, {Count: 2, Weight: 1}}, Steps: g.drawSteps(),
		})
	}
	if g.drawChance(0.4) {
		g.addSharedID()
	}
	if g.drawChance(0.4) && s.FindGroup(bulkGroup) < 0 {
		g.addRefusedIDs()
	}
}

// addStepGroup names and adds group, with lookups of its ids until the end.
func (g *generator) addStepGroup(prefix string, group scenario.RecordGroup) (name string) {
	s := g.scenario
	group.Name, group.TrackedCount, group.Timeout = fmt.Sprintf("%s-%d", prefix, len(s.Records)), group.Count, newDuration(stepTimeoutSeconds)
	s.Records = append(s.Records, group)
	s.Lookups = append(s.Lookups, scenario.LookupLoad{Rate: 0.7, Group: group.Name, From: group.At, Timeout: newDuration(4)})
	return group.Name
}

// drawStepDelay lets a step race the writes of the previous one, or follow them.
func (g *generator) drawStepDelay() scenario.Duration {
	return drawOption(g, 0, 0, g.drawDuration(0, 0.3), g.drawDuration(0, 3))
}

// drawSteps alternates withdrawals and announces, with changes of the provider between them. Most sequences end with a withdrawal.
func (g *generator) drawSteps() (steps []scenario.Step) {
	addStep := func(step scenario.Step) {
		step.After = g.drawStepDelay()
		steps = append(steps, step)
	}
	hasSnapshot := false
	addChange := func() {
		step := scenario.Step{Action: drawOption(g, scenario.ActionCrash, scenario.ActionCrash, scenario.ActionSnapshot, scenario.ActionPartition, scenario.ActionUpgrade, scenario.ActionDowngrade)}
		switch {
		case step.Action == scenario.ActionSnapshot:
			hasSnapshot = true
		case hasSnapshot && g.drawChance(0.6):
			step = scenario.Step{Action: scenario.ActionCrash, Duration: g.drawDuration(0, 1), Return: scenario.ReturnStale}
		case step.Action == scenario.ActionCrash:
			step.Duration, step.Return = drawOption(g, g.drawDuration(0, 1), g.drawDuration(1, 10)), drawOption(g, scenario.ReturnKept, scenario.ReturnKept, scenario.ReturnWiped)
		case step.Action == scenario.ActionPartition:
			step.Duration = g.drawDuration(0.5, 4)
		}
		addStep(step)
	}
	for index := range drawOption(g, 1, 2, 3, 3, 3, 5, 5) {
		if g.drawChance(0.5) {
			addChange()
		}
		if index%2 == 1 { // with the short timeout, the call returns before any entry is sent
			addStep(scenario.Step{Action: scenario.ActionProvide, Timeout: drawOption(g, 0, newDuration(0.001))})
		} else {
			addStep(scenario.Step{Action: drawOption(g, scenario.ActionWithdraw, scenario.ActionWithdrawAtExpiry)})
		}
	}
	if last := &steps[len(steps)-1]; last.Action == scenario.ActionWithdrawAtExpiry && g.drawChance(0.8) {
		last.Action = scenario.ActionWithdraw
	}
	if g.drawChance(0.4) {
		addChange()
	}
	return steps
}

// addSharedID has one id withdrawn more often than a page has withdrawals, while some replicas miss the first ones.
func (g *generator) addSharedID() {
	s := g.scenario
	providerCount := min(g.drawCount(4, 24), s.GetPeerCount())
	cycleCount := record.MaxPageWithdrawalCount/providerCount + g.drawCount(1, 2)
	outage := scenario.Event{Action: drawOption(g, scenario.ActionPartition, scenario.ActionFullDisk, scenario.ActionMute), Duration: g.drawDuration(1, 4)}
	start := g.drawDuration(0, g.faultSeconds-14)
	steps := slices.Repeat([]scenario.Step{{After: g.drawDuration(0, 0.5), Action: scenario.ActionProvide}, {Action: scenario.ActionWithdraw}}, cycleCount)[1:]
	steps[0].After = newDuration(3)
	name := g.addStepGroup("shared", scenario.RecordGroup{
		Count: 1, At: start, Over: g.drawDuration(0, 3), ProviderCount: providerCount,
		ProvidersPerCID: []scenario.WeightedCount{{Count: providerCount, Weight: 1}}, Steps: steps,
	})
	s.Lookups[len(s.Lookups)-1].Rate = 2
	outage.At, outage.Select = start+newDuration(3), scenario.Selection{{ClosestTo: name, Count: g.drawCount(1, 2)}}
	if outage.Action == scenario.ActionPartition {
		outage.Sides, outage.Select = []scenario.Selection{outage.Select}, nil
	}
	g.addEvent(outage)
}

// addRefusedIDs has a provider of its own announce more ids than its quota allows, and withdraw them.
func (g *generator) addRefusedIDs() {
	s := g.scenario
	cohort := s.Cohorts[1]
	cohort.Name, cohort.Count = "large-provider", 1
	s.Cohorts[0].MaxEntriesPerWriter = writerQuota
	s.Cohorts = append(s.Cohorts, cohort)
	if g.drawChance(0.5) { // the withdrawals must then end within the run
		s.Parameters.Set("record_lifetime", newDuration(drawOption(g, 10.0, 14)))
	}
	// Repair spreads an id that any server has accepted, so only the later announces are refused everywhere.
	count := int(g.drawRange(1.5, 2.5) * writerQuota * float64(max(s.Cohorts[0].Count, keyspace.ReplicaCount)) / keyspace.ReplicaCount)
	g.addStepGroup("refused", scenario.RecordGroup{
		Count: count, At: g.drawDuration(0, g.faultSeconds/2), Over: g.drawDuration(0, 3), Cohort: cohort.Name, BatchSize: count/g.drawCount(1, 5) + 1,
		Steps: []scenario.Step{{After: g.drawDuration(0, 4), Action: scenario.ActionWithdraw}},
	})
}

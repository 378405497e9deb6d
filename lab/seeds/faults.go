package seeds

import (
	"fmt"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/lab/faulty"
	"github.com/wayfern/wayfern/lab/scenario"
)

const (
	// firstFaultSeconds lets the early records be stored first.
	firstFaultSeconds = 4
	// minSnapshotAgeSeconds is two renewals: a disk restored to a later time
	// has the write counter that its server last reported.
	minSnapshotAgeSeconds = 2
	// falseLeasePeriod gives the share of the seeds in which servers claim a lease during each partition.
	falseLeasePeriod = 3
)

// drawTimeline draws faults that overlap freely.
func (g *generator) drawTimeline() {
	for range g.drawCount(2, 7) {
		start := g.drawRange(firstFaultSeconds, g.faultSeconds-3)
		// Around one lease, around the write grace, or beyond both.
		length := drawOption(g, g.drawRange(0.2, 3), g.drawRange(2.5, 5), g.drawRange(5, 15), g.drawRange(15, 40))
		event := scenario.Event{At: newDuration(start), Duration: newDuration(min(length, g.faultSeconds-start-2))}
		drawOption(g,
			g.addPartition, g.addPartition, g.addPartition, g.addRestart, g.addRestart, g.addCoordinatorFault, g.addCoordinatorFault,
			g.addCondition, g.addCondition, g.addMassChange, g.addCommand, g.addPlantedRecord,
		)(event)
	}
}

// drawCut cuts links in a third of the runs, in most of them until the end. A cut
// between the few machines of such a network would be a partition.
func (g *generator) drawCut() {
	if !g.drawChance(1.0 / 3) {
		return
	}
	start := g.drawRange(0.1, g.faultSeconds/2)
	g.addEvent(scenario.Event{
		At: newDuration(start), Action: scenario.ActionCutLinks, Duration: drawOption(g, 0, 0, g.drawDuration(1, g.faultSeconds-start)),
		Share: drawOption(g, 0.05, 0.15), IsOneWay: g.drawChance(0.3),
	})
}

func (g *generator) addEvent(event scenario.Event) {
	g.scenario.Timeline = append(g.scenario.Timeline, event)
}

// drawServers selects up to about maxShare of the servers, or a part of one replica set.
func (g *generator) drawServers(maxShare float64) scenario.Selector {
	maxCount := int(maxShare * keyspace.ReplicaCount)
	return drawOption(g,
		scenario.Selector{Role: config.RoleServer, Share: g.drawRange(0.05, maxShare)},
		scenario.Selector{Role: config.RoleServer, Share: g.drawRange(0.05, maxShare)},
		scenario.Selector{Role: config.RoleServer, Version: keyspace.Version(g.drawCount(1, 2)), Share: g.drawRange(0.05, maxShare)},
		scenario.Selector{ClosestTo: earlyGroup, Keyspace: keyspace.Version(g.IntN(3)), Count: g.drawCount(1, maxCount)},
		scenario.Selector{ClosestTo: earlyGroup, Count: min(drawOption(g, 3, 5, 6, 14, 15, 18, 20), maxCount)},
	)
}

func (g *generator) drawCoordinators(maxCount int) scenario.Selector {
	if g.drawChance(0.4) {
		return scenario.Selector{Role: config.RoleCoordinator, IsLeader: true}
	}
	return scenario.Selector{Role: config.RoleCoordinator, Count: g.drawCount(1, maxCount)}
}

func (g *generator) drawSide() scenario.Selection {
	clients := scenario.Selector{Role: config.RoleClient, Share: g.drawRange(0.2, 0.7)}
	region := drawOption(g, "a", "b", "c")
	return drawOption(g,
		scenario.Selection{g.drawServers(1), clients},
		scenario.Selection{g.drawServers(1), clients},
		scenario.Selection{g.drawServers(1), clients, g.drawCoordinators(g.scenario.CoordinatorCount)},
		scenario.Selection{g.drawServers(0.5)},
		scenario.Selection{{Region: region}, {Role: config.RoleCoordinator, Region: region}},
		scenario.Selection{{IDPrefix: drawOption(g, "0", "1", "10", "01")}},
		scenario.Selection{clients},
	)
}

func (g *generator) addPartition(event scenario.Event) {
	event.Action, event.Drop = scenario.ActionPartition, drawOption(g, "", "", "", scenario.DropOutbound, scenario.DropInbound)
	for range drawOption(g, 1, 1, 1, 2) {
		event.Sides = append(event.Sides, g.drawSide())
	}
	if interval := g.drawDuration(0.3, 4); g.drawChance(0.25) && interval < event.Duration {
		event.FlapInterval = interval
	}
	if g.addEvent(event); g.drawChance(0.1) {
		g.addEvent(scenario.Event{At: event.At + event.Duration/2, Action: scenario.ActionDeclareCrashed})
	}
	if g.scenario.Seed%falseLeasePeriod == 0 { // a claim of a lease is false only beyond a split
		servers := scenario.Selection{{Role: config.RoleServer, Share: 0.3}}
		g.addEvent(scenario.Event{At: event.At, Duration: event.Duration, Action: scenario.ActionBadReplies, Behavior: faulty.FalseLease, Select: servers})
	}
}

func (g *generator) drawReturn(event *scenario.Event, modes ...scenario.ReturnMode) {
	if event.Return = drawOption(g, modes...); event.Return == scenario.ReturnStale {
		event.SnapshotAge = g.drawDuration(minSnapshotAgeSeconds, min(event.At.Get().Seconds(), 20))
	}
}

func (g *generator) addRestart(event scenario.Event) {
	event.Action = drawOption(g, scenario.ActionCrash, scenario.ActionCrash, scenario.ActionPowerLoss, scenario.ActionStop)
	event.Over, event.HasNewAddress = drawOption(g, 0, g.drawDuration(0, 2)), g.drawChance(0.2)
	g.drawReturn(&event, scenario.ReturnKept, scenario.ReturnKept, scenario.ReturnWiped, scenario.ReturnStale, scenario.ReturnNewID)
	event.Select = scenario.Selection{g.drawServers(drawOption(g, 0.3, 0.7, 1))}
	switch {
	case g.drawChance(0.1): // a blackout
		event.Select = scenario.Selection{{}, {Role: config.RoleCoordinator}}
		event.Action, event.Return, event.SnapshotAge, event.HasNewAddress = scenario.ActionPowerLoss, "", 0, false
	case g.drawChance(0.15): // a loss for good
		event = scenario.Event{At: event.At, Action: event.Action, Over: event.Over, Select: scenario.Selection{g.drawServers(0.35)}}
	case g.drawChance(0.2):
		event.Select = append(event.Select, scenario.Selector{Role: config.RoleClient, Share: 0.5})
	}
	g.addEvent(event)
}

func (g *generator) addCoordinatorFault(event scenario.Event) {
	count := g.scenario.CoordinatorCount
	event.Select = scenario.Selection{g.drawCoordinators(count)}
	switch event.Action = drawOption(g, scenario.ActionCrash, scenario.ActionCrash, scenario.ActionPause, scenario.ActionPartition, scenario.ActionClockSkew); event.Action {
	case scenario.ActionPartition:
		event.Sides, event.Select, event.Drop = []scenario.Selection{event.Select}, nil, drawOption(g, "", scenario.DropOutbound, scenario.DropInbound)
	case scenario.ActionClockSkew:
		event.Offset = g.drawOffset()
	case scenario.ActionCrash:
		if count > 1 && !g.hasLostCoordinatorDisk && g.drawChance(0.5) {
			g.hasLostCoordinatorDisk, event.Select = true, scenario.Selection{g.drawCoordinators(count / 2)}
			g.drawReturn(&event, scenario.ReturnWiped, scenario.ReturnStale)
		}
	}
	g.addEvent(event)
}

func (g *generator) drawOffset() scenario.Duration {
	return newDuration(drawOption(g, -1.0, 1) * drawOption(g, 3.0, 10, 60, 3600))
}

func (g *generator) addCondition(event scenario.Event) {
	event.Select = scenario.Selection{g.drawServers(0.7)}
	switch event.Action = drawOption(g,
		scenario.ActionPause, scenario.ActionPause, scenario.ActionMute, scenario.ActionPingOnly, scenario.ActionBadReplies,
		scenario.ActionFullDisk, scenario.ActionClockSkew, scenario.ActionSlowLink,
	); event.Action {
	case scenario.ActionPause:
		event.Select = scenario.Selection{g.drawServers(1), {Role: config.RoleClient, Count: 1}}
	case scenario.ActionBadReplies:
		if g.drawChance(0.2) { // the census tolerates one false reporter
			event.Behavior, event.Select = drawOption(g, faulty.FalseCensus, faulty.FalseOldCensus), scenario.Selection{{Role: config.RoleServer, Count: 1}}
		}
	case scenario.ActionClockSkew:
		event.Offset, event.Select = g.drawOffset(), scenario.Selection{{Role: drawOption(g, config.RoleServer, config.RoleClient), Count: g.drawCount(1, 2)}}
	case scenario.ActionSlowLink:
		event.Link = &scenario.Link{Delay: g.drawDuration(0, 0.8), Loss: g.drawRange(0, 0.4)}
	}
	g.addEvent(event)
}

func (g *generator) addMassChange(event scenario.Event) {
	event = scenario.Event{At: event.At, Action: drawOption(g, scenario.ActionJoin, scenario.ActionJoin, scenario.ActionUpgrade, scenario.ActionDowngrade), Over: g.drawDuration(0, 2)}
	if event.Action == scenario.ActionJoin {
		event.Cohort, event.Count = serverCohort, g.drawCount(3, drawOption(g, 8, 8, 24))
	} else {
		event.Select = scenario.Selection{{Share: g.drawRange(0.1, 1)}}
	}
	g.addEvent(event)
}

func (g *generator) addCommand(event scenario.Event) {
	g.addEvent(scenario.Event{At: event.At, Action: drawOption(g, scenario.ActionStepBack, scenario.ActionStepBack, scenario.ActionHold)})
	if g.drawChance(0.7) {
		g.addEvent(scenario.Event{At: event.At + event.Duration, Action: scenario.ActionResume})
	}
}

// addPlantedRecord plants a record on 3 holders, and takes 2 or all of them away at once.
func (g *generator) addPlantedRecord(event scenario.Event) {
	s := g.scenario
	name := fmt.Sprintf("%s-%d", plantedPrefix, len(s.Records))
	s.Records = append(s.Records, scenario.RecordGroup{Name: name, Count: 1, At: event.At - newDuration(0.01), PlantedHolderCount: quorum.MinHolderCount})
	s.Lookups = append(s.Lookups, scenario.LookupLoad{Rate: 1, Group: name, From: event.At, Until: event.At + newDuration(15), Timeout: newDuration(4)})
	holders := scenario.Selection{{HoldersOf: name, Count: drawOption(g, 2, 2, 3)}}
	if event.Action = drawOption(g, scenario.ActionCrash, scenario.ActionPartition); event.Action == scenario.ActionCrash {
		event.Select, event.Return = holders, drawOption(g, scenario.ReturnKept, scenario.ReturnWiped)
	} else {
		event.Sides = []scenario.Selection{holders}
	}
	g.addEvent(event)
}

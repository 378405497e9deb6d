package migration

import (
	"fmt"
	"math"
	"time"

	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/roster"
	"github.com/wayfern/wayfern/internal/view"
)

func (g *governor) newStatus(s *state, input *planInput, r *reading) Status {
	phase, clients := s.getReportedPhase(input.now), r.clients.getLow()
	status := Status{
		Phase:               phase,
		IsStoppingOldWrites: input.isStopDue,
		Held:                s.isHeld,
		ServerShare:         r.servers.getShare(r.servers.upgraded),
		ClientShare:         getOptionalShare(clients),
		LookupShare:         getOptionalShare(r.clients.lookups),
		Adoption:            r.low.getAdoption(),
		StepBackAdoption:    r.high.getAdoption(),
		IsReadingValid:      r.invalidReason == "",
		ServerCount:         r.servers.total,
		UpgradedServerCount: r.servers.upgraded,
		UnknownServerCount:  r.servers.getUnknownCount(),
		ClientCount:         math.Round(clients.getTotal()),
		Conversion:          getPassStatus(g.conversion),
		FillCheck:           getPassStatus(g.fillCheck),
		WaivedProviders:     append([]identity.PeerID{}, s.waivedProviders...),
		OldWrites:           g.describeOldWrites(s, input, r.servers),
		WaitingFor:          g.describeWait(s, input, r),
		Thresholds:          map[Phase]float64{PreferNew: g.parameters.PreferNewGate, NewOnly: g.parameters.NewOnlyGate},
		Timeline:            s.timeline.describePoints(input.now),
	}
	if input.isStopDue {
		status.PendingPhase = new(NewOnly)
	} else if s.target != phase || input.isOldStopped() && s.installed.required.Contains(oldVersion) || input.phase != phase || s.installed.phase != phase {
		status.PendingPhase = &s.target
	}
	if next := phase + 1; phase < NewOnly {
		status.NextGate = &GateStatus{next, getThreshold(g.parameters, next), s.getGate(next).above.duration.Seconds(), g.getForwardDwell().Seconds()}
	}
	if phase > ServeBoth {
		status.StepBackGate = &GateStatus{phase - 1, getThreshold(g.parameters, phase), s.getGate(phase).below.duration.Seconds(), g.parameters.Dwell.Seconds()}
	}
	for version := oldVersion; version <= newVersion; version++ {
		keyspace := KeyspaceStatus{
			Version:  int(version),
			Required: (s.installed.required & input.latest.Required).Contains(version),
			Complete: s.installed.complete.Contains(version),
		}
		if timer := s.planner.getTimer(version); timer.isRunning && !keyspace.Complete && input.getRequired(input.phase).Contains(version) {
			keyspace.CompleteInSeconds = new(timer.deadline.Since(input.now).Seconds())
		}
		status.Keyspaces = append(status.Keyspaces, keyspace)
	}
	return status
}

// extendStreaks adds the time since the last reading, so that a description counts
// down between readings. The state must not be saved afterwards.
func (g *governor) extendStreaks(s *state, now view.Epoch) {
	if !s.isReadingValid {
		return
	}
	elapsed := min(now.Since(s.validEpoch), g.parameters.ReadingInterval)
	s.validDuration += elapsed
	for i := range s.gates {
		for _, running := range []*streak{&s.gates[i].above, &s.gates[i].below} {
			if running.count > 0 {
				running.duration += elapsed
			}
		}
	}
}

func getOptionalShare(t tally) *float64 {
	if t.getTotal() == 0 {
		return nil
	}
	return new(t.getShare())
}

// describeWait names the first condition that keeps the network in its phase.
func (g *governor) describeWait(s *state, input *planInput, r *reading) string {
	phase := s.installed.phase
	switch {
	case input.isInstalled && s.isAwaitingEnforcement(input):
		return g.describeEnforcementWait()
	case s.target != phase || input.phase != phase || s.installed.required != input.latest.Required:
		return fmt.Sprintf("every server to learn the policy of %s, which takes up to %s",
			s.target, formatDuration(g.parameters.GetLeaseBound()))
	case input.isStopDue && input.isOldStopped() && g.isAwaitingComplete(s):
		return g.describeMarkWait(s, input)
	case (input.isStopDue || s.getReportedPhase(input.now) != phase) && input.isOldStopped() && s.planner.noticeTimer.isRunning:
		return "every provider to learn that v1 writes have stopped, in " + formatDuration(s.planner.noticeTimer.deadline.Since(input.now))
	case input.isStopDue && input.canConfirmNew:
		return "every server to learn the policy that stops v1 writes, which takes up to " + formatDuration(2*g.parameters.GetLeaseBound())
	case input.isOldStopped() && !input.canConfirmNew:
		return fmt.Sprintf("v2 to reach %d servers, or an operator to step back to %s and run `%s`: until then no write is confirmed",
			g.parameters.GetQuorums().GetMinMemberCount(), ServeBoth, ResumeCommand)
	case s.isHeld && phase > ServeBoth && !input.canConfirmNew:
		return fmt.Sprintf("an operator to run `wayfern migration step-back` or `resume`: the phase is held, "+
			"and no write is confirmed while v2 has fewer than %d servers", g.parameters.GetQuorums().GetMinMemberCount())
	case s.isHeld && phase > ServeBoth && !meetsThreshold(r.high.getAdoption(), getThreshold(g.parameters, phase)):
		return "an operator to run `wayfern migration resume`: the phase is held, although adoption is below its step-back gate"
	case s.isHeld:
		return "an operator to run `wayfern migration resume`: the phase is held"
	case r.invalidReason != "":
		return "a valid reading: " + r.invalidReason
	case phase > ServeBoth && s.getGate(phase).below.count+s.getGate(phase).farBelowCount > 0:
		return g.describeStepBackWait(s, input)
	case s.getReportedPhase(input.now) != phase:
		return fmt.Sprintf("v2 to have %d servers, so that v1 writes can stop", g.parameters.GetQuorums().GetMinMemberCount())
	case phase == NewOnly:
		return fmt.Sprintf("nothing: %s is the last phase", phase)
	}
	return g.describeForwardWait(s, input, r)
}

func (g *governor) describeEnforcementWait() string {
	return "servers that may be cut off to learn the latest policy, or to stop acknowledging writes, which takes up to " +
		formatDuration(roster.GetGraceBound(g.parameters))
}

func (g *governor) describeStepBackWait(s *state, input *planInput) string {
	phase := s.installed.phase
	gate := s.getGate(phase)
	timeLeft := g.parameters.Dwell - gate.below.duration
	if gate.farBelowCount > 0 {
		timeLeft = min(timeLeft, time.Duration(fastStepBackCount-gate.farBelowCount)*g.parameters.ReadingInterval-input.now.Since(s.readingEpoch))
	}
	recovery := "adoption to return to " + formatShare(getThreshold(g.parameters, phase))
	if !input.canConfirmNew {
		recovery = fmt.Sprintf("v2 to return to %d servers", g.parameters.GetQuorums().GetMinMemberCount())
	}
	return fmt.Sprintf("%s; otherwise the network steps back to %s in %s",
		recovery, phase-1, formatDuration(max(timeLeft, g.getMinPhaseTimeLeft(s, input))))
}

func (g *governor) describeForwardWait(s *state, input *planInput, r *reading) string {
	next := s.installed.phase + 1
	threshold, minCount := getThreshold(g.parameters, next), g.parameters.GetQuorums().GetMinMemberCount()
	goal := formatShare(threshold)
	serverShare, clientShare := r.servers.getShare(r.servers.upgraded), r.clients.getLow().getShare()
	mayServersSuffice := meetsThreshold(r.servers.getShare(r.servers.getMaxNewCount()), threshold)
	switch {
	case mayServersSuffice && !meetsThreshold(clientShare, threshold) && clientShare < serverShare:
		return fmt.Sprintf("more clients to upgrade: %s have, and %s needs %s", formatShare(clientShare), next, goal)
	case mayServersSuffice && !meetsThreshold(serverShare, threshold):
		return fmt.Sprintf("%d suspected, silent or joining servers to report: %s of servers are known to be upgraded, and %s needs %s",
			r.servers.getUnknownCount()+r.servers.joining, formatShare(serverShare), next, goal)
	case !meetsThreshold(serverShare, threshold) && clientShare < serverShare:
		return fmt.Sprintf("more servers to upgrade, and more clients: %s and %s have, and %s needs %s of each", formatShare(serverShare), formatShare(clientShare), next, goal)
	case !meetsThreshold(serverShare, threshold):
		return fmt.Sprintf("more servers to upgrade: %s have, and %s needs %s", formatShare(serverShare), next, goal)
	case !meetsThreshold(r.low.getAdoption(), threshold):
		retention := census.GetRetention(g.parameters)
		if !meetsThreshold(r.low.client, threshold) {
			retention = census.GetForwardRetention(g.parameters)
		}
		return fmt.Sprintf("old peers that stopped reporting to return, or to stay offline for %s: they may be cut off by a split", formatDuration(retention))
	case r.servers.upgraded < minCount:
		return fmt.Sprintf("more servers in v2: it has %d, and needs %d to confirm a write", r.servers.upgraded, minCount)
	case r.servers.upgraded < r.servers.getMinUpgradedCount(g.parameters, next):
		return fmt.Sprintf("more servers in v2, or `wayfern membership declare-crashed`: it has %d, and needs %d to confirm a write beside %d suspects",
			r.servers.upgraded, r.servers.getMinUpgradedCount(g.parameters, next), r.servers.newSuspects)
	case !s.getGate(next).isOpen(g.getForwardDwell()):
		return fmt.Sprintf("adoption to stay at or above %s for another %s", goal, formatDuration(g.getForwardDwell()-s.getGate(next).above.duration))
	case g.isAwaitingComplete(s):
		return g.describeMarkWait(s, input)
	case next == NewOnly && !s.canStopOldWrites(input):
		return g.describeConversionWait()
	case g.getMinPhaseTimeLeft(s, input) > 0:
		return fmt.Sprintf("%s to last one dwell time, in %s", s.installed.phase, formatDuration(g.getMinPhaseTimeLeft(s, input)))
	case g.getWarmUpTimeLeft(s) > 0:
		return "the census to count clients again after an invalid reading or the return of many servers, in " + formatDuration(g.getWarmUpTimeLeft(s))
	}
	return "the next reading, which starts the step to " + next.String()
}

func formatDuration(duration time.Duration) string { return formatSeconds(duration.Seconds()) }

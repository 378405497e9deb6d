package timetable

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/wayfern/wayfern/lab/history"
)

const (
	// waveGap is the pause in upgrades that separates two waves.
	waveGap = 20 * time.Second
	// minWaveShare of the largest wave is needed to count as one. The others are returns from churn.
	minWaveShare = 0.1
	// recoveryWindow is how long after a fault's end a failed lookup counts toward its recovery.
	recoveryWindow = 2 * time.Minute
	// minQuietTime without a failed lookup must end that window, or the peer has not recovered.
	minQuietTime = 15 * time.Second
)

// task is one peer's part of a phase.
type task struct {
	peer history.Peer
	// end is never if the history ends first.
	end history.Time
}

// phase is work that many peers start at about the same time.
type phase struct {
	name string
	// start is when the first work was offered, and offerEnd when the last was.
	start, offerEnd history.Time
	tasks           []task
}

// listPhases returns the phases of a history, ordered by their start.
func listPhases(events []history.Event, peers peerIndex) []phase {
	phases := slices.Concat(listStartPhases(peers), listBulkPhases(events), listPolicyPhases(events, peers), listRecoveryPhases(events, peers))
	phases = slices.DeleteFunc(phases, func(p phase) bool { return len(p.tasks) == 0 })
	slices.SortStableFunc(phases, func(a, b phase) int { return cmp.Compare(a.start, b.start) })
	return phases
}

// listStartPhases returns the cold start and the waves of upgrades. A peer has finished when it is ready.
func listStartPhases(peers peerIndex) []phase {
	var firstStarts, upgrades []*session
	for _, sessions := range peers {
		firstStarts = append(firstStarts, sessions[0])
		for i, s := range sessions[1:] {
			if s.Version > sessions[i].Version {
				upgrades = append(upgrades, s)
			}
		}
	}
	// The peers that replace others start once the first has stopped.
	firstStop := never
	for _, s := range firstStarts {
		firstStop = min(firstStop, s.end)
	}
	phases := []phase{newReadyPhase("cold start", slices.DeleteFunc(firstStarts, func(s *session) bool { return s.start >= firstStop }))}
	for i, wave := range splitWaves(upgrades) {
		phases = append(phases, newReadyPhase(fmt.Sprintf("upgrade wave %d", i+1), wave))
	}
	return phases
}

func splitWaves(upgrades []*session) (waves [][]*session) {
	slices.SortFunc(upgrades, func(a, b *session) int { return cmp.Compare(a.start, b.start) })
	maxSize := 0
	for i, s := range upgrades {
		if i == 0 || s.start-upgrades[i-1].start > waveGap {
			waves = append(waves, nil)
		}
		last := &waves[len(waves)-1]
		*last = append(*last, s)
		maxSize = max(maxSize, len(*last))
	}
	return slices.DeleteFunc(waves, func(wave []*session) bool { return float64(len(wave)) < minWaveShare*float64(maxSize) })
}

func newReadyPhase(name string, sessions []*session) phase {
	p := phase{name: name, start: never}
	for _, s := range sessions {
		p.start, p.offerEnd = min(p.start, s.start), max(p.offerEnd, s.start)
		p.addProgressTask(s, s.start, func(progress *history.PeerProgress) bool { return progress.State == history.StateReady })
	}
	return p
}

// addProgressTask adds a task that ends with the first progress of s, from start on, that isFinished accepts.
// A peer that was stopped before that has no task.
func (p *phase) addProgressTask(s *session, start history.Time, isFinished func(*history.PeerProgress) bool) {
	index := slices.IndexFunc(s.progress, func(event *history.Event) bool { return event.Time >= start && isFinished(event.PeerProgress) })
	if index >= 0 {
		p.tasks = append(p.tasks, task{s.Peer, s.progress[index].Time})
	} else if s.end == never {
		p.tasks = append(p.tasks, task{s.Peer, never})
	}
}

// listBulkPhases has a phase for each group of background ids. A provider has finished when its last call has returned.
func listBulkPhases(events []history.Event) (phases []phase) {
	addTask := func(group string, start, scheduled history.Time, t task) {
		name := "announce " + group
		index := slices.IndexFunc(phases, func(p phase) bool { return p.name == name })
		if index < 0 {
			index, phases = len(phases), append(phases, phase{name: name, start: never})
		}
		p := &phases[index]
		p.start, p.offerEnd, p.tasks = min(p.start, start), max(p.offerEnd, scheduled), append(p.tasks, t)
	}
	for i := range events {
		if call := events[i].BulkAnnounce; call != nil {
			addTask(call.Group, call.Start, call.Scheduled, task{call.Provider, events[i].Time})
		} else if backlog := events[i].BulkBacklog; backlog != nil {
			addTask(backlog.Group, events[i].Time, 0, task{backlog.Provider, never})
		}
	}
	return phases
}

// listPolicyPhases has a phase for each policy but the first. A peer has finished when it has the policy.
func listPolicyPhases(events []history.Event, peers peerIndex) (phases []phase) {
	for i := range events {
		issued := events[i].PolicyIssued
		if issued == nil || issued.Sequence == 0 {
			continue
		}
		start := events[i].Time - issued.ObservationDelay
		p := phase{name: fmt.Sprintf("policy %d, %s", issued.Sequence, issued.Phase), start: start, offerEnd: start}
		for _, s := range peers.listRunning(start) {
			p.addProgressTask(s, start, func(progress *history.PeerProgress) bool { return progress.PolicySequence >= issued.Sequence })
		}
		phases = append(phases, p)
	}
	return phases
}

// listRecoveryPhases has a phase for each fault, from its end. A peer has finished at the
// scheduled start of its last failed lookup within recoveryWindow, or before the next fault.
func listRecoveryPhases(events []history.Event, peers peerIndex) (phases []phase) {
	kinds := map[int]history.FaultKind{}
	for i := range events {
		if start := events[i].FaultStart; start != nil {
			kinds[start.ID] = start.Kind
		}
		end := events[i].FaultEnd
		if end == nil {
			continue
		}
		p := phase{name: fmt.Sprintf("recovery from %s %d", kinds[end.ID], end.ID), start: events[i].Time, offerEnd: events[i].Time}
		for _, s := range peers.listRunning(p.start) {
			p.tasks = append(p.tasks, task{s.Peer, p.start})
		}
		p.addFailedLookups(events[i:])
		phases = append(phases, p)
	}
	return phases
}

// addFailedLookups takes the events from the end of a fault on.
func (p *phase) addFailedLookups(events []history.Event) {
	limit := min(p.start+recoveryWindow, events[len(events)-1].Time)
	if index := slices.IndexFunc(events, func(event history.Event) bool { return event.FaultStart != nil }); index >= 0 {
		limit = min(limit, events[index].Time)
	}
	for i := 0; i < len(events) && events[i].Time <= limit; i++ {
		if call := events[i].Lookup; call != nil && call.Outcome == history.Unavailable && call.Scheduled >= p.start {
			end := call.Scheduled
			if events[i].Time > limit-minQuietTime {
				end = never
			}
			p.tasks = append(p.tasks, task{call.Reader, end})
		}
	}
}

// Package timetable says where the time of a run went: when the machines finished
// each phase, what they did until then, and what distinguishes the last of them.
// It reads a history with PeerProgress events, and judges nothing.
package timetable

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wayfern/wayfern/lab/history"
)

// Row describes one phase. In a run on one machine, each peer counts as a machine for the three ends.
type Row struct {
	Name  string
	Start history.Time
	// OfferEnd is when the scenario offered the last work, so no run can end earlier. It and the
	// ends count from Start. An end is negative if the history ends first.
	OfferEnd, HalfEnd, MostEnd, LastEnd history.Time
	// Usage is that of all machines of the phase until MostEnd, when 90% had finished.
	Usage Usage
	// UsageSeconds is the length of that period.
	UsageSeconds float64
	// ServerStates has the seconds that all servers spent in each state until MostEnd.
	ServerStates map[history.PeerState]float64
	// LastUsage is that of the last tenth of the machines, in the same period.
	LastUsage Usage
	// LastStates has the seconds from MostEnd to their end that the unfinished peers spent in each state.
	LastStates map[history.PeerState]float64
}

// Table has a row for each phase, ordered by start.
type Table []Row

// Build returns the table of a history that is ordered by time.
func Build(events []history.Event) (table Table) {
	peers, usage := newPeerIndex(events), newUsageIndex(events)
	for _, p := range listPhases(events, peers) {
		table = append(table, newRow(p, peers, usage, events[len(events)-1].Time))
	}
	return table
}

func newRow(p phase, peers peerIndex, usage usageIndex, historyEnd history.Time) Row {
	isOneMachine := len(usage) <= 1
	ends := map[int]history.Time{}
	for _, t := range p.tasks {
		unit := peers.getMachine(t.peer)
		if isOneMachine {
			unit = int(t.peer)
		}
		ends[unit] = max(ends[unit], t.end)
	}
	units := slices.SortedFunc(maps.Keys(ends), func(a, b int) int { return cmp.Or(cmp.Compare(ends[a], ends[b]), cmp.Compare(a, b)) })
	getCount := func(percent int) int { return (len(units)*percent + 99) / 100 }
	getEnd := func(percent int) history.Time { return ends[units[getCount(percent)-1]] }
	getDuration := func(percent int) history.Time {
		if getEnd(percent) == never {
			return -1
		}
		return getEnd(percent) - p.start
	}
	row := Row{
		Name: p.name, Start: p.start, OfferEnd: max(p.offerEnd-p.start, 0), HalfEnd: getDuration(50), MostEnd: getDuration(90), LastEnd: getDuration(100),
		ServerStates: map[history.PeerState]float64{}, LastStates: map[history.PeerState]float64{},
	}
	body := interval{p.start, min(getEnd(90), historyEnd)}
	row.UsageSeconds = (body.end - body.start).Seconds()
	if isOneMachine {
		row.Usage = usage.sum([]int{0}, body)
	} else {
		row.Usage, row.LastUsage = usage.sum(units, body), usage.sum(units[getCount(90):], body)
	}
	for _, sessions := range peers {
		for _, s := range sessions {
			if s.Role == history.RoleServer {
				s.addStateTimes(row.ServerStates, body)
			}
		}
	}
	for _, t := range p.tasks {
		for _, s := range peers[t.peer] {
			s.addStateTimes(row.LastStates, interval{body.end, min(t.end, historyEnd)})
		}
	}
	return row
}

package timetable

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/lab/history"
)

const machineCount = 10

// historyBuilder has one server on each machine, with the machine's number.
type historyBuilder struct{ events []history.Event }

func (b *historyBuilder) add(seconds int, event history.Event) {
	event.Time = time.Duration(seconds) * time.Second
	b.events = append(b.events, event)
}

func (b *historyBuilder) addStart(seconds, machine int, version history.Version) {
	b.add(seconds, history.Event{PeerStart: &history.PeerStart{Peer: history.Peer(machine), Role: history.RoleServer, Version: version, Machine: machine}})
}

func (b *historyBuilder) addProgress(seconds, machine int, state history.PeerState, sequence uint64) {
	b.add(seconds, history.Event{PeerProgress: &history.PeerProgress{Peer: history.Peer(machine), State: state, PolicySequence: sequence}})
}

// newHistoryBuilder makes machine m ready at m+1 s, but the last at 40 s. The last one is
// always busy, and the others are busy for a quarter of the time.
func newHistoryBuilder() *historyBuilder {
	b := &historyBuilder{}
	for machine := range machineCount {
		readySeconds, busyShare := machine+1, 0.25
		if machine == machineCount-1 {
			readySeconds, busyShare = 40, 1
		}
		b.addStart(0, machine, history.V1)
		b.addProgress(0, machine, history.StateCatchUp, 0)
		b.addProgress(readySeconds, machine, history.StateReady, 0)
		for seconds := 0; seconds <= 400; seconds += 10 {
			elapsed := time.Duration(seconds) * time.Second
			busy := time.Duration(busyShare * float64(elapsed))
			b.add(seconds, history.Event{Usage: &history.Usage{Machine: machine, CPUTime: busy, Host: &history.HostUsage{UserTime: time.Hour + busy, IdleTime: elapsed - busy}}})
		}
	}
	return b
}

func (b *historyBuilder) getRow(t *testing.T, name string) Row {
	t.Helper()
	table := Build(history.SortByTime(b.events))
	index := slices.IndexFunc(table, func(row Row) bool { return row.Name == name })
	if index < 0 {
		t.Fatalf("the table has no row %q:\n%s", name, table)
	}
	return table[index]
}

func assertTimes(t *testing.T, row Row, expected ...float64) {
	t.Helper()
	var actual []float64
	for _, duration := range []time.Duration{row.Start, row.OfferEnd, row.HalfEnd, row.MostEnd, row.LastEnd} {
		if duration < 0 {
			duration = -time.Second
		}
		actual = append(actual, duration.Seconds())
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("%s has the start, last offer and ends %v, expected %v", row.Name, actual, expected)
	}
}

func TestColdStartSeparatesTheLastMachine(t *testing.T) {
	row := newHistoryBuilder().getRow(t, "cold start")
	assertTimes(t, row, 0, 0, 5, 9, 40)
	const expected = "| cold start | 0 | 0 | 5 | 9 | 40 | 32, 0, 0, 0, 68 | 3 | 0 | 0, 0, 0, 0 | catch-up 60, ready 40 | 100, 0, 0 | catch-up 100 |"
	if text := (Table{row}).String(); !strings.HasSuffix(text, expected) {
		t.Errorf("the table is\n%s\nexpected the last line\n%s", text, expected)
	}
}

func TestWaveSkipsAStoppedPeerAndReportsAnUnfinishedOne(t *testing.T) {
	b := newHistoryBuilder()
	for machine := range machineCount {
		b.add(100+machine, history.Event{PeerStop: &history.PeerStop{Peer: history.Peer(machine)}})
		b.addStart(100+machine, machine, history.V2)
		b.addProgress(100+machine, machine, history.StateLease, 0)
		if machine >= 2 {
			b.addProgress(120+machine, machine, history.StateReady, 0)
		}
	}
	assertTimes(t, b.getRow(t, "upgrade wave 1"), 100, 9, 26, -1, -1)
	b.add(110, history.Event{PeerStop: &history.PeerStop{Peer: 0}})
	b.add(110, history.Event{PeerStop: &history.PeerStop{Peer: 1}})
	assertTimes(t, b.getRow(t, "upgrade wave 1"), 100, 9, 25, 29, 29)
}

func TestPolicyBulkAndRecoveryPhasesEndWithTheirLastTask(t *testing.T) {
	b := newHistoryBuilder()
	b.add(202, history.Event{PolicyIssued: &history.PolicyIssued{Sequence: 1, Phase: history.PreferNew, ObservationDelay: 2 * time.Second}})
	b.add(240, history.Event{FaultStart: &history.FaultStart{ID: 1, Kind: history.FaultPartition}})
	b.add(250, history.Event{FaultEnd: &history.FaultEnd{ID: 1}})
	for machine := range machineCount {
		peer := history.Peer(machine)
		b.addProgress(201+machine, machine, history.StateReady, 1)
		for _, seconds := range []int{50, 60} {
			start := time.Duration(seconds) * time.Second
			b.add(seconds+machine, history.Event{BulkAnnounce: &history.BulkAnnounce{Provider: peer, Group: "all", Start: start, Scheduled: start}})
		}
		b.add(390, history.Event{Lookup: &history.Lookup{Reader: peer, Scheduled: 389 * time.Second, Outcome: history.Unavailable}})
	}
	b.add(273, history.Event{Lookup: &history.Lookup{Reader: 3, Scheduled: 270 * time.Second, Outcome: history.Unavailable}})
	b.add(283, history.Event{Lookup: &history.Lookup{Reader: 4, Scheduled: 280 * time.Second, Outcome: history.NotFound}})
	assertTimes(t, b.getRow(t, "policy 1, prefer-new"), 200, 0, 5, 9, 10)
	assertTimes(t, b.getRow(t, "announce all"), 50, 10, 14, 18, 19)
	assertTimes(t, b.getRow(t, "recovery from partition 1"), 250, 0, 0, 0, 20)

	b.add(365, history.Event{Lookup: &history.Lookup{Reader: 5, Scheduled: 360 * time.Second, Outcome: history.Unavailable}})
	b.add(400, history.Event{BulkBacklog: &history.BulkBacklog{Provider: 0, Group: "all", Count: 1}})
	assertTimes(t, b.getRow(t, "announce all"), 50, 10, 15, 19, -1)
	assertTimes(t, b.getRow(t, "recovery from partition 1"), 250, 0, 0, 20, -1)
}

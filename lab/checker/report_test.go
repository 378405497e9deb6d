package checker

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/callstats"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/history"
)

func assertEqual[T any](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("%s is %+v, expected %+v", name, actual, expected)
	}
}

func TestUnfitHistoriesDoNotPass(t *testing.T) {
	assertEqual(t, "verdict of the base history", Check(newBuilder(serveBoth).events).Passed, true)
	for name, damage := range map[string]func(*builder){
		"no events": func(b *builder) { b.events = nil },
		"no lookups": func(b *builder) {
			b.events = slices.DeleteFunc(b.events, func(e history.Event) bool { return e.Lookup != nil })
		},
		"no policy": func(b *builder) {
			b.events = slices.DeleteFunc(b.events, func(e history.Event) bool { return e.PolicyIssued != nil })
		},
		"no lifetime":            func(b *builder) { b.header.RecordLifetime = 0 },
		"only lookups in faults": func(b *builder) { b.addFault(0, 9, history.FaultPause) },
		"hold end alone":         func(b *builder) { b.add(5, history.Event{HoldEnd: &history.Hold{}}) },
		"unknown outcome":        func(b *builder) { b.addLookup(5, v2, "other") },
		"stored without expiry":  func(b *builder) { b.addAnnounce(5, stored).Expiry = 0 },
		"step without adoption":  func(b *builder) { b.addPolicy(5, 2, preferNew) },
		"unannounced sample":     func(b *builder) { b.addHolders(5, v1, 0) },
		"fault end alone":        func(b *builder) { b.add(5, history.Event{FaultEnd: &history.FaultEnd{}}) },
		"announce end alone":     func(b *builder) { b.add(5, history.Event{AnnounceEnd: &history.AnnounceEnd{}}) },
	} {
		b := newBuilder(serveBoth)
		damage(b)
		assertEqual(t, "verdict with "+name, Check(b.events).Passed, false)
	}
}

func TestSuccessTargetBoundary(t *testing.T) {
	for hits, expected := range map[int]bool{998: false, 999: true} {
		b := newBuilder(serveBoth)
		b.addAnnounce(10, stored)
		b.addLookup(15, v2, history.Unavailable)
		for range hits {
			b.addHit(20, trackedExpiry)
		}
		report := Check(b.events)
		assertEqual(t, "verdict", report.Passed, expected)
		assertEqual(t, "wrong answers", report.WrongAnswerCount, 0)
	}
}

func TestRatesSeparateFaultsAndHolds(t *testing.T) {
	b := newBuilder(serveBoth)
	b.addAnnounce(10, stored)
	b.addLookup(10.5, v2, history.NotFound) // concurrent with the announce
	b.addFault(20, 30, history.FaultPartition, 0)
	b.addAnnounce(25, unconfirmed)
	b.addLookup(34, v2, history.Unavailable)
	b.addHit(37, trackedExpiry)
	b.addStops(25, 3, 4, 5)
	b.add(30, history.Event{HoldStart: &history.Hold{ID: 1}})
	b.addAbsentFailure(55, 0)
	b.add(60, history.Event{HoldEnd: &history.Hold{ID: 1}})
	b.addLookup(70, v2, history.Aborted)
	b.addMiss(700) // every lease has expired

	report := Check(b.events)
	assertEqual(t, "verdict", report.Passed, true)
	assertEqual(t, "rates outside faults", report.OutsideFaults,
		Rates{StoredLookups: Rate{1, 1, 1}, AbsentLookups: Rate{2, 2, 1}, Announces: Rate{1, 1, 1}, AllLookups: Rate{4, 4, 1}})
	assertEqual(t, "rates inside faults", report.InsideFaults,
		Rates{StoredLookups: Rate{Total: 1}, AbsentLookups: Rate{Total: 1}, Announces: Rate{Total: 1}, AllLookups: Rate{Total: 2}})
	assertEqual(t, "rates of the whole run", report.WholeRun,
		Rates{StoredLookups: Rate{2, 1, 0.5}, AbsentLookups: Rate{3, 2, 2.0 / 3}, Announces: Rate{2, 1, 0.5}, AllLookups: Rate{6, 4, 2.0 / 3}})
	recovery := report.Recoveries[0]
	assertEqual(t, "recovery", []string{recovery.StoredLookups.String(), recovery.Announces.String()}, []string{"7.0 s", "no calls"})
	assertEqual(t, "verdict with a shorter allowance", Check(b.events, WithRecoveryAllowance(3*time.Second)).Passed, false)
}

func TestFailuresOfNeverAnnouncedContentAreTalliedApart(t *testing.T) {
	b := newBuilder(serveBoth)
	b.addAnnounce(10, stored)
	b.addAbsentFailure(55, 0)
	b.addLookup(700, v2, history.Unavailable) // every lease has expired
	report := Check(b.events)
	assertEqual(t, "failures", []int{report.FailuresOutsideFaults.Count, report.UnannouncedFailures.Count}, []int{2, 1})
}

func TestRecoveryIgnoresLateTimeoutsAndNeedsASuccess(t *testing.T) {
	calls := make([]callResult, 2000)
	for i := range calls {
		calls[i] = callResult{time.Duration(i) * time.Second, i != 4 && i != 1500}
	}
	assertEqual(t, "recovery", measureRecovery(calls, interval{0, farFuture}).String(), "5.0 s")
	assertEqual(t, "recovery", measureRecovery(calls, interval{0, 5 * time.Second}).String(), "not recovered")
}

func TestExcusedMissesAreCountedApart(t *testing.T) {
	cutOff := newBuilder(serveBoth)
	cutOff.addRecord(unconfirmed)
	cutOff.addStaggeredSplit(5, 24)
	cutOff.addMiss(30)
	destroyed := newBuilder(serveBoth)
	destroyed.addRecord(stored)
	destroyed.addStops(20, 0, 1, 2)
	for _, at := range []float64{30, 50, 70} {
		destroyed.addHolders(at, v1)
		destroyed.addLookup(at, v2, history.Unavailable)
	}
	suspected := newBuilder(serveBoth)
	suspected.addRecord(stored)
	suspected.addLookup(30, v2, history.Unavailable)
	for b, expected := range map[*builder][4]int{cutOff: {1, 0, 0, 0}, destroyed: {0, 1, 0, 0}, suspected: {0, 0, 1, 0}} {
		r := Check(b.events)
		assertEqual(t, "exceptions, uncovered losses, suspected losses and violations",
			[4]int{r.StatedExceptions.Count, r.UncoveredLosses.Count, r.SuspectedLosses.Count, r.ViolationCount}, expected)
	}
}

func TestRejoiningHoldersExcuseOnlyAnUnconfirmedRecordBriefly(t *testing.T) {
	for name, test := range map[string]struct {
		outcome                history.Outcome
		splitStart, missTime   float64
		expectedViolationCount int
	}{
		"just after the heal":          {unconfirmed, 20, 41, 0},
		"on their side before it":      {unconfirmed, 20, 30, 1},
		"over a lease after it":        {unconfirmed, 20, 44, 1},
		"after a split under a lease":  {unconfirmed, 39, 41, 1},
		"confirmed record of the same": {stored, 20, 41, 1},
	} {
		b := newBuilder(serveBoth)
		b.addRecord(test.outcome)
		b.addSplit(test.splitStart, 40, 0, 1, 2, readerPeer)
		b.addDeclaration(test.splitStart)
		b.addMiss(test.missTime)
		assertEqual(t, name, Check(b.events).ViolationCount, test.expectedViolationCount)
	}
}

func TestLatencyAndRendering(t *testing.T) {
	b := newBuilder(serveBoth)
	b.addAnnounce(10, stored)
	b.addLookup(15, v1, history.NotFound)
	for i := range 99 {
		call := b.addLookup(20, v1, history.Found)
		call.FirstProvider = call.Scheduled + time.Duration(i+1)*time.Millisecond
	}
	report := Check(b.events)
	assertEqual(t, "latency", report.Latencies[0],
		LatencySummary{Outcome: history.Found, ReaderVersion: v1, Count: 100, P50: new(50.0), P90: new(90.0), P99: new(99.0)})

	encoded, err := json.Marshal(report)
	if err != nil {
		t.Fatal(err)
	}
	output := string(encoded) + report.String()
	for _, expected := range []string{`"wrong_answer_count":1`, `"max_ms":null`, "FAIL: 1 violations", "inf", "not tested", "v1 reader 101 got not_found"} {
		if !strings.Contains(output, expected) {
			t.Errorf("the output lacks %q:\n%s", expected, output)
		}
	}
}

func TestReplicaSetMatchesSortingByDistance(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	positions := make([]position, 400)
	var events []history.Event
	var upgraded []history.Peer
	for i := range positions {
		_, _ = random.Read(positions[i][:])
		start := &history.PeerStart{Peer: history.Peer(i), Role: history.RoleServer, Version: v1, Position: hex.EncodeToString(positions[i][:])}
		if i%4 == 0 {
			start.Version, upgraded = v2, append(upgraded, start.Peer)
		}
		events = append(events, history.Event{PeerStart: start})
	}
	index := buildPeerIndex(events, newReport(0))
	for _, key := range positions {
		getDistance := func(peer history.Peer) []byte {
			distance := positions[peer]
			for i := range distance {
				distance[i] ^= key[i]
			}
			return distance[:]
		}
		slices.SortFunc(upgraded, func(a, b history.Peer) int { return bytes.Compare(getDistance(a), getDistance(b)) })
		assertEqual(t, "replica set", index.findReplicaSet(key, v2, 1), upgraded[:replicaCount])
	}
}

// BenchmarkCheck judges 2 million unsorted lookups of 1 million stored records.
func BenchmarkCheck(bench *testing.B) {
	const recordCount = 1_000_000
	b := newBuilder(serveBoth)
	contents := make([]history.Content, recordCount)
	for i := range contents {
		contents[i] = absentContent + 1 + history.Content(i)
	}
	b.add(9, history.Event{AnnounceStart: &history.AnnounceStart{Provider: providerPeer, Contents: contents}})
	b.addLease(10, trackedExpiry)
	b.add(11, history.Event{AnnounceEnd: &history.AnnounceEnd{Provider: providerPeer,
		Results: []history.AnnounceResult{{Contents: contents, Outcome: stored, Expiry: convertSeconds(trackedExpiry)}}}})
	random := rand.New(rand.NewPCG(1, 2))
	for range 2 * recordCount {
		b.addLookup(20+500*random.Float64(), v2, history.Found).Content = contents[random.IntN(recordCount)]
	}
	for bench.Loop() {
		if report := Check(b.events); !report.Passed {
			bench.Fatal(report)
		}
	}
}

func TestCollapseInsideTheLastAllowanceMissesATarget(t *testing.T) {
	for _, outcome := range []history.Outcome{history.NotFound, history.Unavailable} {
		b := newBuilder(serveBoth)
		b.addSplit(20, 30, 0)
		b.addLookup(33, v2, outcome).Content = absentContent
		if report := Check(b.events); report.Passed != (outcome == history.NotFound) {
			t.Errorf("the last lookup was %s, and the report is\n%v", outcome, report)
		}
	}
}

func TestMachinesMustFollowOneTimeline(t *testing.T) {
	for digest, expectedCount := range map[uint64]int{7: 0, 8: 1} {
		b := newBuilder(serveBoth)
		b.header.MachineCount = 2
		b.add(30, history.Event{Usage: &history.Usage{IsLast: true, PlanDigest: 7}})
		b.add(30, history.Event{Usage: &history.Usage{Machine: 1, IsLast: true, PlanDigest: digest}})
		assertEqual(t, "history problems", Check(b.events).HistoryProblems.Count, expectedCount)
	}
}

func TestTimelineSumsTheMachines(t *testing.T) {
	b := newBuilder(serveBoth)
	b.addAnnounce(10, stored)
	b.addHit(12, trackedExpiry)
	b.addLookup(13, v2, history.Unavailable)
	newCalls := func(count int64) callstats.Totals {
		return callstats.Totals{{Request: "Query", Purpose: wire.PurposeRead}: {Calls: 10 * count, Refusals: count}}
	}
	for machine := range 2 {
		b.add(10, history.Event{Usage: &history.Usage{Machine: machine, CPUTime: convertSeconds(1), Calls: newCalls(1)}})
		b.add(20, history.Event{Usage: &history.Usage{Machine: machine, CPUTime: convertSeconds(6), SentBytes: 100, PeerCount: 3, Calls: newCalls(4)}})
		b.add(21, history.Event{Usage: &history.Usage{Machine: machine, IsLast: true, ReadyTime: convertSeconds(float64(4 + machine)), Calls: newCalls(5)}})
	}
	timeline := Check(b.events).Timeline
	assertEqual(t, "ready time", timeline.ReadySeconds, new(5.0))
	assertEqual(t, "second bin", timeline.Bins[1], TimelineBin{StartSeconds: 10, Phase: serveBoth, CallSummary: CallSummary{Lookups: Rate{2, 1, 0.5}, Announces: Rate{1, 1, 1}, Contents: ContentRates{Stored: Rate{2, 1, 0.5}}, FoundP50: new(1000.0)},
		PeerCount: 6, CoreCount: 1, BytesPerSecond: 20, Calls: newCalls(6)})
	assertEqual(t, "calls of the run", timeline.Calls, newCalls(10))
}

func TestHoldThatNeverEndsMissesATarget(t *testing.T) {
	b := newBuilder(serveBoth)
	b.addCrash(18, 0, 1, 2)
	b.add(20, history.Event{HoldStart: &history.Hold{ID: 1}})
	b.addAbsentFailure(300, 0)
	assertEqual(t, "missed targets", len(Check(b.events).MissedTargets), 1)
}

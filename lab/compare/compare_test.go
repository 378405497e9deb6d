package compare

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/lab/checker"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/world"
)

func loadScenario(t *testing.T, name string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load("../scenarios/" + name + ".json")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestValidateAcceptsOnlyReplayableScenarios(t *testing.T) {
	for _, name := range []string{"lookup", "lookup-small"} {
		if err := Validate(loadScenario(t, name)); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	err := Validate(loadScenario(t, "smoke"))
	for _, key := range []string{"timeline[0]", "cohorts[0].upgraded", "records[0]", "lookups[0].cohort", "the first lookups"} {
		if err == nil || !strings.Contains(err.Error(), key) {
			t.Errorf("got the error %v, expected one that names %s", err, key)
		}
	}
}

func TestLookupWithoutRightAnswerIsInfinitelySlow(t *testing.T) {
	const provider, stored, absent = 7, 1, 2
	contents := []history.Content{stored}
	for name, test := range map[string]struct {
		lookup  history.Lookup
		latency time.Duration
		isWrong bool
	}{
		"found":          {history.Lookup{Content: stored, Outcome: history.Found, FirstProvider: 13, Providers: []history.ProviderRecord{{Provider: provider}}}, 3, false},
		"not found":      {history.Lookup{Content: absent, Outcome: history.NotFound}, 10, false},
		"unavailable":    {history.Lookup{Content: stored, Outcome: history.Unavailable}, checker.InfiniteLatency, false},
		"stored missing": {history.Lookup{Content: stored, Outcome: history.NotFound}, checker.InfiniteLatency, true},
		"other provider": {history.Lookup{Content: stored, Outcome: history.Found, Providers: []history.ProviderRecord{{Provider: 8}}}, checker.InfiniteLatency, true},
		"absent found":   {history.Lookup{Content: absent, Outcome: history.Found, Providers: []history.ProviderRecord{{Provider: provider}}}, checker.InfiniteLatency, true},
	} {
		test.lookup.Scheduled = 10
		samples := judgeCalls([]history.Event{
			{Time: 1, AnnounceStart: &history.AnnounceStart{Provider: provider, Contents: contents}},
			{Time: 5, AnnounceEnd: &history.AnnounceEnd{Provider: provider, Results: []history.AnnounceResult{{Contents: contents, Outcome: history.Stored}}}},
			{Time: 20, Lookup: &test.lookup},
		})
		if len(samples) != 2 || samples[0].latency != 4 || samples[1].latency != test.latency || samples[1].isWrong != test.isWrong {
			t.Errorf("%s: got %+v, expected an announce of 4ns and a lookup of %v with isWrong %t", name, samples, test.latency, test.isWrong)
		}
	}
}

func TestInfiniteP99IsNoSpeedup(t *testing.T) {
	all := class{"all", func(sample) bool { return true }}
	fast, slow, failed := []sample{{latency: time.Second}}, []sample{{latency: 4 * time.Second}}, []sample{{latency: checker.InfiniteLatency}}
	for expected, row := range map[string]Row{"4": all.newRow(fast, slow, nil), "0": all.newRow(failed, slow, nil), "-": all.newRow(fast, failed, nil)} {
		if speedup := row.P99Speedup.String(); speedup != expected {
			t.Errorf("got the speedup %s, expected %s", speedup, expected)
		}
	}
}

func TestPercentilesOmitFailedCalls(t *testing.T) {
	all := class{"all", func(sample) bool { return true }}
	percentiles := all.summarizeLatency([]sample{{latency: time.Second}, {latency: checker.InfiniteLatency}}).Percentiles
	if len(percentiles) != 50 || percentiles[49] != 1000 {
		t.Errorf("got %v, expected 1,000 ms up to p50 and nothing above", percentiles)
	}
}

func TestFloorUsesRunningServers(t *testing.T) {
	// Node 0 reads. Server n has an RTT of 2n ms, and server 1 stops at time 5.
	recording := &Recording{Keys: map[history.Peer]world.KeySeed{}, Links: world.Links{Nodes: []world.NodeLink{{}}}}
	for server := history.Peer(1); server <= 20; server++ {
		recording.Keys[server] = world.KeySeed{byte(server)}
		recording.Links.Nodes = append(recording.Links.Nodes, world.NodeLink{Delay: time.Duration(server) * time.Millisecond})
		recording.Events = append(recording.Events, history.Event{PeerStart: &history.PeerStart{Peer: server, Role: history.RoleServer}})
	}
	recording.Events = append(recording.Events, history.Event{Time: 5, PeerStop: &history.PeerStop{Peer: 1}})
	floors := computeFloors(recording, []sample{{kind: kindFound, start: 1}, {kind: kindNotFound, start: 2}, {kind: kindFound, start: 6}})
	for i, expected := range []time.Duration{2 * time.Millisecond, 36 * time.Millisecond, 4 * time.Millisecond} {
		if floors[i].latency != expected {
			t.Errorf("floor %d is %v, expected %v", i, floors[i].latency, expected)
		}
	}
}

func TestCostPerLookupExcludesIdleUsage(t *testing.T) {
	recording := &Recording{Scenario: loadScenario(t, "lookup")}
	busy, total := getMeasuredWindow(recording.Scenario, 0, clientCohort), world.Cost{}
	for at := time.Duration(0); at < recording.Scenario.Duration.Get(); at += time.Second {
		recording.Costs = append(recording.Costs, CostSample{at, total})
		if total.ByteCount += 5000; busy.contains(at) {
			total.ByteCount += 300
			recording.Events = append(recording.Events, history.Event{Lookup: &history.Lookup{Scheduled: at}})
		}
	}
	resources := measureResources(recording, &recording.Run)
	if math.Abs(resources.PerLookup.Bytes-300) > 1e-6 || math.Abs(resources.Upkeep.Bytes-5) > 1e-6 {
		t.Errorf("got %+v, expected 300 B per lookup and 5 B/s for each of 1,000 servers", resources)
	}
}

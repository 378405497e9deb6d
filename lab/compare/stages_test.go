package compare

import (
	"encoding/json"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/world"
)

func TestValidateAcceptsOnlyScenariosWithoutTimedLoad(t *testing.T) {
	for _, name := range []string{"announce", "announce-small", "small-providers", "capacity", "upkeep", "flash-crowd"} {
		if err := Validate(loadScenario(t, name)); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	mixed := loadScenario(t, "lookup")
	mixed.Stages = []scenario.Stage{{Action: scenario.StageLookups, Cohort: clientCohort}}
	if err := Validate(mixed); err == nil || !strings.Contains(err.Error(), "records") || !strings.Contains(err.Error(), "cohorts[0]") {
		t.Errorf("got the error %v, expected one that names records and cohorts[0]", err)
	}
}

func TestInvalidStageIsNamed(t *testing.T) {
	for expected, stage := range map[string]scenario.Stage{
		"stages[0].action":                        {Action: "sweep"},
		"stages[0].ids is missing":                {Action: scenario.StageAnnounce, Cohort: "provider"},
		"stages[0].ids does not apply":            {Action: scenario.StageRenew, Cohort: "provider", IDCount: 1},
		`stages[0].cohort is "servers"`:           {Action: scenario.StageRenew, Cohort: "servers"},
		"stages[0].readers, rate and duration":    {Action: scenario.StageAnnounce, Cohort: "provider", IDCount: 1, Rate: 1},
		"ids in all stages, expected at most":     {Action: scenario.StageAnnounce, Cohort: "small-providers", IDCount: 20_000_000},
		"stages[0].wave_size is set, but":         {Action: scenario.StageRenew, Cohort: "provider", WaveSize: 1},
		"stages[0].cohort has as many servers as": {Action: scenario.StageChurn, Cohort: "servers", Duration: 1},
	} {
		s := loadScenario(t, "announce")
		stage.Name = "invalid"
		s.Stages[0] = stage
		err := s.Validate()
		if err == nil {
			err = Validate(s)
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got the error %v, expected one with %q", err, expected)
		}
	}
}

func TestNarrowSelectsAndScalesStages(t *testing.T) {
	s := loadScenario(t, "announce")
	if err := Narrow(s, []string{"small_announce", "first_announce"}, 100_000); err != nil {
		t.Fatal(err)
	}
	if len(s.Stages) != 2 || s.Stages[0].IDCount != 100_000 || s.Stages[1].IDCount != 100 || s.Cohorts[s.FindCohort("replacements")].Count != 0 {
		t.Errorf("got the stages %+v and the cohorts %+v, expected 100,000 and 100 ids and no replacement", s.Stages, s.Cohorts)
	}
	if err := Narrow(s, []string{"churn"}, 0); err == nil || !strings.Contains(err.Error(), `"churn"`) {
		t.Errorf("got the error %v, expected one that names the unknown stage", err)
	}
}

func TestReportDividesInFavourOfTheBetterSystem(t *testing.T) {
	newRun := func(idRate, renewalBytes float64) *Run {
		return &Run{Stages: []StageResult{{firstAnnounceStage, Figures{{idsPerSecond, idRate}, {"copies_per_second", 1}}}, {reannounceStage, Figures{{bytesPerID, renewalBytes}}}}}
	}
	for expected, peer := range map[string]*Run{
		`"first_announce_speedup":3,"reannounce_bytes_reduction":50,`:      newRun(100, 2000),
		`"first_announce_speedup":0.5,"reannounce_bytes_reduction":null,`:  newRun(600, -1),
		`"first_announce_speedup":null,"reannounce_bytes_reduction":null,`: {},
	} {
		data, err := json.Marshal(NewReport(&Recording{Run: *newRun(300, 40), Scenario: loadScenario(t, "announce")}, peer))
		if err != nil || !strings.Contains(string(data), expected) {
			t.Errorf("got %s and the error %v, expected %s", data, err, expected)
		}
	}
}

func TestOnlyCopiesThatOutlastAllEarlierOnesAreRenewed(t *testing.T) {
	newHoldings := func(expiries ...int64) holdings {
		h := holdings{queries: make([]world.CopyQuery, 1), copies: make([][]world.Copy, 1)}
		for _, expiry := range expiries {
			h.copies[0] = append(h.copies[0], world.Copy{Expiry: time.Unix(expiry, 0)})
		}
		return h
	}
	if counts := newHoldings(10, 20, 21, 21).countRenewed(newHoldings(10, 20)); counts[0] != 2 {
		t.Errorf("got %d renewed copies, expected 2", counts[0])
	}
}

func TestGainersAreTheServersNewInAReplicaSet(t *testing.T) {
	before := []world.CopyQuery{{Servers: []world.NodeID{1, 2, 3}}, {Servers: []world.NodeID{4, 5}}}
	after := []world.CopyQuery{{Servers: []world.NodeID{7, 3, 1}}, {Servers: []world.NodeID{5, 4}}}
	if gainers := listGainers(before, after); len(gainers) != 1 || !slices.Equal(gainers[0].Servers, []world.NodeID{7}) {
		t.Errorf("got %+v, expected only server 7", gainers)
	}
}

func TestConcentratedIntervalsKeepTheRateOfTheNetwork(t *testing.T) {
	const nodeCount, interval = 300, 30 * time.Minute
	runsPerMinute := 0.0
	for node := range world.NodeID(nodeCount) {
		if concentrated := concentrateInterval(interval, time.Minute, node); concentrated <= time.Minute {
			runsPerMinute += 1 / concentrated.Minutes()
		}
	}
	if expected := nodeCount / interval.Minutes(); math.Abs(runsPerMinute-expected) > 1e-9 {
		t.Errorf("got %g runs a minute, expected %g", runsPerMinute, expected)
	}
}

func TestWavesAddUpCountsAndAverageCosts(t *testing.T) {
	newWave := func(providerCount, byteCount float64) Figures {
		return Figures{{providerCountFigure, providerCount}, {idCountFigure, 100 * providerCount}, {bytesPerID, byteCount}}
	}
	if merged, expected := mergeWaves([]Figures{newWave(3, 10), newWave(1, 50)}), newWave(4, 20); !slices.Equal(merged, expected) {
		t.Errorf("got %v, expected %v", merged, expected)
	}
}

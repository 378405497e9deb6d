package stages

import (
	"encoding/json"
	"fmt"
	"math"
	"runtime"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/wayfern/wayfern/lab/scenario"
)

// The stages whose names have a meaning in the report.
const (
	firstAnnounceStage = "first_announce"
	reannounceStage    = "reannounce"
	churnStage         = "churn"
	// dailyTotalStage is derived from the three above.
	dailyTotalStage = "per_record_day"
)

// dailyTurnover is the share of records that are new each day, as on the public IPFS DHT.
const dailyTurnover = 0.5

// Run is what one system did.
type Run struct {
	Stages           []StageResult
	WrongAnswerCount int
	Violations       []string
}

// StageResult is the figures of one stage.
type StageResult struct {
	Name    string
	Figures Figures
}

func (r *Run) getFigures(stage string) Figures {
	if index := slices.IndexFunc(r.Stages, func(result StageResult) bool { return result.Name == stage }); index >= 0 {
		return r.Stages[index].Figures
	}
	return nil
}

// Number is null in JSON unless it is finite.
type Number float64

// MarshalJSON implements json.Marshaler.
func (n Number) MarshalJSON() ([]byte, error) {
	if value := float64(n); !math.IsNaN(value) && !math.IsInf(value, 0) {
		return json.Marshal(value)
	}
	return []byte("null"), nil
}

func (n Number) String() string { return formatValue(float64(n)) }

// Row compares one figure.
type Row struct {
	Stage   string `json:"stage"`
	Figure  string `json:"figure"`
	Wayfern Number `json:"wayfern"`
	Peer    Number `json:"peer"`
	// Gain is above 1 if Wayfern is better. Only rates, costs and latencies have one.
	Gain Number `json:"gain"`
}

func newRow(stage, figure string, wayfern, peer float64) Row {
	gain := math.NaN()
	switch {
	case wayfern <= 0 || peer <= 0: // a cost below the noise of the baseline
	case strings.HasSuffix(figure, "_per_second"), strings.HasSuffix(figure, "_per_cpu_second"):
		gain = wayfern / peer
	case strings.Contains(figure, "_per_"), strings.HasSuffix(figure, "_ms"):
		gain = peer / wayfern
	}
	return Row{stage, figure, Number(wayfern), Number(peer), Number(gain)}
}

// Report is the result of a comparison.
type Report struct {
	// FirstAnnounceSpeedup is the gain in ids per second. Copies would count each keyspace.
	FirstAnnounceSpeedup     Number `json:"first_announce_speedup"`
	ReannounceBytesReduction Number `json:"reannounce_bytes_reduction"`
	// WrongAnswerCount is Wayfern's false answers, and Violations its other broken promises.
	WrongAnswerCount     int      `json:"wrong_answer_count"`
	Violations           []string `json:"violations,omitempty"`
	PeerWrongAnswerCount int      `json:"peer_wrong_answer_count"`
	Rows                 []Row    `json:"figures"`

	Scenario  string `json:"scenario"`
	Seed      uint64 `json:"seed"`
	CoreCount int    `json:"core_count"`
}

// NewReport compares two runs. That of a system that did not run is empty.
func NewReport(s *scenario.Scenario, wayfern, peer *Run) *Report {
	report := &Report{
		WrongAnswerCount: wayfern.WrongAnswerCount, Violations: wayfern.Violations, PeerWrongAnswerCount: peer.WrongAnswerCount,
		Scenario: s.Name, Seed: s.Seed, CoreCount: runtime.GOMAXPROCS(0),
	}
	for _, stage := range s.Stages {
		report.addRows(stage.Name, wayfern.getFigures(stage.Name), peer.getFigures(stage.Name))
	}
	if parameters, err := s.GetParameters(); err == nil {
		renewalsPerDay := secondsPerDay / parameters.ReannounceInterval.Seconds()
		report.addRows(dailyTotalStage, sumDailyCost(wayfern, renewalsPerDay), nil)
	}
	getGain := func(stage, figure string) Number {
		return newRow(stage, figure, wayfern.getFigures(stage).get(figure), peer.getFigures(stage).get(figure)).Gain
	}
	report.FirstAnnounceSpeedup, report.ReannounceBytesReduction = getGain(firstAnnounceStage, idsPerSecond), getGain(reannounceStage, bytesPerID)
	return report
}

func (r *Report) addRows(stage string, wayfern, peer Figures) {
	named := wayfern
	if len(named) == 0 {
		named = peer
	}
	for _, figure := range named {
		r.Rows = append(r.Rows, newRow(stage, figure.Name, wayfern.get(figure.Name), peer.get(figure.Name)))
	}
}

// sumDailyCost returns what one live record costs a day, or nothing if a part was not measured.
func sumDailyCost(run *Run, renewalsPerDay float64) (figures Figures) {
	first, renewal, churn := run.getFigures(firstAnnounceStage), run.getFigures(reannounceStage), run.getFigures(churnStage)
	if first == nil || renewal == nil || churn == nil {
		return nil
	}
	for _, unit := range []struct{ name, perID, repair, idle string }{
		{"bytes", bytesPerID, repairBytesPerRecordDay, idleBytesPerRecordDay}, {"cpu_us", cpuPerID, repairCPUPerRecordDay, idleCPUPerRecordDay},
	} {
		total := 0.0
		for _, part := range (Figures{
			{"announce", dailyTurnover * first.get(unit.perID)}, {"renewal", renewalsPerDay * renewal.get(unit.perID)}, {"repair", churn.get(unit.repair)}, {"upkeep", churn.get(unit.idle)},
		}) {
			figures, total = append(figures, Figure{part.Name + "_" + unit.name, part.Value}), total+part.Value
		}
		figures = append(figures, Figure{"total_" + unit.name, total})
	}
	return figures
}

// HasPassed reports whether Wayfern kept its promises, whatever its speed.
func (r *Report) HasPassed() bool { return r.WrongAnswerCount == 0 && len(r.Violations) == 0 }

// String renders the report for a terminal.
func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "Scenario %s, seed %d, %d cores\n\n", r.Scenario, r.Seed, r.CoreCount)
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "stage\tfigure\tWayfern\tkad-dht\tgain\n")
	for _, row := range r.Rows {
		fmt.Fprintf(table, "%s\t%s\t%v\t%v\t%v\n", row.Stage, row.Figure, row.Wayfern, row.Peer, row.Gain)
	}
	fmt.Fprintf(table, "\nfirst_announce_speedup\t%v\nreannounce_bytes_reduction\t%v\nwrong_answer_count\t%d\npeer_wrong_answer_count\t%d\n",
		r.FirstAnnounceSpeedup, r.ReannounceBytesReduction, r.WrongAnswerCount, r.PeerWrongAnswerCount)
	_ = table.Flush() // a strings.Builder does not fail
	for _, violation := range r.Violations {
		fmt.Fprintf(&text, "Violation: %s\n", violation)
	}
	return text.String()
}

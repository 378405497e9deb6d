package compare

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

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

// FigureRow compares one figure.
type FigureRow struct {
	Stage   string `json:"stage"`
	Figure  string `json:"figure"`
	Wayfern Number `json:"wayfern"`
	Peer    Number `json:"peer"`
	// Gain is above 1 if Wayfern is better. Only rates, costs and latencies have one.
	Gain Number `json:"gain"`
}

func newFigureRow(stage, figure string, wayfern, peer float64) FigureRow {
	gain := math.NaN()
	switch {
	case wayfern <= 0 || peer <= 0: // a cost below the noise of the baseline
	case strings.HasSuffix(figure, "_per_second"), strings.HasSuffix(figure, "_per_cpu_second"):
		gain = wayfern / peer
	case strings.Contains(figure, "_per_"), strings.HasSuffix(figure, "_ms"):
		gain = peer / wayfern
	}
	return FigureRow{stage, figure, Number(wayfern), Number(peer), Number(gain)}
}

// StageReport has the figures of a scenario with stages.
type StageReport struct {
	// FirstAnnounceSpeedup is the gain in ids per second. Copies would count each keyspace.
	FirstAnnounceSpeedup     Number      `json:"first_announce_speedup"`
	ReannounceBytesReduction Number      `json:"reannounce_bytes_reduction"`
	FigureRows               []FigureRow `json:"figures"`
}

func newStageReport(s *scenario.Scenario, wayfern, peer *Run) *StageReport {
	report := &StageReport{}
	for _, stage := range s.Stages {
		report.addRows(stage.Name, wayfern.getFigures(stage.Name), peer.getFigures(stage.Name))
	}
	if parameters, err := s.GetParameters(); err == nil {
		renewalsPerDay := secondsPerDay / parameters.ReannounceInterval.Seconds()
		report.addRows(dailyTotalStage, sumDailyCost(wayfern, renewalsPerDay), nil)
	}
	getGain := func(stage, figure string) Number {
		return newFigureRow(stage, figure, wayfern.getFigures(stage).get(figure), peer.getFigures(stage).get(figure)).Gain
	}
	report.FirstAnnounceSpeedup, report.ReannounceBytesReduction = getGain(firstAnnounceStage, idsPerSecond), getGain(reannounceStage, bytesPerID)
	return report
}

func (r *StageReport) addRows(stage string, wayfern, peer Figures) {
	named := wayfern
	if len(named) == 0 {
		named = peer
	}
	for _, figure := range named {
		r.FigureRows = append(r.FigureRows, newFigureRow(stage, figure.Name, wayfern.get(figure.Name), peer.get(figure.Name)))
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

func (r *StageReport) writeTables(table io.Writer) {
	fmt.Fprint(table, "stage\tfigure\tWayfern\tkad-dht\tgain\n")
	for _, row := range r.FigureRows {
		fmt.Fprintf(table, "%s\t%s\t%v\t%v\t%v\n", row.Stage, row.Figure, row.Wayfern, row.Peer, row.Gain)
	}
	fmt.Fprintf(table, "\nfirst_announce_speedup\t%v\nreannounce_bytes_reduction\t%v\n", r.FirstAnnounceSpeedup, r.ReannounceBytesReduction)
}

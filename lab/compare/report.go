package compare

import (
	"fmt"
	"runtime"
	"strings"
	"text/tabwriter"
)

// Report is the result of a comparison.
type Report struct {
	// One of the two is nil, by the kind of scenario.
	*TimedReport
	*StageReport
	// WrongAnswerCount is Wayfern's false answers, and ViolationCount its broken promises.
	WrongAnswerCount     int      `json:"wrong_answer_count"`
	ViolationCount       int      `json:"violation_count"`
	Violations           []string `json:"violations,omitempty"`
	PeerWrongAnswerCount int      `json:"peer_wrong_answer_count"`

	Scenario  string `json:"scenario"`
	Seed      uint64 `json:"seed"`
	CoreCount int    `json:"core_count"`
}

// NewReport judges both runs.
func NewReport(recording *Recording, peerRun *Run) *Report {
	s, wayfern, peer := recording.Scenario, judgeCalls(recording.Events), judgeCalls(peerRun.Events)
	report := &Report{
		WrongAnswerCount: max(recording.WrongAnswerCount, countWrongAnswers(wayfern)), PeerWrongAnswerCount: max(peerRun.WrongAnswerCount, countWrongAnswers(peer)),
		ViolationCount: recording.ViolationCount, Violations: recording.Violations,
		Scenario: s.Name, Seed: s.Seed, CoreCount: runtime.GOMAXPROCS(0),
	}
	if len(s.Stages) > 0 {
		report.StageReport = newStageReport(s, &recording.Run, peerRun)
	} else {
		report.TimedReport = newTimedReport(recording, peerRun, wayfern, peer)
	}
	return report
}

func countWrongAnswers(samples []sample) (count int) {
	for _, s := range samples {
		if s.isWrong {
			count++
		}
	}
	return count
}

// HasPassed reports whether Wayfern kept its promises, whatever its speed.
func (r *Report) HasPassed() bool { return r.WrongAnswerCount == 0 && r.ViolationCount == 0 }

// String renders the report for a terminal.
func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "Scenario %s, seed %d, %d cores\n\n", r.Scenario, r.Seed, r.CoreCount)
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	if r.StageReport != nil {
		r.StageReport.writeTables(table)
	} else {
		r.TimedReport.writeTables(table)
	}
	fmt.Fprintf(table, "wrong_answer_count\t%d\nviolation_count\t%d\npeer_wrong_answer_count\t%d\n", r.WrongAnswerCount, r.ViolationCount, r.PeerWrongAnswerCount)
	_ = table.Flush() // a strings.Builder does not fail
	for _, violation := range r.Violations {
		fmt.Fprintf(&text, "Violation: %s\n", violation)
	}
	return text.String()
}

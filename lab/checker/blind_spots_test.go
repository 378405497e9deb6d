package checker

import (
	"testing"

	"github.com/wayfern/wayfern/lab/history"
)

func checkFitHistory(t *testing.T, b *builder) Report {
	t.Helper()
	report := Check(b.events)
	if report.HistoryProblems.Count != 0 {
		t.Fatalf("the history has problems:\n%v", report)
	}
	return report
}

func TestMissOfARecordOnThreeHoldersInASplitIsAViolation(t *testing.T) {
	b := newBuilder(serveBoth)
	b.addRecord(unconfirmed)
	b.addFault(20, 40, history.FaultPartition, 0, 1, 2)
	b.addMiss(30)
	if report := checkFitHistory(t, b); report.ViolationCount != 1 {
		t.Errorf("the report has %d violations and %d stated exceptions, expected 1 violation", report.ViolationCount, report.StatedExceptions.Count)
	}
}

func TestMissAfterAStaggeredSplitIsAViolation(t *testing.T) {
	b := newBuilder(serveBoth)
	b.addRecord(unconfirmed)
	b.addStaggeredSplit(20, 24)
	b.addMiss(30)
	if report := checkFitHistory(t, b); report.ViolationCount != 1 {
		t.Errorf("the report has %d violations and %d stated exceptions, expected 1 violation", report.ViolationCount, report.StatedExceptions.Count)
	}
}

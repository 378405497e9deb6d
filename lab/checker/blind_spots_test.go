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

func TestRunWithAnUnfinishedIDFails(t *testing.T) {
	for name, isInsideFault := range map[string]bool{"outside faults": false, "inside a fault": true} {
		b := newBuilder(serveBoth)
		b.addAnnounce(10, stored)
		b.addHit(20, trackedExpiry)
		b.add(30, history.Event{BulkAnnounce: &history.BulkAnnounce{Provider: providerPeer, Start: convertSeconds(29), StoredCount: 9998}})
		if isInsideFault {
			b.addFault(45, 55, history.FaultSlowDisk, 0)
		}
		if report := checkFitHistory(t, b); !report.Passed {
			t.Fatalf("%s: expected a pass without the unfinished id:\n%v", name, report)
		}
		b.add(50, history.Event{BulkBacklog: &history.BulkBacklog{Provider: providerPeer, Count: 1}})
		if report := checkFitHistory(t, b); report.Passed || report.WholeRun.Announces != (Rate{10000, 9999, 0.9999}) {
			t.Errorf("%s: expected a failure with 9999 of 10000 ids STORED:\n%v", name, report)
		}
	}
}

package checker

import (
	"testing"

	"github.com/wayfern/wayfern/internal/knownbug"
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

func TestOmittedProviderIsAViolation(t *testing.T) {
	const secondProvider = readerPeer + 1
	b, contents := newBuilder(serveBoth), []history.Content{trackedContent}
	b.addRecord(stored)
	b.add(0, history.Event{PeerStart: &history.PeerStart{Peer: secondProvider, Role: history.RoleClient, Version: history.V2, Disk: history.DiskWiped}})
	b.add(13, history.Event{AnnounceStart: &history.AnnounceStart{Provider: secondProvider, Call: 100, Contents: contents}})
	b.add(13, history.Event{LeaseSigned: &history.LeaseSigned{Provider: secondProvider, Expiry: convertSeconds(613)}})
	b.add(14, history.Event{AnnounceEnd: &history.AnnounceEnd{Provider: secondProvider, Call: 100, Results: []history.AnnounceResult{{Contents: contents, Outcome: stored, Expiry: convertSeconds(613)}}}})
	b.addHit(20, trackedExpiry) // lists only the first provider
	report := checkFitHistory(t, b)
	knownbug.ExpectFailure(t, 30, func(t testing.TB) {
		if report.ViolationCount == 0 {
			t.Error("a FOUND without a STORED provider passes")
		}
	})
}

func TestMissOfARecordOnThreeHoldersInASplitIsAViolation(t *testing.T) {
	b := newBuilder(serveBoth)
	b.addRecord(unconfirmed)
	b.addFault(20, 40, history.FaultPartition, 0, 1, 2)
	b.addMiss(30)
	report := checkFitHistory(t, b)
	knownbug.ExpectFailure(t, 28, func(t testing.TB) {
		if report.ViolationCount == 0 {
			t.Errorf("the miss is excused: %d stated exceptions", report.StatedExceptions.Count)
		}
	})
}

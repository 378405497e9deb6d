package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/lab/history"
)

// addImmediateWithdrawal withdraws trackedContent during [20 s, 21 s].
func (b *builder) addImmediateWithdrawal() *history.Withdrawal {
	event := &history.Withdrawal{Provider: providerPeer, Contents: []history.Content{trackedContent}, IsImmediate: true, Start: 20 * time.Second}
	b.add(21, history.Event{Withdrawal: event})
	return event
}

func (b *builder) addWithdrawalStatus(at float64, pendingCount int) {
	b.add(at, history.Event{WithdrawalStatus: &history.WithdrawalStatus{Provider: providerPeer, Start: convertSeconds(at), PendingCount: pendingCount}})
}

// addConfirmedWithdrawal announces at 10 s, withdraws at 20 s, and has no pending withdrawal at 30 s.
func (b *builder) addConfirmedWithdrawal() {
	b.header.WithdrawalDelay = time.Minute
	b.addAnnounce(10, stored)
	b.addImmediateWithdrawal()
	b.addWithdrawalStatus(30, 0)
}

// addStreamedHit is a miss that has streamed the record.
func (b *builder) addStreamedHit(at float64) {
	call := b.addLookup(at, history.V2, history.Found)
	call.Outcome, call.Providers, call.StreamedOnly = history.NotFound, nil, call.Providers
}

// Each history has an announce at 10 s, and a withdrawal during [20 s, 21 s].
func TestWithdrawalEndsThePromiseAndHidesTheRecord(t *testing.T) {
	for _, test := range []struct {
		name string
		// expected is empty for no violation.
		expected Rule
		build    func(*builder, *history.Withdrawal)
	}{
		{"miss before the call", RuleStoredMissing, func(b *builder, _ *history.Withdrawal) { b.addMiss(18.9) }},
		{"miss that overlaps the call", "", func(b *builder, _ *history.Withdrawal) { b.addMiss(19.1) }},
		{"miss after a list with holders", "", func(b *builder, _ *history.Withdrawal) { b.addHolders(22, history.V1, 0, 1, 2); b.addMiss(23) }},
		{"miss after a renewal", "", func(b *builder, _ *history.Withdrawal) { b.addRenewal(30); b.addMiss(40) }},
		{"miss after a later announce", RuleStoredMissing, func(b *builder, _ *history.Withdrawal) { b.addAnnounce(30, stored); b.addMiss(40) }},
		{"hit after a failed call", "", func(b *builder, w *history.Withdrawal) { w.HasFailed = true; b.addHit(90, trackedExpiry) }},
		{"hit after a call that missed a provided id", RuleWithdrawnRecord, func(b *builder, w *history.Withdrawal) { w.HasUnprovided = true; b.addHit(90, trackedExpiry) }},
		{"hit after a call for an id withdrawn at expiry", "", func(b *builder, w *history.Withdrawal) {
			w.HasUnprovided = true
			b.addWithdrawal(15)
			b.addHit(90, trackedExpiry)
		}},
		{"hit after a call for an id of a lost catalog", "", func(b *builder, w *history.Withdrawal) {
			w.HasUnprovided = true
			b.addProviderStart(15, history.DiskWiped)
			b.addHit(90, trackedExpiry)
		}},
		{"hit after a call for an id of a restored catalog", RuleWithdrawnRecord, func(b *builder, _ *history.Withdrawal) {
			b.addProviderStart(15, history.DiskStale)
			b.addHit(90, trackedExpiry)
		}},
		{"hit after a confirmation and the loss of a server's disk", "", func(b *builder, _ *history.Withdrawal) {
			b.addWithdrawalStatus(22, 0)
			b.addServerStart(25, 0, history.V2, history.DiskWiped)
			b.addHit(30, trackedExpiry)
		}},
		{"hit after a later announce", "", func(b *builder, _ *history.Withdrawal) { b.addAnnounce(30, stored); b.addHit(90, 630) }},
		{"hit after an overlapping announce", "", func(b *builder, _ *history.Withdrawal) { b.addAnnounce(19.5, stored); b.addHit(90, trackedExpiry) }},
		{"hit while the provider is down", "", func(b *builder, _ *history.Withdrawal) { b.addStops(22, providerPeer); b.addHit(200, trackedExpiry) }},
		{"hit after the provider's restart", RuleWithdrawnRecord, func(b *builder, _ *history.Withdrawal) {
			b.addStops(22, providerPeer)
			b.addProviderStart(30, history.DiskKept)
			b.addHit(200, trackedExpiry)
		}},
		{"hit after an early restore", "", func(b *builder, _ *history.Withdrawal) {
			b.addStops(22, providerPeer)
			b.addProviderStart(30, history.DiskStale)
			b.addHit(200, trackedExpiry)
		}},
		{"hit after a late restore", RuleWithdrawnRecord, func(b *builder, _ *history.Withdrawal) {
			b.addStops(100, providerPeer)
			b.addProviderStart(110, history.DiskStale)
			b.addHit(200, trackedExpiry)
		}},
		{"hit soon after a split", "", func(b *builder, _ *history.Withdrawal) {
			b.addSplit(15, 100, providerPeer)
			b.addHit(160, trackedExpiry)
		}},
		{"hit long after a split", RuleWithdrawnRecord, func(b *builder, _ *history.Withdrawal) {
			b.addSplit(15, 100, providerPeer)
			b.addHit(170, trackedExpiry)
		}},
	} {
		b := newBuilder(history.ServeBoth)
		b.header.WithdrawalDelay = time.Minute
		b.addAnnounce(10, stored)
		test.build(b, b.addImmediateWithdrawal())
		report := Check(b.events)
		hasRule := slices.ContainsFunc(report.Promises, func(p PromiseReport) bool { return p.Violations[test.expected] != nil })
		if isExpected := test.expected == "" && report.ViolationCount == 0 || hasRule && report.ViolationCount == 1; !isExpected || report.HistoryProblems.Count != 0 {
			t.Errorf("%s: expected the violation %q, got\n%v", test.name, test.expected, report)
		}
	}
}

// Servers 0 and 1 have the withdrawal in v2 at 25 s, and those of lostDisks restart without it at 40 s.
func TestStreamedRecordIsAllowedOnlyIfItsWithdrawalIsDestroyed(t *testing.T) {
	addWithdrawalHolders := func(b *builder, at float64, keyspace history.Version, holders ...history.Peer) {
		b.addHolders(at, keyspace).WithdrawalHolders = holders
	}
	for _, test := range []struct {
		name          string
		lostDisks     []history.Peer
		build         func(*builder)
		expectedCount int
	}{
		{"one holder is left", []history.Peer{0, 2}, func(*builder) {}, 1},
		{"no holder is left", []history.Peer{0, 1}, func(*builder) {}, 0},
		{"only v1 has a holder", []history.Peer{0, 1}, func(b *builder) { addWithdrawalHolders(b, 26, history.V1, 2) }, 0},
		{"a restored disk has it", []history.Peer{0, 1}, func(b *builder) { addWithdrawalHolders(b, 50, history.V2, 1) }, 1},
		{"a holder had only an earlier one", []history.Peer{0, 1}, func(b *builder) { addWithdrawalHolders(b, 5, history.V2, 2) }, 0},
	} {
		b := newBuilder(history.ServeBoth)
		b.addConfirmedWithdrawal()
		addWithdrawalHolders(b, 25, history.V2, 0, 1)
		b.addStops(35, test.lostDisks...)
		for _, peer := range test.lostDisks {
			b.addServerStart(40, peer, history.V2, history.DiskStale)
		}
		test.build(b)
		b.addStreamedHit(300)
		if report := Check(b.events); report.ViolationCount != test.expectedCount || report.HistoryProblems.Count != 0 {
			t.Errorf("%s: expected %d violations, got\n%v", test.name, test.expectedCount, report)
		}
	}
}

func TestDestroyedWithdrawalInAKeyspaceThatTheReaderSkipsAllowsNothing(t *testing.T) {
	b := newBuilder(history.ServeBoth)
	b.addConfirmedWithdrawal()
	b.addHolders(25, history.V2).WithdrawalHolders = []history.Peer{0}
	b.addStops(35, 0)
	b.addServerStart(40, 0, history.V2, history.DiskStale)
	call := b.addLookup(300, history.V1, history.Found)
	call.Outcome, call.Providers, call.StreamedOnly = history.NotFound, nil, call.Providers
	if report := Check(b.events); report.ViolationCount != 1 || report.HistoryProblems.Count != 0 {
		t.Errorf("expected 1 violation, got\n%v", report)
	}
}

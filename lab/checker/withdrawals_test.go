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

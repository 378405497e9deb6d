package checker

import (
	"testing"

	"github.com/wayfern/wayfern/lab/history"
)

// addOldHit enters new-only at 50 s and serves the old reader at the instant at.
func (b *builder) addOldHit(at float64) {
	b.addAnnounce(10, stored)
	b.addStep(50, 2, newOnly)
	b.addLookup(at, v1, history.Found)
}

// In each case the valid value is a stale-policy case.
var stalePolicyCases = []ruleCase{
	{"served after the time to learn", RuleOldReaderServed, preferNew, 85.1, 85, func(b *builder, at float64) {
		b.addSplit(40, 80, readerPeer, 0)
		b.addOldHit(at)
	}},
	{"cut off after the time to learn", RuleOldReaderServed, preferNew, 55, 54.9, func(b *builder, start float64) {
		b.addSplit(start, 80, readerPeer, 0)
		b.addOldHit(70)
	}},
	{"issue observed only at the installation", RuleOldReaderServed, preferNew, 55, 54.9, func(b *builder, start float64) {
		b.addSplit(start, 80, readerPeer, 0)
		b.addAnnounce(10, stored)
		b.addAdoption(0, 1)
		b.addPolicy(53, 2, newOnly).ObservationDelay = convertSeconds(10)
		b.add(53, history.Event{PolicyInstalled: &history.PolicyInstalled{Sequence: 2}})
		b.addLookup(70, v1, history.Found)
	}},
	{"connected between two splits", RuleOldReaderServed, preferNew, 65, 64.9, func(b *builder, start float64) {
		b.addSplit(40, 60, readerPeer, 0)
		b.addSplit(start, 80, readerPeer, 0)
		b.addOldHit(70)
	}},
	{"side with the coordinators' majority", RuleOldReaderServed, preferNew, 2, 1, func(b *builder, count float64) {
		b.addSplit(40, 80, append(listPeers(firstCoordinator, int(count)), readerPeer, 0)...)
		b.addOldHit(70)
	}},
	{"side with a server that has the policy", RuleOldReaderServed, preferNew, 1, 0, func(b *builder, server float64) {
		b.addSplit(40, 60, readerPeer, 0)
		b.addSplit(60, 80, readerPeer, 0, history.Peer(server))
		b.addOldHit(70)
	}},
	{"only server with the policy replies", RuleOldReaderServed, preferNew, 0, 1, func(b *builder, kind float64) {
		b.addSplit(40, 60, readerPeer, 0)
		b.addSplit(60, 80, readerPeer, 0, 1)
		b.addFault(60, 80, []history.FaultKind{history.FaultFullDisk, history.FaultMute}[int(kind)], 1)
		b.addOldHit(70)
	}},
	{"policy kept on the reader's disk", RuleOldReaderServed, preferNew, 0, 1, func(b *builder, disk float64) {
		b.addSplit(40, 80, 0)
		b.addSplit(60, 80, readerPeer, 0)
		b.addReaderStart(62, []history.DiskState{history.DiskKept, history.DiskWiped}[int(disk)])
		b.addOldHit(70)
	}},
	{"reader restarted with access to the policy", RuleOldReaderServed, preferNew, 69, 69.6, func(b *builder, end float64) {
		b.addStops(30, readerPeer)
		b.addSplit(40, end, readerPeer, 0)
		b.addReaderStart(69.5, history.DiskKept)
		b.addOldHit(70)
	}},
	{"empty answer on the minority side", RuleSilentEmptyAnswer, preferNew, 0, 1, func(b *builder, outcome float64) {
		b.addSplit(40, 80, readerPeer, 0)
		b.addStep(50, 2, newOnly)
		if outcome == 1 {
			b.addAnnounce(10, stored)
		}
		b.addLookup(70, v1, []history.Outcome{history.NotFound, history.Found}[int(outcome)])
	}},
	{"multihash beyond a split after the status", RuleMultihashLeaked, newOnly, 69, 71, func(b *builder, at float64) {
		b.addSplit(40, 80, providerPeer, 0)
		b.add(at, history.Event{NewOnlyReported: &history.NewOnlyReported{}})
		b.addLeak(70, history.SiteNewPeerMessage)
	}},
	{"multihash after a pause", RuleMultihashLeaked, newOnly, 85.1, 85, func(b *builder, at float64) {
		b.addFault(40, 80, history.FaultPause, providerPeer)
		b.addLeak(at, history.SiteNewPeerMessage)
	}},
	{"multihash after a restart that ended the pause", RuleMultihashLeaked, newOnly, 45, 39, func(b *builder, at float64) {
		b.addProviderStart(at, history.DiskKept)
		b.addFault(40, 80, history.FaultPause, providerPeer)
		b.addLeak(70, history.SiteNewPeerMessage)
	}},
	{"multihash in a v2 message on the minority side", RuleMultihashLeaked, newOnly, 0, 1, func(b *builder, site float64) {
		b.addSplit(40, 80, providerPeer, 0)
		b.addLeak(70, []history.ProbeSite{history.SiteV2Message, history.SiteNewPeerMessage}[int(site)])
	}},
}

// addLeak marks v2 complete at 50 s and has the provider send a multihash at the instant at.
func (b *builder) addLeak(at float64, site history.ProbeSite) {
	b.addStep(50, 2, newOnly).V2Complete = true
	b.add(at, history.Event{PrivacyProbe: &history.PrivacyProbe{Site: site, Peer: providerPeer, Inspected: 1, Leaked: []history.Content{1}}})
}

func TestStalePolicyCasesAreCountedApart(t *testing.T) {
	for _, test := range stalePolicyCases {
		violating, valid := test.checkHistory(test.violating), test.checkHistory(test.valid)
		if violating.StalePolicyCases.Count != 0 || valid.StalePolicyCases.Count != 1 {
			t.Errorf("%s: got %d and %d stale-policy cases, expected 0 and 1", test.name, violating.StalePolicyCases.Count, valid.StalePolicyCases.Count)
		}
		if valid.InsideFaults.AllLookups.Succeeded != 0 {
			t.Errorf("%s: the stale-policy case counts as a successful lookup", test.name)
		}
	}
}

func TestRecordStoredUnderAStalePolicyIsOwedToOldReaders(t *testing.T) {
	b := newBuilder(newOnly)
	b.addSplit(40, 80, providerPeer, 0)
	b.addStep(50, 2, preferNew)
	b.addAnnounce(70, stored).HoldersV2 = 3
	b.addLookup(100, v1, history.NotFound)
	if report := Check(b.events); report.Promises[promiseStored].Violations[RuleStoredMissing] == nil {
		t.Errorf("expected a missing record, got\n%v", report)
	}
}

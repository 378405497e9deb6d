package checker

import "github.com/wayfern/wayfern/lab/history"

// addStoppedStepBack stops v1 writes at 20 s and steps back from new-only at 30 s.
func (b *builder) addStoppedStepBack() {
	b.addStep(20, 2, newOnly).V1Stopped = true
	b.addStep(30, 3, preferNew).V1Stopped = true
}

// addHiddenLeak reports new-only at 24 s, announces trackedContent at announceTime,
// and has the provider send its multihash at 60 s.
func (b *builder) addHiddenLeak(announceTime float64) {
	b.addStoppedStepBack()
	b.add(24, history.Event{NewOnlyReported: &history.NewOnlyReported{}})
	b.addAnnounce(announceTime, unconfirmed)
	b.add(60, history.Event{PrivacyProbe: &history.PrivacyProbe{Site: history.SiteNewPeerMessage, Peer: providerPeer, Inspected: 1, Leaked: []history.Content{trackedContent}}})
}

var oldWriteCases = []ruleCase{
	{"v1 writes resume before the command", RuleV1ResumedWithoutCommand, newOnly, 40.1, 40, func(b *builder, at float64) {
		b.addStoppedStepBack()
		b.addCommand(at, history.CommandResumeV1Writes)
		b.addPolicy(40, 4, preferNew)
	}},
	{"the command precedes the stop", RuleV1ResumedWithoutCommand, newOnly, 19, 31, func(b *builder, at float64) {
		b.addStoppedStepBack()
		b.addCommand(at, history.CommandResumeV1Writes)
		b.addPolicy(40, 4, preferNew)
	}},
	{"v1 writes stop in serve-both", RuleV1StoppedEarly, serveBoth, 1, 0, func(b *builder, stopped float64) {
		b.addAdoption(0, 1)
		b.addPolicy(40, 2, serveBoth).V1Stopped = stopped == 1
	}},
	{"v1 writes stop below the gate of new-only", RuleV1StoppedEarly, preferNew, 0.8, 1, func(b *builder, share float64) {
		b.addAdoption(0, share)
		b.addPolicy(40, 2, preferNew).V1Stopped = true
	}},
	{"v1 writes stop before any adoption sample", RuleV1StoppedEarly, preferNew, 50, 0, func(b *builder, at float64) {
		b.addAdoption(at, 1)
		b.addPolicy(40, 2, preferNew).V1Stopped = true
	}},
	{"v1 writes stop in a long split without a step", RuleV1StoppedEarly, preferNew, 0, 1, func(b *builder, target float64) {
		b.header.WriteGrace = convertSeconds(20)
		b.addStops(0, providerPeer, readerPeer) // leaves the servers' share
		b.addAdoption(0, 0.5)
		b.addServerStart(0, 0, history.V1, history.DiskKept)
		b.addSplit(5, 60, 0)
		b.addPolicy(45, 2, preferNew).V1Stopped = true
		b.addPolicy(50, 3, []history.Phase{preferNew, newOnly}[int(target)]).V1Stopped = true
	}},
	{"v1 writes stop during a hold", RuleV1StoppedEarly, preferNew, 30, 50, func(b *builder, at float64) {
		b.addAdoption(0, 1)
		b.addCommand(at, history.CommandHoldPhase)
		b.addPolicy(40, 2, preferNew).V1Stopped = true
	}},
	{"v1 is complete while stopped", RuleV1CompleteEarly, newOnly, 1, 0, func(b *builder, complete float64) {
		b.addStoppedStepBack()
		issued := b.addPolicy(700, 4, preferNew)
		issued.V1Stopped, issued.V1Complete = true, complete == 1
	}},
	{"v1 is complete within a lifetime of resuming", RuleV1CompleteEarly, newOnly, 639, 640, func(b *builder, at float64) {
		b.addStoppedStepBack()
		b.addCommand(39, history.CommandResumeV1Writes)
		b.addPolicy(40, 4, preferNew)
		b.addPolicy(at, 5, preferNew).V1Complete = true
	}},
	{"multihash of an id announced after the status", RuleMultihashLeaked, newOnly, 24.1, 24, func(b *builder, at float64) {
		b.addHiddenLeak(at)
	}},
	{"multihash before the command", RuleMultihashLeaked, newOnly, 60.1, 60, func(b *builder, at float64) {
		b.addHiddenLeak(25)
		b.addCommand(at, history.CommandResumeV1Writes)
	}},
	{"refused beyond a split after a step back", RuleWrongRefusal, newOnly, 70, 52, func(b *builder, at float64) {
		b.addSplit(40, 80, readerPeer, 0)
		b.addStep(50, 2, preferNew)
		b.addLookup(at, v1, history.VersionRefused)
	}},
	{"STORED beyond a split without a required keyspace", RuleFalseConfirmation, newOnly, 70, 52, func(b *builder, at float64) {
		b.addSplit(40, 80, providerPeer, 0)
		b.addStep(50, 2, preferNew)
		b.addAnnounce(at, stored).HoldersV2 = 3
	}},
	{"v1 holders do not confirm a write while stopped", RuleFalseConfirmation, newOnly, 2, 3, func(b *builder, count float64) {
		b.addStoppedStepBack()
		b.addStep(40, 4, serveBoth).V1Stopped = true
		result := b.addAnnounce(50, stored)
		result.HoldersV1, result.HoldersV2 = 20, int(count)
	}},
}

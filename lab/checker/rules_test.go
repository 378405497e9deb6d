package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/lab/history"
)

// ruleCase builds two histories that differ in one value: the first must
// violate exactly rule, once, and the second nothing.
type ruleCase struct {
	name             string
	rule             Rule
	phase            history.Phase
	violating, valid float64
	build            func(b *builder, value float64)
}

const (
	serveBoth, preferNew, newOnly = history.ServeBoth, history.PreferNew, history.NewOnly
	v1, v2                        = history.V1, history.V2
	stored, unconfirmed           = history.Stored, history.Unconfirmed
)

var storedCases = []ruleCase{
	{"miss after the announce ends", RuleStoredMissing, serveBoth, 11, 10.9, func(b *builder, at float64) {
		b.addAnnounce(10, stored)
		b.addMiss(at)
	}},
	{"miss beyond the recorder uncertainty", RuleStoredMissing, serveBoth, 11.5, 11.4, func(b *builder, at float64) {
		b.header.RecorderUncertainty = 500 * time.Millisecond
		b.addAnnounce(10, stored)
		b.addMiss(at)
	}},
	{"miss before expiry minus tolerance", RuleStoredMissing, serveBoth, 606.9, 607, func(b *builder, at float64) {
		b.addAnnounce(10, stored)
		b.addWithdrawal(20)
		b.addMiss(at)
	}},
	{"miss by a reader with a faulty clock", RuleStoredMissing, serveBoth, 604.9, 605, func(b *builder, at float64) {
		b.addAnnounce(10, stored)
		b.addFault(600, 620, history.FaultClockSkew, readerPeer)
		b.addMiss(at)
	}},
	{"renewal before a withdrawal", RuleStoredMissing, serveBoth, 302, 299, func(b *builder, at float64) {
		b.addAnnounce(10, stored)
		b.addWithdrawal(at)
		b.addRenewal(300)
		b.addMiss(700)
	}},
	{"renewal before the provider is wiped", RuleStoredMissing, serveBoth, 302, 299, func(b *builder, at float64) {
		b.addAnnounce(10, stored)
		b.addProviderStart(at, history.DiskWiped)
		b.addRenewal(300)
		b.addMiss(700)
	}},
	{"renewal before the lapse", RuleStoredMissing, serveBoth, 609, 610, func(b *builder, at float64) {
		b.addAnnounce(10, stored)
		b.addRenewal(at)
		b.addMiss(700)
	}},
	{"background retry confirmed", RuleStoredMissing, serveBoth, 20, 20.5, func(b *builder, at float64) {
		b.addAnnounce(10, unconfirmed)
		b.add(at, history.Event{LeaseConfirmed: &history.LeaseConfirmed{Provider: providerPeer, Start: convertSeconds(10),
			Expiry: convertSeconds(trackedExpiry), Contents: []history.Content{trackedContent}}})
		b.addMiss(20)
	}},
	{"third holder among the 20 closest", RuleStoredMissing, serveBoth, 19, 20, func(b *builder, holder float64) {
		b.addAnnounce(10, unconfirmed)
		b.addHolders(12, v1, 0, 1, history.Peer(holder)).Planted = true
		b.addMiss(20)
	}},
	{"closest servers are live ones", RuleStoredMissing, serveBoth, 11, 13, func(b *builder, at float64) {
		b.addAnnounce(10, unconfirmed)
		b.addStops(at, 5)
		b.addHolders(12, v1, 0, 1, 20)
		b.addMiss(20)
	}},
	{"closest v2 servers are upgraded ones", RuleStoredMissing, newOnly, 1, 2, func(b *builder, version float64) {
		b.addAnnounce(10, unconfirmed)
		b.addServerStart(5, 5, history.Version(version), history.DiskKept)
		b.addHolders(12, v2, 0, 1, 20)
		b.addMiss(20)
	}},
	{"threshold in both keyspaces at once", RuleStoredMissing, preferNew, 15, 13, func(b *builder, at float64) {
		b.addRecord(unconfirmed)
		b.addStops(at, 0)
		b.addHolders(14, v2, 3, 4, 5)
		b.addMiss(20)
	}},
	{"partial lists of one round", RuleStoredMissing, serveBoth, 1, 2, func(b *builder, round float64) {
		b.addAnnounce(10, unconfirmed)
		b.addHolders(12, v1, 0, 1).Round = 1
		b.addHolders(13, v1, 2).Round = int(round)
		b.addMiss(20)
	}},
	{"one holder survives", RuleStoredMissing, serveBoth, 3, 2, func(b *builder, third float64) {
		b.addRecord(stored)
		b.addStops(20, 0, 1, history.Peer(third))
		b.addMiss(21)
	}},
	{"holders lost slower than repair", RuleStoredMissing, serveBoth, 30.1, 30, func(b *builder, at float64) {
		b.addRecord(stored)
		b.addStops(20, 0, 1)
		b.addStops(at, 2)
		b.addMiss(40)
	}},
	{"confirmed again after the loss", RuleStoredMissing, serveBoth, 21, 19, func(b *builder, at float64) {
		b.addRecord(stored)
		b.addStops(20, 0, 1, 2)
		b.addRenewal(at)
		b.addMiss(40)
	}},
	{"a holder's disk returns", RuleStoredMissing, serveBoth, 0, 1, func(b *builder, disk float64) {
		b.addRecord(stored)
		b.addStops(20, 0, 1, 2)
		b.addServerStart(50, 2, v2, []history.DiskState{history.DiskKept, history.DiskWiped}[int(disk)])
		b.addMiss(40)
	}},
	{"miss before a waiver", RuleStoredMissing, serveBoth, 22, 19, func(b *builder, at float64) {
		b.addAnnounce(10, stored)
		b.addCommand(at, history.CommandWaiveLoss)
		b.addMiss(20)
	}},
	{"reported v1 holders", RuleFalseConfirmation, serveBoth, 2, 3, func(b *builder, count float64) {
		b.addAnnounce(10, stored).HoldersV1 = int(count)
	}},
	{"reported v2 holders", RuleFalseConfirmation, preferNew, 2, 3, func(b *builder, count float64) {
		result := b.addAnnounce(10, stored)
		result.HoldersV1, result.HoldersV2 = 20, int(count)
	}},
	{"no repair within the window", RuleUnderReplicated, serveBoth, 30.1, 30, func(b *builder, at float64) {
		b.addRecord(stored)
		b.addHolders(20, v1, 0, 1, 25)
		b.addHolders(at, v1, 0, 1, 25)
	}},
	{"one holder survives a crash at the first list", RuleUnderReplicated, serveBoth, 3, 2, func(b *builder, third float64) {
		b.addCrashAtFirstList(0, 1, history.Peer(third))
	}},
	{"holders return after a crash at the first list", RuleUnderReplicated, serveBoth, 1, 0, func(b *builder, keepsDisk float64) {
		b.addCrashAtFirstList(0, 1, 2)
		b.addServerStart(13, 2, v2, []history.DiskState{history.DiskWiped, history.DiskKept}[int(keepsDisk)])
	}},
	{"confirmed again after a crash at the first list", RuleUnderReplicated, serveBoth, 12.1, 11.9, func(b *builder, at float64) {
		b.addCrashAtFirstList(0, 1, 2)
		b.addAnnounce(at, stored)
	}},
	{"listed holder stopped before the first list", RuleUnderReplicated, serveBoth, 11.9, 12, func(b *builder, at float64) {
		b.addCrashAtFirstList(0, 1)
		b.addStops(at, 2)
	}},
	{"no repair outside faults", RuleUnderReplicated, serveBoth, 14, 25, func(b *builder, end float64) {
		b.addRecord(stored)
		b.addFault(13, end, history.FaultSlowNetwork)
		b.addHolders(20, v1, 0)
		b.addHolders(35, v1, 0)
	}},
	{"no repair in a required keyspace", RuleUnderReplicated, serveBoth, 1, 2, func(b *builder, keyspace float64) {
		b.addRecord(stored)
		b.addHolders(20, history.Version(keyspace), 0)
		b.addHolders(35, history.Version(keyspace), 0)
	}},
	{"never found again", RuleRecordLost, serveBoth, 19, 50, func(b *builder, at float64) {
		b.addAnnounce(10, stored)
		b.addHit(at, trackedExpiry)
		for _, failure := range []float64{20, 30, 40} {
			b.addLookup(failure, v2, history.Unavailable)
		}
	}},
	{"no request from a new reader with intact links", RuleRecordLost, serveBoth, 0, 1, func(b *builder, isIsolated float64) {
		b.addAnnounce(10, stored)
		b.addStops(17, readerPeer)
		b.addReaderStart(18, history.DiskWiped)
		for _, failure := range []float64{20, 30, 40} {
			b.addLookup(failure, v2, history.Unavailable).IsReaderIsolated = isIsolated == 1
		}
	}},
	{"refused by the reader's own limiter", RuleRecordLost, serveBoth, 0, 1, func(b *builder, isRefused float64) {
		b.addAnnounce(10, stored)
		for _, failure := range []float64{20, 30, 40} {
			b.addLookup(failure, v2, history.Unavailable).IsRefusedLocally = isRefused == 1
		}
	}},
	{"refused by the reader's own limiter after the load", RuleRecordLost, serveBoth, 1, 0, func(b *builder, isFinal float64) {
		b.addAnnounce(10, stored)
		for _, failure := range []float64{20, 30, 40} {
			call := b.addLookup(failure, v2, history.Unavailable)
			call.IsRefusedLocally, call.IsFinal = true, isFinal == 1
		}
	}},
	{"unavailable in the final lookups", RuleRecordLost, serveBoth, 0, 1, func(b *builder, isFoundAtLast float64) {
		b.addAnnounce(10, stored)
		b.addLookup(20, v2, history.Unavailable)
		for _, failure := range []float64{39, 40} {
			b.addLookup(failure, v2, history.Unavailable).IsFinal = true
		}
		if isFoundAtLast == 1 {
			b.addHit(41, trackedExpiry)
		}
	}},
	{"unavailable after the heal", RuleRecordLost, serveBoth, 14.9, 15, func(b *builder, end float64) {
		b.addAnnounce(10, stored)
		b.addFault(12, end, history.FaultPartition, 0)
		for _, failure := range []float64{20, 30, 40} {
			b.addLookup(failure, v2, history.Unavailable)
		}
	}},
}

var authenticCases = []ruleCase{
	{"provider count", RuleEmptyFound, serveBoth, 0, 1, func(b *builder, count float64) {
		b.addAnnounce(10, stored)
		call := b.addLookup(20, v2, history.Found)
		call.Providers = call.Providers[:int(count)]
	}},
	{"other provider", RuleForgedProvider, serveBoth, 7, 100, func(b *builder, peer float64) {
		b.addAnnounce(10, stored)
		b.addHit(20, trackedExpiry).Provider = history.Peer(peer)
	}},
	{"found before the announce", RuleForgedProvider, serveBoth, 8.9, 9, func(b *builder, at float64) {
		b.addAnnounce(10, unconfirmed)
		b.addHit(at, trackedExpiry)
	}},
	{"found after expiry plus tolerance", RuleExpiredRecord, serveBoth, 612.1, 612, func(b *builder, at float64) {
		b.addAnnounce(10, stored)
		b.addHit(at, trackedExpiry)
	}},
	{"expiry signed later", RuleUnsignedExpiry, serveBoth, 21.1, 21, func(b *builder, at float64) {
		b.addAnnounce(10, stored)
		b.addLease(at, 620)
		b.addHit(20, 620)
	}},
	{"expiry extended while the provider is down", RuleUnsignedExpiry, serveBoth, 625.1, 625, func(b *builder, expiry float64) {
		b.header.SignedLeasesRecorded = false
		b.addAnnounce(10, stored)
		b.addStops(20, providerPeer)
		b.addHit(100, expiry)
	}},
	{"lease signed after the withdrawal", RuleOutlivedWithdrawal, serveBoth, 29.9, 30, func(b *builder, at float64) {
		b.addAnnounce(10, stored)
		b.addWithdrawal(at)
		b.addLease(30, 630)
		b.addHit(620, 630)
	}},
	{"withdrawal after the announce ends", RuleOutlivedWithdrawal, serveBoth, 11.1, 10.9, func(b *builder, at float64) {
		b.addAnnounce(10, stored)
		b.addWithdrawal(at)
		b.addLease(30, 630)
		b.addHit(620, 630)
	}},
	{"withdrawal kept by the provider's disk", RuleOutlivedWithdrawal, serveBoth, 0, 1, func(b *builder, disk float64) {
		b.addAnnounce(10, stored)
		b.addWithdrawal(20)
		b.addProviderStart(25, []history.DiskState{history.DiskKept, history.DiskStale}[int(disk)])
		b.addLease(30, 630)
		b.addHit(620, 630)
	}},
	{"hit after a signed withdrawal", RuleWithdrawnRecord, serveBoth, 81, 80.9, func(b *builder, at float64) {
		b.header.WithdrawalDelay = time.Minute
		b.addAnnounce(10, stored)
		b.addImmediateWithdrawal()
		b.addHit(at, trackedExpiry)
	}},
	{"hit after a confirmed withdrawal, in a fault", RuleWithdrawnRecord, serveBoth, 31.1, 31, func(b *builder, at float64) {
		b.addConfirmedWithdrawal()
		b.addSplit(25, 50, 0)
		b.addHit(at, trackedExpiry)
	}},
	{"stream after a repair", RuleWithdrawnStreamed, serveBoth, 40.1, 40, func(b *builder, at float64) {
		b.addConfirmedWithdrawal()
		b.addStreamedHit(at)
	}},
	{"stream after the repair of a restarted server", RuleWithdrawnStreamed, serveBoth, 60.1, 60, func(b *builder, at float64) {
		b.addConfirmedWithdrawal()
		b.addServerStart(50, 0, v2, history.DiskKept)
		b.addStreamedHit(at)
	}},
	{"streamed record that has expired", RuleExpiredRecord, serveBoth, 612.1, 612, func(b *builder, at float64) {
		b.addAnnounce(10, stored)
		b.addWithdrawal(20)
		b.addStreamedHit(at)
	}},
	{"pending withdrawal of an expired record", RuleWithdrawalOverdue, serveBoth, 754.1, 754, func(b *builder, at float64) {
		b.header.WithdrawalDelay = time.Minute
		b.addAnnounce(10, stored)
		b.addImmediateWithdrawal()
		b.addWithdrawalStatus(22, 1)
		b.addWithdrawalStatus(30, 2)
		b.addWithdrawalStatus(100, 2)
		b.addWithdrawalStatus(at, 1)
	}},
	{"address announced later", RuleForgedAddress, serveBoth, 21.1, 21, func(b *builder, at float64) {
		b.addAnnounce(10, stored)
		b.addLease(at, 620, "second")
		call := b.addLookup(20, v2, history.Found)
		call.IsPartial, call.Providers[0].Addresses = true, []string{"first", "second"}
	}},
}

var migrationCases = []ruleCase{
	{"two phases at once", RuleSkippedPhase, serveBoth, 1, 0, func(b *builder, target float64) {
		b.addStep(50, 2, []history.Phase{preferNew, newOnly}[int(target)])
	}},
	{"adoption below the gate", RuleGateNotMet, preferNew, 0.929, 0.931, func(b *builder, share float64) {
		b.addAdoption(0, share)
		b.addPolicy(50, 2, newOnly)
	}},
	{"dwell time not served", RuleGateNotMet, serveBoth, 40.1, 40, func(b *builder, at float64) {
		b.addAdoption(0, 0.5)
		b.addAdoption(at, 0.7)
		b.addPolicy(50, 2, preferNew)
	}},
	{"fall older than the census delay", RuleGateNotMet, serveBoth, 46, 46.1, func(b *builder, at float64) {
		b.addAdoption(0, 0.8)
		b.addAdoption(at, 0.5)
		b.addPolicy(50, 2, preferNew)
	}},
	{"old peer cut off for less than L + G and a dwell time", RuleGateNotMet, serveBoth, 17.1, 17, func(b *builder, start float64) {
		b.header.WriteGrace = 20 * time.Second
		b.addStops(0, providerPeer, readerPeer) // leaves the servers' share
		b.addAdoption(0, 0.5)
		b.addServerStart(0, 0, history.V1, history.DiskKept)
		b.addSplit(start, 60, 0)
		b.addPolicy(50, 2, preferNew)
	}},
	{"too many old peers left after a long split", RuleGateNotMet, serveBoth, 20, 2, func(b *builder, oldCount float64) {
		b.header.WriteGrace = 20 * time.Second
		b.addStops(0, providerPeer, readerPeer) // leaves the servers' share
		b.addAdoption(0, 0.5)
		for _, peer := range listPeers(0, int(oldCount)) {
			b.addServerStart(0, peer, history.V1, history.DiskKept)
		}
		b.addSplit(10, 60, 0)
		b.addPolicy(50, 2, preferNew)
	}},
	{"step back above the gate", RuleUnjustifiedStepBack, preferNew, 0.721, 0.719, func(b *builder, share float64) {
		b.addAdoption(0, share)
		b.addPolicy(50, 2, serveBoth)
	}},
	{"second step back after one request", RuleUnjustifiedStepBack, newOnly, 1, 2, func(b *builder, count float64) {
		b.addAdoption(0, 1)
		for i := range int(count) {
			b.addStepRequest(30+float64(i), 30.5+float64(i))
		}
		b.addPolicy(40, 2, preferNew)
		b.addPolicy(50, 3, serveBoth)
	}},
	{"request that caused a step below the gate", RuleUnjustifiedStepBack, newOnly, 39.9, 40, func(b *builder, acknowledged float64) {
		b.addAdoption(0, 0.8)
		b.addStepRequest(39, acknowledged)
		b.addPolicy(40, 2, preferNew)
		b.addPolicy(50, 3, serveBoth)
	}},
	{"request before the last forward step", RuleUnjustifiedStepBack, serveBoth, 39.9, 40, func(b *builder, acknowledged float64) {
		b.addAdoption(0, 1)
		b.addStepRequest(39, acknowledged)
		b.addPolicy(40, 2, preferNew)
		b.addPolicy(50, 3, serveBoth)
	}},
	{"step back before the request", RuleUnjustifiedStepBack, preferNew, 50.1, 50, func(b *builder, at float64) {
		b.addAdoption(0, 1)
		b.addCommand(at, history.CommandStepBack)
		b.addPolicy(50, 2, serveBoth)
	}},
	{"step back with F+3 upgraded servers running", RuleUnjustifiedStepBack, preferNew, 8, 7, func(b *builder, count float64) {
		b.addAdoption(0, 1)
		b.addStops(40, listPeers(0, serverCount-int(count))...)
		b.addPolicy(50, 2, serveBoth)
	}},
	{"step back with F+3 of the servers upgraded", RuleUnjustifiedStepBack, preferNew, 2, 1, func(b *builder, version float64) {
		b.addAdoption(0, 1)
		b.addStops(40, listPeers(8, serverCount-8)...)
		b.addServerStart(40, 0, history.Version(version), history.DiskKept)
		b.addPolicy(50, 2, serveBoth)
	}},
	{"step back after the servers have returned", RuleUnjustifiedStepBack, preferNew, 46, 46.1, func(b *builder, end float64) {
		b.addAdoption(0, 1)
		b.addSplit(20, end, listPeers(0, 23)...)
		b.addPolicy(50, 2, serveBoth)
	}},
	{"step back after a shortage of under three readings", RuleUnjustifiedStepBack, preferNew, 48.9, 49, func(b *builder, end float64) {
		b.header.ReadingInterval = time.Second
		b.addAdoption(0, 1)
		b.addSplit(47, end, listPeers(0, 23)...)
		b.addPolicy(50, 2, serveBoth)
	}},
	{"step back after an outage of the coordinators", RuleUnjustifiedStepBack, preferNew, 2, 1, func(b *builder, count float64) {
		b.addAdoption(0, 1)
		b.addFault(20, 48, history.FaultFullDisk, listPeers(0, 23)...)
		b.addFault(20, 48, history.FaultPause, listPeers(firstCoordinator, int(count))...)
		b.addPolicy(50, 2, serveBoth)
	}},
	{"step before the release", RuleHeldPhaseChanged, serveBoth, 50.1, 50, func(b *builder, at float64) {
		b.addAdoption(0, 1)
		b.addCommand(20, history.CommandHoldPhase)
		b.addCommand(at, history.CommandReleasePhase)
		b.addPolicy(50, 2, preferNew)
	}},
	{"record stored in new-only", RuleMissingAfterStepBack, newOnly, 60, 620, func(b *builder, at float64) {
		b.addAnnounce(10, stored)
		b.addStep(50, 2, preferNew)
		b.addLookup(at, v1, history.NotFound)
	}},
	{"new reader refused", RuleWrongRefusal, newOnly, 2, 1, func(b *builder, version float64) {
		b.addLookup(20, history.Version(version), history.VersionRefused)
	}},
	{"refusal before the issue", RuleWrongRefusal, preferNew, 47.9, 48, func(b *builder, at float64) {
		b.addStep(50, 2, newOnly).ObservationDelay = time.Second
		b.addLookup(at, v1, history.VersionRefused)
	}},
	{"refusal after a step back is installed", RuleWrongRefusal, newOnly, 53.1, 53, func(b *builder, at float64) {
		b.addStep(50, 2, preferNew)
		b.addLookup(at, v1, history.VersionRefused)
	}},
	{"empty answer after the install", RuleSilentEmptyAnswer, preferNew, 53.1, 53, func(b *builder, at float64) {
		b.addStep(50, 2, newOnly)
		b.addLookup(at, v1, history.NotFound)
	}},
	{"stored record missing during the step", RuleSilentEmptyAnswer, preferNew, 0, 1, func(b *builder, outcome float64) {
		b.addAnnounce(10, stored)
		b.addStep(50, 2, newOnly)
		b.addLookup(51, v1, []history.Outcome{history.NotFound, history.VersionRefused}[int(outcome)])
	}},
	{"old reader served after the install", RuleOldReaderServed, preferNew, 53.1, 53, func(b *builder, at float64) {
		b.addAnnounce(10, stored)
		b.addStep(50, 2, newOnly)
		b.addLookup(at, v1, history.Found)
	}},
}

var splitCases = []ruleCase{
	{"confirmed record with all holders cut off", RuleMissingInSplit, serveBoth, 0, 1, func(b *builder, outcome float64) {
		b.addRecord([]history.Outcome{stored, unconfirmed}[int(outcome)])
		b.addFault(20, 40, history.FaultPartition, 0, 1, 2)
		b.addDeclaration(25)
		b.addMiss(30)
	}},
	{"never-confirmed record before a declared crash", RuleMissingInSplit, serveBoth, 35, 25, func(b *builder, at float64) {
		b.addRecord(unconfirmed)
		b.addFault(20, 40, history.FaultPartition, 0, 1, 2)
		b.addDeclaration(at)
		b.addMiss(30)
	}},
	{"holders that restart beyond a split after a declared crash", RuleMissingInSplit, serveBoth, 19, 25, func(b *builder, at float64) {
		b.addRecord(unconfirmed)
		b.addFault(20, 40, history.FaultPartition, 0, 1, 2)
		b.addDeclaration(at)
		b.addStops(27, 0, 1, 2)
		for holder := range history.Peer(3) {
			b.addServerStart(27, holder, v1, history.DiskKept)
		}
		b.addMiss(30)
	}},
	{"holders that were downgraded, not destroyed", RuleStoredMissing, preferNew, 1, 0, func(b *builder, downgradeCount float64) {
		b.addAnnounce(10, stored)
		b.addHolders(15, v2, 0, 1, 2)
		b.addStops(20, 0, 1, 2)
		for holder := range history.Peer(downgradeCount) {
			b.addServerStart(20, holder, v1, history.DiskKept)
		}
		b.addMiss(30)
	}},
	{"never-confirmed record from before staggered losses", RuleMissingInSplit, serveBoth, 20, 5, func(b *builder, firstStart float64) {
		b.addRecord(unconfirmed)
		b.addStaggeredSplit(firstStart, 24)
		b.addMiss(30)
	}},
	{"never-confirmed record that is renewed after staggered losses", RuleMissingInSplit, serveBoth, 100, 700, func(b *builder, at float64) {
		b.addRecord(unconfirmed)
		b.addFault(20, 720, history.FaultPartition, 0)
		b.addFault(24, 720, history.FaultPartition, 1, 2)
		b.addLease(50, 750)
		b.addHolders(60, v1, 0, 1, 2).Expiry = convertSeconds(750)
		b.addMiss(at)
	}},
	{"never-confirmed renewal beyond the horizon", RuleMissingInSplit, serveBoth, 630, 1200, func(b *builder, at float64) {
		b.addRecord(stored)
		b.addSplit(20, 720, 0, 1, 2)
		b.addLease(600, 1200)
		b.addHolders(610, v1, 0, 1, 2).Expiry = convertSeconds(1200)
		b.addMiss(at)
	}},
	{"never-confirmed record with a reachable holder", RuleMissingInSplit, serveBoth, 3, 2, func(b *builder, third float64) {
		b.addRecord(unconfirmed)
		b.addFault(20, 40, history.FaultPartition, 0, 1, history.Peer(third))
		b.addDeclaration(25)
		b.addMiss(30)
	}},
	{"never-confirmed record after the recovery allowance", RuleStoredMissing, serveBoth, 45.1, 45, func(b *builder, at float64) {
		b.addRecord(unconfirmed)
		b.addFault(20, 40, history.FaultMute, 0, 1, 2)
		b.addDeclaration(25)
		b.addMiss(at)
	}},
}

var probeCases = []ruleCase{
	{"multihash in a v2 store", RuleMultihashLeaked, serveBoth, 1, 0, func(b *builder, count float64) {
		b.add(20, history.Event{PrivacyProbe: &history.PrivacyProbe{Site: history.SiteV2Store, Inspected: 9, Leaked: make([]history.Content, int(count))}})
	}},
	{"multihash after v1 writes are dropped", RuleMultihashLeaked, preferNew, 63.1, 63, func(b *builder, at float64) {
		b.addStep(50, 2, newOnly).V2Complete = true
		b.addStep(60, 3, newOnly).V2Complete = true
		b.add(at, history.Event{PrivacyProbe: &history.PrivacyProbe{Site: history.SiteNewPeerMessage, Inspected: 1, Leaked: []history.Content{1}}})
	}},
	{"multihash with v2 complete", RuleMultihashLeaked, newOnly, 1, 0, func(b *builder, complete float64) {
		b.addStep(50, 2, newOnly).V2Complete = complete == 1
		b.add(60, history.Event{PrivacyProbe: &history.PrivacyProbe{Site: history.SiteNewPeerMessage, Inspected: 1, Leaked: []history.Content{1}}})
	}},
	{"bytes", RulePacingExceeded, serveBoth, 2001, 2000, func(b *builder, count float64) {
		b.add(20, history.Event{Traffic: &history.Traffic{Bin: 2 * time.Second, Bytes: int64(count)}})
	}},
	{"requests", RulePacingExceeded, serveBoth, 21, 20, func(b *builder, count float64) {
		b.add(20, history.Event{Traffic: &history.Traffic{Bin: 2 * time.Second, Requests: int64(count)}})
	}},
	{"destinations", RulePacingExceeded, serveBoth, 6, 5, func(b *builder, count float64) {
		b.add(20, history.Event{Traffic: &history.Traffic{Bin: 2 * time.Second, Destinations: int(count)}})
	}},
}

var ruleCases = slices.Concat(oldWriteCases, storedCases, completenessCases, authenticCases, migrationCases, splitCases, unlistedHolderCases, probeCases, stalePolicyCases)

func (c ruleCase) checkHistory(value float64) Report {
	b := newBuilder(c.phase)
	c.build(b, value)
	return Check(b.events)
}

func TestRuleBoundaries(t *testing.T) {
	for _, test := range ruleCases {
		t.Run(string(test.rule)+"/"+test.name, func(t *testing.T) {
			report := test.checkHistory(test.violating)
			hasRule := slices.ContainsFunc(report.Promises, func(p PromiseReport) bool { return p.Violations[test.rule] != nil })
			if !hasRule || report.ViolationCount != 1 || report.Passed || report.HistoryProblems.Count != 0 {
				t.Errorf("value %v: expected one violation of the rule, got\n%v", test.violating, report)
			}
			if report := test.checkHistory(test.valid); report.ViolationCount != 0 || report.HistoryProblems.Count != 0 {
				t.Errorf("value %v: expected no violation, got\n%v", test.valid, report)
			}
		})
	}
}

func TestEveryRuleHasABoundaryCase(t *testing.T) {
	for _, definition := range promiseDefinitions {
		for _, rule := range definition.rules {
			if !slices.ContainsFunc(ruleCases, func(c ruleCase) bool { return c.rule == rule }) {
				t.Errorf("rule %s has no case", rule)
			}
		}
	}
}

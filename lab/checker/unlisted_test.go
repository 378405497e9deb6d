package checker

import (
	"slices"

	"github.com/wayfern/wayfern/lab/history"
)

// addIncompleteSplit is addSplit from 20 to 40 s, except that unassigned is on no side and reaches all peers.
// A declared crash prevents its hold.
func (b *builder) addIncompleteSplit(unassigned history.Peer, side ...history.Peer) {
	split := b.addSplit(20, 40, side...)
	b.addDeclaration(21)
	split.Sides[1] = slices.DeleteFunc(split.Sides[1], func(peer history.Peer) bool { return peer == unassigned })
}

// relayPeer is a server that a case may start.
const relayPeer history.Peer = serverCount

var unlistedHolderCases = []ruleCase{
	{"reader on the holders' side before a relay starts", RuleMissingInSplit, serveBoth, 31.1, 31, func(b *builder, relayStart float64) {
		b.addRecord(unconfirmed)
		b.addIncompleteSplit(relayPeer, 0, 1, 2, readerPeer)
		b.addServerStart(relayStart, relayPeer, v2, history.DiskWiped)
		b.addMiss(30)
	}},
	{"relayed reader of a confirmed record", RuleMissingInSplit, serveBoth, 0, 1, func(b *builder, outcome float64) {
		b.addRecord([]history.Outcome{stored, unconfirmed}[int(outcome)])
		b.addIncompleteSplit(relayPeer, 0, 1, 2, readerPeer)
		b.addServerStart(25, relayPeer, v2, history.DiskWiped)
		b.addMiss(30)
	}},
	{"reader on no side before the holders' leases expire", RuleMissingInSplit, serveBoth, 21.9, 22, func(b *builder, at float64) {
		b.addRecord(unconfirmed)
		b.addIncompleteSplit(readerPeer, 0, 1, 2)
		b.addMiss(at)
	}},
	{"reader on no side and holders with the coordinators", RuleMissingInSplit, serveBoth, 2, 1, func(b *builder, coordinatorCount float64) {
		b.addRecord(unconfirmed)
		b.addIncompleteSplit(readerPeer, append(listPeers(firstCoordinator, int(coordinatorCount)), 0, 1, 2)...)
		b.addMiss(30)
	}},
	{"confirmed renewal with all holders cut off", RuleMissingInSplit, serveBoth, 1, 0, func(b *builder, isConfirmed float64) {
		b.addRecord(stored)
		if b.addLease(600, 1200); isConfirmed == 1 {
			b.addRenewal(600)
		}
		b.addHolders(640, v1, 0, 1, 2).Expiry = convertSeconds(1200)
		b.addSplit(650, 720, 0, 1, 2)
		b.addDeclaration(660)
		b.addMiss(700)
	}},
	{"holders seen a lease after their restart", RuleStoredMissing, serveBoth, 33.1, 33, func(b *builder, at float64) {
		b.addRestartOfAllHolders(unconfirmed, 20)
		b.addMiss(at)
	}},
	{"holders seen after an outage below a lease", RuleStoredMissing, serveBoth, 27.1, 27, func(b *builder, stopTime float64) {
		b.addRestartOfAllHolders(unconfirmed, stopTime)
		b.addMiss(31)
	}},
	{"restarted holders of a confirmed record", RuleStoredMissing, serveBoth, 0, 1, func(b *builder, outcome float64) {
		b.addRestartOfAllHolders([]history.Outcome{stored, unconfirmed}[int(outcome)], 20)
		b.addMiss(31)
	}},
}

// addRestartOfAllHolders restarts the holders of addRecord at 30 s, and lists them at 30.2 s.
func (b *builder) addRestartOfAllHolders(outcome history.Outcome, stopTime float64) {
	b.addRecord(outcome)
	b.addStops(stopTime, 0, 1, 2)
	b.addDeclaration(29)
	for holder := range history.Peer(3) {
		b.addServerStart(30, holder, v2, history.DiskKept)
	}
	b.addHolders(30.2, v1, 0, 1, 2)
}

package checker

import (
	"time"

	"github.com/wayfern/wayfern/lab/history"
)

const secondProvider = readerPeer + 1

// addSecondProvider stores trackedContent for secondProvider during [at, at+1].
func (b *builder) addSecondProvider(at float64) {
	contents, expiry := []history.Content{trackedContent}, convertSeconds(at+600)
	b.add(0, history.Event{PeerStart: &history.PeerStart{Peer: secondProvider, Role: history.RoleClient, Version: v2, Disk: history.DiskWiped}})
	b.add(at, history.Event{AnnounceStart: &history.AnnounceStart{Provider: secondProvider, Contents: contents}})
	b.add(at, history.Event{LeaseSigned: &history.LeaseSigned{Provider: secondProvider, Expiry: expiry}})
	b.add(at+1, history.Event{AnnounceEnd: &history.AnnounceEnd{Provider: secondProvider, Results: []history.AnnounceResult{{Contents: contents, Outcome: stored, Expiry: expiry}}}})
}

// addRenewedRecord stores trackedContent at 10 s, in a history with a renewal delay of 20 s.
func (b *builder) addRenewedRecord() {
	b.header.RenewalDelay = 20 * time.Second
	b.addAnnounce(10, stored)
}

func (b *builder) addAddressChange(at float64, disk history.DiskState) {
	b.add(at, history.Event{PeerStart: &history.PeerStart{Peer: providerPeer, Role: history.RoleClient, Version: v2, Disk: disk, Addresses: []string{"second"}}})
}

var completenessCases = []ruleCase{
	{"omitted after its announce ends", RuleOmittedProvider, serveBoth, 14, 13.9, func(b *builder, at float64) {
		b.addAnnounce(10, stored)
		b.addSecondProvider(13)
		b.addHit(at, trackedExpiry)
	}},
	{"omitted from a list that is not partial", RuleOmittedProvider, serveBoth, 0, 1, func(b *builder, isPartial float64) {
		b.addAnnounce(10, stored)
		b.addSecondProvider(13)
		b.addLookup(20, v2, history.Found).IsPartial = isPartial == 1
	}},
	{"omitted before its expiry", RuleOmittedProvider, serveBoth, 601.9, 602, func(b *builder, at float64) {
		b.addSecondProvider(5)
		b.addAnnounce(10, stored)
		b.addHit(at, trackedExpiry)
	}},
	{"old address after a confirmed write", RuleOutdatedAddress, serveBoth, 31, 30.9, func(b *builder, at float64) {
		b.addAnnounce(10, stored)
		b.addAddressChange(25, history.DiskWiped)
		b.addAnnounce(30, stored)
		b.addHit(at, trackedExpiry)
	}},
	{"old address after the renewal delay", RuleOutdatedAddress, serveBoth, 40, 39.9, func(b *builder, at float64) {
		b.addRenewedRecord()
		b.addAddressChange(20, history.DiskKept)
		b.addHit(at, trackedExpiry)
	}},
	{"old address in a list that is not partial", RuleOutdatedAddress, serveBoth, 0, 1, func(b *builder, isPartial float64) {
		b.addRenewedRecord()
		b.addAddressChange(20, history.DiskKept)
		b.addLookup(50, v2, history.Found).IsPartial = isPartial == 1
	}},
	{"old address of a record that is still provided", RuleOutdatedAddress, serveBoth, 0, 1, func(b *builder, disk float64) {
		b.addRenewedRecord()
		b.addAddressChange(20, []history.DiskState{history.DiskKept, history.DiskWiped}[int(disk)])
		b.addHit(50, trackedExpiry)
	}},
	{"lapse while the provider runs", RuleLapsedRecord, serveBoth, 701.1, 701, func(b *builder, at float64) {
		b.addRenewedRecord()
		b.addStops(at, providerPeer)
		b.addMiss(700)
	}},
	{"lapse without a withdrawal", RuleLapsedRecord, serveBoth, 702, 20, func(b *builder, at float64) {
		b.addRenewedRecord()
		b.addWithdrawal(at)
		b.addMiss(700)
	}},
	{"lapse without a failed withdrawal", RuleLapsedRecord, serveBoth, 702, 20, func(b *builder, at float64) {
		b.addRenewedRecord()
		b.add(at, history.Event{Withdrawal: &history.Withdrawal{Provider: providerPeer, Contents: []history.Content{trackedContent}, HasFailed: true}})
		b.addLease(30, 630)
		b.addHit(620, 630)
		b.addMiss(700)
	}},
	{"lapse after the provider's return", RuleLapsedRecord, serveBoth, 680, 680.1, func(b *builder, at float64) {
		b.addRenewedRecord()
		b.addStops(20, providerPeer)
		b.addProviderStart(at, history.DiskKept)
		b.addMiss(700)
	}},
	{"lapse after a fault", RuleLapsedRecord, serveBoth, 674.9, 675, func(b *builder, end float64) {
		b.addRenewedRecord()
		b.addSplit(20, end, providerPeer)
		b.addMiss(700)
	}},
	{"lapse beside another provider", RuleLapsedRecord, serveBoth, 0, 1, func(b *builder, isPartial float64) {
		b.addSecondProvider(3)
		b.addRenewedRecord()
		b.addLookup(606, v2, history.Found).IsPartial = isPartial == 1
	}},
}

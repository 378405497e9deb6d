package filtermodel

import (
	"fmt"
	"slices"
)

// Property names what a violation breaks. The package comment defines each.
type Property string

// The checked properties.
const (
	FalseAbsence  Property = "false absence"
	EarlyEnd      Property = "early end"
	RevivedRecord Property = "revived record"
)

// Violation is the first broken property of a schedule.
type Violation struct {
	Property Property
	// Version is that of the keyspace: 1 or 2.
	Tick, Version, Record int
}

func (v *Violation) String() string {
	return fmt.Sprintf("%s of record %d in v%d at tick %d", v.Property, v.Record, v.Version, v.Tick)
}

// Counts shows how often the checks had something to check. Each counts once for each tick and keyspace.
type Counts struct {
	// ProvableCount is the ticks at which an unannounced key could be proven absent, of ProofCheckCount.
	ProvableCount, ProofCheckCount int
	// ServedCount is the served records. UnlistedCount is those that no listed server held
	// while absence was provable, so that only the filter protected them.
	ServedCount, UnlistedCount int
	// ConfirmedCount is the running confirmations, and WithdrawnCount the confirmed
	// withdrawals whose record some server still served.
	ConfirmedCount, WithdrawnCount int
}

// Add sums other into c.
func (c *Counts) Add(other Counts) {
	c.ProvableCount += other.ProvableCount
	c.ProofCheckCount += other.ProofCheckCount
	c.ServedCount += other.ServedCount
	c.UnlistedCount += other.UnlistedCount
	c.ConfirmedCount += other.ConfirmedCount
	c.WithdrawnCount += other.WithdrawnCount
}

func (w *world) checkKeyspace(k *keyspace, counts *Counts) *Violation {
	running := k.findClosest(len(k.replicas), func(r *replica) bool { return r.isUp() && !r.isLegacy })
	responders := slices.DeleteFunc(slices.Clone(running), func(r *replica) bool { return !r.isAccepted })
	isProvable := w.canProveAbsence(responders)
	if counts.ProofCheckCount++; w.canProveAbsence(slices.DeleteFunc(slices.Clone(responders), func(r *replica) bool { return r.saturationEnd != 0 })) {
		counts.ProvableCount++
	}
	var isServed [recordCount]bool
	for record := range recordCount {
		if isServed[record] = slices.ContainsFunc(running, func(r *replica) bool { return r.isServing(record) }); !isServed[record] {
			continue
		}
		if counts.ServedCount++; !isProvable {
			continue
		}
		if !slices.ContainsFunc(running, func(r *replica) bool { return r.isListed && r.isServing(record) }) {
			counts.UnlistedCount++
		}
		// The worst reader reaches both sides, and loses exactly the replies with a hit.
		if w.canProveAbsence(slices.DeleteFunc(slices.Clone(responders), func(r *replica) bool { return r.hasHit(getKey(record)) })) && !k.isIntentLost(record, w.now) {
			return &Violation{FalseAbsence, w.now, k.index + 1, record}
		}
	}
	return w.checkConfirmations(k, responders, isServed, counts)
}

func (w *world) checkConfirmations(k *keyspace, responders []*replica, isServed [recordCount]bool, counts *Counts) *Violation {
	k.confirmations = slices.DeleteFunc(k.confirmations, func(c confirmation) bool {
		return !c.isWithdrawal && (w.now+clockTolerance >= c.expiry || w.provider.isWithdrawn[c.record])
	})
	for _, c := range k.confirmations {
		property, isLacking := EarlyEnd, func(r *replica) bool {
			return !r.isUnexpired(c.record) || !r.isServing(c.record) && (r.ownCoverage[c.epoch] || w.Mutation == DormantClaimVouches)
		}
		switch {
		case !c.isWithdrawal:
			counts.ConfirmedCount++
		case isServed[c.record] && w.provider.isWithdrawn[c.record]:
			counts.WithdrawnCount++
			property, isLacking = RevivedRecord, func(r *replica) bool { return r.withdrawalEnds[c.record] == 0 }
		default:
			continue
		}
		if countMatches(responders, func(r *replica) bool { return r.recordCoverage[c.epoch] && isLacking(r) }) > w.FaultCount {
			return &Violation{property, w.now, k.index + 1, c.record}
		}
	}
	return nil
}

// canProveAbsence reports whether the answers of responders give NOT_FOUND under any view.
// The reader closes a gap with the answers of Q servers that cover it.
func (w *world) canProveAbsence(responders []*replica) bool {
	answerCounts := map[int]int{}
	for _, r := range responders {
		isLeased := w.now < r.leaseEnd || w.Mutation == NoMembershipLease
		if !isLeased || r.getClock() < w.filterStart || !r.isReplicaIn(r.epoch) || slices.ContainsFunc(r.listGaps(), func(gap int) bool {
			sourceCount := countMatches(responders, func(source *replica) bool { return source.filterCoverage[gap] })
			return sourceCount < getSourceQuorum(len(r.keyspace.views[gap].replicas))
		}) {
			continue
		}
		if answerCounts[r.epoch]++; answerCounts[r.epoch] >= w.getAbsenceQuorum(len(r.keyspace.views[r.epoch].replicas)) {
			return true
		}
	}
	return false
}

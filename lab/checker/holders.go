package checker

import (
	"slices"

	"github.com/wayfern/wayfern/lab/history"
)

// sighting is a server seen holding a record while in its replica set.
type sighting struct {
	peer history.Peer
	at   history.Time
}

// keyspaceHolders is what holder lists have shown of a record in one keyspace.
type keyspaceHolders struct {
	key position
	// known holds the last list that met the threshold, and all later sightings.
	known     []sighting
	sampledAt history.Time // of the last list
	expiry    history.Time // of the last list
	// thinSince is the first of the current run of lists below the threshold
	// outside faults, or farFuture.
	thinSince    history.Time
	thinReported bool
}

// holderState is indexed by keyspace. An entry is nil until its first list.
type holderState [history.V2 + 1]*keyspaceHolders

func (c *checker) applyHolders(at history.Time, sample *history.Holders) {
	key, valid := parsePosition(sample.Position)
	if !valid || !bothKeyspaces.contains(sample.Keyspace) {
		c.report.addProblem("the holder list of content %d has keyspace %d and position %q",
			sample.Content, sample.Keyspace, sample.Position)
		return
	}
	sampled := c.getRecord(sample.Provider, sample.Content)
	if sampled == nil {
		return
	}
	if len(sample.WithdrawalHolders) > 0 {
		sampled.withdrawalSamples[sample.Keyspace] = append(sampled.withdrawalSamples[sample.Keyspace], withdrawalSample{at, sample.WithdrawalHolders})
	}
	if sampled.holders == nil {
		sampled.holders = &holderState{}
	}
	if sampled.holders[sample.Keyspace] == nil {
		sampled.holders[sample.Keyspace] = &keyspaceHolders{key: key, thinSince: farFuture}
	}
	replicaSet := c.peers.findReplicaSet(key, sample.Keyspace, at)
	required := min(storedThreshold, len(replicaSet))
	if sampled.storedIn.contains(sample.Keyspace) && sampled.storedExpiry > at {
		missing := slices.DeleteFunc(slices.Clone(replicaSet), func(peer history.Peer) bool { return slices.Contains(sample.Holders, peer) })
		c.trackMissingCopies(sampled.holders[sample.Keyspace], at, missing)
		c.targets.addSamples(metricReplicated, at, 1, len(missing) == 0, c.faults.disturbance.overlaps(newInstant(at)))
	}
	holders := slices.DeleteFunc(replicaSet, func(peer history.Peer) bool { return !slices.Contains(sample.Holders, peer) })
	sampled.holders[sample.Keyspace].addSample(at, sample, slices.Concat(holders, c.findStoppingHolders(at, key, sample)))
	c.establishStored(at, sampled)
	c.judgeReplication(at, sampled, sample.Keyspace, len(holders), required)
}

// findStoppingHolders returns the listed members of the replica set that stop at the
// instant at. In virtual time, the list taken before a crash has the crash's timestamp.
func (c *checker) findStoppingHolders(at history.Time, key position, sample *history.Holders) []history.Peer {
	return slices.DeleteFunc(c.peers.findReplicaSet(key, sample.Keyspace, at-1), func(peer history.Peer) bool {
		return !slices.Contains(sample.Holders, peer) || c.peers.findSession(peer, at) != nil
	})
}

func (k *keyspaceHolders) addSample(at history.Time, sample *history.Holders, holders []history.Peer) {
	k.sampledAt, k.expiry = at, sample.Expiry
	replace := sample.Planted || len(holders) >= storedThreshold
	k.known = slices.DeleteFunc(k.known, func(seen sighting) bool { return replace || slices.Contains(holders, seen.peer) })
	for _, peer := range holders {
		k.known = append(k.known, sighting{peer, at})
	}
}

// establishStored applies promise 1's own definition: the record is stored if,
// now, it meets the threshold in every keyspace that any policy may require.
func (c *checker) establishStored(at history.Time, sampled *record) {
	now := newInstant(at).widen(c.header.RecorderUncertainty)
	required := c.migration.viewPolicies(now).maybeRequired
	if required == 0 || sampled.withdrawnAt != farPast { // a list may show copies of the withdrawn claim
		return
	}
	expiry := farFuture
	for _, keyspace := range keyspaces {
		if !required.contains(keyspace) {
			continue
		}
		state := sampled.holders[keyspace]
		if state == nil || state.expiry == 0 || state.expiry <= sampled.storedExpiry ||
			c.countCurrentHolders(state, keyspace, at) < storedThreshold {
			return
		}
		expiry = min(expiry, state.expiry)
	}
	sampled.markStored(at, expiry, required)
	sampled.sampledPeriods = append(sampled.sampledPeriods, interval{at, expiry})
}

// countCurrentHolders counts the holders of the last list that have run without
// interruption since, and are in the replica set at the instant at.
func (c *checker) countCurrentHolders(state *keyspaceHolders, keyspace history.Version, at history.Time) int {
	replicaSet := c.peers.findReplicaSet(state.key, keyspace, at)
	count := 0
	for _, seen := range state.known {
		if seen.at == state.sampledAt && slices.Contains(replicaSet, seen.peer) &&
			c.peers.getSessionsFrom(seen.peer, seen.at)[0].end > at+c.header.RecorderUncertainty {
			count++
		}
	}
	return count
}

// judgeReplication reports a stored record that repair leaves below the threshold.
func (c *checker) judgeReplication(at history.Time, sampled *record, keyspace history.Version, count, required int) {
	state := sampled.holders[keyspace]
	now := newInstant(at).widen(c.header.RecorderUncertainty)
	// A phase step does not copy records: a record owes holders only where it
	// was stored, and not in a keyspace that has been dropped in favor of another.
	owed := sampled.storedIn
	if stillRequired := owed & c.getRequiredKeyspaces(newInstant(at)); stillRequired != 0 {
		owed = stillRequired
	}
	if !owed.contains(keyspace) || sampled.storedExpiry <= now.end+c.header.ClockTolerance || sampled.isWithdrawnDuring(now) {
		state.thinSince = farFuture
		return
	}
	c.report.countChecks(promiseStored, 1)
	if count >= required {
		state.thinSince, state.thinReported = farFuture, false
		return
	}
	if loss := c.classifyLoss(sampled, history.UnknownPeer, now); loss != holdersAvailable {
		state.thinSince = farFuture // repair has no source
		if loss == holdersDestroyed {
			c.reportUncoveredLoss(sampled, at)
		}
		return
	}
	if state.thinSince == farFuture || c.faults.disturbance.overlaps(interval{state.thinSince, at}) {
		state.thinSince = at
	}
	if at-state.thinSince > c.getRepairDeadline() && !state.thinReported {
		state.thinReported = true
		c.report.addViolation(RuleUnderReplicated, "content %d of provider %d has %d holders among its closest v%d servers at %v, and too few since %v",
			sampled.content.id, sampled.provider.peer, count, keyspace, at, state.thinSince)
	}
}

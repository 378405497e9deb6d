package filtermodel

import "slices"

type writeKind int

const (
	// storeKind is an announce or a conversion: an intent, and then claims with a lease.
	storeKind writeKind = iota
	// refreshKind is a holder's intent, and then its deadline for the other holders.
	refreshKind
	// renewalKind is a lease alone.
	renewalKind
	withdrawalKind
)

// write spans several ticks, so faults and view changes fall between its requests.
type write struct {
	kind     writeKind
	keyspace *keyspace
	side     int
	records  []int
	// claim has the lease's expiry and the deadline. For a withdrawal, deadline is its end, after every earlier lease.
	claim
	needsIntent bool

	requestsPerTick int
	// pauseCount is the ticks between the rounds, and sendCount the requests of the
	// second round before the writer crashes.
	pauseCount, sendCount int
	// resumeTime is the tick before which the writer sends nothing.
	resumeTime int

	epoch   int
	targets []*replica
	// The counts are for the current round and epoch. recordAckCounts is indexed like records.
	intentAckCount, settledCount int
	recordAckCounts              []int
	// intent is that of the current round, or nil before its first request.
	intent *intent
}

// confirmation is a record, renewal or withdrawal that all but F replicas of epoch have acknowledged.
type confirmation struct {
	record, epoch, expiry int
	isWithdrawal          bool
}

// startWrite takes its view from one nearby server, so the view may be stale.
func (w *world) startWrite(started *write) {
	nearby := slices.DeleteFunc(w.findReachable(started.keyspace, started.side), func(r *replica) bool { return r.epoch == noEpoch })
	if len(nearby) > 0 && len(started.records) > 0 {
		w.startRound(started, draw(w, nearby...).epoch)
		w.writes = append(w.writes, started)
	}
}

// startRound discards all acknowledgements. Half of the second rounds begin with the
// closest reachable servers, listed or not, as a writer beyond a split does.
func (w *world) startRound(current *write, epoch int) {
	replicas := current.keyspace.views[epoch].replicas
	current.epoch, current.targets = epoch, drawSubset(w, replicas, len(replicas))
	current.intent, current.intentAckCount, current.settledCount, current.recordAckCounts = nil, 0, 0, make([]int, len(current.records))
	if !current.needsIntent && w.drawBool(0.5) {
		nearby := w.findReachable(current.keyspace, current.side)
		current.targets = slices.DeleteFunc(current.targets, func(r *replica) bool { return slices.Contains(nearby, r) })
		current.targets = append(drawSubset(w, nearby, len(nearby)), current.targets...)
	}
}

func (w *world) runWrites() {
	w.writes = slices.DeleteFunc(w.writes, func(current *write) (hasEnded bool) {
		if w.now < current.resumeTime {
			return false
		}
		if !current.needsIntent && current.pauseCount > 0 {
			current.pauseCount--
			return false
		}
		for range current.requestsPerTick {
			if len(current.targets) == 0 || !current.needsIntent && current.sendCount == 0 {
				return true
			}
			hadIntent := !current.needsIntent
			if w.sendRequest(current); !hadIntent && !current.needsIntent && current.pauseCount > 0 {
				break
			}
		}
		return false
	})
}

func (w *world) sendRequest(current *write) {
	target := current.targets[0]
	if current.targets = current.targets[1:]; !target.isReachableFrom(current.side) {
		return
	}
	if target.isAccepted {
		target.adoptEpoch(current.epoch)
	}
	canAcknowledge := target.isAccepted && target.epoch == current.epoch && target.isReplicaIn(current.epoch)
	if current.needsIntent {
		w.deliverIntent(current, target, canAcknowledge)
	} else {
		current.sendCount--
		w.deliverRecords(current, target, canAcknowledge)
	}
	if target.epoch > current.epoch && w.drawBool(0.5) { // otherwise the reply is lost
		w.startRound(current, target.epoch)
	}
}

// deliverIntent ends the round at the smallest quorum. Its other requests are lost, which is the worst case.
func (w *world) deliverIntent(current *write, target *replica, canAcknowledge bool) {
	if current.intent == nil {
		current.intent = &intent{records: current.records, epoch: current.epoch, deadline: current.deadline, startTime: w.now, intactAcks: map[*replica]int{}}
		current.keyspace.intents = append(current.keyspace.intents, current.intent)
	}
	for _, record := range current.records {
		target.addEntry(getKey(record), current.deadline)
	}
	if target.intentCount++; !canAcknowledge || w.now >= current.intent.startTime+membershipLease && w.Mutation != UnboundedIntent {
		return
	}
	current.intent.intactAcks[target] = target.intentCount
	if current.intentAckCount++; w.now >= target.joinTime+membershipLease {
		current.settledCount++
	}
	replicaCount := len(current.keyspace.views[current.epoch].replicas)
	if current.intentAckCount >= w.getIntentQuorum(replicaCount) && current.settledCount >= w.getSettledQuorum(replicaCount) {
		current.needsIntent, current.intent.isConfirmed = false, true
		w.startRound(current, current.epoch)
	}
}

func (w *world) deliverRecords(current *write, target *replica, canAcknowledge bool) {
	replicaCount := len(current.keyspace.views[current.epoch].replicas)
	for index, record := range current.records {
		if !w.applyWrite(current, target, record) || !canAcknowledge || replicaCount < w.FaultCount+3 {
			continue
		}
		if current.recordAckCounts[index]++; current.recordAckCounts[index] == replicaCount-w.FaultCount {
			k := current.keyspace
			k.confirmations = append(k.confirmations, confirmation{record, current.epoch, current.expiry, current.kind == withdrawalKind})
		}
	}
}

// applyWrite reports whether the stored state permits an acknowledgement.
func (w *world) applyWrite(current *write, target *replica, record int) bool {
	switch current.kind {
	case withdrawalKind:
		target.addWithdrawal(record, current.deadline)
		return true
	case refreshKind:
		target.extendClaim(record, current.claim)
		if w.Mutation == SharedDeadlines {
			target.replicas[1-target.keyspace.index].extendClaim(record, current.claim)
		}
		return false
	case renewalKind:
		target.extendClaim(record, current.claim)
	case storeKind:
		if target.addClaim(record, current.claim); w.Mutation == ReusedSerial && target.withdrawalEnds[record] != 0 {
			return true
		}
	}
	deadline := target.claims[record].deadline
	return deadline >= current.expiry || deadline != 0 && w.Mutation == UncheckedAcknowledgement
}

package filtermodel

// A record is a key and a serial, numbered key*serialsPerKey + serial.
const (
	keyCount      = 8
	serialsPerKey = 4
	recordCount   = keyCount * serialsPerKey
)

func getKey(record int) int { return record / serialsPerKey }

// claim is one server's copy of a record. The zero value is an absent one.
type claim struct{ expiry, deadline int }

// store is the durable content of one keyspace on one server. Times are wall-clock
// times, and 0 means that the item is absent.
type store struct {
	claims         [recordCount]claim
	withdrawalEnds [recordCount]int
	entryEnds      [keyCount]int
	// saturationEnd makes every key a hit. It replaces the entries that a quota refuses.
	saturationEnd int
	// isLegacy marks a store of a release without deadlines.
	isLegacy bool
}

// isUnexpired is also true for a dormant claim, whose deadline has passed.
func (r *replica) isUnexpired(record int) bool { return r.getClock() < r.claims[record].expiry }

func (r *replica) isServing(record int) bool {
	return r.isUnexpired(record) && r.getClock() < r.claims[record].deadline
}

// hasHit reports whether the server's answer for key prevents a proof of absence.
func (r *replica) hasHit(key int) bool {
	for record := key * serialsPerKey; getKey(record) == key; record++ {
		if r.claims[record].deadline != 0 {
			return true
		}
	}
	return r.entryEnds[key] != 0 || r.saturationEnd != 0
}

func (r *replica) addEntry(key, end int) {
	isFull := countMatches(r.entryEnds[:], func(end int) bool { return end != 0 }) >= r.entryQuota
	switch {
	case r.entryEnds[key] != 0 || !isFull:
		r.entryEnds[key] = max(r.entryEnds[key], end)
	case r.world.Mutation != FullFilterDropsEntries:
		r.saturationEnd = max(r.saturationEnd, end)
	}
}

func (r *replica) isRecordQuotaReached() bool {
	return countMatches(r.claims[:], func(c claim) bool { return c.deadline != 0 }) >= r.recordQuota
}

// addClaim merges added, and returns false if the quota refuses it. It takes a dormant claim too.
func (r *replica) addClaim(record int, added claim) bool {
	stored := &r.claims[record]
	switch {
	case r.withdrawalEnds[record] != 0 || added.deadline == 0:
	case stored.deadline == 0 && r.isRecordQuotaReached():
		return false
	default:
		*stored = claim{max(stored.expiry, added.expiry), max(stored.deadline, added.deadline)}
	}
	return true
}

// extendClaim applies a lease or a deadline to a claim that the server has. A lease may revive it.
func (r *replica) extendClaim(record int, extension claim) {
	if stored := &r.claims[record]; stored.deadline != 0 {
		*stored = claim{max(stored.expiry, extension.expiry), max(stored.deadline, extension.deadline)}
	}
}

func (r *replica) addWithdrawal(record, end int) {
	if r.world.Mutation != WithdrawalNeedsClaim || r.claims[record].deadline != 0 {
		r.claims[record], r.withdrawalEnds[record] = claim{}, max(r.withdrawalEnds[record], end)
	}
}

// deleteExpired is final: a clock that steps back restores nothing.
func (r *replica) deleteExpired() {
	now := r.getClock()
	deleteIfDue := func(end *int, margin int) {
		if *end+margin <= now {
			*end = 0
		}
	}
	for record := range recordCount {
		if stored := r.claims[record]; max(stored.deadline, stored.expiry+2*clockTolerance) <= now {
			r.claims[record] = claim{}
		}
		deleteIfDue(&r.withdrawalEnds[record], 2*clockTolerance)
	}
	entryMargin := r.world.getMargin(2*clockTolerance, NoEntryMargin)
	for key := range keyCount {
		deleteIfDue(&r.entryEnds[key], entryMargin)
	}
	deleteIfDue(&r.saturationEnd, entryMargin)
}

// migrateStore runs when a legacy store first hears from the coordinators. Its claims get
// the network's deadline, counted from the coordinators' upgrade at time 0.
func (r *replica) migrateStore() {
	deadline := retention
	if r.world.Mutation == DeadlineFromOwnUpgrade {
		deadline += r.getClock()
	}
	for record, stored := range r.claims {
		if stored.deadline != 0 {
			r.claims[record].deadline = deadline
		}
	}
	r.isLegacy = false
}

func countMatches[T any](elements []T, matches func(T) bool) (count int) {
	for _, element := range elements {
		if matches(element) {
			count++
		}
	}
	return count
}

package routing

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
)

const (
	// A client spreads 256 contacts evenly over the keyspace.
	clientBucketBitCount = 6
	clientBucketSize     = 4
	// maxReferralCount leaves each of its buckets a slot that no false referral can take.
	maxReferralCount = clientBucketSize - 1
	// neighborhoodBucketSize lets a server know everyone it may share a key with.
	neighborhoodBucketSize = 128
	// deadFailureCount is above 1 so that one lost exchange evicts nobody.
	deadFailureCount = 2
)

// entry is a server that has answered at least once, or else a referral.
type entry struct {
	contact      identity.Contact
	position     keyspace.Position
	roundTrip    time.Duration
	checkTime    time.Duration
	failureCount int
	// isReferral means that it has answered only the server that named it. Only
	// clients, which pass on no contacts, keep referrals, and drop one at its first failure.
	isReferral bool
	// hasUpgraded means that it has been offered with a further keyspace. It gets the next
	// routine probe, since all tables that list it would otherwise probe it at its restart.
	hasUpgraded bool
}

func (e *entry) isLive() bool { return !e.isReferral && !e.isDead() }

func (e *entry) isDead() bool { return e.failureCount >= deadFailureCount }

func (e *entry) isAnswered() bool { return !e.isReferral }

// isResponsive reports whether no call has failed since the last reply.
func (e *entry) isResponsive() bool { return e.failureCount == 0 }

// table is the routing table of one keyspace. A dead entry stays until it is
// replaced, so that a peer that was cut off can find its way back.
type table struct {
	self     keyspace.Position
	isServer bool
	buckets  [][]*entry
	entries  map[identity.PeerID]*entry
}

func newTable(self keyspace.Position, isServer bool) *table {
	return &table{self: self, isServer: isServer, entries: map[identity.PeerID]*entry{}}
}

func (t *table) getBucketIndex(position keyspace.Position) int {
	if t.isServer {
		return t.self.CountCommonBits(&position)
	}
	return int(position[0] >> (8 - clientBucketBitCount))
}

func (t *table) getBucket(index int) []*entry {
	if index < len(t.buckets) {
		return t.buckets[index]
	}
	return nil
}

func (t *table) getBucketPrefix(index int) keyspace.Prefix {
	if t.isServer {
		return keyspace.NewPrefix(t.self.FlipBit(index), index+1)
	}
	return keyspace.NewPrefix(keyspace.Position{byte(index << (8 - clientBucketBitCount))}, clientBucketBitCount)
}

func countLive(entries []*entry) (count int) {
	for _, e := range entries {
		if e.isLive() {
			count++
		}
	}
	return count
}

func (t *table) getLiveCount() (count int) {
	for _, bucket := range t.buckets {
		count += countLive(bucket)
	}
	return count
}

// getNeighborhoodDepth returns the length of a server's longest prefix that
// has a replica set's worth of live contacts, or 0.
func (t *table) getNeighborhoodDepth() int {
	count := 0
	for index, bucket := range slices.Backward(t.buckets) {
		if count += countLive(bucket); count >= keyspace.ReplicaCount {
			return index
		}
	}
	return 0
}

func (t *table) getCapacity(index int) int {
	switch {
	case !t.isServer:
		return clientBucketSize
	case index >= t.getNeighborhoodDepth():
		return neighborhoodBucketSize
	}
	return keyspace.ReplicaCount
}

// listEntries yields every entry, in a reproducible order.
func (t *table) listEntries() iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for _, bucket := range t.buckets {
			for _, e := range bucket {
				if !yield(e) {
					return
				}
			}
		}
	}
}

func (t *table) hasRoom(position keyspace.Position) bool {
	index := t.getBucketIndex(position)
	return countLive(t.getBucket(index)) < t.getCapacity(index)
}

// findWorst returns the entry with the most failures, or else the slowest.
func findWorst(bucket []*entry) *entry {
	return slices.MaxFunc(bucket, func(a, b *entry) int {
		if a.failureCount != b.failureCount {
			return a.failureCount - b.failureCount
		}
		return int(a.roundTrip/time.Microsecond - b.roundTrip/time.Microsecond)
	})
}

// add inserts a new entry if there is room or it is much faster than the worst.
func (t *table) add(added *entry) bool {
	index := t.getBucketIndex(added.position)
	if bucket := t.getBucket(index); len(bucket) >= t.getCapacity(index) {
		worst := findWorst(bucket)
		if !worst.isDead() && !isFaster(added.roundTrip, worst.roundTrip) {
			return false
		}
		t.remove(worst)
	}
	for len(t.buckets) <= index {
		t.buckets = append(t.buckets, nil)
	}
	t.buckets[index] = append(t.buckets[index], added)
	t.entries[added.contact.Endpoint.ID] = added
	return true
}

// addReferral inserts a referral that the table lacks. It may replace an entry that
// is slower, or that has not been confirmed since staleTime.
func (t *table) addReferral(added *entry, staleTime time.Duration) {
	bucket := t.getBucket(t.getBucketIndex(added.position))
	rivals := slices.DeleteFunc(slices.Clone(bucket), func(e *entry) bool { return !e.isReferral })
	if len(rivals) < maxReferralCount {
		if rivals = bucket; len(bucket) < clientBucketSize {
			t.add(added)
			return
		}
	}
	worst := findWorst(rivals)
	if index := slices.IndexFunc(rivals, func(e *entry) bool { return e.checkTime < staleTime }); index >= 0 {
		worst = rivals[index]
	} else if !worst.isDead() && !isFaster(added.roundTrip, worst.roundTrip) {
		return
	}
	t.remove(worst)
	t.add(added)
}

func (t *table) remove(removed *entry) {
	index := t.getBucketIndex(removed.position)
	t.buckets[index] = slices.DeleteFunc(t.buckets[index], func(e *entry) bool { return e == removed })
	delete(t.entries, removed.contact.Endpoint.ID)
}

// trim shrinks the buckets that the neighbourhood no longer includes.
func (t *table) trim() {
	for index := range t.buckets {
		for len(t.buckets[index]) > t.getCapacity(index) {
			t.remove(findWorst(t.buckets[index]))
		}
	}
}

// orderBuckets yields the buckets in ascending order of distance from target.
// Their prefixes are disjoint, so that order also holds between their entries.
func (t *table) orderBuckets(target keyspace.Position) iter.Seq[[]*entry] {
	return func(yield func([]*entry) bool) {
		if !t.isServer {
			for distance := range 1 << clientBucketBitCount {
				if !yield(t.getBucket(t.getBucketIndex(target) ^ distance)) {
					return
				}
			}
			return
		}
		// A bucket precedes all deeper ones if target differs from self in its
		// bit, and follows them otherwise.
		for index, bucket := range t.buckets {
			if target.Bit(index) != t.self.Bit(index) && !yield(bucket) {
				return
			}
		}
		for index, bucket := range slices.Backward(t.buckets) {
			if target.Bit(index) == t.self.Bit(index) && !yield(bucket) {
				return
			}
		}
	}
}

// findClosest returns up to count entries that match, closest to target first.
func (t *table) findClosest(target keyspace.Position, count int, matches func(*entry) bool) []*entry {
	closest := make([]*entry, 0, count+keyspace.ReplicaCount)
	for bucket := range t.orderBuckets(target) {
		sortedCount := len(closest)
		for _, e := range bucket {
			if matches(e) {
				closest = append(closest, e)
			}
		}
		slices.SortFunc(closest[sortedCount:], func(a, b *entry) int { return target.CompareDistance(&a.position, &b.position) })
		if len(closest) >= count {
			return closest[:count]
		}
	}
	return closest
}

// findFastest returns up to count responsive entries, fastest first.
func (t *table) findFastest(count int) (fastest []*entry) {
	for e := range t.listEntries() {
		if e.isResponsive() && (len(fastest) < count || e.roundTrip < fastest[count-1].roundTrip) {
			index, _ := slices.BinarySearchFunc(fastest, e, func(a, b *entry) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
			fastest = slices.Insert(fastest, index, e)
			fastest = fastest[:min(len(fastest), count)]
		}
	}
	return fastest
}

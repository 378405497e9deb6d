package routing

import (
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
)

const (
	// A client spreads 256 contacts evenly over the keyspace.
	clientBucketBitCount = 6
	clientBucketSize     = 4
	// neighborhoodBucketSize lets a server know everyone it may share a key with.
	neighborhoodBucketSize = 128
	// deadFailureCount is above 1 so that one lost exchange evicts nobody.
	deadFailureCount = 2
	// minRoundTripGain keeps measurement noise from replacing contacts.
	minRoundTripGain = 10 * time.Millisecond
)

// entry is a server that has answered at least once.
type entry struct {
	contact      identity.Contact
	position     keyspace.Position
	roundTrip    time.Duration
	checkTime    time.Duration
	failureCount int
}

func (e *entry) isLive() bool { return e.failureCount < deadFailureCount }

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

// getSparseBuckets returns the prefixes of the buckets that have room, emptiest
// first and otherwise in random order.
func (t *table) getSparseBuckets(random *rand.Rand) (prefixes []keyspace.Prefix) {
	bucketCount := 1 << clientBucketBitCount
	if t.isServer {
		bucketCount = t.getNeighborhoodDepth() + 1
	}
	indexes := random.Perm(bucketCount)
	slices.SortStableFunc(indexes, func(a, b int) int { return countLive(t.getBucket(a)) - countLive(t.getBucket(b)) })
	for _, index := range indexes {
		if countLive(t.getBucket(index)) < t.getCapacity(index) {
			prefixes = append(prefixes, t.getBucketPrefix(index))
		}
	}
	return prefixes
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

// add inserts a new entry if there is room or it is twice as fast as the worst.
func (t *table) add(added *entry) bool {
	index := t.getBucketIndex(added.position)
	if bucket := t.getBucket(index); len(bucket) >= t.getCapacity(index) {
		worst := findWorst(bucket)
		if worst.isLive() && 2*added.roundTrip+minRoundTripGain > worst.roundTrip {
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

// findClosest returns up to count live or dead entries, closest to target first.
func (t *table) findClosest(target keyspace.Position, count int, isLive bool) []*entry {
	closest := make([]*entry, 0, count+keyspace.ReplicaCount)
	for bucket := range t.orderBuckets(target) {
		sortedCount := len(closest)
		for _, e := range bucket {
			if e.isLive() == isLive {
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

// findLeastRecent returns the entry that has gone unchecked the longest, or nil.
func (t *table) findLeastRecent() (oldest *entry) {
	for _, bucket := range t.buckets {
		for _, e := range bucket {
			if oldest == nil || e.checkTime < oldest.checkTime {
				oldest = e
			}
		}
	}
	return oldest
}

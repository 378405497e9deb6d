package index

import (
	"hash/maphash"
	"math"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/sorted"
)

// Location is where a store keeps a lease.
type Location uint8

const (
	// LocationNone stands for the lack of a lease.
	LocationNone Location = iota
	// LocationOwnRow is a row with no other lease, so the lease is the preferred one of all its serials.
	LocationOwnRow
	// LocationRow is a row with other leases.
	LocationRow
	// LocationShared is the table of the leases that several rows may name.
	LocationShared
)

// Lease describes a stored lease.
type Lease struct {
	Expiry       int64
	Digest       record.LeaseDigest
	FirstSerial  uint64
	Location     Location
	IsWithdrawal bool
}

// NoLease is the lease of an orphan: an entry whose lease was removed. It has expired at every cutoff.
var NoLease = Lease{Expiry: math.MinInt64}

// group is what the entries of one provider and one lease have in common.
type group struct {
	Lease
	provider record.ProviderKey
	// serialHigh is the upper half of their serials.
	serialHigh uint32
}

func newGroup(provider record.ProviderKey, serial uint64, lease Lease) group {
	return group{lease, provider, uint32(serial >> 32)}
}

func (g *group) getSerial(e *entry) uint64 { return uint64(g.serialHigh)<<32 | uint64(e.serialLow) }

// hashSeed is secret, so no provider can make its hashes collide with another's. No result depends on it.
var hashSeed = maphash.MakeSeed()

// leaseTable numbers the groups that have entries.
type leaseTable struct {
	rows []leaseTableRow
	// numbers has the number of each row in use under the hash of its group.
	numbers     sorted.Map[uint32]
	freeNumbers []uint32
	// orphanCount is the entries with NoLease.
	orphanCount int
	// withdrawnCount is the entries whose lease is a withdrawal, and withdrawnCounts has it for each provider with any.
	withdrawnCount  int
	withdrawnCounts map[record.ProviderKey]int
	// releaseCount is how often a number has become free.
	releaseCount uint64
}

type leaseTableRow struct {
	group
	entryCount uint32
}

// seek returns the cursor of g, or that at which to insert it with hash.
func (t *leaseTable) seek(g *group) (c sorted.Cursor[uint32], hash uint64, exists bool) {
	hash = maphash.Comparable(hashSeed, *g)
	for c = t.numbers.Seek(hash); c.HasKey(hash); c = c.Next() {
		if t.rows[*c.GetValue()].group == *g {
			return c, hash, true
		}
	}
	return c, hash, false
}

// acquire counts one more entry of g, and returns its number. likelyNumber saves the search if it is right.
func (t *leaseTable) acquire(g *group, likelyNumber uint32) (number uint32) {
	if number = likelyNumber; int(number) >= len(t.rows) || t.rows[number].entryCount == 0 || t.rows[number].group != *g {
		number = t.findOrAdd(g)
	}
	if t.rows[number].entryCount++; g.Location == LocationNone {
		t.orphanCount++
	}
	t.countWithdrawn(g, 1)
	return number
}

func (t *leaseTable) findOrAdd(g *group) (number uint32) {
	c, hash, exists := t.seek(g)
	if exists {
		return *c.GetValue()
	}
	if last := len(t.freeNumbers) - 1; last >= 0 {
		number, t.freeNumbers = t.freeNumbers[last], t.freeNumbers[:last]
	} else {
		if len(t.rows) == cap(t.rows) { // append would leave a quarter unused
			t.rows = append(make([]leaseTableRow, 0, len(t.rows)+len(t.rows)/16+4), t.rows...)
		}
		number, t.rows = uint32(len(t.rows)), append(t.rows, leaseTableRow{})
	}
	t.rows[number].group = *g
	t.numbers.Insert(c, hash, number)
	return number
}

// release counts one entry less of the group with number.
func (t *leaseTable) release(number uint32) {
	row := &t.rows[number]
	if row.Location == LocationNone {
		t.orphanCount--
	}
	t.countWithdrawn(&row.group, -1)
	if row.entryCount--; row.entryCount > 0 {
		return
	}
	c, _, _ := t.seek(&row.group)
	t.releaseCount++
	if t.numbers.Delete(c); t.numbers.Len() == 0 {
		*t = leaseTable{releaseCount: t.releaseCount}
	} else {
		t.freeNumbers = append(t.freeNumbers, number)
	}
}

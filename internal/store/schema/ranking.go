package schema

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
)

const (
	// maxRankingCount bounds the cached rankings, of about 40 kB each.
	maxRankingCount = 32
	// changeLogSize is the number of changes after which an unread ranking is built anew.
	changeLogSize = 4096
)

// ranking is the live records with the highest Lease.GetRank at one position. A renewal
// nearly always raises a rank, so a ranking follows writes by reading the entries of their
// providers. It is built anew if one of its records expires, is withdrawn or loses rank.
type ranking struct {
	mutex sync.Mutex
	// records has up to record.MaxPageSize, in the order of compareRanks.
	records []*record.Record
	// isValid means that records reflects the first changeCount changes.
	isValid     bool
	changeCount uint64
	// skippedExpiry is the latest expiry of a record that was left out as expired, or -1.
	skippedExpiry int64
	// entryCount, as of the last scan, measures the cost of building it anew.
	entryCount atomic.Int64
}

func compareRanks(a *record.Record, rank int64, claim record.ClaimID) int {
	return cmp.Or(cmp.Compare(rank, a.Lease.GetRank()), a.Entry.Claim.Compare(claim))
}

// scan merges the records whose entryID starts with prefix and that expire after cutoff. It returns the number that it has read.
func (k *ranking) scan(leases *leaseReader, prefix []byte, cutoff int64) (count int64) {
	for row := range leases.scanSkippingWithdrawn(entryTable.newKey(prefix), entryTable.newKey(prefix, maxKeySuffix), leases.skipWithdrawn) {
		id, lease := &row.id, row.lease
		if count++; lease == nil || lease.IsWithdrawal {
			continue
		}
		claim := record.ClaimID{Provider: lease.Provider, Serial: id.getSerial()}
		index, _ := slices.BinarySearchFunc(k.records, claim, func(r *record.Record, claim record.ClaimID) int { return compareRanks(r, lease.GetRank(), claim) })
		previousIndex := slices.IndexFunc(k.records, func(r *record.Record) bool { return r.Entry.Claim.ClaimID == claim })
		if lease.Expiry <= cutoff {
			k.skippedExpiry = max(k.skippedExpiry, lease.Expiry)
			continue
		}
		value, isValid := parseEntryValue(leases.Reader, row.key, row.data)
		if !isValid {
			break
		}
		if previousIndex >= 0 && !k.records[previousIndex].Lease.Outlasts(lease) {
			if index > previousIndex { // the provider has restarted, so an unranked record may be higher now
				k.isValid = false
				continue
			}
			k.records = slices.Delete(k.records, previousIndex, previousIndex+1)
		} else if previousIndex >= 0 || index == record.MaxPageSize {
			continue
		}
		k.records = slices.Insert(k.records[:min(len(k.records), record.MaxPageSize-1)], index, value.newRetainedRecord(id, lease))
	}
	return count
}

// hasWithdrawn reports whether a record of provider has been withdrawn since it was ranked.
func (k *ranking) hasWithdrawn(leases *leaseReader, provider providerKey) bool {
	return slices.ContainsFunc(k.records, func(r *record.Record) bool {
		if record.NewProviderKey(r.Lease.Provider) != provider {
			return false
		}
		lease := leases.findLease(new(newEntryID(r.Position, r.Entry.Claim.ClaimID)))
		return lease != nil && lease.IsWithdrawal
	})
}

func (k *ranking) hasExpired(cutoff int64) bool {
	return slices.ContainsFunc(k.records, func(r *record.Record) bool { return r.Lease.Expiry <= cutoff })
}

// rankingCache holds the rankings of the positions with the most entries.
type rankingCache struct {
	mutex    sync.Mutex
	rankings map[keyspace.Position]*ranking
	// log has the provider of change n at n % changeLogSize, from firstLogged to
	// below changeCount. It is nil until the first ranking.
	log                      *[changeLogSize]providerKey
	firstLogged, changeCount uint64
}

func (c *rankingCache) getChangeCount() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.changeCount
}

// logChanges must run after a Put of these leases is durable, and before it returns.
func (c *rankingCache) logChanges(offers []offeredLease) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for i := range offers {
		if c.log != nil {
			c.log[c.changeCount%changeLogSize] = offers[i].provider
		} else {
			c.firstLogged = c.changeCount + 1
		}
		c.changeCount++
	}
}

// removeExpired keeps the rankings that lose no record to an Expire with cutoff.
func (c *rankingCache) removeExpired(cutoff int64) {
	c.mutex.Lock()
	rankings := slices.Collect(maps.Values(c.rankings))
	c.mutex.Unlock()
	for _, k := range rankings {
		k.mutex.Lock()
		if k.hasExpired(cutoff) {
			k.records, k.isValid = nil, false
		}
		k.mutex.Unlock()
	}
}

// invalidate must run after live records were removed.
func (c *rankingCache) invalidate() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.changeCount++
	c.firstLogged = c.changeCount
}

// getChanges returns the distinct providers of the changes from first to below end.
func (c *rankingCache) getChanges(first, end uint64) (providers []providerKey, isLogged bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if first < c.firstLogged || c.changeCount-first > changeLogSize {
		return nil, false
	}
	for ; first < end; first++ {
		providers = append(providers, c.log[first%changeLogSize])
	}
	slices.SortFunc(providers, func(a, b providerKey) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(providers), true
}

func (c *rankingCache) getRanking(position keyspace.Position) *ranking {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.log == nil {
		c.log, c.rankings = new([changeLogSize]providerKey), map[keyspace.Position]*ranking{}
	}
	if c.rankings[position] == nil {
		if len(c.rankings) == maxRankingCount {
			delete(c.rankings, c.findSmallest())
		}
		c.rankings[position] = &ranking{}
	}
	return c.rankings[position]
}

func (c *rankingCache) findSmallest() (smallest keyspace.Position) {
	var minimum *ranking
	for position, k := range c.rankings {
		if minimum == nil || k.entryCount.Load() < minimum.entryCount.Load() {
			smallest, minimum = position, k
		}
	}
	return smallest
}

// getHighest returns the count records of highest rank at position that expire after cutoff. The
// snapshot of leases must have the first changeCount changes.
func (c *rankingCache) getHighest(leases *leaseReader, changeCount uint64, position keyspace.Position, count int, cutoff int64) []record.Record {
	k := c.getRanking(position)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.isValid && k.changeCount < changeCount {
		providers, isLogged := c.getChanges(k.changeCount, changeCount)
		k.isValid, k.changeCount = isLogged && int64(len(providers)) < k.entryCount.Load(), changeCount
		for index := 0; index < len(providers) && k.isValid; index++ {
			k.scan(leases, slices.Concat(position[:], providers[index][:]), cutoff)
			k.isValid = k.isValid && !k.hasWithdrawn(leases, providers[index])
		}
	}
	if !k.isValid || k.hasExpired(cutoff) || k.skippedExpiry > cutoff {
		k.records, k.isValid, k.changeCount, k.skippedExpiry = nil, true, changeCount, -1
		k.entryCount.Store(k.scan(leases, position[:], cutoff))
	}
	if leases.Err() != nil {
		k.records, k.isValid = nil, false
	}
	page := make([]record.Record, min(count, len(k.records)))
	for i := range page {
		page[i] = *k.records[i]
	}
	return page
}

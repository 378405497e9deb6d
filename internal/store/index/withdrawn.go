package index

import (
	"math"

	"github.com/wayfern/wayfern/internal/record"
)

// EntryCounts is a number of entries, and how many of those are withdrawn.
type EntryCounts struct{ Total, Withdrawn int }

// countWithdrawn notes that g has gained difference entries.
func (t *leaseTable) countWithdrawn(g *group, difference int) {
	if !g.IsWithdrawal {
		return
	}
	if t.withdrawnCounts == nil {
		t.withdrawnCounts = map[record.ProviderKey]int{}
	}
	t.withdrawnCount += difference
	if t.withdrawnCounts[g.provider] += difference; t.withdrawnCounts[g.provider] == 0 {
		delete(t.withdrawnCounts, g.provider)
	}
}

// CountEntries counts those of all providers.
func (x *Index) CountEntries() EntryCounts {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return EntryCounts{x.entries.Len(), x.leases.withdrawnCount}
}

// CountProviderEntries counts those of provider, whoever has written them. Total includes those of any provider with the same hash.
func (x *Index) CountProviderEntries(provider record.ProviderKey) EntryCounts {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	hash := hashProvider(provider)
	if large := x.providers.large[hash]; large != nil {
		return EntryCounts{large.count, x.leases.withdrawnCounts[provider]}
	}
	return EntryCounts{x.providers.countKeys(hash), x.leases.withdrawnCounts[provider]}
}

// CountWithdrawn returns the withdrawn entries of provider, in constant time.
func (x *Index) CountWithdrawn(provider record.ProviderKey) int {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.leases.withdrawnCounts[provider]
}

func (p *providerIndex) countKeys(hash providerHash) (count int) {
	for keys := range p.keys.ScanChunks(p.keys.Seek(hash.newKey(0)), hash.newKey(math.MaxUint64)) {
		count += len(keys)
	}
	return count
}

// SkipWithdrawn returns the first entry above key, and with its offset, that is not withdrawn. To bound
// the time under the lock, it may return a withdrawn entry before that one. It ignores fingerprints.
func (x *Index) SkipWithdrawn(key Key) (next Key, exists bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	key.Fingerprint = math.MaxUint64
	examinedCount := 0
	for _, entries := range x.entries.ScanChunks(x.seek(&key), key.Offset) {
		for i := range entries {
			g := &x.leases.rows[entries[i].groupNumber].group
			if examinedCount++; g.IsWithdrawal && examinedCount < maxSkippedCount {
				continue
			}
			if next = (Key{key.Offset, g.provider, g.getSerial(&entries[i]), key.Fingerprint}); next != key {
				return next, true
			}
		}
	}
	return next, false
}

package index

import (
	"hash/maphash"
	"iter"
	"math"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/sorted"
)

const (
	// seekCost is the entries that a scan passes in the time of one seek.
	seekCost = 32
	// minLargeCount keeps a small store from changing the kind of its providers often.
	minLargeCount = 1024
	// shrinkFactor is how far a large provider falls below the threshold before it is listed again.
	shrinkFactor = 4
)

// providerHash is 32 bits of a hash of a provider. Providers with the same one count as one.
type providerHash uint32

func hashProvider(provider record.ProviderKey) providerHash {
	return providerHash(maphash.Comparable(hashSeed, provider))
}

// newKey returns the hash and the first 32 bits of offset.
func (hash providerHash) newKey(offset uint64) uint64 { return uint64(hash)<<32 | offset>>32 }

// providerIndex finds the entries of a provider.
type providerIndex struct {
	// keys has one for each entry of a provider that is not large.
	keys sorted.Map[struct{}]
	// large has the providers with so many entries that a scan of all entries finds them faster.
	large map[providerHash]*largeProvider
}

// largeProvider is changed only by Apply, which alone uses maxSerial.
type largeProvider struct {
	count int
	// maxSerial is at least the highest serial of its entries. It is exact after a change of leases.
	maxSerial uint64
}

// getLargeThreshold returns the entries from which a provider is large, among entryCount.
func getLargeThreshold(entryCount int) int { return max(minLargeCount, entryCount/seekCost) }

func (p *providerIndex) add(hash providerHash, offset, serial uint64) {
	if large := p.large[hash]; large != nil {
		large.count, large.maxSerial = large.count+1, max(large.maxSerial, serial)
	} else {
		p.keys.Insert(p.keys.Seek(hash.newKey(offset)), hash.newKey(offset), struct{}{})
	}
}

// mayHave is false only if the provider has no entry with offset. A provider's keys
// are adjacent, so the checks of one request share their cache lines.
func (p *providerIndex) mayHave(hash providerHash, offset uint64) bool {
	return p.large[hash] != nil || p.keys.Seek(hash.newKey(offset)).HasKey(hash.newKey(offset))
}

func (p *providerIndex) remove(hash providerHash, offset uint64) {
	if large := p.large[hash]; large != nil {
		large.count--
	} else {
		p.keys.Delete(p.keys.Seek(hash.newKey(offset)))
	}
}

func (p *providerIndex) markLarge(hash providerHash, count int) {
	if p.large == nil {
		p.large = map[providerHash]*largeProvider{}
	}
	p.large[hash] = &largeProvider{count, math.MaxUint64}
}

// unlistIfLarge drops the keys of a provider that has become large.
func (p *providerIndex) unlistIfLarge(hash providerHash, entryCount int) {
	if count := p.countKeys(hash); count >= getLargeThreshold(entryCount) {
		p.keys.DeleteFunc(hash.newKey(0), hash.newKey(math.MaxUint64), func(uint64, *struct{}) bool { return true })
		p.markLarge(hash, count)
	}
}

// listShrunkProviders restores the keys of the providers that are no longer large. Only Apply may call it.
func (x *Index) listShrunkProviders() {
	for hash, large := range x.providers.large {
		if large.count*shrinkFactor >= getLargeThreshold(x.entries.Len()) {
			continue
		}
		var own []uint64
		for offsets, entries := range x.entries.ScanChunks(x.entries.Seek(0), math.MaxUint64) {
			for i := 0; i < len(entries) && len(own) < large.count; i++ {
				if hashProvider(x.leases.rows[entries[i].groupNumber].provider) == hash {
					own = append(own, offsets[i])
				}
			}
		}
		x.mutex.Lock()
		delete(x.providers.large, hash)
		for _, offset := range own {
			x.providers.add(hash, offset, 0)
		}
		x.mutex.Unlock()
	}
}

// scanProvider yields, in ascending order, runs of entries with an offset from
// first to last that include all those of provider.
func (x *Index) scanProvider(provider record.ProviderKey, first, last uint64) iter.Seq2[[]uint64, []entry] {
	hash, listed := hashProvider(provider), &x.providers.keys
	if x.providers.large[hash] != nil {
		return x.entries.ScanChunks(x.entries.Seek(first), last)
	}
	return func(yield func([]uint64, []entry) bool) {
		previousKey := ^hash.newKey(0)
		for keys := range listed.ScanChunks(listed.Seek(hash.newKey(first)), hash.newKey(last)) {
			for i, key := range keys {
				if i%sorted.MaxSeekCount == 0 {
					x.prefetchListed(keys[i:min(i+sorted.MaxSeekCount, len(keys))])
				}
				if key == previousKey {
					continue
				}
				previousKey = key
				for offsets, entries := range x.entries.ScanChunks(x.entries.Seek(max(key<<32, first)), min(key<<32|math.MaxUint32, last)) {
					if !yield(offsets, entries) {
						return
					}
				}
			}
		}
	}
}

// prefetchListed takes up to sorted.MaxSeekCount of providerIndex.keys.
func (x *Index) prefetchListed(keys []uint64) {
	offsets := make([]uint64, 0, sorted.MaxSeekCount)
	for _, key := range keys {
		offsets = append(offsets, key<<32)
	}
	x.entries.Prefetch(offsets)
}

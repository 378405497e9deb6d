package schema

import (
	"sync"

	"github.com/wayfern/wayfern/internal/identity"
)

// maxLeaseCacheSize holds about 30,000 providers with one lease each.
const maxLeaseCacheSize = 32 << 20

// leaseCache holds decoded lease sets. They are found by digest, so the cache
// needs no invalidation and suits every snapshot.
type leaseCache struct {
	mutex sync.Mutex
	// sets has each provider's two latest sets, because reads use the durable
	// one while its successor is being synced.
	sets map[identity.PeerID][2]*leaseSet
	size int
}

func (c *leaseCache) get(provider identity.PeerID, expected digest) *leaseSet {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, set := range c.sets[provider] {
		if set != nil && set.digest == expected {
			return set
		}
	}
	return nil
}

func (c *leaseCache) add(provider identity.PeerID, set *leaseSet) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sets == nil {
		c.sets = map[identity.PeerID][2]*leaseSet{}
	}
	previous := c.sets[provider]
	c.sets[provider] = [2]*leaseSet{set, previous[0]}
	c.size += set.size - getTotalSize(previous[1])
	for evicted, sets := range c.sets { // a map's order is random
		if c.size <= maxLeaseCacheSize {
			break
		}
		if evicted != provider {
			c.size -= getTotalSize(sets[:]...)
			delete(c.sets, evicted)
		}
	}
}

func getTotalSize(sets ...*leaseSet) (size int) {
	for _, set := range sets {
		if set != nil {
			size += set.size
		}
	}
	return size
}

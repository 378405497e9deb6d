package schema

import (
	"testing"

	"github.com/wayfern/wayfern/internal/store/storetest"
)

func TestLeaseCacheEvictsDownToItsLimit(t *testing.T) {
	var cache leaseCache
	for i := range 500 {
		provider, set := storetest.NewPeerID(i/3), &leaseSet{digest: digest{byte(i)}, size: 1 << 20}
		cache.add(provider, set)
		retainedSize := 0
		for _, sets := range cache.sets {
			retainedSize += getTotalSize(sets[:]...)
		}
		if cache.get(provider, set.digest) != set || retainedSize != cache.size || retainedSize > maxLeaseCacheSize {
			t.Fatalf("after set %d the cache retains %d bytes and accounts for %d", i, retainedSize, cache.size)
		}
	}
}

package lookup

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/wayfern/wayfern/internal/identity"
)

const (
	// recentLifetime bounds how long repeated lookups can omit a new provider that none
	// of F+1 replicas holds. One of them holds any write confirmed under their view.
	recentLifetime = time.Second
	// recentCacheSize is above the keys that one event loop finds in recentLifetime.
	recentCacheSize = 2048
	// maxRecentProviderCount bounds the memory of an entry.
	maxRecentProviderCount = 100
)

// leaseID names a provider's lease.
type leaseID struct {
	provider identity.PeerID
	sequence uint64
}

// recentEntry is what an absence quorum of a key's replicas held at startTime.
// It is never returned. It lets a later lookup end with F+1 answers that include it.
type recentEntry struct {
	leases    []leaseID
	startTime time.Duration
}

// addRecent notes the providers of a lookup that has ended, if they are all that are stored.
func (l *lookup) addRecent() {
	records := l.collector.records
	if len(records) == 0 || len(records) >= l.options.Limit || len(records) > maxRecentProviderCount || !l.isProven(proofExhaustive) {
		return
	}
	if l.recent == nil {
		l.recent, _ = simplelru.NewLRU[string, recentEntry](recentCacheSize, nil) // the size is positive
	}
	leases := make([]leaseID, len(records))
	for i, r := range records {
		leases[i] = leaseID{r.Lease.Provider, r.Lease.Sequence}
	}
	l.recent.Add(string(l.multihash), recentEntry{leases, l.startTime})
}

// findRecent returns the leases that addRecent noted for the key, or nil if they are too old.
func (l *lookup) findRecent() []leaseID {
	if l.recent != nil {
		if entry, exists := l.recent.Peek(string(l.multihash)); exists && l.startTime-entry.startTime <= recentLifetime {
			return entry.leases
		}
	}
	return nil
}

// hasRecentLeases reports whether the lookup has each of recentLeases, or a newer one.
func (l *lookup) hasRecentLeases() bool {
	return l.recentLeases != nil && !slices.ContainsFunc(l.recentLeases, func(lease leaseID) bool {
		index, isKnown := l.collector.indexes[lease.provider]
		return !isKnown || l.collector.records[index].Lease.Sequence < lease.sequence
	})
}

package lookup

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// hotCacheSize bounds the keys whose popularity is tracked.
	hotCacheSize = 1024
	// minHotCount is the successive calls that make a key hot. Other keys are never
	// answered from the cache, where it would save little.
	minHotCount = 3
	// hotLifetimeDivisor keeps the lifetime well below RenewInterval, so that the
	// cache adds little to the time in which a new policy reaches a reader.
	hotLifetimeDivisor = 3
)

type hotKey struct {
	multihash string
	limit     int
}

// hotEntry is the last result of a key that reached the limit.
type hotEntry struct {
	providers      []Provider
	startTime      time.Duration
	policySequence uint64
	// lookupCount is the calls of the results in a row that were at most two lifetimes apart.
	lookupCount int
}

func (f *Finder) getHotLifetime() time.Duration {
	return f.Router.Network.RenewInterval / hotLifetimeDivisor
}

// addHot notes the providers of a lookup that began at startTime and reached the limit for callCount calls.
func (f *Finder) addHot(key hotKey, providers []Provider, startTime time.Duration, callCount int) {
	if f.hot == nil {
		f.hot, _ = simplelru.NewLRU[hotKey, hotEntry](hotCacheSize, nil) // the size is positive
	}
	added := hotEntry{providers, startTime, f.Router.Directory.GetPolicy().Sequence, callCount}
	if previous, exists := f.hot.Peek(key); exists && startTime-previous.startTime <= 2*f.getHotLifetime() {
		added.lookupCount += previous.lookupCount
	}
	f.hot.Add(key, added)
}

// findHot returns as many providers of a hot key as the limit, or nil. More time
// could add nothing to such an answer, so it is right while they are unexpired.
func (f *Finder) findHot(key hotKey) []Provider {
	if f.hot == nil {
		return nil
	}
	entry, _ := f.hot.Get(key)
	if entry.lookupCount < minHotCount || f.Router.Uptime()-entry.startTime > f.getHotLifetime() ||
		entry.policySequence != f.Router.Directory.GetPolicy().Sequence || !f.Router.IsWithinTolerance() {
		return nil
	}
	if now := f.Router.Now(); slices.ContainsFunc(entry.providers, func(p Provider) bool { return !p.Expiry.After(now) }) {
		return nil
	}
	return entry.providers
}

// findPopular answers from the cache if the key is hot, and otherwise as findShared.
func (f *Finder) findPopular(multihash []byte, options Options, done func(Result)) func() {
	key := hotKey{string(multihash), options.Limit}
	if f.findHot(key) == nil {
		return f.findShared(multihash, options, done)
	}
	// The result must come in a later callback, by which time it may have expired.
	var cancel func()
	cancel = f.Router.AfterFunc(0, func() {
		providers := f.findHot(key)
		if providers == nil {
			cancel = f.findShared(multihash, options, done)
			return
		}
		for i := 0; i < len(providers) && options.OnProvider != nil; i++ {
			options.OnProvider(providers[i])
		}
		done(Result{Outcome: Found, Providers: providers, IsPartial: true})
	})
	return func() { cancel() }
}

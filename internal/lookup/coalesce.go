package lookup

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/record"
)

// spacingDivisor times the wait for a shared lookup is the hedge delay.
const spacingDivisor = 8

// batchKey is what calls must have in common to share a lookup.
type batchKey struct {
	multihash string
	timeout   time.Duration
	limit     int
	// hasLongTimeout is that of the calls before any Options.ShortenTimeout.
	hasLongTimeout bool
}

type call struct {
	onProvider func(Provider)
	// done is nil once the call has ended or is cancelled.
	done func(Result)
}

// batch is the calls that share one lookup. That starts after the last of them,
// so none of them gets a NOT_FOUND or a list of providers that is older than itself.
type batch struct {
	finder *Finder
	key    batchKey
	calls  []*call
	// activeCount is the calls that are not cancelled.
	activeCount int
	createTime  time.Duration
	// lookup is nil while the batch waits.
	lookup *lookup
	// stop cancels the wait or the lookup.
	stop func()
}

// findShared starts a lookup at once, unless one of the same key has just started.
// A crowd of calls thus costs a few lookups per round trip.
func (f *Finder) findShared(multihash []byte, options Options, done func(Result)) (cancel func()) {
	key, now := batchKey{string(multihash), options.Timeout, options.Limit, options.isTimeoutLong()}, f.Router.Uptime()
	if f.batches == nil {
		f.batches = map[batchKey][]*batch{}
	}
	var b *batch
	var delay time.Duration
	if batches := f.batches[key]; len(batches) > 0 {
		if last := batches[len(batches)-1]; last.lookup == nil {
			b = last
		} else {
			delay = last.getSuccessorDelay()
		}
	}
	if b == nil {
		b = &batch{finder: f, key: key, createTime: now}
		f.batches[key] = append(f.batches[key], b)
		if delay > 0 {
			b.stop = f.Router.AfterFunc(delay, b.startWhenDue)
		} else {
			b.start()
		}
	}
	c := &call{options.OnProvider, done}
	b.calls = append(b.calls, c)
	b.activeCount++
	return func() {
		if c.done == nil {
			return
		}
		c.onProvider, c.done = nil, nil
		if b.activeCount--; b.activeCount == 0 {
			b.remove()
		}
	}
}

// getSuccessorDelay returns the wait of the next batch of the key. Until a replica has answered,
// another lookup would repeat the same requests, and that answer may end both batches.
func (b *batch) getSuccessorDelay() time.Duration {
	spacing, age := min(b.finder.Router.GetHedgeDelay(), b.key.timeout)/spacingDivisor, b.lookup.getAge()
	if b.lookup.servedCount == 0 && age < b.key.timeout/spacingDivisor {
		return min(spacing, b.key.timeout/spacingDivisor-age)
	}
	return spacing - age
}

func (b *batch) startWhenDue() {
	batches := b.finder.batches[b.key]
	if len(batches) > 1 && b.finder.Router.Uptime()-b.createTime < b.key.timeout/spacingDivisor {
		if delay := batches[len(batches)-2].getSuccessorDelay(); delay > 0 {
			b.stop = b.finder.Router.AfterFunc(delay, b.startWhenDue)
			return
		}
	}
	b.start()
}

func (b *batch) start() {
	f := b.finder
	options := Options{Timeout: b.key.timeout, Limit: b.key.limit, OnProvider: b.emit, hadLongTimeout: b.key.hasLongTimeout}
	options.ShortenTimeout(min(f.Router.Uptime()-b.createTime, b.key.timeout/spacingDivisor))
	b.lookup = f.newLookup([]byte(b.key.multihash), options, f.Router.Directory.GetPolicy)
	b.lookup.done = func(result Result, _ []record.Record) { b.handleResult(result) }
	b.stop = b.lookup.start()
}

func (b *batch) remove() {
	b.stop()
	batches := b.finder.batches
	if batches[b.key] = slices.DeleteFunc(batches[b.key], func(other *batch) bool { return other == b }); len(batches[b.key]) == 0 {
		delete(batches, b.key)
	}
}

func (b *batch) emit(provider Provider) {
	for _, c := range b.calls {
		if c.onProvider != nil {
			c.onProvider(provider)
		}
	}
}

// handleResult ends the batch. A prompt result with as many providers as the calls
// need also ends the other batches of the key: no later answer could add to it.
func (b *batch) handleResult(result Result) {
	ended, router := []*batch{b}, b.finder.Router
	if len(result.Providers) >= b.key.limit && router.Uptime()-b.lookup.startTime <= max(router.GetHedgeDelay(), b.finder.getHotLifetime()) {
		callCount := b.activeCount
		for _, other := range b.finder.batches[b.key] {
			if other != b && (other.lookup == nil || len(other.lookup.collector.emitted) == 0) {
				ended, callCount = append(ended, other), callCount+other.activeCount
			}
		}
		b.finder.addHot(hotKey{b.key.multihash, b.key.limit}, result.Providers, b.lookup.startTime, callCount)
	}
	for _, other := range ended {
		other.remove()
	}
	for _, other := range ended {
		for i := 0; i < len(result.Providers) && other != b; i++ {
			other.emit(result.Providers[i])
		}
		for _, c := range other.calls {
			if done := c.done; done != nil {
				c.done = nil
				done(result)
				result.RequestCount = 0 // the first call accounts for them
			}
		}
	}
}

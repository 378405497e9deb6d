package announce

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// conversionConcurrency is the batches of one update of the catalog's index.
	conversionConcurrency = 16
	conversionChunkSize   = conversionConcurrency * record.MaxBatchSize
	// maxDelegatedCount is the ids after which other delegates are chosen, so
	// that no operator converts a whole large catalog.
	maxDelegatedCount = 8 * conversionChunkSize
	// convertedEntryOverhead is the encoding of a wire.ConvertedEntry without its multihash.
	convertedEntryOverhead = 10
	// spareDelegateCount keeps one crashed delegate or lost packet from delaying an
	// announce of up to maxUrgentCount ids (journal/bridged-announces.md).
	spareDelegateCount = 1
	// conversionHedgeFactor is the hedge delays after which one more delegate is asked.
	conversionHedgeFactor = 4
)

var errUnconverted = errors.New("too few servers of a later version agreed on the conversion of some ids")

// converter gets the conversions for a keyspace whose scheme the peer lacks. One
// counts once wire.DelegateCount delegates have returned it, because the provider
// cannot tell a wrong position, at which no reader would find the record.
type converter struct {
	provider *Provider
	version  keyspace.Version
	// position selects the delegates for the next remainingCount ids. It is
	// random, so that no server can choose an id to become one of them.
	position       keyspace.Position
	remainingCount int
	// hasRandomDelegates asks any replicas of position instead of the nearest.
	hasRandomDelegates bool
	// updates runs one update of the index at a time.
	updates flow.Window
}

// getConverter returns nil if the peer has the scheme of version.
func (p *Provider) getConverter(version keyspace.Version) *converter {
	if version > p.getVersion() && p.converters[version] == nil {
		p.converters[version] = &converter{provider: p, version: version}
		startConversionCheck(p.converters[version])
	}
	return p.converters[version]
}

// updateIndex is Catalog.UpdateIndex for the order of the conversions. It converts up to chunkSize ids.
func (c *converter) updateIndex(chunkSize int, done func(isCurrent bool, err error)) {
	p := c.provider
	c.updates.Submit(1, func(release func()) {
		var items []store.Provided
		var err error
		p.Router.Offload(func() { items, err = p.Catalog.ListUnconverted(c.version, chunkSize) }, func() {
			c.convertAndSave(items, DefaultTimeout, func(conversionErr error) {
				err = errors.Join(err, conversionErr)
				done(err == nil && len(items) < chunkSize, err)
				release()
			})
		})
	})
}

// convertAndSave is convert that also makes the conversions durable in the catalog's index.
// Renewals of items then need no bridges, of which an outage may leave too few.
func (c *converter) convertAndSave(items []store.Provided, timeout time.Duration, done func(error)) {
	p := c.provider
	c.convert(items, timeout, func(err error) {
		if err != nil || len(items) == 0 {
			done(err)
		} else {
			p.Router.Offload(func() { err = p.Catalog.AddConversions(c.version, items) }, func() { done(err) })
		}
	})
}

// convert sets the Conversion of items. It fails once no batch has been converted
// for timeout, apart from the time that the batch has waited for the throttle.
func (c *converter) convert(items []store.Provided, timeout time.Duration, done func(error)) {
	router, batches := c.provider.Router, slices.Collect(slices.Chunk(items, record.MaxBatchSize))
	deadline := router.Uptime() + timeout
	var err error
	var tryBatch func(index int, throttledTime time.Duration, finish func())
	tryBatch = func(index int, throttledTime time.Duration, finish func()) {
		remaining := deadline + throttledTime - router.Uptime()
		if remaining <= 0 || !c.provider.isWritten(c.version) {
			err = errUnconverted
			finish()
			return
		}
		if c.remainingCount <= 0 {
			c.position, c.remainingCount = keyspace.NewRandomPosition(router.Random(), keyspace.Prefix{}), maxDelegatedCount
		}
		position := c.position
		c.remainingCount -= len(batches[index])
		c.convertBatch(batches[index], min(remaining, 2*router.Network.RequestTimeout), func(isConverted bool, pausedTime time.Duration) {
			if isConverted {
				deadline = router.Uptime() + timeout
				finish()
				return
			}
			if c.position == position { // its region may be down, so the next is in the other half of the keyspace
				c.position, c.remainingCount = keyspace.NewRandomPosition(router.Random(), keyspace.Prefix{}.Child(1-position.Bit(0))), maxDelegatedCount
			}
			tryBatch(index, throttledTime+pausedTime, finish)
		})
	}
	host.ForEach(len(batches), conversionConcurrency, func(index int, finish func()) { tryBatch(index, 0, finish) }, func() { done(err) })
}

// convertBatch asks the delegates of c.position until enough of them agree, or for timeout.
// That is paused while a request waits for the throttle, and done learns for how long.
func (c *converter) convertBatch(items []store.Provided, timeout time.Duration, done func(isConverted bool, pausedTime time.Duration)) {
	router := c.provider.Router
	entries, size := make([]wire.ConvertedEntry, len(items)), 0
	for i, item := range items {
		entries[i], size = wire.ConvertedEntry{Serial: item.Serial, Multihash: item.Multihash}, size+convertedEntryOverhead+len(item.Multihash)
	}
	// voters has the delegates that returned each encoded list of conversions.
	voters, firstVote := map[string][]identity.PeerID{}, ""
	s := &sender{router: router, throttle: c.provider.throttle, keyspace: c.version, operationTime: router.Uptime()}
	s.isEnabled = func() bool { return c.provider.isWritten(c.version) }
	var delegation *routing.Delegation
	var timer *pausableTimer
	finish := func(isConverted bool) {
		s.isStopped = true
		timer.stop()
		delegation.Stop()
		done(isConverted, timer.pausedTime)
	}
	// countVote reports whether conversions equal the first reply. The Delegation
	// thus goes on while a faulty reply keeps the others from agreeing with it.
	countVote := func(delegate identity.PeerID, conversions []record.Conversion) bool {
		vote := string(codec.Encode(codec.Func(func(c *codec.Codec) { codec.Slice(c, &conversions, record.MaxBatchSize) })))
		if firstVote = cmp.Or(firstVote, vote); !slices.Contains(voters[vote], delegate) {
			voters[vote] = append(voters[vote], delegate)
		}
		if len(voters[vote]) == wire.DelegateCount {
			for i := range items {
				items[i].Conversion = &conversions[i]
			}
			finish(true)
		}
		return vote == firstVote
	}
	timer = startPausableTimer(router, timeout, func() { finish(false) })
	delegation = router.StartDelegation(c.version, c.position, conversionHedgeFactor*router.GetHedgeDelay(), func(delegate identity.Endpoint, report func(isSuccess bool)) {
		resume := timer.pause()
		s.send(&outboundRequest{server: delegate, size: size, build: func() wire.Message {
			resume()
			return &wire.Convert{Context: router.Directory.NewContext(c.version, nil, nil), Entries: entries}
		}, onResult: func(message wire.Message, _ error) {
			resume()
			reply, isReply := message.(*wire.ConvertReply)
			if isReply {
				router.Directory.Absorb(&reply.Context)
			}
			report(isReply && len(reply.Conversions) == len(items) && countVote(delegate.ID, reply.Conversions))
		}})
	})
	delegation.GetIdleTime, delegation.IsRandom = timer.getRunTime, c.hasRandomDelegates
	if len(items) <= maxUrgentCount && !c.hasRandomDelegates {
		delegation.SpareCount = spareDelegateCount
	}
}

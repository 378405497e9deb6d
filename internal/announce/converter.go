package announce

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/announce/writer"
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
	// conversionConcurrency bounds the unfinished batches of a conversionWindow.
	conversionConcurrency = 16
	conversionChunkSize   = conversionConcurrency * record.MaxBatchSize
	// maxDelegatedCount is the ids after which other delegates are chosen, so
	// that no operator converts a whole large catalog.
	maxDelegatedCount = 8 * conversionChunkSize
	// convertedEntryOverhead is the encoding of a wire.ConvertedEntry without its multihash.
	convertedEntryOverhead = 10
	// spareDelegateCount keeps one crashed delegate or lost packet from delaying an
	// announce of up to writer.MaxUrgentCount ids (journal/bridged-announces.md).
	spareDelegateCount = 1
	// disputedVoteCount replaces wire.DelegateCount in a check whose delegates disagree. More are then drawn until
	// enough agree, which the colluding ones that misplaced the ids would often win. It is a majority of the smallest keyspace.
	disputedVoteCount = 5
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
	// window is nil before the first job that is not small.
	window *conversionWindow
	// saves is the running calls of convertAndSave that are not small.
	saves []*conversionSave
}

// conversionSave is a running call of convertAndSave.
type conversionSave struct {
	items []store.Provided
	// onEnd, if not nil, resumes the update of the index that waits for it.
	onEnd func()
}

// getConverter returns nil if the peer has the scheme of version.
func (p *Provider) getConverter(version keyspace.Version) *converter {
	if version > p.getVersion() && p.converters[version] == nil {
		p.converters[version] = &converter{provider: p, version: version}
		startConversionCheck(p.converters[version])
	}
	return p.converters[version]
}

// isEnabled reports whether the policy has the provider write the keyspace, or a withdrawal may need it.
func (c *converter) isEnabled() bool {
	return c.provider.isWritten(c.version) || c.provider.IsSendingWithdrawals()
}

// updateIndex is Catalog.UpdateIndex for the order of the conversions. It converts up to chunkSize ids.
func (c *converter) updateIndex(chunkSize int, done func(isCurrent bool, err error)) {
	c.updates.Submit(1, func(release func()) {
		c.listUnconverted(chunkSize, true, func(items []store.Provided, err error) {
			c.convertAndSave(items, DefaultTimeout, func(conversionErr error) {
				err = errors.Join(err, conversionErr)
				done(err == nil && len(items) < chunkSize, err)
				release()
			})
		})
	})
}

// listUnconverted is Catalog.ListUnconverted. With canWait it first waits for one
// of c.saves that has the first item, so that a slow link does not carry those ids twice.
func (c *converter) listUnconverted(maxCount int, canWait bool, done func([]store.Provided, error)) {
	p := c.provider
	var items []store.Provided
	var err error
	p.offloadCatalog(func() { items, err = p.Catalog.ListUnconverted(c.version, maxCount) }, func() {
		for _, save := range c.saves {
			if canWait && len(items) > 0 && slices.ContainsFunc(save.items, func(item store.Provided) bool { return item.Serial == items[0].Serial }) {
				save.onEnd = func() { c.listUnconverted(maxCount, false, done) }
				return
			}
		}
		done(items, err)
	})
}

// convertAndSave is convert that also makes the conversions durable in the catalog's index.
// Renewals of items then need no bridges, of which an outage may leave too few.
// After an error it saves the converted batches, so that a retry does not repeat them.
func (c *converter) convertAndSave(items []store.Provided, timeout time.Duration, done func(error)) {
	p, save := c.provider, &conversionSave{items: items}
	if !isSmallConversion(items) {
		c.saves = append(c.saves, save)
	}
	finish := func(err error) {
		if c.saves = slices.DeleteFunc(c.saves, func(other *conversionSave) bool { return other == save }); save.onEnd != nil {
			save.onEnd()
		}
		done(err)
	}
	stopSaving := c.savePeriodically(items)
	c.convert(items, timeout, func(err error) {
		stopSaving()
		converted := items
		if err != nil {
			converted = slices.DeleteFunc(slices.Clone(items), func(item store.Provided) bool { return item.Conversion == nil })
		}
		if len(converted) == 0 {
			finish(err)
		} else {
			p.offloadCatalog(func() { err = cmp.Or(p.Catalog.AddConversions(c.version, converted), err) }, func() { finish(err) })
		}
	})
}

// loadOrConvert is convertAndSave. For ids that may have been written before, it first takes the saved conversions.
func (c *converter) loadOrConvert(items []store.Provided, options writeOptions, done func(error)) {
	if !options.mode.IsRenewal() {
		c.convertAndSave(items, options.timeout, done)
		return
	}
	var err error
	c.provider.offloadCatalog(func() { err = c.provider.Catalog.LoadConversions(c.version, items) }, func() {
		unconverted := slices.DeleteFunc(slices.Clone(items), func(item store.Provided) bool { return item.Conversion != nil })
		if err != nil {
			done(err)
			return
		}
		c.convertAndSave(unconverted, options.timeout, func(err error) {
			for i := range items {
				if items[i].Conversion == nil {
					items[i].Conversion, unconverted = unconverted[0].Conversion, unconverted[1:]
				}
			}
			done(err)
		})
	})
}

// conversionSaveInterval bounds the conversions that a restart discards.
const conversionSaveInterval = 3 * time.Second

// savePeriodically saves the new conversions of items until stop. The caller saves all at the end, and reports errors.
func (c *converter) savePeriodically(items []store.Provided) (stop func()) {
	p, isSaved := c.provider, make([]bool, len(items))
	var timer *host.Timer
	timer = host.NewTimer(p.Router, func() {
		var unsaved []store.Provided
		for i, item := range items {
			if item.Conversion != nil && !isSaved[i] {
				unsaved, isSaved[i] = append(unsaved, item), true
			}
		}
		if timer.Schedule(conversionSaveInterval); len(unsaved) > 0 {
			p.offloadCatalog(func() { _ = p.Catalog.AddConversions(c.version, unsaved) }, func() {})
		}
	})
	timer.Schedule(conversionSaveInterval)
	return timer.Stop
}

// convert sets the Conversion of items, or after an error of some of them. It fails once no batch
// has been converted for timeout, by a conversionClock.
func (c *converter) convert(items []store.Provided, timeout time.Duration, done func(error)) {
	if len(items) == 0 {
		done(nil)
		return
	}
	router := c.provider.Router
	j := &conversionJob{converter: c, isSmall: isSmallConversion(items), timeout: timeout, pending: []pendingConversions{{items: items}}, done: done}
	j.timer, j.window = host.NewTimer(router, j.updateState), &conversionWindow{router: router, limit: initialConversionWindow, clock: conversionClock{host: router}}
	if !j.isSmall {
		c.window = cmp.Or(c.window, j.window)
		j.window = c.window
	}
	j.startTime = j.window.clock.getTime()
	j.updateState()
	j.window.startBatches()
}

// selectDelegates returns the c.position for a batch of idCount ids.
func (c *converter) selectDelegates(idCount int) keyspace.Position {
	if c.remainingCount <= 0 {
		c.position, c.remainingCount = keyspace.NewRandomPosition(c.provider.Router.Random(), keyspace.Prefix{}), maxDelegatedCount
	}
	c.remainingCount -= idCount
	return c.position
}

// replaceDelegates follows a failed batch. The region of its position may be down, so the next is in the other half of the keyspace.
func (c *converter) replaceDelegates(position keyspace.Position) {
	if c.position == position {
		c.position, c.remainingCount = keyspace.NewRandomPosition(c.provider.Router.Random(), keyspace.Prefix{}.Child(1-position.Bit(0))), maxDelegatedCount
	}
}

// conversionOptions is the parameters of convertBatch.
type conversionOptions struct {
	timeout time.Duration
	clock   *conversionClock
	// getMinHedgeDelay, if not nil, returns the time without a request or a reply that precedes a hedge.
	getMinHedgeDelay func() time.Duration
	// onLatency gets the latency of the second reply, which one slow delegate cannot raise.
	onLatency func(time.Duration)
}

// convertBatch asks the delegates of c.position until enough of them agree, or for options.timeout.
// That excludes the waits of its requests for which options.clock stops. done runs in a later callback.
func (c *converter) convertBatch(items []store.Provided, options conversionOptions, done func(isConverted bool)) {
	router := c.provider.Router
	entries, size := make([]wire.ConvertedEntry, len(items)), 0
	for i, item := range items {
		entries[i], size = wire.ConvertedEntry{Serial: item.Serial, Multihash: item.Multihash}, size+convertedEntryOverhead+len(item.Multihash)
	}
	// voters has the delegates that returned each encoded list of conversions.
	voters, firstVote := map[string][]identity.PeerID{}, ""
	s := writer.NewDirectSender(router, c.provider.throttle, c.version, 0, c.isEnabled)
	var delegation *routing.Delegation
	var timer *pausableTimer
	var waitEnds []func()
	finish := func(isConverted bool) {
		s.Stop()
		timer.stop()
		for _, end := range waitEnds {
			end()
		}
		delegation.Stop()
		done(isConverted)
	}
	// countVote reports whether conversions equal the first reply. The Delegation
	// thus goes on while a faulty reply keeps the others from agreeing with it.
	countVote := func(delegate identity.PeerID, conversions []record.Conversion) bool {
		vote := string(codec.Encode(codec.Func(func(c *codec.Codec) { codec.Slice(c, &conversions, record.MaxBatchSize) })))
		if firstVote = cmp.Or(firstVote, vote); !slices.Contains(voters[vote], delegate) {
			voters[vote] = append(voters[vote], delegate)
		}
		isDisputedCheck, neededCount := c.hasRandomDelegates && len(voters) > 1, wire.DelegateCount
		if isDisputedCheck {
			neededCount = disputedVoteCount
		}
		if len(voters[vote]) == neededCount {
			for i := range items {
				items[i].Conversion = &conversions[i]
			}
			finish(true)
		}
		return vote == firstVote && !isDisputedCheck
	}
	timer = startPausableTimer(router, options.timeout, func() { finish(false) })
	// activityTime is the uptime of the last request or reply.
	hedgeDelay, activityTime, requestCount, replyCount := conversionHedgeFactor*router.GetHedgeDelay(), router.Uptime(), 0, 0
	delegation = router.StartDelegation(c.version, c.position, hedgeDelay, func(delegate identity.Endpoint, report func(isSuccess bool)) {
		resume := options.clock.startWait(timer)
		waitEnds = append(waitEnds, resume)
		var sendTime time.Duration
		s.Send(delegate, size, func() wire.Message {
			resume()
			sendTime = router.Uptime()
			activityTime, requestCount = sendTime, requestCount+1
			return &wire.Convert{Context: router.Directory.NewContext(c.version, nil, nil), Entries: entries}
		}, func(message wire.Message, err error) {
			resume()
			reply, isReply := message.(*wire.ConvertReply)
			if options.clock.recordResult(isReply); isReply {
				router.Directory.Absorb(&reply.Context)
				activityTime = router.Uptime()
				if replyCount++; replyCount == wire.DelegateCount-1 {
					options.onLatency(activityTime - sendTime)
				}
			}
			// If none of several delegates has replied in time, the link may be full, and further requests would keep it so.
			if options.getMinHedgeDelay != nil && errors.Is(err, host.ErrTimeout) && replyCount == 0 && requestCount >= wire.DelegateCount {
				finish(false)
				return
			}
			report(isReply && len(reply.Conversions) == len(items) && countVote(delegate.ID, reply.Conversions))
		})
	})
	delegation.GetIdleTime, delegation.IsRandom = timer.getRunTime, c.hasRandomDelegates
	if len(items) <= writer.MaxUrgentCount && !c.hasRandomDelegates {
		delegation.SpareCount = spareDelegateCount
	}
	if options.getMinHedgeDelay != nil {
		delegation.GetIdleTime = func() time.Duration {
			remaining := activityTime + options.getMinHedgeDelay() - router.Uptime()
			return min(timer.getRunTime(), hedgeDelay-remaining)
		}
	}
}

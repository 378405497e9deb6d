package filtercopy

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/coverage"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/replication/reconcile"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/sketch"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// minPageSize is the entries of the first reply, and maxPageSize about 350 kB of them.
	minPageSize, maxPageSize = 256, keyfilter.MaxEntryCount
	// maxMergeCount bounds how long a page delays the other writes of the store.
	maxMergeCount = 8192
	// maxRangeCount is the pending ranges up to which a pull is no stream.
	maxRangeCount = 64
	// maxSparseCount is the estimated differences up to which a pull is no stream.
	maxSparseCount = 2048
	// maxRequestCellCount is about 400 kB.
	maxRequestCellCount = 8 * sketch.MaxCellCount
	// maxRoundCount ends a pull from a server that makes up entries.
	maxRoundCount = 1 << 14
	// maxRetryCount bounds the consecutive failures after which a pull repeats a request.
	maxRetryCount = 3
	// maxIntervalCount bounds the coverage of one reply.
	maxIntervalCount = 4 * reconcile.MaxSourceCellCount
)

// recentShares divide the retention. What a returning server lacks was written last, and so expires last.
// Its first stream compares those entries first, since sending them all costs less than a sketch of the whole.
var recentShares = [...]time.Duration{256, 64, 16, 4}

// pull makes the entries of one server's filter durable here.
type pull struct {
	*Copier
	server identity.Endpoint
	// keys is those of the whole pull, and local.Keys those of its present pass.
	keys  keyspace.Set
	scope scope
	// isForGaps means that the pull ends once keys have no gap.
	isForGaps bool
	// requestTime is the uptime of the request in flight, or 0.
	requestTime time.Duration
	startTime   time.Duration
	// view fences the server.
	view  *view.View
	local keyfilter.Selection
	// pulled is the epochs whose entries the pull has once it ends.
	pulled coverage.Map
	done   func(error)

	// source is that of the first reply, or nil if the server was none throughout.
	source *wire.Source
	// received is the context of the last reply.
	received   *wire.Context
	credential *view.View
	// pending is in ascending order. laterCutoffs has the cutoffs of the further passes over local.Keys.
	pending      []pendingRange
	laterCutoffs []int64
	// remainingKeys is compared after those, because another pull was streaming it.
	remainingKeys keyspace.Set
	stage         stage
	pageSize      int
	// maxCellCount ends a request. It grows while the replies are fast.
	maxCellCount int
	// releaseCount is that of the stream locks at the start of the pass.
	releaseCount int
	roundCount   int
	retryCount   int
}

// stage is how a pull treats its present keys.
type stage uint8

const (
	// stageSparse has met few differences so far, and runs beside other pulls.
	stageSparse stage = iota
	// stageStream has taken the lock of its keys.
	stageStream
	// stageRecent is stageStream once the passes of recentShares have begun.
	stageRecent
)

// PullFilter merges the entries and deadlines that server has for keys, and counts it as a source if it is fenced and its disk is accepted.
func (c *Copier) PullFilter(server identity.Endpoint, keys keyspace.Set, done func(error)) {
	if c.Member.GetView() == nil {
		done(errors.New("this server has no view"))
		return
	}
	c.newPull(server, keys, scopeAll, done).startPass(c.Router.GetRetentionCutoff())
}

// newPull returns a pull that counts as running. The server must have a view.
func (c *Copier) newPull(server identity.Endpoint, keys keyspace.Set, scope scope, done func(error)) *pull {
	v := c.Member.GetView()
	p := &pull{Copier: c, server: server, keys: keys, scope: scope, startTime: c.Router.Uptime(), view: v, done: done, pageSize: minPageSize, maxCellCount: sketch.MaxCellCount, pulled: coverage.Map{}.Add(keys, coverage.Interval{Last: v.Epoch - 1})}
	if floor, _ := c.Member.GetFilterFloor(); floor > v.Epoch && floor <= c.Member.GetKnownEpoch() && c.getRestartWait() <= 0 {
		p.pulled = p.pulled.Add(keys.Intersect(c.Member.GetKeys()), coverage.Interval{Last: floor - 1})
	}
	p.local = keyfilter.Selection{Filter: c.Records.GetFilter(), Keys: keys, Salt: c.Router.Random().Uint64()}
	if v.FindMember(server.ID) == nil { // its view may not list this server
		p.credential = c.GetCredential(nil)
	}
	c.running = append(c.running, p)
	return p
}

// restrictKeys limits a pull that has one pass to keys, and reports whether any remain.
func (p *pull) restrictKeys(keys keyspace.Set) bool {
	p.keys = p.keys.Intersect(keys)
	p.local.Keys, p.pulled = p.keys, p.pulled.Restrict(p.keys)
	return !p.keys.IsEmpty()
}

func (p *pull) startPass(cutoff int64) {
	p.releaseCount = p.streams.releaseCount
	p.local.Cutoff, p.pending = cutoff, []pendingRange{{Part: keyfilter.Part{Range: keyfilter.NewRange(p.local.Keys.GetEnclosingPrefix())}}}
	p.sendNextRound()
}

// startStream goes on with the keys that no other pull streams, and leaves the others for later.
// It compares them again if they are fewer, or another stream has ended meanwhile.
func (p *pull) startStream(reply *wire.PullFilterReply) {
	comparedKeys := p.local.Keys
	// Keys that no source has streamed yet go first. Their entries cost far less in a stream than in sketches.
	lockedKeys := p.lockKeys(p, cmp.Or(p.local.Keys.Subtract(p.streams.streamedKeys), p.local.Keys))
	switch p.stage, p.local.Keys, p.remainingKeys = stageStream, lockedKeys, p.local.Keys.Subtract(lockedKeys); {
	case lockedKeys.IsEmpty():
		p.waitForLocks(p)
	case lockedKeys == comparedKeys && p.releaseCount == p.streams.releaseCount:
		p.advance(reply)
	default:
		p.startPass(p.local.Cutoff)
	}
}

// dropUncopiedKeys leaves the keys that the server has yet to copy to other sources, and reports whether there were any.
func (p *pull) dropUncopiedKeys() bool {
	if p.scope != scopeFew || p.source == nil {
		return false
	}
	keys := p.selectOlderKeys(p.keys, p.source)
	if keys == p.keys {
		return false
	}
	if p.restrictKeys(keys); p.evidence.countPulls(p.server.ID) == 0 {
		p.roundTimer.Schedule(p.Router.GetHedgeDelay())
	}
	return true
}

// isPromising reports whether no further source is needed in place of this one. Overload makes a pull slow, and more pulls slower.
func (p *pull) isPromising() bool { return p.scope == scopeFew && p.isResponsive() }

func (p *pull) isResponsive() bool {
	now, timeout := p.Router.Uptime(), p.Router.Network.RequestTimeout
	return now-p.startTime < maxLockTimeoutCount*timeout && (p.requestTime == 0 || now-p.requestTime < timeout/2)
}

func (p *pull) compareRemainingKeys() {
	p.stage, p.local.Keys, p.remainingKeys, p.pageSize = stageSparse, p.remainingKeys, keyspace.Set{}, maxSparseCount
	p.startPass(p.local.Cutoff)
}

// startRecentPasses precedes the present pass with those of recentShares that have under half of the local entries.
func (p *pull) startRecentPasses() {
	now, retention, local := p.Router.Now(), p.Router.Network.GetRetention(), p.local
	var cutoffs []int64
	p.Budget.Offload(replica.ClassCopy, func() {
		bounds := keyfilter.NewRange(local.Keys.GetEnclosingPrefix())
		totalCount := local.ComputePart(bounds).Count
		for _, share := range recentShares {
			if local.Cutoff = now.Add(retention - retention/share).UnixMilli(); 2*local.ComputePart(bounds).Count > totalCount {
				break
			}
			cutoffs = append(cutoffs, local.Cutoff)
		}
	}, func() {
		cutoffs = append(cutoffs, p.local.Cutoff)
		p.stage, p.laterCutoffs = stageRecent, cutoffs[1:]
		p.startPass(cutoffs[0])
	})
}

func (p *pull) finish(err error) {
	p.running = slices.DeleteFunc(p.running, func(other *pull) bool { return other == p })
	if err != nil {
		err = fmt.Errorf("pull the key filter: %w", err)
		p.Logger.Debug("cannot copy from a source", "keyspace", p.Version, "source", p.server.ID, "error", err)
	} else if p.source != nil {
		p.evidence.addPull(p.server.ID, p.source, p.pulled)
		p.checkTimer.Schedule(p.Router.GetHedgeDelay() / 4)
	}
	if err != nil && p.received == nil {
		p.evidence.backOff(p.server.ID, p.Router.Uptime())
	}
	p.releaseLocks(p)
	p.advanceQueue(p)
	p.done(err)
}

func (p *pull) sendNextRound() {
	if p.isForGaps && p.keys.Intersect(p.Member.GetFilterGapKeys()).IsEmpty() {
		p.source = nil
		p.finish(nil)
		return
	}
	if p.roundCount++; p.roundCount > maxRoundCount {
		p.finish(fmt.Errorf("the server still has more entries after %d requests", maxRoundCount))
		return
	}
	local, pending, maxCellCount := p.local, p.pending, p.maxCellCount
	var r round
	offload := p.Budget.Offload
	if p.roundCount == 1 {
		offload = p.Budget.OffloadFirst
	}
	offload(replica.ClassCopy, func() { r, pending = newRound(&local, pending, maxCellCount) }, func() {
		p.pending = pending
		p.send(r)
	})
}

func (p *pull) send(r round) {
	request := &wire.PullFilter{
		Context: p.Router.Directory.NewContext(p.Version, p.view, p.received), Credential: p.credential,
		Keys: p.local.Keys, Cutoff: p.local.Cutoff, Salt: p.local.Salt, Probes: r.probes,
		AcceptsBloomFilters: p.roundCount > 1 || len(p.evidence.sources) > 0, // the passes of recentShares may cost less
		MaxEntryCount:       min(max(p.pageSize, r.cellCount), maxPageSize),  // so that no sketch must be sent again
	}
	if p.roundCount > 1 {
		request.Context.View = nil // a server of another region never names its epoch
	}
	timeout, sendTime := p.Router.Network.RequestTimeout, p.Router.Uptime()
	p.requestTime = sendTime
	host.Call(p.Router, p.server, request, timeout<<p.retryCount, func(reply *wire.PullFilterReply, err error) {
		if p.requestTime = 0; err != nil {
			p.handleFailure(r, err)
			return
		}
		isFirst := p.received == nil
		p.absorbReply(reply)
		switch p.received, p.retryCount = &reply.Context, 0; {
		case reply.Source == nil && isFirst && reply.Context.ViewEpoch < p.view.Epoch:
			p.send(r) // with the view
			return
		case reply.Source == nil || p.source != nil && reply.Source.Generation != p.source.Generation:
			p.source = nil
		case p.roundCount == 1:
			p.source, err = reply.Source, checkCoverage(request.Keys, reply.Source.Coverage)
		}
		if err = cmp.Or(err, p.addPending(r, &reply.Difference, request.MaxEntryCount)); err != nil {
			p.finish(err)
			return
		}
		if p.roundCount == 1 {
			p.pageSize = maxSparseCount
		} else if p.renewLock(p); p.stage != stageSparse && len(reply.Difference.Entries) == request.MaxEntryCount && p.Router.Uptime()-sendTime < timeout/4 {
			p.pageSize = min(4*p.pageSize, maxPageSize)
		}
		if duration := p.Router.Uptime() - sendTime; duration > timeout/2 {
			p.maxCellCount = max(p.maxCellCount/2, sketch.MaxCellCount)
		} else if duration < timeout/4 && r.isFull {
			p.maxCellCount = min(2*p.maxCellCount, maxRequestCellCount)
		}
		if limit := p.NewCopyValidator().MaxDeadline + (p.Router.Network.GetDeadlineMargin() + time.Second).Milliseconds(); limitTimes(reply, limit) {
			p.source = nil // if it is honest, its entries outlast the ones that are merged here
		}
		p.mergePage(reply)
	})
}

// checkCoverage bounds the work on the sets of another server.
func checkCoverage(keys keyspace.Set, covered coverage.Map) error {
	intervalCount := 0
	for _, cell := range covered {
		intervalCount += len(cell.Epochs)
	}
	if len(covered) > reconcile.MaxSourceCellCount || intervalCount > maxIntervalCount || !keyspace.NewOverlay(reconcile.MaxMessageNodeCount).TryAdd(append(reconcile.ListCellKeys(covered), keys)...) {
		return fmt.Errorf("the coverage of %d cells and %d intervals exceeds the limits of a reply", len(covered), intervalCount)
	}
	return nil
}

func (p *pull) handleFailure(r round, err error) {
	failure, isFailure := errors.AsType[*wire.Failure](err)
	switch p.retryCount++; {
	case p.retryCount > maxRetryCount:
		p.finish(err)
	case isFailure && failure.Reason == wire.FailureForbidden && p.credential == nil && p.Member.GetCredential() != nil:
		p.credential = p.Member.GetCredential()
		p.send(r)
	case isFailure && failure.Reason == wire.FailureBusy:
		timeout := p.Router.Network.RequestTimeout
		p.Router.AfterFunc(host.Jitter(p.Router, flow.GetBackoff(timeout/8, timeout, p.retryCount)), func() { p.send(r) })
	case errors.Is(err, host.ErrTimeout) && p.received != nil && p.retryCount == 1:
		p.pageSize = minPageSize
		p.send(r)
	default:
		p.finish(err)
	}
}

// addPending puts what difference leaves open of r before the other pending ranges.
func (p *pull) addPending(r round, difference *keyfilter.Difference, maxEntryCount int) error {
	if difference.Last < r.probes[0].First || len(difference.Entries) > maxEntryCount {
		return fmt.Errorf("the reply has %d entries up to %#x, expected at most %d from %#x", len(difference.Entries), difference.Last, maxEntryCount, r.probes[0].First)
	}
	unsettled, err := r.listUnsettledRanges(difference)
	p.pending = append(unsettled, p.pending...)
	return err
}

// isDense reports whether this server may lack so many entries of the pending ranges that other sources would send the same.
func (p *pull) isDense() bool {
	differenceCount, rangeCount := 0, 0
	for _, pending := range p.pending {
		if pending.open.DifferenceCount > 0 && len(pending.open.BloomFilter) == 0 && 2*pending.getSurplus() <= pending.open.DifferenceCount {
			differenceCount, rangeCount = differenceCount+pending.open.DifferenceCount, rangeCount+1
		}
	}
	return differenceCount > maxSparseCount || rangeCount > maxRangeCount
}

// isFirstLargeComparison reports whether the first digest of many entries has differed before any pull has ended. Refreshed
// deadlines change no count, so every source would scan several times only to find that the difference is dense.
func (p *pull) isFirstLargeComparison() bool {
	return p.roundCount == 1 && len(p.evidence.sources) == 0 && p.pending[0].Count > keyfilter.MaxSketchedCount && p.pending[0].getSurplus() <= maxSparseCount
}

// hasMostEntries reports whether this server lacks less than a quarter of the entries of the pending ranges.
func (p *pull) hasMostEntries() bool {
	surplus := 0
	for _, pending := range p.pending {
		if pending.isStreamed {
			return false
		}
		surplus += pending.Count - 3*pending.open.DifferenceCount
	}
	return surplus > 0
}

// limitTimes lowers the times of reply to limit, so that a faulty server can make no entry permanent. It reports whether any was later.
func limitTimes(reply *wire.PullFilterReply, limit int64) (isLowered bool) {
	for i := range reply.Difference.Entries {
		entry := &reply.Difference.Entries[i]
		isLowered, entry.Expiry, entry.Deadline = isLowered || entry.Expiry > limit, min(entry.Expiry, limit), min(entry.Deadline, limit)
	}
	return isLowered
}

// absorbReply takes the context of reply. A full filter has left entries out, so it is no source. Only
// its deadlines remain in reply, since its other entries would fill this filter too.
func (c *Copier) absorbReply(reply *wire.PullFilterReply) {
	if c.Router.Directory.Absorb(&reply.Context); reply.FullUntil > c.Router.GetRetentionCutoff() {
		reply.Source = nil
		reply.Difference.Entries = slices.DeleteFunc(slices.Clone(reply.Difference.Entries), func(entry keyfilter.Entry) bool { return entry.Deadline == 0 })
	}
}

// mergePage stores the entries of reply.
func (p *pull) mergePage(reply *wire.PullFilterReply) {
	filter, entries := p.Records.GetFilter(), reply.Difference.Entries
	next := func() { p.advance(reply) }
	if len(entries) <= maxSparseCount { // a write would wait for the budget and the disk even if it changes nothing
		entries = slices.DeleteFunc(slices.Clone(entries), func(entry keyfilter.Entry) bool {
			stored := filter.Get(entry.Fingerprint)
			return stored.Merge(entry) == stored
		})
	}
	if len(entries) == 0 {
		next()
		return
	}
	var err error
	p.Budget.OffloadWrite(replica.ClassCopy, func() {
		for first := 0; first < len(entries) && err == nil; first += maxMergeCount {
			err = filter.Merge(entries[first:min(first+maxMergeCount, len(entries))])
		}
	}, func() {
		if err != nil {
			p.finish(err)
		} else {
			next()
		}
	})
}

func (p *pull) advance(reply *wire.PullFilterReply) {
	isTruncated := reply.Difference.Last < keyfilter.MaxFingerprint
	switch {
	case len(p.pending) == 0 && len(p.laterCutoffs) > 0:
		cutoff := p.laterCutoffs[0]
		p.laterCutoffs = p.laterCutoffs[1:]
		p.startPass(cutoff)
	case len(p.pending) == 0 && !p.remainingKeys.IsEmpty():
		p.waitForLocks(p)
	case len(p.pending) == 0:
		p.finish(nil)
	case p.roundCount == 1 && p.dropUncopiedKeys():
		if p.keys.IsEmpty() {
			p.finish(nil)
		} else {
			p.startPass(p.local.Cutoff)
		}
	case p.stage == stageSparse && (isTruncated || p.isDense() || p.isFirstLargeComparison()):
		p.startStream(reply)
	case p.stage == stageStream && len(p.evidence.sources) == 0 && p.isDense() && p.hasMostEntries():
		p.startRecentPasses()
	case isTruncated:
		p.Budget.Wait(reply.Pause, p.sendNextRound)
	default:
		p.sendNextRound()
	}
}

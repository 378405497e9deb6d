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
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// minPageSize is the entries of a reply to a pull that is no stream, and maxPageSize about 200 kB of them.
	minPageSize, maxPageSize = 256, 32768
	// maxMergeCount bounds how long a page delays the other writes of the store.
	maxMergeCount = 8192
	// maxRangeCount is the pending ranges of one request, each of which becomes up to 16 parts.
	maxRangeCount = wire.MaxFilterPartCount / 16
	// maxSparseCount is the differing ranges up to which a pull is no stream.
	maxSparseCount = 12
	// maxRoundCount ends a pull from a server that makes up entries.
	maxRoundCount = 1 << 14
	// maxRetryCount bounds the consecutive failures after which a pull repeats a request.
	maxRetryCount = 3
	// maxIntervalCount bounds the coverage of one reply.
	maxIntervalCount = 4 * reconcile.MaxSourceCellCount
)

// recentShares divide the retention. What a returning server lacks was written last, and so expires last.
// A stream compares those entries first, since they are dense there, and differ in most ranges of the whole.
var recentShares = [...]time.Duration{256, 64, 16, 4}

// pendingRange is not compared yet. If needsSplit, the server has found that its Part differs.
type pendingRange struct {
	keyfilter.Part
	needsSplit bool
}

// pull makes the entries of one server's filter durable here.
type pull struct {
	*Copier
	server identity.Endpoint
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
	// pending is in ascending order. laterCutoffs has the cutoffs of the passes after this one.
	pending      []pendingRange
	laterCutoffs []int64
	isStream     bool
	pageSize     int
	roundCount   int
	retryCount   int
}

// PullFilter merges the entries and deadlines that server has for keys, and counts it as a source if it is fenced and its disk is accepted.
func (c *Copier) PullFilter(server identity.Endpoint, keys keyspace.Set, done func(error)) {
	v := c.Member.GetView()
	if v == nil {
		done(errors.New("this server has no view"))
		return
	}
	p := &pull{Copier: c, server: server, view: v, done: done, pageSize: minPageSize, pulled: coverage.Map{}.Add(keys, coverage.Interval{Last: v.Epoch - 1})}
	if floor, _ := c.Member.GetFilterFloor(); floor > v.Epoch && floor <= c.Member.GetKnownEpoch() && c.getRestartWait() <= 0 {
		p.pulled = p.pulled.Add(keys.Intersect(c.Member.GetKeys()), coverage.Interval{Last: floor - 1})
	}
	p.local = keyfilter.Selection{Filter: c.Records.GetFilter(), Keys: keys, Salt: c.Router.Random().Uint64()}
	c.runningCounts[server]++
	p.startPass(c.Router.GetRetentionCutoff())
}

func (p *pull) startPass(cutoff int64) {
	p.local.Cutoff, p.pending = cutoff, []pendingRange{{Part: keyfilter.Part{Range: keyfilter.NewRange(p.local.Keys.GetEnclosingPrefix())}}}
	p.sendNextRound()
}

// startStream compares everything again, since other pulls have run meanwhile.
func (p *pull) startStream() {
	p.isStream, p.pageSize = true, 4*minPageSize
	p.startPass(p.local.Cutoff)
}

// startRecentPasses precedes the present pass with those of recentShares.
func (p *pull) startRecentPasses() {
	retention, cutoffs := p.Router.Network.GetRetention(), []int64{}
	for _, share := range recentShares {
		cutoffs = append(cutoffs, p.Router.Now().Add(retention-retention/share).UnixMilli())
	}
	p.laterCutoffs = append(cutoffs[1:], p.local.Cutoff)
	p.startPass(cutoffs[0])
}

func (p *pull) finish(err error) {
	if p.runningCounts[p.server]--; p.runningCounts[p.server] == 0 {
		delete(p.runningCounts, p.server)
	}
	if err != nil {
		err = fmt.Errorf("pull the key filter: %w", err)
		p.Logger.Debug("cannot copy from a source", "keyspace", p.Version, "source", p.server.ID, "error", err)
	} else if p.source != nil {
		p.evidence.addPull(p.server.ID, p.source, p.pulled)
		p.checkTimer.Schedule(p.Router.GetHedgeDelay() / 4)
	}
	p.endStream(p)
	p.done(err)
}

func (p *pull) sendNextRound() {
	if p.roundCount++; p.roundCount > maxRoundCount {
		p.finish(fmt.Errorf("the server still has more entries after %d requests", maxRoundCount))
		return
	}
	ranges, local := p.pending[:min(len(p.pending), maxRangeCount)], p.local
	p.pending = p.pending[len(ranges):]
	var parts []keyfilter.Part
	p.Budget.Offload(func() {
		for _, pending := range ranges {
			if pending.needsSplit {
				parts = local.AppendSplit(parts, pending.Part)
			} else {
				parts = append(parts, local.ComputePart(pending.Range))
			}
		}
	}, func() { p.send(parts) })
}

func (p *pull) send(parts []keyfilter.Part) {
	request := &wire.PullFilter{
		Context: p.Router.Directory.NewContext(p.Version, p.view, p.received), Credential: p.credential,
		Keys: p.local.Keys, Cutoff: p.local.Cutoff, Salt: p.local.Salt, Parts: parts, MaxEntryCount: p.pageSize,
	}
	if p.roundCount > 1 {
		request.Context.View = nil // a server of another region never names its epoch
	}
	timeout, sendTime := p.Router.Network.RequestTimeout, p.Router.Uptime()
	host.Call(p.Router, p.server, request, timeout<<p.retryCount, func(reply *wire.PullFilterReply, err error) {
		if err != nil {
			p.handleFailure(parts, err)
			return
		}
		isFirst := p.received == nil
		p.Router.Directory.Absorb(&reply.Context)
		switch p.received, p.retryCount = &reply.Context, 0; {
		case reply.Source == nil && isFirst && reply.Context.ViewEpoch < p.view.Epoch:
			p.send(parts) // with the view
			return
		case reply.Source == nil || p.source != nil && reply.Source.Generation != p.source.Generation:
			p.source = nil
		case p.roundCount == 1:
			p.source, err = reply.Source, checkCoverage(request.Keys, reply.Source.Coverage)
		}
		if err = cmp.Or(err, p.addPending(parts, &reply.Difference)); err != nil {
			p.finish(err)
			return
		}
		if p.isStream && len(reply.Difference.Entries) == p.pageSize && p.Router.Uptime()-sendTime < timeout/4 {
			p.pageSize = min(2*p.pageSize, maxPageSize)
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

func (p *pull) handleFailure(parts []keyfilter.Part, err error) {
	failure, isFailure := errors.AsType[*wire.Failure](err)
	switch p.retryCount++; {
	case p.retryCount > maxRetryCount:
		p.finish(err)
	case isFailure && failure.Reason == wire.FailureForbidden && p.credential == nil && p.Member.GetCredential() != nil:
		p.credential = p.Member.GetCredential()
		p.send(parts)
	case isFailure && failure.Reason == wire.FailureBusy:
		timeout := p.Router.Network.RequestTimeout
		p.Router.AfterFunc(host.Jitter(p.Router, flow.GetBackoff(timeout/8, timeout, p.retryCount)), func() { p.send(parts) })
	case errors.Is(err, host.ErrTimeout) && p.received != nil && p.retryCount == 1:
		p.pageSize = minPageSize
		p.send(parts)
	default:
		p.finish(err)
	}
}

// addPending puts what difference leaves open of parts before the other pending ranges.
func (p *pull) addPending(parts []keyfilter.Part, difference *keyfilter.Difference) error {
	if difference.Last < parts[0].First || len(difference.Entries) > p.pageSize {
		return fmt.Errorf("the reply has %d entries up to %#x, expected at most %d from %#x", len(difference.Entries), difference.Last, p.pageSize, parts[0].First)
	}
	var open []pendingRange
	for index, part := range parts {
		switch needsSplit := slices.Contains(difference.NeedsSplit, index); {
		case needsSplit && part.Count <= keyfilter.MaxUnsplitCount:
			return fmt.Errorf("the server asks to split a part of %d entries, expected more than %d", part.Count, keyfilter.MaxUnsplitCount)
		case needsSplit:
			open = append(open, pendingRange{part, true})
		case part.Last > difference.Last:
			part.First = max(part.First, difference.Last+1)
			open = append(open, pendingRange{Part: part})
		}
	}
	p.pending = append(open, p.pending...)
	return nil
}

// mergePage stores the entries of reply, and the mark of a full filter, without which a successor would cover what that has left out.
func (p *pull) mergePage(reply *wire.PullFilterReply) {
	filter, entries := p.Records.GetFilter(), reply.Difference.Entries
	next := func() { p.advance(reply) }
	if len(entries) == 0 && reply.FullUntil <= filter.GetFullUntil() {
		next()
		return
	}
	var err error
	p.Budget.Offload(func() {
		if reply.FullUntil > filter.GetFullUntil() {
			err = filter.MarkFull(reply.FullUntil)
		}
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
	case len(p.pending) == 0 && len(p.laterCutoffs) == 0:
		p.finish(nil)
	case len(p.pending) == 0:
		cutoff := p.laterCutoffs[0]
		p.laterCutoffs = p.laterCutoffs[1:]
		p.startPass(cutoff)
	case !p.isStream && (isTruncated || len(p.pending) > maxSparseCount):
		p.queueStream(p)
	case p.laterCutoffs == nil && len(reply.Difference.NeedsSplit) > maxRangeCount:
		p.startRecentPasses()
	case isTruncated:
		p.Budget.Wait(reply.Pause, p.sendNextRound)
	default:
		p.sendNextRound()
	}
}

package announce

import (
	"time"

	"github.com/wayfern/wayfern/internal/announce/backlog"
	"github.com/wayfern/wayfern/internal/store"
)

// A rotation runs one page at a time, and the backlog one retry. These bounds keep a
// failing region, a failing conversion or a long transfer from delaying other records until they lapse.

// getRetryTimeout returns the timeout of a write that later retries wait for.
func (p *Provider) getRetryTimeout() time.Duration {
	margin := time.Duration(p.timing.getMargin(p.getNow().UnixMilli())) * time.Millisecond
	return min(max(margin/2, p.Router.Network.RequestTimeout), DefaultTimeout)
}

// getStallTimeout returns how long a step for fraction of the keyspace may stall or send records.
// That is until the rotation is overdue by half of the margin. Later steps share one more
// margin, and each gets at least a request timeout.
func (r *rotation) getStallTimeout(fraction float64) time.Duration {
	p, expiry := r.provider, r.getEarliestExpiry()
	margin := p.timing.getMargin(expiry)
	remaining := r.getLapTiming().getDeadline(expiry) + margin/2 - p.getNow().UnixMilli()
	return max(time.Duration(max(remaining, int64(fraction*float64(margin))))*time.Millisecond, p.Router.Network.RequestTimeout)
}

// updateIndex is converter.updateIndex. With canOmit, a conversion that fails or stalls
// leaves its ids to a retry, and done gets true as if the index were current.
func (r *rotation) updateIndex(c *converter, chunkSize int, canOmit bool, done func(isCurrent bool, err error)) {
	switch {
	case !canOmit:
		c.updateIndex(chunkSize, done)
		return
	case r.isConversionStalled:
		r.omitUnconverted(done)
		return
	}
	cancelTimer := r.provider.Router.AfterFunc(r.getStallTimeout(0), func() {
		r.isConversionStalled = true
		r.omitUnconverted(done)
	})
	c.updateIndex(chunkSize, func(isCurrent bool, err error) {
		switch cancelTimer(); {
		case r.isConversionStalled:
			r.isConversionStalled = false
		case err != nil:
			r.omitUnconverted(done)
		default:
			done(isCurrent, nil)
		}
	})
}

// omitUnconverted limits the next page to the converted ids.
func (r *rotation) omitUnconverted(done func(isCurrent bool, err error)) {
	p := r.provider
	var unconverted []store.Provided
	var err error
	p.offloadCatalog(func() { unconverted, err = p.Catalog.ListUnconverted(r.version, 1) }, func() {
		if err != nil || len(unconverted) == 0 {
			done(err == nil, err)
			return
		}
		r.firstUnconvertedSerial = unconverted[0].Serial
		r.deferUnconverted(r.getEarliestExpiry()) // before a seek raises the expiries of their buckets
		done(true, nil)
	})
}

// deferUnconverted leaves the ids that the present page omits, which were confirmed until
// expiry, to a retry. In a keyspace that is not required, it leaves them to the next lap.
func (r *rotation) deferUnconverted(expiry int64) {
	switch p := r.provider; {
	case r.firstUnconvertedSerial == 0:
	case p.isRequired(r.version):
		row := backlog.Row{Area: r.newArea(backlog.AllOffsets), State: backlog.Deferred}
		row.Serials.First = r.firstUnconvertedSerial
		if r.firstUnconvertedSerial < p.startSerial { // this run stores no id in a required keyspace before it has saved the conversion
			row.Expiry = expiry
		}
		row.FillDeadline = p.backlog.Sum(backlog.Paced, row.Area).FillDeadline
		p.backlog.Add(row)
		p.retrier.schedule()
	default:
		r.addFill(backlog.Unfilled)
	}
}

// awaitConversions precedes a seek in a keyspace with a converter. It waits for no conversion
// of a long transfer, and leaves those ids out of the page.
func (r *rotation) awaitConversions(c *converter, done func(error)) {
	p, firstTransferred := r.provider, r.provider.findLongTransfer(r.version)
	r.indexLimit, r.firstUnconvertedSerial = p.lastSerial, 0
	if firstTransferred == 0 {
		r.convertChunk(c, done)
		return
	}
	var unconverted []store.Provided
	var err error
	p.offloadCatalog(func() { unconverted, err = p.Catalog.ListUnconverted(r.version, 1) }, func() {
		switch {
		case err != nil || len(unconverted) == 0:
			done(err)
		case unconverted[0].Serial < firstTransferred:
			r.convertChunk(c, done)
		default:
			r.firstUnconvertedSerial = unconverted[0].Serial
			p.updateIndexes(true)
			done(nil)
		}
	})
}

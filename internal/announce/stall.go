package announce

import (
	"time"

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
	remaining := r.getDeadline(&p.timing, expiry) + margin/2 - p.getNow().UnixMilli()
	return max(time.Duration(max(remaining, int64(fraction*float64(margin))))*time.Millisecond, p.Router.Network.RequestTimeout)
}

// updateIndex is converter.updateIndex. With canOmit, a conversion that fails or stalls
// leaves its ids to a sweep, and done gets true as if the index were current.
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
// expiry, to a sweep. In a keyspace that is not required, it leaves them to the next lap.
func (r *rotation) deferUnconverted(expiry int64) {
	switch {
	case r.firstUnconvertedSerial == 0:
	case r.provider.isRequired(r.version):
		if r.firstUnconvertedSerial >= r.provider.startSerial && !r.mayLackSerial(r.firstUnconvertedSerial) {
			expiry = 0 // this run stores no id in a required keyspace before it has saved the conversion
		}
		r.provider.addDeferred(r.firstUnconvertedSerial, expiry)
	default:
		r.resendCount = bucketCount + 1
	}
}

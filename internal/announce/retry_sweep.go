package announce

import (
	"cmp"
	"math"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
)

// serialWatermark is a serial below which every id of the catalog has been stored at some time, or 0.
type serialWatermark uint64

func (w *serialWatermark) Code(c *codec.Codec) { codec.Uint(c, w) }

func (p *Provider) isFillingBase() bool {
	base := p.rotations[keyspace.BaseVersion]
	return base != nil && base.resendCount > 0
}

// advanceWatermark takes all pending and deferred ids. It returns the watermark if a retry after a restart would use it, or nil.
func (p *Provider) advanceWatermark(pending pendingSet) *serialWatermark {
	p.watermark = max(p.watermark, serialWatermark(cmp.Or(pending.firstSerial, p.lastSerial+1)))
	if pending.expiry == 0 || !p.isFillingBase() {
		return nil
	}
	return new(p.watermark)
}

// startRetrySweep announces the ids from set.firstSerial on. A fill of the base keyspace
// can stand in only for those below the watermark, since no other keyspace gets the rest.
func (p *Provider) startRetrySweep(set pendingSet, done func()) {
	newSweep := func(first, last uint64) *sweep {
		return &sweep{provider: p, serials: record.SerialRange{First: first, Last: last}, isRenewal: true, timeout: p.getRetryTimeout(), confirmedExpiry: set.expiry}
	}
	watermark := uint64(p.watermark)
	if set.expiry == 0 || watermark <= set.firstSerial || !p.isFillingBase() {
		newSweep(set.firstSerial, math.MaxUint64).start(done)
		return
	}
	stored := newSweep(set.firstSerial, watermark-1)
	stored.canSkipBase = true
	stored.start(func() { newSweep(watermark, math.MaxUint64).start(done) })
}

package announce

import (
	"time"

	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
)

// minDeferredCount is the ids in flight from which a rotation would take too long to send them too.
const minDeferredCount = record.MaxBatchSize

// deferral lets rotations pass the serials of long transfers. Holders lack the records that
// those have yet to send, and a page that sent them too would delay every later renewal. So
// these serials get only their leases, and a sweep confirms them after the transfers.
type deferral struct {
	// transfers has the number of each pending set that is being sent, and transferCount is the last.
	transfers     map[*pendingSet]uint64
	transferCount uint64
	// waiting describes the ids for the next sweep, and sweeping those of the running one. Neither counts them.
	waiting, sweeping pendingSet
	// awaitedNumber is the last transfer that the next sweep waits for, and nextSweepTime an uptime.
	awaitedNumber uint64
	nextSweepTime time.Duration
	timer         *host.Timer
}

// markSending notes that the ids of set are being sent, or wait for that, until untrack.
func (p *Provider) markSending(set *pendingSet) {
	if d := &p.deferral; d.transfers[set] == 0 {
		d.transferCount++
		d.transfers[set] = d.transferCount
	}
}

// getFirstDeferredSerial returns the lowest serial of the transfers, or 0 if they are short.
func (p *Provider) getFirstDeferredSerial() uint64 {
	var total pendingSet
	for set := range p.deferral.transfers {
		total.merge(*set)
	}
	if total.count < minDeferredCount {
		return 0
	}
	return total.firstSerial
}

// getDeferred describes the ids that pages have left to a sweep.
func (p *Provider) getDeferred() pendingSet {
	total := p.deferral.waiting
	total.merge(p.deferral.sweeping)
	return total
}

// isRenewedIfStored reports whether a page that sent only leases has renewed the id with serial, in case
// it was stored until confirmedExpiry. The schedule then has its expiry, so its deferral needs none.
func (r *rotation) isRenewedIfStored(serial uint64, placed writer.Placement, confirmedExpiry int64) bool {
	p := r.provider
	return placed.IsExtended && !r.mayLackSerial(serial) && confirmedExpiry > p.getNow().UnixMilli() && len(p.storedSerials) < maxStoredSerialCount
}

// addDeferred leaves the ids from firstSerial on, which were confirmed until expiry, to a sweep.
// expiry is 0 if no stored id depends on that sweep.
func (p *Provider) addDeferred(firstSerial uint64, expiry int64) {
	d := &p.deferral
	if d.waiting.firstSerial == 0 {
		d.awaitedNumber = d.transferCount
	}
	d.waiting.merge(pendingSet{firstSerial: firstSerial, expiry: expiry})
	p.scheduleDeferredSweep()
}

func (p *Provider) scheduleDeferredSweep() {
	if d := &p.deferral; d.waiting.firstSerial != 0 {
		d.timer.Schedule(max(d.nextSweepTime-p.Router.Uptime(), 0))
	}
}

// startDeferredSweep runs few sweeps, since each reads the whole index.
func (p *Provider) startDeferredSweep() {
	d := &p.deferral
	for _, number := range d.transfers {
		if number <= d.awaitedNumber {
			return
		}
	}
	if d.sweeping.firstSerial != 0 || d.waiting.firstSerial == 0 {
		return
	}
	d.sweeping, d.waiting, d.nextSweepTime = d.waiting, pendingSet{}, p.Router.Uptime()+p.Router.Network.ReannounceInterval/bucketCount
	p.startRetrySweep(d.sweeping, func() {
		d.sweeping = pendingSet{}
		p.scheduleSave()
		p.scheduleDeferredSweep()
	})
}

// awaitConversions precedes a seek in a keyspace with a converter. It waits for no conversion
// of a long transfer, and leaves those ids out of the page.
func (r *rotation) awaitConversions(c *converter, done func(error)) {
	p, firstDeferred := r.provider, r.provider.getFirstDeferredSerial()
	r.indexLimit, r.firstUnconvertedSerial = p.lastSerial, 0
	if firstDeferred == 0 {
		r.convertChunk(c, done)
		return
	}
	var unconverted []store.Provided
	var err error
	p.offloadCatalog(func() { unconverted, err = p.Catalog.ListUnconverted(r.version, 1) }, func() {
		switch {
		case err != nil || len(unconverted) == 0:
			done(err)
		case unconverted[0].Serial < firstDeferred:
			r.convertChunk(c, done)
		default:
			r.firstUnconvertedSerial = unconverted[0].Serial
			p.updateIndexes(true)
			done(nil)
		}
	})
}

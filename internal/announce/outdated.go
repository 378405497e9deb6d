package announce

import (
	"errors"
	"math"
	"time"

	"github.com/wayfern/wayfern/internal/record"
)

// maxLeaseReplacementCount bounds how often one write signs its leases again.
const maxLeaseReplacementCount = 3

// errLeaseExpired ends a write. Its lease is not replaced, since ids may have been withdrawn since it was chosen.
var errLeaseExpired = errors.New("the write outlasted its lease, and is retried with a new one")

// getExpiryRange returns the earliest and the latest expiry of leases.
func getExpiryRange(leases []*record.Lease) (earliest, latest int64) {
	earliest = math.MaxInt64
	for _, lease := range leases {
		earliest, latest = min(earliest, lease.Expiry), max(latest, lease.Expiry)
	}
	return earliest, latest
}

// getReplacementExpiry returns the expiry for leases that were chosen at the uptime
// leaseTime. It is within a lifetime of the withdrawal of any serial that they cover.
func (p *Provider) getReplacementExpiry(leaseTime time.Duration) int64 {
	network := p.Router.Network
	return getExpiry(network, p.getNow().Add(leaseTime-p.Router.Uptime()-network.ReannounceInterval/reuseDivisor))
}

// newOutdatedCheck returns a function that reports whether the leases of b are too long for
// servers or too short for the schedule, since the lifetime or the clock has changed.
func (p *Provider) newOutdatedCheck(b batch) func() bool {
	earliest, latest := getExpiryRange(b.leases)
	return func() bool {
		network := p.Router.Network
		tolerance := network.ClockTolerance + network.ReannounceInterval/reuseDivisor
		return latest > network.GetMaxExpiry(p.getNow()).UnixMilli() || earliest < p.getReplacementExpiry(b.leaseTime)-tolerance.Milliseconds()
	}
}

// replaceLeases passes b with new leases for the same serials to done.
func (p *Provider) replaceLeases(b batch, done func(batch, error)) {
	outdated, expiry := b.leases, p.getReplacementExpiry(b.leaseTime)
	b.leases = nil
	b.replacementCount++
	p.checkTimer.Expedite()
	p.editCatalog(func(e *edit) error {
		for _, lease := range outdated {
			b.leases = append(b.leases, e.renewLeases(lease.Serials, expiry)...)
		}
		return p.Catalog.SaveState(e.encodeState())
	}, func(err error) { done(b, err) })
}

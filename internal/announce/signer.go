package announce

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
)

const (
	// reuseDivisor makes an expiry serve for this part of the re-announce interval,
	// so that servers verify and store few leases.
	reuseDivisor = 48
	// sharedSerialCount is the serials that a shared lease covers.
	sharedSerialCount = 1 << 16
	// Holders rank the providers of a key by expiry and uptime, so a new id gets a new lease,
	// up to freshLeaseBurst at once and freshLeaseCount per re-announce interval.
	// With one address, that many leases take about 600 kB on a server.
	freshLeaseBurst = 8
	freshLeaseCount = 4096
)

// signer signs a provider's leases. Only edits use it.
type signer struct {
	counters
	network   *config.Network
	key       identity.Key
	addresses [][]byte
	// shared covers serials that were unused when it was signed. It gives life to
	// no other content, since a record needs a claim too.
	shared *record.Lease
	// freshLeases pays for replacing shared while it is reusable.
	freshLeases flow.Budget
	// rangeLeases pays for the leases of single ranges that are announced again.
	rangeLeases flow.Budget
	spans       spanCache
	// requested has the serials that this run has given to Catalog.AddRequests.
	requested serialSet
}

func getExpiry(network *config.Network, now time.Time) int64 {
	return now.Add(network.RecordLifetime).UnixMilli()
}

// isReusable reports whether expiry is about what a new lease would have.
func isReusable(network *config.Network, now time.Time, expiry int64) bool {
	age := time.Duration(getExpiry(network, now)-expiry) * time.Millisecond
	return expiry != 0 && age >= 0 && age < network.ReannounceInterval/reuseDivisor
}

// newSerialRanges sorts serials, which must be distinct, and returns their ranges.
func newSerialRanges(serials []uint64) (ranges []record.SerialRange) {
	slices.Sort(serials)
	for _, serial := range serials {
		ranges = record.AppendSerial(ranges, serial)
	}
	return ranges
}

// signLeases covers serials. They must have been in the catalog, or unused, at
// some time at or after the one that expiry was computed from.
func (e *edit) signLeases(serials []record.SerialRange, expiry int64) (leases []*record.Lease) {
	uptimeHours := uint8(min(min(e.uptime, e.network.RecordLifetime)/time.Hour, record.MaxUptimeHours))
	for _, list := range record.SplitSerials(serials) {
		lease := &record.Lease{Expiry: expiry, Serials: list, Addresses: e.addresses, IsFillPending: e.isFillPending, UptimeHours: uptimeHours}
		leases, e.highestExpiry = append(leases, e.sign(lease)), max(e.highestExpiry, expiry)
	}
	return leases
}

// sign gives lease the next sequence and its signature, and returns it.
func (e *edit) sign(lease *record.Lease) *record.Lease {
	e.sequence = max(e.sequence+1, getNanoseconds(e.localTime))
	lease.Sequence = e.sequence
	lease.Sign(e.network.ID, e.key)
	return lease
}

// renewLeases is signLeases for serials that may have a lease with earlier addresses. Holders
// serve the latest expiry, so after a fall of the lifetime or of the clock it must match theirs.
func (e *edit) renewLeases(serials []record.SerialRange, expiry int64) []*record.Lease {
	outdatedExpiry := e.outdatedExpiry
	if outdatedExpiry > e.network.GetMaxExpiry(e.now).UnixMilli() { // servers refuse it, apart from those of lateLeaseReplacer
		outdatedExpiry = e.network.RetainedExpiry
	}
	return e.signLeases(serials, max(expiry, outdatedExpiry))
}

// outdateLeases makes later leases replace all earlier ones. New ids get serials that none of those covers.
func (e *edit) outdateLeases() {
	if e.shared != nil {
		e.serial = max(e.serial, e.shared.Serials[0].Last+1)
	}
	e.shared, e.spans, e.outdatedExpiry = nil, spanCache{}, e.highestExpiry
}

// trySpendLeases reports whether budget allows count more leases.
func (e *edit) trySpendLeases(budget *flow.Budget, count int) bool {
	budget.Burst, budget.Rate = freshLeaseBurst, freshLeaseCount/e.network.ReannounceInterval.Seconds()
	return budget.TrySpend(count, e.uptime)
}

// reserveSerials makes the shared lease cover the next count serials.
func (e *edit) reserveSerials(count int) {
	if e.shared == nil || !isReusable(e.network, e.now, e.shared.Expiry) || e.serial+uint64(count) > e.shared.Serials[0].Last ||
		e.shared.Expiry < getExpiry(e.network, e.now) && e.trySpendLeases(&e.freshLeases, 1) {
		e.shared = e.signLeases([]record.SerialRange{{First: e.serial, Last: e.serial + sharedSerialCount}}, getExpiry(e.network, e.now))[0]
	}
}

// leaseItems returns the multihashes that have a serial. They get the shared lease
// where it applies, and otherwise the leases of their spans. With isRenewal they get leases
// for exactly their serials instead, since a holder's digest has all that the leases cover.
func (p *Provider) leaseItems(e *edit, multihashes [][]byte, serials []uint64, isRenewal bool) (batch, error) {
	b := batch{leaseTime: e.uptime}
	var unshared []uint64
	canShare := e.shared != nil && isReusable(e.network, e.now, e.shared.Expiry)
	for i, serial := range serials {
		switch {
		case serial == 0:
			continue
		case canShare && record.ContainsSerial(e.shared.Serials, serial):
			b.leases = []*record.Lease{e.shared}
		default:
			unshared = append(unshared, serial)
		}
		b.items = append(b.items, store.Provided{Multihash: multihashes[i], Serial: serial})
	}
	if len(unshared) == 0 {
		return b, nil
	}
	ranges, expiry := newSerialRanges(unshared), getExpiry(e.network, e.now)
	switch {
	case isRenewal:
		b.leases = append(b.leases, e.renewLeases(ranges, expiry)...)
	case len(ranges) <= freshLeaseBurst && e.trySpendLeases(&e.rangeLeases, len(ranges)):
		// A span would extend other ids at only these replicas, which repair then evens out.
		for index := range ranges {
			b.leases = append(b.leases, e.renewLeases(ranges[index:index+1], expiry)...)
		}
	default:
		leases, err := p.leaseSpans(e, unshared)
		b.leases = append(b.leases, leases...)
		return b, err
	}
	return b, p.Catalog.SaveState(e.encodeState())
}

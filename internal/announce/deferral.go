package announce

import (
	"cmp"
	"math"

	"github.com/wayfern/wayfern/internal/record"
)

// minDeferredCount is the ids from which a transfer is too long for a rotation to repeat it.
const minDeferredCount = record.MaxBatchSize

// deferral lets rotations pass the serials of a long transfer. Holders lack the records that
// it has yet to send, and a page that sent them too would delay every later renewal. So those
// serials get only their leases, and a sweep confirms them once the transfer has ended.
type deferral struct {
	// number orders the transfers by their start.
	number uint64
	// expiry is the earliest that was confirmed for the ids that pages left unconfirmed, or 0 without any.
	expiry int64
	// pageCount is the pages that are under way.
	pageCount int
	// hasEnded means that the transfer has ended.
	hasEnded bool
}

// markSending notes that the ids of set are being sent, until untrack.
func (p *Provider) markSending(set *pendingSet) {
	p.transferCount++
	p.deferrals[set] = &deferral{number: p.transferCount}
}

// findLongTransfer returns the first of those with the lowest first serial, or nil.
func (p *Provider) findLongTransfer() (found *pendingSet) {
	for set, d := range p.deferrals {
		if d.hasEnded || set.count < minDeferredCount {
			continue
		}
		if found == nil || cmp.Or(cmp.Compare(set.firstSerial, found.firstSerial), cmp.Compare(d.number, p.deferrals[found].number)) < 0 {
			found = set
		}
	}
	return found
}

// getDeferred describes the ids that wait for the sweep of a deferral. It does not count them.
func (p *Provider) getDeferred() (total pendingSet) {
	for set, d := range p.deferrals {
		if d.expiry != 0 {
			total.merge(pendingSet{firstSerial: set.firstSerial, expiry: d.expiry})
		}
	}
	return total
}

// advanceDeferral follows the end of the transfer of set, and that of each of its pages.
func (p *Provider) advanceDeferral(set *pendingSet) {
	switch d := p.deferrals[set]; {
	case !d.hasEnded || d.pageCount > 0:
	case d.expiry == 0:
		delete(p.deferrals, set)
	default:
		s := &sweep{provider: p, serials: record.SerialRange{First: set.firstSerial, Last: math.MaxUint64}, isRenewal: true, timeout: DefaultTimeout, confirmedExpiry: d.expiry}
		s.start(func() {
			delete(p.deferrals, set)
			p.scheduleSave()
		})
	}
}

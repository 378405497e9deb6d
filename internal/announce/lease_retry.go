package announce

import (
	"math"
	"slices"

	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/host"
)

// offsetRange is the offsets from first to last, inclusive.
type offsetRange struct{ first, last uint64 }

// leaseRetry sends the leases of a rotation's failed pages while a long transfer delays the
// backlog and the deferral. Stored records thus last, and get new addresses, before those confirm them.
type leaseRetry struct {
	pager
	rotation *rotation
	// ranges is the queue of offsets whose holders may lack the latest leases.
	ranges    []offsetRange
	timer     *host.Timer
	isSending bool
}

func newLeaseRetry(r *rotation) *leaseRetry {
	l := &leaseRetry{pager: pager{provider: r.provider, version: r.version, serials: allSerials}, rotation: r}
	l.timer = host.NewTimer(r.provider.Router, l.sendNextPage)
	return l
}

// retryAllLeases follows an addition to the backlog of stored ids at unknown offsets.
func (p *Provider) retryAllLeases() {
	for _, r := range p.rotations {
		if r != nil {
			r.leaseRetry.addRange(offsetRange{0, math.MaxUint64})
		}
	}
}

// addRange leaves the first retry to the backlog, which comes after one probe interval.
func (l *leaseRetry) addRange(added offsetRange) {
	if !slices.ContainsFunc(l.ranges, func(r offsetRange) bool { return r.first <= added.first && added.last <= r.last }) {
		l.ranges = append(l.ranges, added)
	}
	l.timer.Schedule(2 * l.provider.Router.Network.ProbeInterval)
}

func (l *leaseRetry) sendNextPage() {
	p := l.provider
	switch {
	case l.isSending:
		return
	case len(l.ranges) == 0 || l.rotation.isRemoved() || !p.backlog.isRunning && p.getDeferred().firstSerial == 0:
		l.ranges = nil
		return
	case p.getFirstDeferredSerial() == 0 || !p.isWritten(l.version):
		l.timer.Schedule(p.Router.Network.ProbeInterval)
		return
	}
	current := l.ranges[0]
	l.ranges, l.isSending = l.ranges[1:], true
	// finish accounts for the offsets of current up to last.
	finish := func(last uint64, hasFailed bool) {
		if l.isSending = false; last < current.last {
			l.ranges = slices.Insert(l.ranges, 0, offsetRange{last + 1, current.last})
		}
		if hasFailed && p.isRequired(l.version) {
			l.addRange(offsetRange{current.first, min(last, current.last)})
		} else {
			l.timer.Schedule(0)
		}
	}
	if p.getConverter(l.version) != nil { // the transfer's conversions may take as long as its records
		l.indexLimit = p.lastSerial
	}
	l.seek(current.first, func(offset uint64, exists bool, err error) {
		if err != nil || !exists || offset > current.last {
			finish(current.last, err != nil)
			return
		}
		l.load(offset, maxPageSize, func(loaded *page, err error) {
			if err != nil {
				finish(current.last, true)
				return
			}
			var placements []writer.Placement
			placements = p.write(l.version, loaded.batch, p.newLeaseOptions(), func(bool) {
				finish(loaded.last, slices.ContainsFunc(placements, writer.Placement.NeedsRetry))
			})
		})
	})
}

package announce

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
)

const (
	// freshDivisor is the part of the interval in which new records need no renewal.
	freshDivisor = 16
	// maxSpread bounds the time in which a region's holders have different leases,
	// and repairDivisor does so as a part of the repair interval.
	maxSpread     = 10 * time.Second
	repairDivisor = 8
	// While records must be sent, a page is what is due in resendSlot, and at least minResendPageSize.
	resendSlot        = time.Second
	minResendPageSize = 64
)

// rotation renews the catalog in one keyspace, a page at a time, evenly over the
// re-announce interval. What is not confirmed goes to the backlog.
type rotation struct {
	schedule
	pager
	timer *host.Timer
	// dueTime is that of the page that is awaited or under way, or 0.
	dueTime int64
	// isResending means that holders lacked records of the last page.
	isResending bool
	// hasFailed means that the last page could not be prepared.
	hasFailed bool
}

func (p *Provider) addRotation(version keyspace.Version, s schedule) *rotation {
	r := &rotation{schedule: s, pager: pager{provider: p, version: version, serials: allSerials}, isResending: s.resendCount > 0}
	r.timer, p.rotations[version] = host.NewTimer(p.Router, r.step), r
	r.timer.Schedule(p.Router.Network.ReannounceInterval / bucketCount / bucketCount)
	p.checkTimer.Schedule(host.Jitter(p.Router, p.Router.Network.ReannounceInterval/bucketCount))
	return r
}

// startRotations adds the missing rotations. They start at a random offset, which
// keeps providers from synchronizing.
func (p *Provider) startRotations() {
	network, now := p.Router.Network, p.Router.Now()
	var s *schedule
	for _, version := range p.Router.Directory.GetPolicy().GetWriteKeyspaces(p.getVersion()).List() {
		if p.rotations[version] != nil {
			continue
		}
		if s == nil {
			s = &schedule{cursor: p.Router.Random().Uint64(), cursorTime: now.UnixMilli()}
			s.setExpiries(getExpiry(network, now.Add(-network.ReannounceInterval/reuseDivisor)))
			if p.Catalog.GetCount() == 0 {
				s.postponeLap(network, now)
			}
			// The new keyspace must have the records before they lapse in the one that it may replace.
			for _, r := range p.rotations {
				if r != nil {
					s.setExpiries(min(s.getEarliestExpiry(), r.getEarliestExpiry()))
				}
			}
		}
		if r := p.addRotation(version, *s); s.freshUntil == 0 {
			r.startResending()
		}
	}
}

// resumeRotations continues the saved schedules. The cursor is at the oldest
// page, so those that became overdue meanwhile are renewed first, without a pause.
func (p *Provider) resumeRotations(saved *savedState) {
	for index, s := range saved.schedules {
		if s == nil {
			continue
		}
		version := keyspace.Version(index)
		r := p.addRotation(version, *s)
		if version > saved.orderedVersion { // the buckets are of another order
			r.setExpiries(r.getEarliestExpiry())
			r.startResending()
		}
	}
	p.startRotations()
}

// checkRotations follows the policy, and warns of records that may lapse.
func (p *Provider) checkRotations() {
	if p.Catalog.GetCount() > 0 {
		p.startRotations()
		p.warnIfAtRisk()
	}
	if slices.ContainsFunc(p.rotations[:], func(r *rotation) bool { return r != nil }) {
		p.checkTimer.Schedule(host.Jitter(p.Router, p.Router.Network.ReannounceInterval/bucketCount))
	}
}

// startResending begins a lap that expects holders to lack the records.
func (r *rotation) startResending() {
	r.resendCount, r.freshUntil, r.isResending, r.hasFailed = bucketCount+1, 0, true, false
	r.cursorTime = min(r.cursorTime, r.provider.Router.Now().UnixMilli())
	r.provider.scheduleSave()
}

// noteSkippedKeyspaces follows a write, whose items may be missing from the
// keyspaces that the policy has dropped and may name again.
func (p *Provider) noteSkippedKeyspaces() {
	for _, r := range p.rotations {
		if r != nil && !p.isWritten(r.version) {
			r.startResending()
		}
	}
}

// recordFullRenewal notes that every item lasts until expiry or is in the backlog.
func (r *rotation) recordFullRenewal(expiry int64) {
	network := r.provider.Router.Network
	r.setExpiries(expiry)
	r.hasFailed, r.resendCount = false, 0
	r.postponeLap(network, time.UnixMilli(expiry).Add(-network.RecordLifetime))
	r.provider.scheduleSave()
}

// isReplaced reports whether r is of the base keyspace, and a later one has just taken over its records.
func (r *rotation) isReplaced() bool {
	return r.version == keyspace.BaseVersion && !r.provider.isWritten(r.version)
}

// remove ends r. Records that its successors may lack last only as long as r confirmed them.
func (r *rotation) remove() {
	p := r.provider
	p.rotations[r.version] = nil
	for _, other := range p.rotations {
		if other != nil && other.resendCount > 0 && r.isReplaced() {
			other.capExpiries(r.getEarliestExpiry())
		}
	}
	p.scheduleSave()
}

func (r *rotation) step() {
	p := r.provider
	if !p.isWritten(r.version) || p.Catalog.GetCount() == 0 && p.getPending().firstSerial == 0 {
		if p.Catalog.GetCount() > 0 {
			p.startRotations()
		}
		r.remove()
		return
	}
	r.cursorTime = min(r.cursorTime, p.Router.Now().Add(p.Router.Network.ReannounceInterval).UnixMilli()) // the clock may have been set back
	r.seekPage(r.cursor)
}

// wait reports whether dueTime is in the future, and then schedules the next step.
func (r *rotation) wait(dueTime int64) bool {
	router := r.provider.Router
	now := router.Now().UnixMilli()
	r.dueTime = dueTime
	delay := time.Duration(dueTime-now) * time.Millisecond
	if delay > 0 { // the wall clock may jump
		r.timer.Schedule(min(delay, router.Network.ReannounceInterval/freshDivisor))
	}
	return delay > 0
}

func (r *rotation) retryLater(err error) {
	if r.hasFailed = err != nil; r.hasFailed {
		r.provider.Logger.Error("cannot prepare a page of the catalog", "error", err)
	}
	r.timer.Schedule(r.provider.Router.Network.ProbeInterval)
}

func (r *rotation) seekPage(start uint64) {
	network := r.provider.Router.Network
	r.seek(start, func(offset uint64, exists bool, err error) {
		switch r.hasFailed = r.hasFailed && err != nil; {
		case err == nil && !exists && start > 0:
			r.seekPage(0)
		case err != nil || !exists:
			r.retryLater(err)
		case !r.wait(r.getDueTime(network, offset)):
			pageSize := maxPageSize
			if r.isResending {
				// A page can take longer than resendSlot, so the next one also has what became due meanwhile.
				slot := resendSlot + r.provider.Router.Now().Sub(time.UnixMilli(r.dueTime))
				pageSize = min(max(int(float64(r.provider.Catalog.GetCount())*slot.Seconds()/network.ReannounceInterval.Seconds()), minResendPageSize), pageSize)
			}
			r.load(offset, pageSize, r.renewPage)
		}
	})
}

func (r *rotation) renewPage(loaded *page, err error) {
	switch {
	case err != nil:
		r.retryLater(err)
	case r.freshUntil != 0 && loaded.regionStart < r.cursor && r.cursor <= loaded.first:
		// If items of the region precede the start of the lap, the region is renewed whole when the cursor returns.
		r.seek(loaded.regionStart, func(offset uint64, exists bool, _ error) { r.passPage(loaded, exists && offset < r.cursor) })
	default:
		r.passPage(loaded, false)
	}
}

func (r *rotation) passPage(loaded *page, isSkipped bool) {
	p, network, now := r.provider, r.provider.Router.Network, r.provider.Router.Now().UnixMilli()
	previous, expiry := r.schedule, loaded.expiry
	if r.freshUntil = 0; isSkipped {
		expiry = 0
	}
	// A page that is late delays the next ones, beyond a small tolerance for timers.
	startTime := max(r.dueTime, now-(network.ReannounceInterval/freshDivisor).Milliseconds())
	next := previous
	next.advance(loaded.last, expiry)
	slot := time.Duration(getFraction(loaded.first, loaded.last) * next.getLapDuration(network, startTime) * float64(time.Millisecond))
	finish := func() {
		r.advance(loaded.last, expiry)
		r.cursorTime = startTime + slot.Milliseconds()
		p.scheduleSave()
		r.timer.Schedule(0)
	}
	if isSkipped {
		finish()
		return
	}
	options := writeOptions{isRenewal: true, timeout: DefaultTimeout, spread: min(slot*7/8, maxSpread, network.RepairInterval/repairDivisor)}
	var placements []placement
	placements = p.write(r.version, loaded.batch, options, func(hasPushed bool) {
		confirmedExpiry, hasFailure := previous.getEarliestExpiry(), false
		for i, item := range loaded.items {
			if hasFailure = hasFailure || !placements[i].IsConfirmed; !placements[i].IsConfirmed && p.isRequired(r.version) {
				p.addUnconfirmed(item, confirmedExpiry)
			}
		}
		r.isResending = hasPushed
		if finish(); hasFailure && !p.isRequired(r.version) { // the next lap retries it
			r.resendCount = bucketCount + 1
		}
		p.noteSkippedKeyspaces()
	})
}

package announce

import (
	"math"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/announce/backlog"
	"github.com/wayfern/wayfern/internal/announce/writer"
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

// pageState says whether a rotation may be sending ids that have left the catalog.
type pageState uint8

const (
	pageIdle pageState = iota
	pageRunning
	// pageOvertaken is pageRunning after a withdrawal at expiry.
	pageOvertaken
)

// rotation renews the catalog in one keyspace, a page at a time, evenly over the
// re-announce interval. What is not confirmed goes to the backlog.
type rotation struct {
	schedule
	pager
	timer *host.Timer
	// dueTime is that of the page that is awaited or under way, or 0.
	dueTime int64
	// pageState is that of the page that is being loaded or written.
	pageState pageState
	// hasPushed means that holders lacked records of the last page.
	hasPushed bool
	// hasFailed means that the last page could not be prepared.
	hasFailed bool
	// maxPageExpiry bounds what the present page may record. Ids that were added since
	// its seek are not in it, and may have a shorter lease.
	maxPageExpiry int64
	// firstUnconvertedSerial, if not 0, is the lowest serial that the present page may lack. Later ids get only their leases.
	firstUnconvertedSerial uint64
	// isConversionStalled means that an update of the index is running, for which pages no longer wait.
	isConversionStalled bool
	conversionPacing    conversionPacing
	leaseSender         *leaseSender
	// The present page replaces the rows in replacedStates that were added by pageNumber.
	replacedStates backlog.State
	pageNumber     backlog.Number
}

func (p *Provider) addRotation(version keyspace.Version, s schedule) *rotation {
	r := &rotation{schedule: s, pager: p.newPager(backlog.NewKeyspaceArea(version))}
	r.timer, r.leaseSender, p.rotations[version] = host.NewTimer(p.Router, r.step), newLeaseSender(p, r.pager), r
	remaining := time.UnixMilli(s.getEarliestExpiry()).Sub(p.getNow())
	r.timer.Schedule(min(p.Router.Network.ReannounceInterval/bucketCount/bucketCount, max(remaining/4, 0)))
	p.checkTimer.Schedule(host.Jitter(p.Router, p.Router.Network.ReannounceInterval/bucketCount))
	return r
}

// startRotations adds the missing rotations. They start at a random offset, which
// keeps providers from synchronizing.
func (p *Provider) startRotations() {
	network, now := p.Router.Network, p.getNow()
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
			s.capExpiries(p.getInheritedExpiry(version))
		}
		r := p.addRotation(version, *s)
		if s.freshUntil == 0 {
			r.startFill(backlog.Unfilled)
		}
		r.updateRows()
	}
}

// inheritExpiries gives every required keyspace a rotation, and a deadline for the records that it lacks.
func (p *Provider) inheritExpiries() {
	p.startRotations()
	for _, r := range p.rotations {
		if r != nil {
			r.updateRows()
		}
	}
	p.setFillDeadlines()
	for _, r := range p.rotations {
		if r != nil && !p.isRequired(r.version) {
			for _, row := range p.backlog.Remove(backlog.Failed|backlog.Deferred, r.version) {
				p.cancelRetry(row)
			}
		}
	}
}

// followPolicy adapts the rotations to a new policy. It must run before any write is
// confirmed under that policy, or a keyspace would inherit the expiry of that write.
func (p *Provider) followPolicy() {
	if !p.hasRotations() {
		return
	}
	p.inheritExpiries()
	p.startAdoptionPasses()
	for _, r := range p.rotations {
		if r != nil && !p.isWritten(r.version) {
			r.remove()
		} else if r != nil {
			r.timer.Expedite()
		}
	}
	p.scheduleSave()
}

func (p *Provider) hasRotations() bool {
	return slices.ContainsFunc(p.rotations[:], func(r *rotation) bool { return r != nil })
}

// limitExpiries precedes a write in version whose leases may end at expiry. The
// renewals that are under way may lack its items, so they are limited too.
func (p *Provider) limitExpiries(version keyspace.Version, expiry int64) {
	if r := p.rotations[version]; r != nil {
		r.capExpiries(expiry)
		r.maxPageExpiry = min(r.maxPageExpiry, expiry)
	}
	for pass := range p.passes {
		if pass.version == version {
			pass.expiry = min(pass.expiry, expiry)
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
		p.adoptionStates[version] = adoptionPending
		if version > saved.orderedVersion { // the buckets are of another order
			r.setExpiries(r.getEarliestExpiry())
			r.startFill(backlog.Unfilled)
		}
	}
	for _, row := range saved.rows {
		if row.Keyspace == backlog.AllKeyspaces || p.rotations[row.Keyspace] != nil {
			p.backlog.Add(*row)
		}
	}
	p.inheritExpiries()
	p.startAdoptionPasses()
	p.retrier.schedule()
	// The retry has stored ids after a failed renewal or a change of addresses.
	if sum := p.backlog.Sum(backlog.Failed|backlog.Deferred, wholeCatalog); sum.Expiry != 0 || sum.Serials.First == backlog.AllSerials.First {
		p.addAllUnleased()
	}
}

// checkRotations follows jumps of the clock, and warns of records that may lapse.
func (p *Provider) checkRotations() {
	if p.Catalog.GetCount() > 0 {
		p.warnIfAtRisk()
	}
	for _, r := range p.rotations {
		if r != nil && r.dueTime != 0 && r.dueTime < p.getNow().UnixMilli() {
			r.timer.Expedite()
		}
	}
	if p.hasRotations() {
		p.checkTimer.Schedule(host.Jitter(p.Router, p.Router.Network.ReannounceInterval/bucketCount))
	}
}

// noteSkippedKeyspaces follows a write, whose items may be missing from the
// keyspaces that the policy has dropped and may name again.
func (p *Provider) noteSkippedKeyspaces() {
	for _, r := range p.rotations {
		if r != nil && !p.isWritten(r.version) {
			r.startFill(backlog.Unfilled)
		}
	}
}

// noteUnannouncedKeyspaces follows an announce, which also skips the retained keyspaces.
// Their rotations are running, so they keep their pace.
func (p *Provider) noteUnannouncedKeyspaces() {
	p.noteSkippedKeyspaces()
	for _, r := range p.rotations {
		if r != nil && !p.Router.Directory.GetPolicy().GetWriteKeyspaces(p.getVersion()).Contains(r.version) {
			r.addFill(backlog.Unfilled)
		}
	}
}

// recordFullRenewal notes that every item lasts until expiry or is in the backlog.
func (r *rotation) recordFullRenewal(expiry int64) {
	network := r.provider.Router.Network
	r.setExpiries(expiry)
	r.hasFailed = false
	r.postponeLap(network, time.UnixMilli(expiry).Add(-network.RecordLifetime))
	r.provider.scheduleSave()
}

// remove ends r. A page that is under way then records nothing.
func (r *rotation) remove() {
	r.provider.rotations[r.version] = nil
	r.provider.backlog.Remove(backlog.AllStates&^backlog.Sending, r.version)
	r.provider.scheduleSave()
}

func (r *rotation) isRemoved() bool { return r.provider.rotations[r.version] != r }

func (r *rotation) step() {
	p := r.provider
	switch r.pageState = pageIdle; {
	case r.isRemoved():
		return
	case p.Catalog.GetCount() == 0 && !p.backlog.Has(backlog.Sending|backlog.Failed, wholeCatalog):
		r.remove()
		return
	case !p.isWritten(r.version) && p.Router.Policy.IsChecked(): // the schedule is that of other software
		r.remove()
		return
	case !p.isWritten(r.version):
		// The policy of a restarted peer may be older than the schedule, which must last until followPolicy.
		r.timer.Schedule(p.Router.Network.ReannounceInterval / freshDivisor)
		return
	}
	r.maxPageExpiry, r.replacedStates, r.pageNumber = math.MaxInt64, p.getReplacedStates(r.version), p.backlog.GetNumber()
	r.cursorTime = min(r.cursorTime, p.getNow().Add(p.Router.Network.ReannounceInterval).UnixMilli()) // the clock may have been set back
	c := p.getConverter(r.version)
	if c == nil {
		r.seekPage(r.cursor)
		return
	}
	r.awaitConversions(c, func(err error) {
		if err != nil && !r.isRemoved() {
			r.retryLater(err)
		} else {
			r.seekPage(r.cursor)
		}
	})
}

// wait reports whether dueTime is in the future, and then schedules the next step.
func (r *rotation) wait(dueTime int64) bool {
	router := r.provider.Router
	now := r.provider.getNow().UnixMilli()
	r.dueTime = dueTime
	delay := time.Duration(dueTime-now) * time.Millisecond
	if delay > 0 { // the wall clock may jump
		r.timer.Schedule(min(delay, router.Network.ReannounceInterval/freshDivisor))
	}
	return delay > 0
}

func (r *rotation) retryLater(err error) {
	if r.hasFailed = err != nil; r.hasFailed {
		r.provider.reportCatalogError("cannot prepare a page of the catalog", err)
	}
	r.timer.Schedule(r.provider.Router.Network.ProbeInterval)
}

func (r *rotation) seekPage(start uint64) {
	network := r.provider.Router.Network
	r.seek(start, func(offset uint64, exists bool, err error) {
		if err == nil && exists {
			r.raiseEmptyExpiries(offset, r.maxPageExpiry)
		}
		switch r.hasFailed = r.hasFailed && err != nil; {
		case r.isRemoved():
		case err == nil && !exists && start > 0:
			r.seekPage(0)
		case err != nil || !exists:
			r.retryLater(err)
		case !r.wait(r.getDueTime(r.getLapTiming(), offset)):
			pageSize := maxPageSize
			if r.hasPushed || r.isFilling() {
				// A page can take longer than resendSlot, so the next one also has what became due meanwhile.
				slot := resendSlot + r.provider.getNow().Sub(time.UnixMilli(r.dueTime))
				pageSize = min(max(int(float64(r.provider.Catalog.GetCount())*slot.Seconds()/network.ReannounceInterval.Seconds()), minResendPageSize), pageSize)
			}
			r.setSplitSerial(backlog.GetEarlier(r.provider.findLongTransfer(r.version), r.firstUnconvertedSerial))
			r.pageState = pageRunning
			r.load(offset, pageSize, r.renewPage)
		}
	})
}

func (r *rotation) renewPage(loaded *page, err error) {
	switch {
	case r.isRemoved():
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
	p, network, now := r.provider, r.provider.Router.Network, r.provider.getNow().UnixMilli()
	previous, expiry := r.schedule, loaded.expiry
	if r.freshUntil = 0; isSkipped {
		expiry = 0
	}
	// A page that is late delays the next ones, beyond a small tolerance for timers.
	startTime := max(r.dueTime, now-(network.ReannounceInterval/freshDivisor).Milliseconds())
	next := previous
	next.advance(loaded.last, expiry)
	slot := time.Duration(getFraction(loaded.first, loaded.last) * next.getLapDuration(r.getLapTiming(), startTime) * float64(time.Millisecond))
	finish := func() {
		r.advance(loaded.last, min(expiry, r.maxPageExpiry))
		r.cursorTime = startTime + slot.Milliseconds()
		p.scheduleSave()
		r.timer.Schedule(0)
	}
	if isSkipped {
		finish()
		return
	}
	stallTimeout := r.getStallTimeout(getFraction(loaded.first, loaded.last))
	options := writeOptions{mode: writer.ModeRenew, timeout: min(stallTimeout, DefaultTimeout), spread: min(slot*7/8, maxSpread, network.RepairInterval/repairDivisor)}
	// The leases precede a transfer. The backlog, for which no page waits, sends what is unconfirmed by this deadline.
	options.transferDeadline = p.Router.Uptime() + options.spread + stallTimeout
	r.writePage(loaded.batch, options, func(parts []pagePart) {
		if !r.isRemoved() {
			r.recordPage(loaded, parts, previous.getEarliestExpiry())
			finish()
			p.noteSkippedKeyspaces()
		}
	})
}

// pagePart is the items of a page below splitSerial, or the others, which get only their leases.
type pagePart struct {
	batch
	placements []writer.Placement
}

func (r *rotation) writePage(b batch, options writeOptions, done func([]pagePart)) {
	parts, hasPushed := []pagePart{{batch: b}}, false
	if r.splitSerial != 0 {
		lower, upper := b.split(r.splitSerial)
		parts = []pagePart{{batch: lower}, {batch: upper}}
	}
	host.ForEach(len(parts), len(parts), func(index int, finish func()) {
		partOptions := options
		if index > 0 {
			partOptions.mode = writer.ModeCompare
		}
		parts[index].placements = r.provider.write(r.version, parts[index].batch, partOptions, func(hasPartPushed bool) {
			hasPushed = hasPushed || hasPartPushed
			finish()
		})
	}, func() {
		r.hasPushed = hasPushed
		done(parts)
	})
}

// recordPage replaces the rows from the cursor to the end of loaded by its unconfirmed items, which were confirmed until confirmedExpiry.
func (r *rotation) recordPage(loaded *page, parts []pagePart, confirmedExpiry int64) {
	p, passed := r.provider, backlog.OffsetRange{First: r.cursor, Last: loaded.last}
	if r.deferUnconverted(confirmedExpiry); loaded.first < r.cursor { // no item lies between the cursor and the wraparound
		p.backlog.Subtract(r.replacedStates, r.newArea(backlog.OffsetRange{First: r.cursor, Last: math.MaxUint64}), r.pageNumber)
		passed.First = 0
	}
	replaced := p.backlog.Subtract(r.replacedStates, r.newArea(passed), r.pageNumber)
	for index, part := range parts {
		row := p.newUnconfirmedRow(r.version, part.items, func(index int) bool { return part.placements[index].NeedsRetry() })
		if row.Count == 0 {
			continue
		}
		if !p.isRequired(r.version) {
			r.addFill(backlog.Unfilled)
			continue
		}
		row.State, row.Expiry = backlog.Failed, confirmedExpiry
		if row.Inherit(replaced.Sum(backlog.AllStates, row.Area)); index > 0 {
			row.State = backlog.Deferred
		}
		needsLeases := func(placed writer.Placement) bool { return placed.NeedsRetry() && !p.isRenewedIfStored(placed) }
		if index > 0 && row.Expiry > p.getNow().UnixMilli() && !slices.ContainsFunc(part.placements, needsLeases) {
			row.Expiry, row.LastExpiry = 0, 0 // the schedule has their new expiry
		} else {
			r.leaseSender.add(backlog.OffsetRange{First: loaded.first, Last: loaded.last})
		}
		p.backlog.Add(row)
		p.retrier.schedule()
	}
}

package announce

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/announce/backlog"
	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store"
)

// sweep announces the catalog's items in area, as fast as the throttle
// allows. What is not confirmed goes to the backlog.
type sweep struct {
	provider *Provider
	area     backlog.Area
	// members, if not nil, is the items that count in the results.
	members serialSet
	// hasOtherItems means that area may have items of other calls. A first announce omits those.
	hasOtherItems bool
	isRenewal     bool
	// isBackground is as in writer.Write.
	isBackground bool
	timeout      time.Duration
	// confirmedExpiry is the earliest that the schedules had for an item at the start, or 0.
	confirmedExpiry int64
	// onProgress, if not nil, runs after each page.
	onProgress func()

	passes [keyspace.MaxVersion + 1]*pass
	// failures has some members that a required keyspace did not confirm.
	failures []store.Provided
}

// pass is a sweep in one keyspace. Pages confirm serials in random order, so it
// only counts those, and its memory does not grow while all goes well.
type pass struct {
	version keyspace.Version
	// expiry is at most that of every lease that was written in version since the pass began.
	expiry int64
	// hasOmitted means that some item is neither confirmed nor in the backlog.
	hasOmitted bool
	// failed has the members that a page did not confirm while the keyspace was required.
	failed serialSet
	// accountedCount is the processed members that are confirmed or in failed.
	processedCount, accountedCount int
	holders                        HolderRange
}

// start runs the sweep in every keyspace that the policy names.
func (s *sweep) start(done func()) {
	p := s.provider
	if s.area == wholeCatalog { // what fails leaves the rotations' account for the backlog's
		s.confirmedExpiry = p.getEarliestExpiry()
	}
	a := &announcement{provider: p, done: done}
	a.write = func(version keyspace.Version, isRepeat bool, done func()) {
		s.startPass(version, s.isRenewal || isRepeat, done)
	}
	a.start()
}

// startPass runs the sweep in version.
func (s *sweep) startPass(version keyspace.Version, isRenewal bool, done func()) {
	p := s.provider
	started := &pass{version: version, expiry: getExpiry(p.Router.Network, p.getNow()), failed: serialSet{}}
	s.passes[version], p.passes[started] = started, true
	s.writePages(version, isRenewal, func() {
		delete(p.passes, started)
		if r := p.rotations[version]; r != nil && s.area == wholeCatalog && !started.hasOmitted {
			r.recordFullRenewal(started.expiry)
		}
		done()
	})
}

func (s *sweep) isMember(serial uint64) bool { return s.members == nil || s.members.contains(serial) }

// writePages loads a page while earlier ones are written, with bounded memory.
func (s *sweep) writePages(version keyspace.Version, isRenewal bool, done func()) {
	p, pageSize := s.provider, maxPageSize
	if !isRenewal { // signed records take more memory, and many requests anyway
		pageSize /= 2
	}
	g := new(p.newPager(backlog.Area{Keyspace: version, Offsets: s.area.Offsets, Serials: s.area.Serials}))
	if s.area.Offsets != backlog.AllOffsets && p.getConverter(version) != nil { // those ids have their conversions
		g.indexLimit = p.lastSerial
	}
	if s.hasOtherItems && !isRenewal { // holders' digests count all that the leases cover
		g.members = s.members
	}
	// A page keeps its slot until it waits only for slow servers, and its memory until it ends.
	slots, pages := flow.NewPipeline(maxPageSize+1), flow.NewPipeline(2*maxPageSize+1)
	finish := func() { pages.Close(func() { p.Router.AfterFunc(0, done) }) }
	var loadPage func(cursor uint64)
	loadPage = func(cursor uint64) {
		if !p.isWritten(version) { // a keyspace that the policy has dropped gets no more pages
			s.passes[version].hasOmitted = true
			finish()
			return
		}
		offsets, number, states := backlog.OffsetRange{First: cursor, Last: g.lastOffset}, p.backlog.GetNumber(), p.getReplacedStates(version)
		if g.indexLimit != 0 || g.members != nil { // the page may lack items of its area
			states = 0
		}
		writePage := func(loaded *page, err error) {
			if err != nil {
				p.reportCatalogError("cannot prepare a page of the catalog", err)
				s.addFailure(backlog.Row{Area: g.newArea(offsets), Count: p.Catalog.GetCount()}, &backlog.Table{})
				finish()
				return
			}
			offsets.Last = loaded.last
			load := max(len(loaded.items), maxPageSize/writer.RegionConcurrency+1)
			options := writeOptions{mode: writer.SelectMode(isRenewal), isBackground: s.isBackground, timeout: s.timeout}
			slots.Add(load, func(releaseSlot func()) { options.onMostlySent = releaseSlot })
			pages.Add(load, func(finishPage func()) {
				var placements []writer.Placement
				placements = p.write(version, loaded.batch, options, func(bool) {
					replaced := p.backlog.Subtract(states, g.newArea(offsets), number)
					s.addFailure(p.newUnconfirmedRow(version, loaded.items, func(index int) bool { return !placements[index].IsConfirmed }), replaced)
					s.count(version, loaded.items, placements)
					options.onMostlySent()
					finishPage()
				})
			})
			if loaded.last == g.lastOffset {
				finish()
			} else {
				slots.AwaitRoom(func() { pages.AwaitRoom(func() { loadPage(loaded.last + 1) }) })
			}
		}
		g.seek(cursor, func(offset uint64, exists bool, err error) {
			switch {
			case err != nil:
				writePage(nil, err)
			case exists:
				g.load(offset, pageSize, writePage)
			default:
				p.backlog.Subtract(states, g.newArea(offsets), number)
				finish()
			}
		})
	}
	loadPage(s.area.Offsets.First)
}

// addFailure schedules a retry of row, which inherits the deadlines of the rows that the sweep is retrying or has replaced.
func (s *sweep) addFailure(row backlog.Row, replaced *backlog.Table) {
	p := s.provider
	switch {
	case row.Count == 0:
	case p.isRequired(row.Keyspace):
		row.Expiry = s.confirmedExpiry
		row.Inherit(p.backlog.Sum(backlog.Sending, row.Area))
		row.Inherit(replaced.Sum(backlog.AllStates, row.Area))
		p.addFailed(row)
	default:
		s.passes[row.Keyspace].hasOmitted = true
		p.noteBestEffortFailure(row.Keyspace)
	}
}

func (s *sweep) count(version keyspace.Version, items []store.Provided, placements []writer.Placement) {
	pass, isRequired := s.passes[version], s.provider.isRequired(version)
	for i, item := range items {
		isFailure := !placements[i].IsConfirmed && isRequired
		if !s.isMember(item.Serial) {
			continue
		}
		pass.processedCount++
		pass.holders.merge(newHolderRange(placements[i].HolderCount))
		if placements[i].IsConfirmed || isFailure && pass.failed.add(item.Serial) {
			pass.accountedCount++
		}
		if isFailure && len(s.failures) < MaxSampleCount && !slices.ContainsFunc(s.failures, func(f store.Provided) bool { return f.Serial == item.Serial }) {
			s.failures = append(s.failures, store.Provided{Multihash: bytes.Clone(item.Multihash), Serial: item.Serial})
		}
	}
	if s.onProgress != nil {
		s.onProgress()
	}
}

// getProcessedCount returns the members that the slowest required keyspace has passed.
func (s *sweep) getProcessedCount() int {
	count := math.MaxInt
	for _, version := range s.provider.Router.Directory.GetPolicy().Required.List() {
		if s.passes[version] == nil {
			return 0
		}
		count = min(count, s.passes[version].processedCount)
	}
	return count
}

// addResults adds the finished sweep, which had memberCount members, to progress.
// A member that was withdrawn meanwhile counts as unconfirmed in each keyspace that
// skipped it, so the stored count can be too low but never too high.
func (s *sweep) addResults(progress *Progress, memberCount int) {
	var failed []serialSet
	storedCount := memberCount
	for _, version := range s.provider.Router.Directory.GetPolicy().Required.List() {
		failed = append(failed, s.passes[version].failed)
		storedCount -= max(memberCount-s.passes[version].accountedCount, 0)
	}
	storedCount = max(storedCount-countUnion(failed), 0)
	progress.StoredCount += storedCount
	progress.UnconfirmedCount += memberCount - storedCount
	for version, pass := range s.passes {
		if pass != nil {
			progress.Holders[version].merge(pass.holders)
		}
	}
	for _, item := range s.failures {
		if slices.ContainsFunc(failed, func(set serialSet) bool { return set.contains(item.Serial) }) {
			progress.addSample(item.Multihash)
		}
	}
}

// Renew announces the whole catalog now, without pacing.
func (p *Provider) Renew(timeout time.Duration, done func(Progress)) {
	progress := Progress{AcceptedCount: p.Catalog.GetCount()}
	s := &sweep{provider: p, area: wholeCatalog, isRenewal: true, timeout: getTimeout(timeout)}
	s.start(func() {
		s.addResults(&progress, progress.AcceptedCount)
		progress.ProcessedCount = progress.AcceptedCount
		done(progress)
	})
}

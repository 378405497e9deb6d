package announce

import (
	"bytes"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
)

// sweep announces the catalog's items within serials, as fast as the throttle
// allows. What is not confirmed goes to the backlog.
type sweep struct {
	provider *Provider
	serials  record.SerialRange
	// members, if not nil, is the items that count in the results.
	members   serialSet
	isRenewal bool
	timeout   time.Duration
	// confirmedExpiry is the earliest that was confirmed for an item before, or 0.
	confirmedExpiry int64
	// canSkipBase means that all items are below the provider's watermark.
	canSkipBase bool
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
	if s.serials == allSerials { // what fails leaves the rotations' account for the backlog's
		s.confirmedExpiry = p.getEarliestExpiry()
	}
	a := &announcement{provider: p, done: done}
	a.write = func(version keyspace.Version, isRepeat bool, done func()) {
		started := &pass{version: version, expiry: getExpiry(p.Router.Network, p.getNow()), failed: serialSet{}}
		s.passes[version], p.passes[started] = started, true
		verification := p.getActiveVerification(version)
		s.writePages(version, s.isRenewal || isRepeat, func() {
			delete(p.passes, started)
			if r := p.rotations[version]; r != nil && s.serials == allSerials && !started.hasOmitted {
				if r.recordFullRenewal(started.expiry); verification == r.verification {
					verification.remainingCount = 0
				}
			}
			done()
		})
	}
	a.start()
}

func (s *sweep) isMember(serial uint64) bool { return s.members == nil || s.members.contains(serial) }

// findFill returns the rotation whose paced fill of version stands in for the sweep, or nil. A retry of
// failed renewals selects most of the catalog. Another keyspace serves its ids meanwhile,
// unless version is complete, so that readers may ask it alone.
func (s *sweep) findFill(version keyspace.Version) *rotation {
	p := s.provider
	isBase := version == keyspace.BaseVersion
	if isBase && !s.canSkipBase || p.Router.Directory.GetPolicy().Complete.Contains(version) {
		return nil
	}
	isFilled := func(r *rotation) bool { return r != nil && r.resendCount == 0 && p.isRequired(r.version) }
	if r := p.rotations[version]; r != nil && r.resendCount > 1 && s.confirmedExpiry != 0 && s.serials != allSerials && (isBase || slices.ContainsFunc(p.rotations[:], isFilled)) {
		return r
	}
	return nil
}

// skipUnfilled reports whether the sweep leaves the offsets from first to last to a fill.
func (s *sweep) skipUnfilled(version keyspace.Version, first uint64) (last uint64, isSkipped bool) {
	if fill := s.findFill(version); fill != nil {
		if last, isSkipped = fill.findUnfilledEnd(first); isSkipped {
			fill.capUnfilledExpiries(s.confirmedExpiry)
		}
	}
	return last, isSkipped
}

// writePages loads a page while earlier ones are written, with bounded memory.
func (s *sweep) writePages(version keyspace.Version, isRenewal bool, done func()) {
	p, pageSize := s.provider, maxPageSize
	if !isRenewal { // signed records take more memory, and many requests anyway
		pageSize /= 2
	}
	g := &pager{provider: p, version: version, serials: s.serials}
	pages := flow.NewPipeline(maxPageSize + 1)
	finish := func(err error) {
		if err != nil {
			p.reportCatalogError("cannot prepare a page of the catalog", err)
			p.addUnlisted(pendingSet{firstSerial: s.serials.First, count: p.Catalog.GetCount(), expiry: s.confirmedExpiry})
		}
		pages.Close(func() { p.Router.AfterFunc(0, done) })
	}
	var loadPage func(cursor uint64)
	writePage := func(loaded *page, err error) {
		if err != nil {
			finish(err)
			return
		}
		if fill := s.findFill(version); fill != nil && loaded.first < fill.cursor && fill.cursor <= loaded.last {
			loaded.last = fill.cursor - 1
			loaded.items = loaded.items[:sort.Search(len(loaded.items), func(i int) bool { return record.GetOffset(p.locateItem(version, loaded.items[i])) > loaded.last })]
		}
		pages.Add(max(len(loaded.items), maxPageSize/writer.RegionConcurrency+1), func(finishPage func()) {
			var placements []writer.Placement
			placements = p.write(version, loaded.batch, writeOptions{isRenewal: isRenewal, timeout: s.timeout}, func(bool) {
				s.count(version, loaded.items, placements)
				finishPage()
			})
		})
		if loaded.last == math.MaxUint64 {
			finish(nil)
		} else {
			pages.AwaitRoom(func() { loadPage(loaded.last + 1) })
		}
	}
	loadPage = func(cursor uint64) {
		if !p.isWritten(version) { // a keyspace that the policy has dropped gets no more pages
			s.passes[version].hasOmitted = true
			finish(nil)
			return
		}
		g.seek(cursor, func(offset uint64, exists bool, err error) {
			switch last, isSkipped := s.skipUnfilled(version, offset); {
			case err != nil || !exists || isSkipped && last == math.MaxUint64:
				finish(err)
			case isSkipped:
				loadPage(last + 1)
			default:
				g.load(offset, pageSize, writePage)
			}
		})
	}
	loadPage(0)
}

func (s *sweep) count(version keyspace.Version, items []store.Provided, placements []writer.Placement) {
	pass, isRequired := s.passes[version], s.provider.isRequired(version)
	for i, item := range items {
		isFailure := !placements[i].IsConfirmed && isRequired
		if isFailure {
			s.provider.addUnconfirmed(item, s.confirmedExpiry)
		} else if !placements[i].IsConfirmed {
			pass.hasOmitted = true
		}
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
	s := &sweep{provider: p, serials: allSerials, isRenewal: true, timeout: getTimeout(timeout)}
	s.start(func() {
		s.addResults(&progress, progress.AcceptedCount)
		progress.ProcessedCount = progress.AcceptedCount
		done(progress)
	})
}

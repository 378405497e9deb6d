package announce

import (
	"fmt"
	"time"

	"github.com/wayfern/wayfern/internal/announce/backlog"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
)

// Bulk announces any number of ids in bounded memory. They go
// to the catalog first, and Flush sweeps them by key prefix. Its owner makes one
// call at a time, apart from Close.
type Bulk struct {
	// Editor selects the group of the ids. It may be replaced before the first Add.
	Editor store.Editor

	provider   *Provider
	timeout    time.Duration
	onProgress func(Progress)
	progress   Progress
	seen       serialSet

	// The following fields describe the ids since the last Flush.
	fresh, existing segment
	// list has all of them while they fit one Provide, which needs no sweep.
	list    multihashList
	pending *backlog.Row

	isBusy, isClosed bool
}

// segment is the ids of a Bulk that one sweep announces.
type segment struct {
	members serialSet
	bounds  record.SerialRange
	count   int
}

func (s *segment) add(serial uint64) {
	if s.count == 0 {
		s.members, s.bounds = serialSet{}, record.SerialRange{First: serial, Last: serial}
	}
	s.members.add(serial)
	s.bounds, s.count = record.SerialRange{First: min(s.bounds.First, serial), Last: max(s.bounds.Last, serial)}, s.count+1
}

// NewBulk returns an empty Bulk. timeout is as in Provide, for each region.
// onProgress runs as a callback of the host.
func (p *Provider) NewBulk(timeout time.Duration, onProgress func(Progress)) *Bulk {
	return &Bulk{Editor: p.Catalog, provider: p, timeout: getTimeout(timeout), onProgress: onProgress, seen: serialSet{}}
}

// Add makes up to MaxCallSize multihashes durable in the catalog. From then on
// they are announced even if the peer restarts.
func (b *Bulk) Add(multihashes [][]byte, done func(error)) {
	p := b.provider
	p.startWaitingWithdrawals()
	if b.isBusy = true; b.pending == nil {
		b.pending = p.beginAddition(0)
	}
	b.pending.Count += len(multihashes)
	p.editCatalog(func(e *edit) error {
		if err := checkCallSize(len(multihashes)); err != nil {
			return err
		}
		serials, firstNewSerial, err := p.addItemsWith(b.Editor, e, multihashes)
		if err != nil {
			return fmt.Errorf("add to the catalog: %w", err)
		}
		b.classify(multihashes, serials, firstNewSerial)
		return nil
	}, func(err error) {
		if err != nil {
			p.addFailed(*b.pending)
		}
		b.pending.Count = b.fresh.count + b.existing.count
		b.finishCall()
		done(err)
	})
	// A sweep needs every conversion, which ends their pacing. Fewer ids need no sweep.
	p.updateIndexes(b.pending.Count > MaxCallSize)
}

// classify runs in an edit, while the host's callbacks leave b alone.
func (b *Bulk) classify(multihashes [][]byte, serials []uint64, firstNewSerial uint64) {
	for i, serial := range serials {
		switch {
		case !b.seen.add(serial):
			b.progress.DuplicateCount++
			continue
		case serial >= firstNewSerial:
			b.fresh.add(serial)
		default:
			b.existing.add(serial)
		}
		// An id that was withdrawn since its last occurrence has a new serial.
		if _, isListed := b.list.indexes[string(multihashes[i])]; isListed {
			b.progress.DuplicateCount++
		} else if b.progress.AcceptedCount++; len(b.list.items) <= MaxCallSize {
			b.list.add(multihashes[i])
		}
	}
}

// updateIndexes indexes earlier additions in the background, so that a sweep need not wait.
func (p *Provider) updateIndexes(canConvert bool) {
	for _, version := range p.Router.Directory.GetPolicy().GetWriteKeyspaces(p.getVersion()).List() {
		if version != keyspace.BaseVersion && !p.isIndexing[version] && (canConvert || version <= p.getVersion()) {
			p.isIndexing[version] = true
			// A sweep repeats the call, and reports its error.
			p.readIndex(version, func() error { return nil }, func(error) { p.isIndexing[version] = false })
		}
	}
}

func (b *Bulk) finishCall() {
	b.isBusy = false
	if b.onProgress(b.progress); b.isClosed {
		b.Close()
	}
}

// Close announces what was added, without reporting the result.
func (b *Bulk) Close() {
	if b.isClosed = true; !b.isBusy && b.pending != nil {
		b.Flush(func(Progress, error) {})
	}
}

// Flush announces the ids that were added since the last Flush. done gets the
// totals of the Bulk.
func (b *Bulk) Flush(done func(Progress, error)) {
	fresh, existing, multihashes, pending := b.fresh, b.existing, b.list.items, b.pending
	b.fresh, b.existing, b.list, b.pending, b.isBusy = segment{}, segment{}, multihashList{}, nil, true
	finish := func(err error) {
		if pending != nil {
			if err != nil {
				b.provider.addFailed(*pending)
			}
			b.provider.endSending(pending)
		}
		b.progress.ProcessedCount = b.progress.AcceptedCount
		b.progress.UnconfirmedCount = b.progress.AcceptedCount - b.progress.StoredCount
		b.finishCall()
		done(b.progress, err)
	}
	if len(multihashes) > MaxCallSize {
		b.sweep(fresh, false, func() { b.sweep(existing, true, func() { finish(nil) }) })
		return
	}
	b.provider.announceAndRetry(multihashes, writeOptions{timeout: b.timeout}, func(item store.Provided, result Result) {
		if result.IsStored {
			b.progress.StoredCount++
		} else {
			b.progress.addSample(item.Multihash)
		}
		for version := keyspace.BaseVersion; version <= keyspace.MaxVersion; version++ {
			b.progress.Holders[version].merge(newHolderRange(result.HolderCounts[version]))
		}
	}, finish)
}

func (b *Bulk) sweep(ids segment, isRenewal bool, done func()) {
	if ids.count == 0 {
		done()
		return
	}
	s := &sweep{provider: b.provider, area: backlog.NewSerialArea(ids.bounds.First, ids.bounds.Last), members: ids.members, isRenewal: isRenewal, timeout: b.timeout}
	s.hasOtherItems = uint64(ids.count) <= ids.bounds.Last-ids.bounds.First
	processedCount := b.progress.ProcessedCount
	s.onProgress = func() {
		b.progress.ProcessedCount = max(b.progress.ProcessedCount, processedCount+s.getProcessedCount())
		b.onProgress(b.progress)
	}
	s.start(func() {
		s.onProgress = nil // a keyspace that is not required may go on
		s.addResults(&b.progress, ids.count)
		b.progress.ProcessedCount = processedCount + ids.count
		done()
	})
}

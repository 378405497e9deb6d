package reconcile

import (
	"math"
	"slices"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/sketch"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// maxSplitCount is the highest number of parts into which a round divides a range.
	maxSplitCount = 16
	// maxSketchCount is the sketches of one range that may fail to decode before it is listed or split.
	maxSketchCount = 2
	// cellsPerRecord is the cells of a sketch that take about as long to send as a record.
	cellsPerRecord = 8
	// minStreamCount is the missing records from which a range is streamed.
	minStreamCount = 2 * pageSize
)

// listForm is what all listed parts of a round ask for.
type listForm uint8

const (
	// formComplement names all local records of a range, and gets the server's others with their leases.
	formComplement listForm = iota
	// formStream is formComplement for one range, whose entries come with references to their leases.
	formStream
	// formSelection asks for decoded symbols, and offers others.
	formSelection
)

// round is one request of a session.
type round struct {
	salt  uint64
	namer *namer
	// cutoff and now, the wall clock, are in Unix milliseconds.
	cutoff, now int64
	parts       []wire.Part
	// locals has an element for each part.
	locals []localPart
	form   listForm
	// pageSize is the records after which the server may truncate its reply. It is set again when the round is sent.
	pageSize int
	// dictionary is that of the copies when the round was planned.
	dictionary *leaseDictionary
	// handleReply, if not nil, takes the reply in place of the session.
	handleReply func(*wire.ReconcileReply)
	// absentRanges is where the server has nothing, so that no comparison is needed.
	absentRanges []record.Range
	// consumedCount is the number of pending ranges that the round deals with.
	consumedCount int
	// These are the sums over the parts.
	localCount, listedCount, selectedCount, cellCount int
	// surplusCellCount is the part of cellCount for ranges in which a session that only pulls has no deficit.
	surplusCellCount int
	// maxTotalCellCount takes about as long to send as the server's streamed pages.
	maxTotalCellCount int
	// deficit is a lower bound of the records to pull in those ranges, and
	// listedDeficit of those in the reply.
	deficit, listedDeficit int
}

// localPart is what the initiator remembers of a part.
type localPart struct {
	// difference is the range as it will be pending if the reply does not settle it.
	difference difference
	// entries has, for each listed record, the entry to push if the server lacks it.
	entries  []store.IndexEntry
	selected []uint64
}

func (s *Session) newRound() *round {
	r := &round{
		form: formComplement, salt: s.salt, namer: newNamer(s.salt), cutoff: s.Local.cutoff, now: s.Router.Now().UnixMilli(), dictionary: s.streams.dictionary,
		pageSize: s.pageLimits.getPageSize(s.Server.ID, false),
	}
	r.maxTotalCellCount = min(s.pageLimits.getPageSize(s.Server.ID, true)*cellsPerRecord, wire.MaxTotalCellCount-sketch.MaxCellCount)
	return r
}

func (r *round) addPart(part wire.Part, local localPart) {
	r.parts, r.locals = append(r.parts, part), append(r.locals, local)
	r.listedCount, r.selectedCount, r.cellCount = r.listedCount+len(part.Records), r.selectedCount+len(local.selected), r.cellCount+part.CellCount
}

// addDigest asks for a sketch like that of local, unless the count of the server's entries will tell as much.
func (r *round) addDigest(d difference, local summary) {
	if d.localCount = local.digest.Entries.Count; d.localCount == 0 {
		local.cellCount = 0
	}
	d.local = local
	r.addPart(wire.Part{Range: d.bounds, Digest: local.digest, CellCount: local.cellCount}, localPart{difference: d})
	r.localCount += d.localCount
}

// addStale starts the comparison of d. It blocks.
func (r *round) addStale(s *Session, d difference) error {
	local, err := s.Local.summarize(d.bounds, r.namer, sketch.MinCellCount)
	r.addDigest(d, local)
	return err
}

func (r *round) hasListedPart() bool {
	return slices.ContainsFunc(r.parts, func(part wire.Part) bool { return part.IsListed })
}

// isFull also ends a round after a large sketch, so that its differences move before the next one is taken.
// Sketches that mostly show what the server lacks move little, and such a server is often slow and asks for long pauses.
func (r *round) isFull() bool {
	return len(r.parts)+maxSplitCount > wire.MaxPartCount || r.listedCount+wire.MaxListSize > wire.MaxListedCount ||
		r.getExpectedCount() >= r.pageSize || r.cellCount-r.surplusCellCount >= r.getMaxCellCount()/2 || r.cellCount >= r.maxTotalCellCount ||
		r.form == formStream
}

func (r *round) getMaxCellCount() int { return min(r.pageSize*cellsPerRecord, sketch.MaxCellCount) }

// getExpectedCount returns the records for which the reply needs room.
func (r *round) getExpectedCount() int { return r.listedDeficit + r.selectedCount }

// getLoad returns the share of the download queue of the round.
func (r *round) getLoad(canBeExclusive bool) int {
	if canBeExclusive && 0 < r.deficit && r.deficit <= pageSize {
		return maxDownloadLoad // otherwise several sources would send the same few records
	}
	if pulledCount := max(r.deficit, r.selectedCount); pulledCount < maxRoundLoad {
		return min(pulledCount+(r.listedCount+r.cellCount)/comparisonsPerLoad, maxComparisonLoad)
	}
	return maxRoundLoad
}

// plan fills the round from the first of differences, which are pending in s. It keeps what it has
// decoded in them, since writes soon outdate a sketch. It blocks.
func (r *round) plan(s *Session, differences []difference) error {
	for ; r.consumedCount < len(differences) && !r.isFull(); r.consumedCount++ {
		if hasRoom, err := r.addDifference(s, &differences[r.consumedCount]); err != nil || !hasRoom {
			return err
		}
	}
	return nil
}

// addDifference adds the next step for d, if it needs one. It returns false if that must wait for another round.
func (r *round) addDifference(s *Session, d *difference) (hasRoom bool, err error) {
	if d.stage == stageLeasesMoved && !d.needsRecheck(r.now) {
		return true, nil
	}
	stale := d.newStale(d.bounds)
	if d.stage == stageStale || d.stage == stageLeasesMoved {
		stale.isRechecked = d.isRechecked || d.stage == stageLeasesMoved
		return true, r.addStale(s, stale)
	}
	local, err := s.Local.takeInventory(d.bounds, r.namer, d.localCount+min(d.remote.Leases.Count, d.localCount)+spareSymbolCount)
	defer local.release()
	localCount, remoteCount := local.digest.Entries.Count, d.remote.Entries.Count
	switch d.localCount = localCount; {
	case err != nil:
		return false, err
	case d.stage == stageTruncated && localCount > min(remoteCount, wire.MaxListSize):
		r.addDigest(stale, local.newSummary(sketch.MinCellCount))
		return true, nil
	case local.digest == d.remote || (!s.CanPull || remoteCount == 0) && (!s.CanPush || localCount == 0):
		return true, nil
	case remoteCount == 0:
		r.absentRanges = append(r.absentRanges, d.bounds)
		return true, nil
	case d.stage == stageTruncated:
		return r.addList(s, d, localCount)
	case d.stage == stageDecoded:
		return r.addSelection(s, d, local)
	}
	d.isStreamed = d.isStreamed || remoteCount-localCount >= minStreamCount
	differenceCount := getDistance(localCount, remoteCount) + getDistance(local.digest.Leases.Count, d.remote.Leases.Count)
	if d.sketch != nil {
		var decoded *sketch.Difference
		if decoded, d.estimatedCount = d.sketch.Subtract(local.symbols); decoded != nil {
			d.setDecoded(s, decoded, local.minExpiry)
			return r.addSelection(s, d, local)
		}
		// A sketch that is too small costs more than one that is too large.
		differenceCount = max(differenceCount, d.estimatedCount+d.estimatedCount/8, len(d.sketch.Cells))
	}
	return r.addComparison(s, d, local, differenceCount)
}

func getDistance(a, b int) int { return max(a-b, b-a) }

// setDecoded keeps the symbols that s may move. localMinExpiry is that of the local records in d.
func (d *difference) setDecoded(s *Session, decoded *sketch.Difference, localMinExpiry int64) {
	remoteMinExpiry := d.minExpiry
	d.stage, d.sketch, d.minExpiry = stageDecoded, nil, math.MaxInt64
	if s.CanPull {
		// The entries come first, since they bring many of the leases.
		slices.SortStableFunc(decoded.RemoteOnly, func(a, b uint64) int { return int(a&1) - int(b&1) })
		if d.remoteOnly = decoded.RemoteOnly; slices.ContainsFunc(d.remoteOnly, isLeaseSymbol) {
			d.minExpiry = localMinExpiry
		}
	}
	if s.CanPush {
		if d.localOnly = decoded.LocalOnly; slices.ContainsFunc(d.localOnly, isLeaseSymbol) {
			d.minExpiry = min(d.minExpiry, remoteMinExpiry)
		}
	}
	if len(d.remoteOnly)+len(d.localOnly) == 0 {
		d.stage = stageLeasesMoved
	}
}

// addComparison takes the shorter of the local list and the server's sketch, or splits d if that is too long.
func (r *round) addComparison(s *Session, d *difference, local *inventory, differenceCount int) (hasRoom bool, err error) {
	localCount, cellCount := d.localCount, sketch.GetCellCount(countSymbols(d.remote), differenceCount)
	// A listed record is as long as a cell, and saves a round trip.
	isListShorter := localCount <= cellCount || d.sketchCount >= maxSketchCount
	if isListShorter && localCount <= wire.MaxListSize && !s.needsSplit(d) {
		return r.addList(s, d, localCount)
	}
	if s.CanPull {
		r.deficit += d.getDeficit()
	}
	if cellCount <= r.getMaxCellCount() && d.sketchCount < maxSketchCount {
		next := d.newStale(d.bounds)
		next.sketchCount = d.sketchCount + 1
		if r.addDigest(next, local.newSummary(cellCount)); s.isSurplus(d) {
			r.surplusCellCount += cellCount
		}
		return true, nil
	}
	partCount := 2
	for partCount < maxSplitCount && partCount*r.getMaxCellCount() < 2*cellCount {
		partCount *= 2
	}
	if s.needsSplit(d) {
		partCount = maxSplitCount
	}
	return true, r.addSplit(s, d, partCount, differenceCount)
}

// isSurplus reports whether the comparison of d is likely to move few records.
func (s *Session) isSurplus(d *difference) bool { return !s.CanPush && d.getDeficit() == 0 }

// addSplit compares partCount parts of d, which has about differenceCount differences.
func (r *round) addSplit(s *Session, d *difference, partCount, differenceCount int) error {
	uppers, err := s.Local.split(d.bounds, d.localCount, partCount)
	if err != nil {
		return err
	}
	lower := d.bounds.Lower
	for _, upper := range append(uppers, d.bounds.Upper) {
		part := d.newStale(record.Range{Lower: lower, Upper: upper})
		if lower = upper; s.isSurplus(d) && d.sketchCount == 0 {
			err = r.addSurplusPart(s, d, part, differenceCount)
		} else {
			err = r.addStale(s, part)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addSurplusPart asks at once for a sketch of the share of whole's differences that part is likely to have, if r has room.
func (r *round) addSurplusPart(s *Session, whole *difference, part difference, differenceCount int) error {
	local, err := s.Local.takeInventory(part.bounds, r.namer, spareSymbolCount)
	defer local.release()
	share := float64(local.digest.Entries.Count) / float64(whole.localCount)
	cellCount := sketch.GetCellCount(int(share*float64(countSymbols(whole.remote)))*5/4+spareSymbolCount, int(share*float64(differenceCount))*9/8)
	if cellCount > r.getMaxCellCount() || r.cellCount >= r.maxTotalCellCount-maxSplitCount*sketch.MinCellCount || share == 0 {
		cellCount = sketch.MinCellCount
	} else {
		part.sketchCount, r.surplusCellCount = 1, r.surplusCellCount+cellCount
	}
	r.addDigest(part, local.newSummary(cellCount))
	return err
}

// addList names all local records of d, of which there were localCount, so that the server sends its others.
func (r *round) addList(s *Session, d *difference, localCount int) (hasRoom bool, err error) {
	deficit := 0
	if s.CanPull {
		deficit = max(d.remote.Entries.Count-localCount, 0)
	}
	isStream := r.dictionary != nil && d.isStreamed && deficit >= minConfirmedCount/2
	if r.form == formSelection || isStream && len(r.parts) > 0 {
		return false, nil
	}
	entries, err := s.Local.listEntries(d.bounds, wire.MaxListSize+1, func(*store.IndexEntry) bool { return true })
	if err != nil || len(entries) > wire.MaxListSize { // writes may have arrived since the count
		d.stage = stageStale
		return false, err
	}
	if isStream {
		r.form, r.salt, r.namer = formStream, r.dictionary.salt, newNamer(r.dictionary.salt)
	}
	r.addPart(newListedPart(d.bounds, entries, r.namer, r.cutoff), localPart{difference: *d, entries: entries})
	r.deficit, r.listedDeficit = r.deficit+deficit, r.listedDeficit+deficit
	return true, nil
}

// addSelection asks for the server's symbols in d that have not arrived meanwhile, and offers the local ones.
func (r *round) addSelection(s *Session, d *difference, local *inventory) (hasRoom bool, err error) {
	if len(d.remoteOnly) > 0 {
		d.remoteOnly = slices.DeleteFunc(sketch.SubtractList(d.remoteOnly, local.symbols), s.movedLeases.Contains)
	}
	d.localOnly = slices.DeleteFunc(slices.Clone(d.localOnly), func(symbol uint64) bool {
		return isLeaseSymbol(symbol) && (!local.leases.Contains(symbol) || s.movedLeases.Contains(symbol))
	})
	if len(d.remoteOnly)+len(d.localOnly) == 0 {
		d.stage = stageLeasesMoved
		return r.addDifference(s, d)
	}
	if r.hasListedPart() && r.form != formSelection {
		return false, nil
	}
	next, selected := *d, d.remoteOnly[:min(len(d.remoteOnly), r.pageSize-r.selectedCount)]
	next.remoteOnly = d.remoteOnly[len(selected):]
	part, offered := wire.Part{Range: d.bounds, IsListed: true}, []store.IndexEntry(nil)
	if len(d.localOnly) > 0 {
		count := min(len(d.localOnly), wire.MaxListSize)
		part.Records, offered, err = r.listOffers(s, d.bounds, d.localOnly[:count])
		next.localOnly = d.localOnly[count:]
	}
	r.addPart(part, localPart{difference: next, entries: offered, selected: selected})
	if r.form = formSelection; s.CanPull {
		r.deficit += min(max(d.remote.Entries.Count-local.digest.Entries.Count, 0), len(selected))
	}
	r.localCount += local.digest.Entries.Count
	return true, err
}

// listOffers returns the listed form of symbols, and for each its entry or one that uses its lease.
func (r *round) listOffers(s *Session, bounds record.Range, symbols []uint64) (listed []wire.ListedRecord, offered []store.IndexEntry, err error) {
	var expected, found sketch.Set
	expected.AddAll(symbols)
	err = s.Local.scanMatches(bounds, r.namer, expected.Contains, func(entries []store.IndexEntry) bool {
		for i := range entries {
			entry := &entries[i]
			if symbol := r.namer.nameEntry(entry); expected.Contains(symbol) && found.Add(symbol) {
				listed, offered = append(listed, r.namer.newListedRecord(entry, r.cutoff)), append(offered, *entry)
			}
			if symbol := r.namer.nameLease(&entry.LeaseDigest); expected.Contains(symbol) && found.Add(symbol) {
				offer := wire.ListedRecord{Symbol: r.namer.nameProvider(&entry.Provider), Lifetime: r.namer.newListedRecord(entry, r.cutoff).Lifetime}
				listed, offered = append(listed, offer), append(offered, *entry)
			}
		}
		return len(listed) < len(symbols)
	})
	return listed, offered, err
}

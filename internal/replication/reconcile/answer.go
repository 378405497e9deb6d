package reconcile

import (
	"math"
	"slices"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/sketch"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

// answer is a server's reply to the parts of one request, while it is built. Its methods block.
type answer struct {
	local   Selection
	namer   *namer
	request *wire.Reconcile

	differences []wire.Difference
	isMissing   []bool
	// page, or else stream, has more than pageSize records if the reply is truncated.
	page     []record.Record
	stream   streamBuilder
	pageSize int
	// selectors are those of the request. selectedEntries match one, and leaseUsers has an entry for each lease that does.
	selectors, selectedLeases   sketch.Set
	selectedEntries, leaseUsers []store.IndexEntry
}

// answerParts compares the parts of request with the local records. It blocks.
func (rc *Reconciler) answerParts(local Selection, request *wire.Reconcile, reply *wire.ReconcileReply) (err error) {
	a := &answer{stream: streamBuilder{filter: rc.Records.GetFilter()}, local: local, namer: newNamer(request.Salt), request: request, pageSize: pageSize}
	if request.PageLimit != nil {
		a.pageSize = min(max(request.PageLimit.RecordCount, minPageSize), getMaxPageSize(request.IsStream))
	}
	if request.Selection != nil && request.NeedsRecords {
		for _, selector := range request.Selection.Selectors {
			a.selectors.Add(uint64(selector))
		}
	}
	for index, part := range request.Parts {
		switch {
		case !part.IsListed:
			err = a.compareDigest(index, part)
		case !a.isTruncated(): // otherwise the caller lists the remaining parts again
			err = a.compareListed(part)
		}
		if err != nil {
			return err
		}
	}
	reply.Differences, reply.Missing, reply.IsTruncated = a.differences, wire.PackBits(a.isMissing), a.isTruncated()
	var leases []*record.Lease
	if a.page = a.page[:min(len(a.page), a.pageSize)]; request.Selection != nil {
		leases, reply.IsTruncated, err = a.readSelected()
	}
	switch rc.FillDeadlines(a.page); {
	case request.Selection == nil && request.IsStream:
		reply.Batch, reply.References = a.stream.finish(a.pageSize)
	case request.Selection != nil && request.Selection.ReferenceSalt != nil && len(a.page) > 0:
		reply.Batch = record.NewUnleasedBatch(a.page)
		reply.Batch.Leases, reply.References = record.CollectLeases(nil, leases...), referToLeases(&reply.Batch, a.page, newNamer(request.Selection.ReferenceSalt.Salt))
	default:
		reply.Batch = record.NewUnleasedBatch(a.page)
		reply.Batch.Leases = record.CollectLeases(a.page, leases...)
	}
	return err
}

func (a *answer) isTruncated() bool { return len(a.page)+len(a.stream.leaseSymbols) > a.pageSize }

func (a *answer) compareDigest(index int, part wire.Part) error {
	local, err := a.local.summarize(part.Range, a.namer, part.CellCount)
	if err != nil || local.digest == part.Digest {
		return err
	}
	difference := wire.Difference{PartIndex: index}
	if digest := local.digest; digest.Entries.Count > 0 && isSketchUseful(digest, part.Digest, part.CellCount) {
		difference.Sketch = local.sketch
	}
	if difference.Digest = local.digest; local.digest.Entries.Count > 0 {
		difference.MinLifetime = local.minExpiry - a.request.Cutoff
	}
	a.differences = append(a.differences, difference)
	return nil
}

// compareListed notes which listed records this server needs, and which of its own the caller does.
func (a *answer) compareListed(part wire.Part) error {
	// minLifetimes has the lowest of the local entries with each listed symbol, or of that provider.
	var symbols sketch.Set
	listedLifetimes, minLifetimes := make(map[uint64]int64, len(part.Records)), map[uint64]int64{}
	for _, listed := range part.Records {
		symbols.Add(listed.Symbol)
		listedLifetimes[listed.Symbol] = listed.Lifetime
	}
	noteLifetime := func(symbol uint64, entry *store.IndexEntry) (lifetime int64) {
		lifetime = a.namer.newListedRecord(entry, a.request.Cutoff).Lifetime
		if previous, exists := minLifetimes[symbol]; !exists || lifetime < previous {
			minLifetimes[symbol] = lifetime
		}
		return lifetime
	}
	// current has the entries that the caller has with as late a lease, and currentOffsets their offsets.
	var current, currentOffsets sketch.Set
	compare := func(entries []store.IndexEntry) bool {
		for i := range entries {
			entry := &entries[i]
			symbol := a.namer.nameEntry(entry)
			if a.selectEntry(entry, symbol); len(part.Records) == 0 {
				continue
			}
			if provider := a.namer.nameProvider(&entry.Provider); symbols.Contains(provider) {
				noteLifetime(provider, entry)
			}
			if symbols.Contains(symbol) && noteLifetime(symbol, entry) <= listedLifetimes[symbol] {
				current.Add(symbol)
				currentOffsets.Add(entry.Offset)
			}
		}
		return true
	}
	var err error
	switch offersLease := slices.ContainsFunc(part.Records, func(listed wire.ListedRecord) bool { return isLeaseSymbol(listed.Symbol) }); {
	case a.request.Selection != nil && !offersLease:
		err = a.local.scanMatches(part.Range, a.namer, func(symbol uint64) bool {
			return a.selectors.Contains(symbol&math.MaxUint32) || symbols.Contains(symbol)
		}, compare)
	case len(part.Records) > 0:
		err = a.local.scanIndex(part.Range, compare)
	}
	if err != nil {
		return err
	}
	for _, listed := range part.Records {
		lifetime, exists := minLifetimes[listed.Symbol]
		a.isMissing = append(a.isMissing, exists && lifetime < listed.Lifetime || !exists && !isLeaseSymbol(listed.Symbol))
	}
	if !a.request.NeedsRecords || a.request.Selection != nil {
		return nil
	}
	isCurrent := func(position *keyspace.Position, computeFingerprint func() uint64) bool {
		offset := record.GetOffset(*position)
		return currentOffsets.Contains(offset) && current.Contains(a.namer.nameFingerprint(offset, computeFingerprint()))
	}
	if !a.request.IsStream {
		return a.local.Scan(part.Range, func(r *record.Record) bool {
			if !isCurrent(&r.Position, r.ComputeFingerprint) {
				a.page = append(a.page, *r)
			}
			return len(a.page) <= a.pageSize
		})
	}
	a.stream.reserve(a.pageSize + 1)
	return a.local.scanUnleased(part.Range, func(r *store.UnleasedRecord) bool {
		if !isCurrent(&r.Position, r.ComputeFingerprint) {
			a.stream.add(r, a.namer.nameLease(&r.LeaseDigest))
		}
		return !a.isTruncated()
	})
}

// selectEntry stops one beyond a page, which shows that the reply is truncated.
func (a *answer) selectEntry(entry *store.IndexEntry, symbol uint64) {
	if a.selectors.Contains(symbol&math.MaxUint32) && len(a.selectedEntries) <= a.pageSize {
		a.selectedEntries = append(a.selectedEntries, *entry)
	}
	if leaseSymbol := a.namer.nameLease(&entry.LeaseDigest); a.selectors.Contains(leaseSymbol&math.MaxUint32) && len(a.leaseUsers) <= a.pageSize && a.selectedLeases.Add(leaseSymbol) {
		a.leaseUsers = append(a.leaseUsers, *entry)
	}
}

// readSelected fills the page with the selected entries, and returns the selected leases. Together they are at most pageSize.
func (a *answer) readSelected() (leases []*record.Lease, isTruncated bool, err error) {
	leaseCount := min(len(a.leaseUsers), a.pageSize)
	entryCount := min(len(a.selectedEntries), a.pageSize-leaseCount)
	if leaseCount > 0 {
		leases, err = a.local.records.ReadLeases(a.leaseUsers[:leaseCount])
	}
	if err == nil {
		a.page, err = a.local.readRecords(a.selectedEntries[:entryCount])
	}
	return leases, leaseCount+entryCount < len(a.leaseUsers)+len(a.selectedEntries), err
}

package reconcile

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/sketch"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// minConfirmedCount is the claims whose verification costs as much as asking the witnesses.
	minConfirmedCount = 128
	// maxWaveCount bounds how often a page asks other witnesses in place of those that have failed.
	maxWaveCount = 3
	// spareWitnessCount is the further witnesses of each later wave. Under bulk writes each lacks other entries.
	spareWitnessCount = 2
	// witnessTimeoutDivisor shortens the request timeout, since verifying a page takes only about 150 ms.
	witnessTimeoutDivisor = 4
	maxWitnessCount       = 256
	// maxSkippedPageCount bounds the pages that are verified without asking, after pages that the witnesses have not confirmed.
	maxSkippedPageCount = 31
)

// witness is a source of the present catch-up, which can confirm the pages of the others.
type witness struct {
	endpoint   identity.Endpoint
	keys       keyspace.Set
	credential *view.View
	// failureCount is the pages since the last one that it has mostly confirmed.
	failureCount int
}

// witnessBackoff saves the calls to witnesses while their stores differ so widely, as under bulk writes, that they confirm little.
type witnessBackoff struct {
	// pageCount is the length of the latest series of skipped pages, and remainingCount what is left of it.
	pageCount, remainingCount int
}

// shouldSkipPage reports whether the next page is verified without witnesses.
func (b *witnessBackoff) shouldSkipPage() bool {
	isSkipped := b.remainingCount > 0
	b.remainingCount = max(b.remainingCount-1, 0)
	return isSkipped
}

func (b *witnessBackoff) recordPage(isMostlyConfirmed bool) {
	if b.pageCount = min(2*b.pageCount+1, maxSkippedPageCount); isMostlyConfirmed {
		b.pageCount = 0
	}
	b.remainingCount = b.pageCount
}

// addWitness follows the first reply of a session that pulls many records.
func (s *Session) addWitness(source *wire.Source) {
	s.useStreams()
	added := &witness{endpoint: s.Server, keys: s.Local.Keys}
	if source != nil { // a server that has yet to copy its keys would fail most pages
		if copiedKeys := added.keys.Intersect(source.Coverage.GetKeys(s.Member.GetOldestEpochs())); copiedKeys.IsEmpty() {
			added.failureCount = maxWaveCount
		} else {
			added.keys = copiedKeys
		}
	}
	if s.needsCredential {
		added.credential = s.credential
	}
	// The sources of a catch-up have been replicas, so at most F of them are faulty. Repair also meets unlisted servers.
	switch index := slices.IndexFunc(s.streams.witnesses, func(w *witness) bool { return w.endpoint.ID == s.Server.ID }); {
	case s.purpose != wire.PurposeCatchUp:
	case index >= 0:
		if known := s.streams.witnesses[index]; IsUsableResult(known.keys, added.keys) {
			known.endpoint, known.keys = s.Server, known.keys.Union(added.keys)
		}
	case len(s.streams.witnesses) < maxWitnessCount:
		s.streams.witnesses = append(s.streams.witnesses, added)
	}
}

// confirmation counts, for each entry and lease of a streamed page, the other sources that show its symbol. With F of
// them a correct server holds it, so it has been verified, or is an entry that its own provider has written. This precedes
// the write, so a store never holds another party's invalid entry, and a crash leaves nothing to verify.
type confirmation struct {
	session *Session
	// request is without its keys and parts. Its salt is drawn after the page has arrived.
	request wire.Reconcile
	bounds  record.Range
	page    *store.Page
	// batch describes the records of page, and then the local entries in bounds. It has a lease for each.
	batch *store.FingerprintBatch
	// witnessCounts has an element for each record, and leaseWitnessCounts for each lease of page.
	witnessCounts, leaseWitnessCounts []int
	neededCount                       int
	// unasked is the witnesses in order of preference, and confirmedKeys has the keys of each that has not failed.
	unasked       []*witness
	confirmedKeys []keyspace.Set
	waveCount     int
	done          func(*confirmation)
}

// confirmPage passes done the confirmation of page, which is a reply to r, in bounds.
func (s *Session) confirmPage(r *round, bounds record.Range, page *store.Page, done func(*confirmation)) {
	records := page.Records
	c := &confirmation{
		session: s, bounds: bounds, page: page, witnessCounts: make([]int, len(records)), leaseWitnessCounts: make([]int, len(page.Leases)),
		request:     wire.Reconcile{Cutoff: r.cutoff, Salt: s.Router.Random().Uint64(), Purpose: s.purpose},
		neededCount: s.Router.Network.GetQuorums().GetSourceQuorum() - 1,
		unasked:     slices.DeleteFunc(slices.Clone(s.streams.witnesses), func(w *witness) bool { return w.endpoint.ID == s.Server.ID }),
	}
	if len(records) < minConfirmedCount || len(c.unasked) < c.neededCount || s.streams.witnessBackoff.shouldSkipPage() {
		done(c)
		return
	}
	c.done = func(*confirmation) {
		s.streams.witnessBackoff.recordPage(2*len(c.listDoubted()) < len(records))
		done(c)
	}
	s.Router.Random().Shuffle(len(c.unasked), func(i, j int) { c.unasked[i], c.unasked[j] = c.unasked[j], c.unasked[i] })
	slices.SortStableFunc(c.unasked, func(a, b *witness) int { return a.failureCount - b.failureCount })
	s.offload(func() error {
		capacity := len(records) + len(r.locals[0].entries)
		c.batch = &store.FingerprintBatch{Offsets: make([]uint64, 0, capacity), Fingerprints: make([]uint64, 0, capacity), Leases: make([]store.IndexedLease, 0, capacity)}
		for i := range records {
			c.addEntry(record.GetOffset(records[i].Position), page.Fingerprints[i], page.Leases[page.LeaseIndexes[i]].Digest)
		}
		c.addListed(r.locals[0].entries)
		return nil
	}, c.askWitnesses)
}

func (c *confirmation) addEntry(offset, fingerprint uint64, lease record.LeaseDigest) {
	b := c.batch
	b.Offsets, b.Fingerprints, b.Leases = append(b.Offsets, offset), append(b.Fingerprints, fingerprint), append(b.Leases, store.IndexedLease{Digest: lease})
}

// addListed adds the local entries up to the end of the page that it has omitted, so that they are no difference.
func (c *confirmation) addListed(listed []store.IndexEntry) {
	if len(listed) == 0 {
		return
	}
	var fingerprints sketch.Set
	fingerprints.AddAll(c.batch.Fingerprints)
	lastOffset := c.batch.Offsets[len(c.page.Records)-1]
	for _, entry := range listed {
		if entry.Offset <= lastOffset && !fingerprints.Contains(entry.Fingerprint) {
			c.addEntry(entry.Offset, entry.Fingerprint, entry.LeaseDigest)
		}
	}
}

func (c *confirmation) isLeaseConfirmed(index int) bool {
	return c.leaseWitnessCounts[index] >= c.neededCount
}

// listDoubted returns the indexes of the records whose claims need verification.
func (c *confirmation) listDoubted() (indexes []int) {
	for index, count := range c.witnessCounts {
		if count < c.neededCount {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// askWitnesses brings each key of the page to at least neededCount witnesses that have not failed.
func (c *confirmation) askWitnesses() {
	s, doubted := c.session, c.listDoubted()
	if c.waveCount++; len(doubted) < minConfirmedCount || c.waveCount > maxWaveCount {
		c.done(c)
		return
	}
	first, last := c.page.Records[0].Position, c.page.Records[len(c.page.Records)-1].Position
	pageKeys := s.Local.Keys.Intersect(keyspace.NewPrefix(first, min(first.CountCommonBits(&last), 8*offsetSize)).Set())
	overlay := keyspace.NewOverlay(MaxCombinedNodeCount)
	witnessCount := c.neededCount + (c.waveCount-1)*spareWitnessCount
	overlay.TryAdd(c.confirmedKeys...) // the previous wave has checked these
	var asked []*witness
	askedKeys := slices.Clone(c.confirmedKeys)
	c.unasked = slices.DeleteFunc(c.unasked, func(w *witness) bool {
		keys := w.keys.Intersect(pageKeys).Subtract(keyspace.SelectAtLeast(witnessCount, askedKeys))
		if next, exists := keys.FindNext(first); !exists || next.Compare(last) > 0 || !overlay.TryAdd(keys) {
			return false
		}
		asked, askedKeys = append(asked, w), append(askedKeys, keys)
		return true
	})
	if askedKeys = askedKeys[len(c.confirmedKeys):]; len(asked) == 0 {
		c.done(c)
		return
	}
	statements := make([]statement, len(asked))
	s.offload(func() error {
		for i := range statements {
			statements[i] = c.newStatement(askedKeys[i])
		}
		return nil
	}, func() {
		host.ForEach(len(asked), len(asked), func(i int, finish func()) {
			c.askWitness(asked[i], &statements[i], sketch.MinCellCount, func(confirmedCount int) {
				if asked[i].failureCount++; 2*confirmedCount >= len(statements[i].indexes) {
					asked[i].failureCount, c.confirmedKeys = 0, append(c.confirmedKeys, askedKeys[i])
				}
				finish()
			})
		}, c.askWitnesses)
	})
}

// statement is what one witness is asked to confirm: the entries of a confirmation in keys.
type statement struct {
	keys    keyspace.Set
	digest  wire.Digest
	symbols []uint64
	// indexes has those entries that are records of the page.
	indexes []int
}

// newStatement blocks.
func (c *confirmation) newStatement(keys keyspace.Set) statement {
	local, indexes := acquireInventory(newNamer(c.request.Salt), 2*len(c.batch.Offsets)), make([]int, 0, len(c.page.Records))
	defer local.release()
	addEntries := func(first, end int) {
		local.addBatch(&store.FingerprintBatch{Offsets: c.batch.Offsets[first:end], Fingerprints: c.batch.Fingerprints[first:end], Leases: c.batch.Leases[first:end]})
		for index := first; index < min(end, len(c.page.Records)); index++ {
			indexes = append(indexes, index)
		}
	}
	// The records and the local entries each ascend.
	for _, run := range [][2]int{{0, len(c.page.Records)}, {len(c.page.Records), len(c.batch.Offsets)}} {
		offsets := c.batch.Offsets[:run[1]]
		for selected := range keys.ScanWordRanges(0, math.MaxUint64, 8*offsetSize) {
			first, _ := slices.BinarySearch(offsets[run[0]:], selected.First)
			first += run[0]
			end := first + sort.Search(len(offsets)-first, func(i int) bool { return offsets[first+i] > selected.Last })
			if !selected.IsPartial {
				addEntries(first, end)
				continue
			}
			for index := first; index < end; index++ {
				if hasAny, _ := keys.ClassifyWord(offsets[index], 8*offsetSize); hasAny {
					addEntries(index, index+1)
				}
			}
		}
	}
	return statement{keys, local.digest, slices.Clone(local.symbols), indexes}
}

// getTimeout is short, unless this server lacks the CPU time to verify the page instead.
func (c *confirmation) getTimeout() time.Duration {
	s := c.session
	if s.Budget.HasLateReads() {
		return s.Router.Network.RequestTimeout
	}
	return max(s.Router.Network.RequestTimeout/witnessTimeoutDivisor, 2*s.Router.GetHedgeDelay())
}

// askWitness counts the entries of stated that w shows, and passes done their number.
// If a sketch of the minimal size does not decode, it asks once for a larger one.
func (c *confirmation) askWitness(w *witness, stated *statement, cellCount int, done func(confirmedCount int)) {
	s, request := c.session, c.request
	request.Context, request.Credential = s.Router.Directory.NewContext(s.Version, s.View, nil), w.credential
	request.Keys, request.Parts = stated.keys, []wire.Part{{Range: c.bounds, Digest: stated.digest, CellCount: cellCount}}
	// confirm counts all entries but those with a symbol in absent, and their leases likewise if areLeasesCompared.
	confirm := func(absent []uint64, areLeasesCompared bool) {
		var absentSet sketch.Set
		absentSet.AddAll(absent)
		n, confirmedCount, isCounted := newNamer(request.Salt), 0, make([]bool, len(c.page.Leases))
		for _, index := range stated.indexes {
			if len(absent) == 0 || !absentSet.Contains(n.nameFingerprint(c.batch.Offsets[index], c.batch.Fingerprints[index])) {
				c.witnessCounts[index]++
				confirmedCount++
			}
			if leaseIndex := c.page.LeaseIndexes[index]; areLeasesCompared && !isCounted[leaseIndex] {
				if isCounted[leaseIndex] = true; len(absent) == 0 || !absentSet.Contains(n.nameLease(&c.page.Leases[leaseIndex].Digest)) {
					c.leaseWitnessCounts[leaseIndex]++
				}
			}
		}
		done(confirmedCount)
	}
	s.traffic.addMessage(&request)
	host.Call(s.Router, w.endpoint, &request, c.getTimeout(), func(reply *wire.ReconcileReply, err error) {
		if err != nil {
			done(0)
			return
		}
		s.traffic.addMessage(reply)
		if len(reply.Differences) == 0 {
			confirm(nil, true)
			return
		}
		reported := &reply.Differences[0]
		areEntriesEqual := reported.Digest.Entries == stated.digest.Entries
		confirmUndecoded := func() {
			if areEntriesEqual {
				confirm(nil, false)
			} else {
				done(0)
			}
		}
		if reported.Sketch == nil {
			confirmUndecoded()
			return
		}
		var decoded *sketch.Difference
		var estimatedCount int
		s.Budget.Offload(s.getClass(), func() { decoded, estimatedCount = reported.Sketch.Subtract(stated.symbols) }, func() {
			switch neededCount := sketch.GetCellCount(maxRemoteCount, estimatedCount*3/2); {
			case decoded != nil:
				confirm(decoded.LocalOnly, true)
			case !areEntriesEqual && cellCount == sketch.MinCellCount && neededCount > cellCount && neededCount <= min(len(stated.indexes), sketch.MaxCellCount):
				c.askWitness(w, stated, neededCount, done)
			default:
				confirmUndecoded()
			}
		})
	})
}

package schema_test

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	v1 "github.com/wayfern/wayfern/internal/scheme/v1"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

type modelEntry struct {
	record.Record
	writer identity.PeerID
}

// recordsModel is the naive implementation of store.Records.
type recordsModel struct {
	quota   store.Quota
	entries map[record.ID]modelEntry
	leases  []*record.Lease
}

func (m *recordsModel) put(writer identity.PeerID, records []record.Record, leases []*record.Lease) (int, error) {
	m.leases = slices.Concat(m.leases, leases, record.CollectLeases(records))
	next := maps.Clone(m.entries)
	for _, r := range records {
		if _, exists := next[r.ID()]; !exists {
			next[r.ID()] = modelEntry{r, writer}
		}
	}
	addedCount, writerCount := len(next)-len(m.entries), 0
	for _, entry := range next {
		if bytes.Equal(entry.writer[:8], writer[:8]) { // such writers share a quota
			writerCount++
		}
	}
	ownCounts := map[keyspace.Position]int{}
	for _, entry := range next {
		if entry.writer == writer && entry.Entry.Claim.Provider == writer {
			ownCounts[entry.Position]++
		}
	}
	isKeyFull := slices.ContainsFunc(slices.Collect(maps.Values(ownCounts)), func(count int) bool { return count > m.quota.MaxEntriesPerKey })
	if isKeyFull || len(next) > m.quota.MaxEntries || writerCount > m.quota.MaxEntriesPerWriter {
		return 0, store.ErrQuota
	}
	m.entries = next
	return addedCount, nil
}

func (m *recordsModel) scan(bounds record.Range, cutoff int64) (found []record.Record) {
	for id, entry := range m.entries {
		entry.Lease = record.FindLease(m.leases, entry.Entry.Claim.ClaimID)
		if entry.Lease != nil && entry.Lease.Expiry > cutoff && bounds.Contains(id) {
			found = append(found, entry.Record)
		}
	}
	slices.SortFunc(found, record.CompareRecords)
	return found
}

func (m *recordsModel) expire(cutoff int64) {
	m.leases = slices.DeleteFunc(m.leases, func(lease *record.Lease) bool { return lease.Expiry <= cutoff })
	maps.DeleteFunc(m.entries, func(_ record.ID, entry modelEntry) bool {
		return record.FindLease(m.leases, entry.Entry.Claim.ClaimID) == nil
	})
}

// generator draws from small domains, so that leases overlap and entries collide.
type generator struct {
	*rand.Rand
	now      int64
	sequence uint64
}

// drawPeer returns one of three peers, of which two have a key and its negation.
func (g *generator) drawPeer() identity.PeerID {
	index := g.IntN(3)
	peer := storetest.NewPeerID(index / 2)
	peer[len(peer)-1] ^= byte(index % 2 << 7)
	return peer
}

func (g *generator) drawLease() *record.Lease {
	g.sequence++
	lease := &record.Lease{Provider: g.drawPeer(), Sequence: g.sequence, Expiry: g.now + g.Int64N(12), UptimeHours: uint8(g.sequence % 3)}
	next := []uint64{0, math.MaxUint64 - 47}[g.IntN(2)] + g.Uint64N(16)
	for range 1 + g.IntN(4) {
		first := next + 1 + g.Uint64N(3)
		next = first + g.Uint64N(6)
		lease.Serials = append(lease.Serials, record.SerialRange{First: first, Last: next})
	}
	if next > 100 && g.IntN(4) == 0 {
		lease.Serials[len(lease.Serials)-1].Last = math.MaxUint64
	}
	return lease
}

func (g *generator) drawRecords() (records []record.Record) {
	for range g.IntN(3) {
		lease := g.drawLease()
		for range g.IntN(12) {
			serials := lease.Serials[g.IntN(len(lease.Serials))]
			scheme := []record.Scheme{v1.Scheme{}, v2.Scheme{}}[g.IntN(2)]
			r := storetest.NewRecord(scheme, lease, serials.First+g.Uint64N(serials.Last-serials.First+1), g.IntN(4))
			r.Entry.Claim.Signature[0] = byte(g.Uint32()) // shows which write of an ID is kept
			if scheme.Version() == 2 && g.IntN(3) == 0 {  // another position with the same offset
				r.Position[len(r.Position)-1]++
				r.Entry.Key = bytes.Clone(r.Position[:])
			}
			records = append(records, r)
		}
	}
	return records
}

// drawBound returns a string that is at, or just beside, a stored ID or a prefix of one.
func (g *generator) drawBound(records []record.Record) []byte {
	if len(records) == 0 || g.IntN(4) == 0 {
		return nil
	}
	id := records[g.IntN(len(records))].ID()
	return append(id[:], 0)[:[]int{1, 31, 32, 33, 47, 48, 64, 65, 72, 73}[g.IntN(10)]]
}

func (g *generator) drawKeys() (keys keyspace.Set) {
	for range g.IntN(4) {
		keys = keys.Union(keyspace.NewPrefix(keyspace.NewRandomPosition(g.Rand, keyspace.Prefix{}), 2+g.IntN(3)).Set())
	}
	return keys
}

func TestRecordsMatchModel(t *testing.T) {
	runOnBackends(t, func(t *testing.T, b backend) {
		for seed := range uint64(4) {
			t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
				t.Parallel()
				g := &generator{Rand: rand.New(rand.NewPCG(seed, 0)), now: 10}
				model := &recordsModel{quota: store.Quota{MaxEntries: 120, MaxEntriesPerWriter: 50, MaxEntriesPerKey: 4}, entries: map[record.ID]modelEntry{}}
				open := b.newRecordsOpener(t, model.quota)
				records := open()
				for step := range 500 {
					if g.IntN(100) == 0 {
						records = open()
					}
					applyRandomWrite(t, g, model, records)
					if records.GetCount() != len(model.entries) {
						t.Fatalf("seed %d, step %d: count is %d, expected %d", seed, step, records.GetCount(), len(model.entries))
					}
					compareRandomScans(t, g, model, records)
					compareRandomPages(t, g, model, records)
				}
			})
		}
	})
}

func applyRandomWrite(t *testing.T, g *generator, model *recordsModel, records store.Records) {
	switch choice := g.IntN(22); {
	case choice == 20:
		deleted := selectIndexEntries(model.scan(record.Range{}, 0), func(*record.Record) bool { return g.IntN(8) == 0 })
		for i := 0; i < len(deleted); i += 2 {
			deleted[i].Fingerprint++
		}
		storetest.RequireNoError(t, records.DeleteIndexed(deleted))
		for _, r := range model.scan(record.Range{}, 0) {
			if slices.Contains(deleted, newIndexEntry(&r)) {
				delete(model.entries, r.ID())
			}
		}
	case choice == 21:
		replacements := g.drawRecords()
		storetest.RequireNoError(t, records.Replace(replacements))
		for _, r := range slices.Backward(replacements) {
			if stored, exists := model.entries[r.ID()]; exists {
				model.entries[r.ID()] = modelEntry{r, stored.writer}
			}
		}
	case choice == 0:
		keys := g.drawKeys()
		storetest.RequireNoError(t, records.Delete(keys))
		maps.DeleteFunc(model.entries, func(_ record.ID, entry modelEntry) bool { return keys.Contains(entry.Position) })
	case choice < 4:
		g.now += g.Int64N(4)
		storetest.RequireNoError(t, records.Expire(g.now))
		model.expire(g.now)
	default:
		writer, batch, leases := g.drawPeer(), g.drawRecords(), []*record.Lease{g.drawLease()}[:g.IntN(2)]
		count, err := records.Put(writer, batch, leases)
		if expectedCount, expectedErr := model.put(writer, batch, leases); count != expectedCount || !errors.Is(err, expectedErr) {
			t.Fatalf("Put returned %d, %v, expected %d, %v", count, err, expectedCount, expectedErr)
		}
	}
}

func compareRandomScans(t *testing.T, g *generator, model *recordsModel, records store.Records) {
	all := model.scan(record.Range{}, 0)
	bounds, cutoff := record.Range{Lower: g.drawBound(all), Upper: g.drawBound(all)}, g.now-2+g.Int64N(8)
	if g.IntN(4) > 0 && len(bounds.Upper) > 0 && bytes.Compare(bounds.Lower, bounds.Upper) > 0 {
		bounds.Lower, bounds.Upper = bounds.Upper, bounds.Lower
	}
	requireUnleased(t, records, bounds, cutoff, model.scan(bounds, cutoff))
	var found []record.Record
	limit := 1 + g.IntN(150)
	visit := func(r *record.Record) bool { found = append(found, *r); return len(found) < limit }
	expected := model.scan(bounds, cutoff)
	expected = expected[:min(len(expected), limit)]
	if err := records.Scan(bounds, cutoff, visit); err != nil || !slices.EqualFunc(found, expected, func(a, b record.Record) bool { return reflect.DeepEqual(a, b) }) {
		t.Fatalf("Scan of %x at cutoff %d returned %d records and error %v, which differ from the %d expected", bounds, cutoff, len(found), err, len(expected))
	}
	compareRandomIndexScans(t, g, model, records, bounds, cutoff)
}

func newIndexEntry(r *record.Record) store.IndexEntry {
	return store.IndexEntry{
		Offset: record.GetOffset(r.Position), Fingerprint: r.ComputeFingerprint(), Provider: record.NewProviderKey(r.Entry.Claim.Provider),
		Serial: r.Entry.Claim.Serial, Expiry: r.Lease.Expiry, LeaseDigest: r.Lease.ComputeDigest(), IsWithdrawn: r.Lease.IsWithdrawal,
	}
}

// selectIndexEntries returns those of the selected records, in the order of the index.
func selectIndexEntries(records []record.Record, isSelected func(*record.Record) bool) (entries []store.IndexEntry) {
	for i := range records {
		if isSelected(&records[i]) {
			entries = append(entries, newIndexEntry(&records[i]))
		}
	}
	slices.SortFunc(entries, store.CompareIndexEntries)
	return entries
}

func compareRandomIndexScans(t *testing.T, g *generator, model *recordsModel, records store.Records, bounds record.Range, cutoff int64) {
	all, live, provider, keys := model.scan(record.Range{}, 0), model.scan(record.Range{}, cutoff), g.drawPeer(), g.drawKeys()
	if len(all) > 0 { // divides an offset
		keys = keys.Union(keyspace.NewPrefix(all[g.IntN(len(all))].Position, keyspace.BitCount).Set())
	}
	first, last := bounds.GetOffsets()
	isInRange := func(r *record.Record) bool {
		return first <= record.GetOffset(r.Position) && record.GetOffset(r.Position) <= last
	}
	if slices.ContainsFunc(all, func(r record.Record) bool { return bounds.Contains(r.ID()) && !isInRange(&r) }) {
		t.Fatalf("the offsets %x to %x omit a record in %x", first, last, bounds)
	}
	var found []store.IndexEntry
	requireFound := func(name string, err error, expected []store.IndexEntry) {
		if err != nil || !slices.Equal(found, expected) {
			t.Fatalf("%s from %x to %x at cutoff %d returned %d entries and error %v, which differ from the %d expected", name, first, last, cutoff, len(found), err, len(expected))
		}
		found = nil
	}
	err := records.ScanIndex(keys, first, last, cutoff, func(entries []store.IndexEntry) bool { found = append(found, entries...); return true })
	requireFound("ScanIndex", err, selectIndexEntries(live, func(r *record.Record) bool { return isInRange(r) && keys.Contains(r.Position) }))
	err = records.ScanProviderIndex(provider, first, last, func(entry *store.IndexEntry) bool { found = append(found, *entry); return true })
	requireFound("ScanProviderIndex", err, selectIndexEntries(all, func(r *record.Record) bool { return isInRange(r) && r.Entry.Claim.Provider == provider }))

	requested := selectIndexEntries(all, func(*record.Record) bool { return g.IntN(8) == 0 })
	err = records.ReadIndexed(requested, cutoff, func(r *record.Record) bool { found = append(found, newIndexEntry(r)); return true })
	slices.SortFunc(found, store.CompareIndexEntries)
	requireFound("ReadIndexed", err, slices.DeleteFunc(requested, func(entry store.IndexEntry) bool { return entry.Expiry <= cutoff }))

	var offsets, expectedOffsets []uint64
	for i := range live {
		expectedOffsets = append(expectedOffsets, record.GetOffset(live[i].Position))
	}
	err = records.ScanOffsets(keyspace.Prefix{}, cutoff, func(offset uint64) bool { offsets = append(offsets, offset); return true })
	if err != nil || !slices.Equal(offsets, slices.Compact(expectedOffsets)) {
		t.Fatalf("ScanOffsets at cutoff %d returned %x and error %v, expected %x", cutoff, offsets, err, expectedOffsets)
	}
}

// getExpectedPages returns the non-empty pages of live, which is in ascending order.
func getExpectedPages(live []record.Record, after *record.ClaimID, pageSize int) (pages []page) {
	live = slices.DeleteFunc(live, func(r record.Record) bool { return after != nil && r.Entry.Claim.Compare(*after) <= 0 })
	for _, r := range live {
		if len(pages) == 0 || pages[len(pages)-1].records[0].Position != r.Position {
			pages = append(pages, page{})
		}
		pages[len(pages)-1].records = append(pages[len(pages)-1].records, r)
	}
	for i, p := range pages {
		if len(p.records) > pageSize {
			if after == nil {
				slices.SortStableFunc(p.records, func(a, b record.Record) int { return cmp.Compare(b.Lease.GetRank(), a.Lease.GetRank()) })
			}
			pages[i] = page{p.records[:pageSize], true}
		}
	}
	return pages
}

func compareRandomPages(t *testing.T, g *generator, model *recordsModel, records store.Records) {
	all, prefix, cutoff, pageSize := model.scan(record.Range{}, 0), keyspace.Prefix{}, g.now-2+g.Int64N(8), 1+g.IntN(12)
	var after *record.ClaimID
	if len(all) > 0 {
		prefix = keyspace.NewPrefix(all[g.IntN(len(all))].Position, []int{0, 1, 3, 64, keyspace.BitCount}[g.IntN(5)])
		after = []*record.ClaimID{nil, nil, {}, &all[g.IntN(len(all))].Entry.Claim.ClaimID}[g.IntN(4)]
	}
	expected := getExpectedPages(model.scan(record.NewPrefixRange(prefix), cutoff), after, pageSize)
	found := readPages(t, records, prefix, after, pageSize, cutoff)
	for _, p := range found { // a reader gets each lease through its encoding
		for i := range p.records {
			decoded := &record.Lease{}
			storetest.RequireNoError(t, codec.Decode(codec.Encode(p.records[i].Lease), decoded))
			p.records[i].Lease = decoded
		}
	}
	if !reflect.DeepEqual(found, expected) {
		t.Fatalf("the %d pages of %d under %s after %v at cutoff %d differ from the %d expected", len(found), pageSize, prefix, after, cutoff, len(expected))
	}
}

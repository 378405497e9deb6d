package e2e

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/devnet"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/disk"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// productionHistory is the signed records of a production server, now and an hour earlier. Half are of
// 10 large providers. In that hour 2.1% were announced, a 22nd of the providers renewed, one of them large,
// and a 24th of the deadlines were refreshed. The key filter also has twice as many keys without a live claim.
type productionHistory struct {
	file                 *config.Network
	startTime            time.Time
	present, hourEarlier []announcedClaim
}

type announcedClaim struct {
	multihash []byte
	claim     record.Claim
	lease     *record.Lease
	deadline  int64
}

func newProductionHistory(file *config.Network, entryCount, smallProviderCount int) *productionHistory {
	const renewalHourCount, refreshHourCount, serialStride = 22, 24, 150
	production, network, now := storetest.NewProductionServer(nil, 0), file.ID, time.Now()
	providerCount := storetest.LargeProviderCount + cmp.Or(smallProviderCount, entryCount*production.SmallProviderCount/production.EntryCount)
	keys, leases, earlierLeases := make([]identity.Key, providerCount), make([]*record.Lease, providerCount), make([]*record.Lease, providerCount)
	runInParallel(providerCount, func(index int) {
		keys[index] = identity.GenerateKey()
		newLease := func(lifetime time.Duration) *record.Lease {
			lease := production.NewLease(index, now.Add(lifetime-rand.N(time.Hour)).UnixMilli())
			lease.Sign(network, keys[index])
			return lease
		}
		leases[index] = newLease(time.Duration(48-index%renewalHourCount) * time.Hour)
		if earlierLeases[index] = leases[index]; index%renewalHourCount == 0 {
			earlierLeases[index] = newLease((48 - renewalHourCount) * time.Hour)
		}
	})
	h := &productionHistory{file: file, startTime: now, present: make([]announcedClaim, entryCount), hourEarlier: make([]announcedClaim, entryCount)}
	earlierCount := entryCount - entryCount*21/1000
	runInParallel(entryCount, func(index int) {
		provider := rand.IntN(storetest.LargeProviderCount)
		if index%2 == 1 {
			provider = storetest.LargeProviderCount + rand.IntN(providerCount-storetest.LargeProviderCount)
		}
		if index >= earlierCount { // a new claim needs a new lease
			provider -= provider % renewalHourCount
		}
		hash := sha256.Sum256(binary.AppendUvarint(nil, uint64(index)))
		multihash := append([]byte{0x12, 0x20}, hash[:]...)
		claim := record.NewClaim(network, keys[provider], leases[provider].Serials[0].First+uint64(index)*serialStride, multihash)
		intentTime := now.Add(-rand.N(time.Hour))
		if index < earlierCount {
			intentTime = intentTime.Add(-time.Duration(index%refreshHourCount) * time.Hour)
		}
		deadline := file.GetIntentExpiry(intentTime)
		h.present[index], h.hourEarlier[index] = announcedClaim{multihash, claim, leases[provider], deadline}, announcedClaim{multihash, claim, earlierLeases[provider], deadline}
		if index%refreshHourCount == 0 {
			h.hourEarlier[index].deadline = file.GetIntentExpiry(intentTime.Add(-refreshHourCount * time.Hour))
		}
	})
	h.hourEarlier = h.hourEarlier[:earlierCount]
	return h
}

func runInParallel(count int, run func(index int)) {
	var group sync.WaitGroup
	for worker, workerCount := 0, runtime.GOMAXPROCS(0); worker < workerCount; worker++ {
		group.Go(func() {
			for index := worker; index < count; index += workerCount {
				run(index)
			}
		})
	}
	group.Wait()
}

// listRecords returns those of claims that are in keys, in ascending order.
func (h *productionHistory) listRecords(scheme record.Scheme, keys keyspace.Set, claims []announcedClaim) (records []record.Record) {
	for _, announced := range claims {
		if r := record.NewRecord(scheme, h.file.ID, announced.multihash, announced.claim, announced.lease); keys.Contains(r.Position) {
			r.Deadline = announced.deadline
			records = append(records, r)
		}
	}
	slices.SortFunc(records, record.CompareRecords)
	return records
}

// listFormerKeys returns the filter entries in keys whose claims have expired.
func (h *productionHistory) listFormerKeys(scheme record.Scheme, keys keyspace.Set) (entries []keyfilter.Entry) {
	random := rand.New(rand.NewPCG(uint64(scheme.Version()), 0))
	for range 2 * len(h.present) {
		position, expiry := keyspace.NewRandomPosition(random, keyspace.Prefix{}), h.file.GetIntentExpiry(h.startTime.Add(time.Hour+time.Duration(random.Int64N(int64(48*time.Hour)))-h.file.GetRetention()))
		if keys.Contains(position) {
			entries = append(entries, keyfilter.Entry{Fingerprint: keyfilter.NewFingerprint(position), Expiry: expiry, Deadline: expiry})
		}
	}
	return entries
}

// writeStore returns the directory of a new store with those of claims that are in keys.
func (h *productionHistory) writeStore(b *testing.B, scheme record.Scheme, keys keyspace.Set, claims []announcedClaim) string {
	const batchSize = 1 << 16
	directory := b.TempDir()
	storetest.RequireNoError(b, useRecords(directory, scheme, func(records *disk.Records) error {
		for batch := range slices.Chunk(h.listRecords(scheme, keys, claims), batchSize) {
			if _, err := records.Put(store.CopyWriter, batch, nil); err != nil {
				return err
			}
		}
		return records.GetFilter().Merge(h.listFormerKeys(scheme, keys))
	}))
	// The next start flushes the log, and each server that shares the files would repeat its compactions.
	storetest.RequireNoError(b, useRecords(directory, scheme, func(*disk.Records) error {
		for previous := time.Duration(0); storetest.GetCPUTime()-previous > 50*time.Millisecond; time.Sleep(500 * time.Millisecond) {
			previous = storetest.GetCPUTime()
		}
		return nil
	}))
	return directory
}

// checkEntryCounts fails unless server has as many entries as are present in keys, and returns their number.
// Without isExact it may have more, as a server does that was a replica of further keys while others joined.
func (h *productionHistory) checkEntryCounts(b *testing.B, server devnet.Peer, schemes []record.Scheme, keys keyspace.Set, isExact bool) (totalCount int) {
	counts, _ := getStoreFigures(b, devnet.Peers{server})
	for _, scheme := range schemes {
		expectedCount := len(h.listRecords(scheme, keys, h.present))
		if count := counts[scheme.Version()][0]; count < expectedCount || isExact && count > expectedCount {
			b.Fatalf("%s has %d entries in keyspace %d, expected %d", server.Name, count, scheme.Version(), expectedCount)
		}
		totalCount += expectedCount
	}
	return totalCount
}

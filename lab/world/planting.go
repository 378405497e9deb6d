package world

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
)

// Candidates has the positions of some servers of each keyspace.
type Candidates map[keyspace.Version]map[NodeID]keyspace.Position

// AddServer adds a server to one keyspace.
func (c Candidates) AddServer(version keyspace.Version, server NodeID, position keyspace.Position) {
	if c[version] == nil {
		c[version] = map[NodeID]keyspace.Position{}
	}
	c[version][server] = position
}

// Planting is records that are written directly to some servers, as if an announce
// had reached only those. Their provider never runs, and has no other record.
type Planting struct {
	// Content is the first of Count consecutive ids.
	Content Content
	Count   int
	// A record is written to the 20 closest of Servers in each of their keyspaces.
	Servers Candidates
	// The 20 closest of IntentServers get the filter entry of its key, which a majority of its replicas must have.
	IntentServers Candidates
	Provider      KeySeed
	// Addresses holds binary multiaddrs.
	Addresses [][]byte
	Expiry    time.Time
	// Deadline is that of the keys, in Unix milliseconds.
	Deadline int64
}

// SignedPlanting is a Planting with its signatures, which the processes of a machine share.
type SignedPlanting struct {
	Planting
	// Signatures is the concatenated signatures of the claims.
	Signatures []byte
}

// SignClaims signs the claim of each id. It blocks.
func (p Planting) SignClaims(network identity.NetworkID) SignedPlanting {
	signed, key := SignedPlanting{Planting: p}, p.Provider.NewKey()
	for index := range p.Count {
		claim := record.NewClaim(network, key, uint64(index+1), NewMultihash(p.Content+Content(index)))
		signed.Signatures = append(signed.Signatures, claim.Signature[:]...)
	}
	return signed
}

// plantedBatch is the part of a Planting for one store.
type plantedBatch struct {
	server  NodeID
	version keyspace.Version
	store   store.Records
	scheme  record.Scheme
	keys    keyspace.Set
	// isIntent means that the store gets entries instead of records.
	isIntent bool
	records  []record.Record
	entries  []keyfilter.Entry
}

func (b *plantedBatch) write(writer identity.PeerID) error {
	if b.isIntent {
		return b.store.GetFilter().Merge(b.entries)
	}
	_, err := b.store.Put(writer, b.records, nil)
	return err
}

// Write puts the records in the servers' stores. getStore returns
// nil for a store that this process does not have open. It blocks.
func (p SignedPlanting) Write(network identity.NetworkID, getStore func(NodeID, keyspace.Version) store.Records) error {
	key, batches := p.Provider.NewKey(), slices.Concat(listBatches(p.IntentServers, true, getStore), listBatches(p.Servers, false, getStore))
	lease := &record.Lease{Sequence: 1, Expiry: p.Expiry.UnixMilli(), Serials: []record.SerialRange{{First: 1, Last: uint64(p.Count)}}, Addresses: p.Addresses}
	lease.Sign(network, key)
	for index := 0; index < p.Count && len(batches) > 0; index++ {
		multihash := NewMultihash(p.Content + Content(index))
		claim := record.Claim{ClaimID: record.ClaimID{Provider: lease.Provider, Serial: uint64(index + 1)}}
		copy(claim.Signature[:], p.Signatures[index*len(claim.Signature):])
		for _, batch := range batches {
			switch position := batch.scheme.Locate(multihash); {
			case !batch.keys.Contains(position):
			case batch.isIntent:
				batch.entries = append(batch.entries, keyfilter.Entry{Fingerprint: keyfilter.NewFingerprint(position), Expiry: p.Deadline})
			default:
				planted := record.NewRecord(batch.scheme, network, multihash, claim, lease)
				planted.Deadline = p.Deadline
				batch.records = append(batch.records, planted)
			}
		}
	}
	var errs []error
	for _, batch := range batches {
		if err := batch.write(key.ID()); err != nil && getStore(batch.server, batch.version) == batch.store {
			errs = append(errs, fmt.Errorf("node %d: %w", batch.server, err))
		}
	}
	return errors.Join(errs...)
}

func listBatches(candidates Candidates, isIntent bool, getStore func(NodeID, keyspace.Version) store.Records) (batches []*plantedBatch) {
	for version, servers := range candidates {
		positions := slices.Collect(maps.Values(servers))
		for server, position := range servers {
			if records := getStore(server, version); records != nil {
				batches = append(batches, &plantedBatch{
					server: server, version: version, store: records, scheme: GetScheme(version), keys: keyspace.NewReplicaKeys(position, positions), isIntent: isIntent,
				})
			}
		}
	}
	return batches
}

// GetEntrySize returns the encoded size of an entry with the shortest serial, without its lease.
func GetEntrySize(version keyspace.Version) int {
	multihash, network := NewMultihash(0), identity.NetworkID{}
	return len(codec.Encode(new(GetScheme(version).NewEntry(network, multihash, record.NewClaim(network, KeySeed{}.NewKey(), 1, multihash)))))
}

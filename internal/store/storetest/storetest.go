// Package storetest generates unsigned records for the tests of the stores.
package storetest

import (
	"crypto/sha256"
	"encoding/binary"
	"testing"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
)

// NewPeerID returns the id that is derived from index.
func NewPeerID(index int) identity.PeerID {
	return sha256.Sum256(binary.AppendVarint([]byte("peer"), int64(index)))
}

// Item is a multihash and its claim.
type Item struct {
	Multihash []byte
	Claim     record.Claim
}

// NewItem returns the claim of provider for the content that is derived from
// contentIndex. Its signature is as incompressible as a real one, but invalid.
func NewItem(provider identity.PeerID, serial uint64, contentIndex int) Item {
	hash := sha256.Sum256(binary.AppendVarint(nil, int64(contentIndex)))
	item := Item{Multihash: append([]byte{0x12, 0x20}, hash[:]...)}
	item.Claim.ClaimID = record.ClaimID{Provider: provider, Serial: serial}
	first := sha256.Sum256(binary.AppendUvarint(hash[:], serial))
	second := sha256.Sum256(first[:])
	copy(item.Claim.Signature[copy(item.Claim.Signature[:], first[:]):], second[:])
	return item
}

// NewLease returns a lease of the serials from first to last whose sequence is its expiry.
func NewLease(provider identity.PeerID, first, last uint64, expiry int64) *record.Lease {
	return &record.Lease{Provider: provider, Sequence: uint64(expiry), Expiry: expiry, Serials: []record.SerialRange{{First: first, Last: last}}}
}

// NewRecord returns the record of NewItem under lease.
func NewRecord(scheme record.Scheme, lease *record.Lease, serial uint64, contentIndex int) record.Record {
	item := NewItem(lease.Provider, serial, contentIndex)
	return record.NewRecord(scheme, identity.NetworkID{}, item.Multihash, item.Claim, lease)
}

// NewRecords returns one record for each serial of the first range of lease.
func NewRecords(scheme record.Scheme, lease *record.Lease) (records []record.Record) {
	for serial := lease.Serials[0].First; serial <= lease.Serials[0].Last; serial++ {
		records = append(records, NewRecord(scheme, lease, serial, int(serial)))
	}
	return records
}

// RequireNoError ends the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// ScanAll returns the records that expire after cutoff.
func ScanAll(t testing.TB, records store.Records, cutoff int64) (found []record.Record) {
	t.Helper()
	RequireNoError(t, records.Scan(record.Range{}, cutoff, func(r *record.Record) bool {
		found = append(found, *r)
		return true
	}))
	return found
}

package record_test

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	v1 "github.com/wayfern/wayfern/internal/scheme/v1"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
)

var (
	network = identity.NetworkID{1}
	key     = identity.NewKey([32]byte{1})
)

func newMultihash(index byte) []byte {
	return append([]byte{0x12, 0x20}, bytes.Repeat([]byte{index}, 32)...)
}

func newLease(expiry int64, serials ...record.SerialRange) *record.Lease {
	lease := &record.Lease{Sequence: 1, Expiry: expiry, Serials: serials, Addresses: [][]byte{{4}}}
	lease.Sign(network, key)
	return lease
}

func TestClaimIsBoundToAllInputs(t *testing.T) {
	claim := record.NewClaim(network, key, 7, newMultihash(1))
	otherSerial, otherProvider := claim, claim
	otherSerial.Serial, otherProvider.Provider = 8, identity.GenerateKey().ID()
	if !claim.Verify(network, newMultihash(1)) || claim.Verify(network, newMultihash(2)) || claim.Verify(identity.NetworkID{2}, newMultihash(1)) ||
		otherSerial.VerifyTag(network, claim.ComputeTag(network, newMultihash(1))) || otherProvider.Verify(network, newMultihash(1)) {
		t.Fatal("the claim must verify with its own content, network, serial and provider only")
	}
}

func TestLeaseSignatureCoversEveryByte(t *testing.T) {
	lease := newLease(1000, record.SerialRange{First: 3, Last: 5}, record.SerialRange{First: 9, Last: math.MaxUint64})
	encoded := codec.Encode(lease)
	var decoded record.Lease
	if err := codec.Decode(encoded, &decoded); err != nil || !reflect.DeepEqual(&decoded, lease) || !decoded.Verify(network) {
		t.Fatalf("lease decoded as %+v, error %v", decoded, err)
	}
	for i := range encoded {
		changed, forged := bytes.Clone(encoded), new(record.Lease)
		if changed[i] ^= 2; codec.Decode(changed, forged) == nil && forged.Verify(network) {
			t.Errorf("the lease verifies with byte %d changed", i)
		}
	}
	descending := newLease(1000, record.SerialRange{First: 9, Last: 9}, record.SerialRange{First: 3, Last: 5})
	if codec.Decode(codec.Encode(descending), new(record.Lease)) == nil {
		t.Error("Decode accepted descending serial ranges")
	}
}

func TestFindLeasePrefersExpiryThenSequence(t *testing.T) {
	newUnsigned := func(sequence uint64, expiry int64, last uint64) *record.Lease {
		return &record.Lease{Provider: key.ID(), Sequence: sequence, Expiry: expiry, Serials: []record.SerialRange{{First: 1, Last: last}}}
	}
	leases := []*record.Lease{newUnsigned(3, 10, 2), newUnsigned(1, 20, 1), newUnsigned(2, 10, 3)}
	for serial, expected := range []*record.Lease{nil, leases[1], leases[0], leases[2], nil} {
		if found := record.NewLeaseIndex(leases).Find(record.ClaimID{Provider: key.ID(), Serial: uint64(serial)}); found != expected {
			t.Errorf("serial %d has lease %+v, expected %+v", serial, found, expected)
		}
	}
	if record.FindLease(leases, record.ClaimID{Serial: 1}) != nil {
		t.Error("a lease covers the claim of another provider")
	}
}

func TestValidateKeepsOnlyValidRecords(t *testing.T) {
	serials := record.SerialRange{First: 2, Last: 2}
	for _, schemes := range [][2]record.Scheme{{v1.Scheme{}, v2.Scheme{}}, {v2.Scheme{}, v1.Scheme{}}} {
		validator := record.Validator{Scheme: schemes[0], Network: network, MaxExpiry: time.UnixMilli(1000)}
		newRecord := func(scheme record.Scheme, serial uint64) record.Record {
			lease := &record.Lease{Sequence: 1 + serial, Expiry: 1000, Serials: []record.SerialRange{{First: serial, Last: serial}}}
			lease.Sign(network, key)
			return record.NewRecord(scheme, network, newMultihash(1), record.NewClaim(network, key, serial, newMultihash(1)), lease)
		}
		valid := newRecord(schemes[0], 1)
		if found, err := validator.Validate(record.NewBatch([]record.Record{valid})); err != nil || !reflect.DeepEqual(found, []record.Record{valid}) {
			t.Fatalf("Validate returned %d records and %v for a valid batch", len(found), err)
		}
		for name, testCase := range map[string]struct {
			corrupt     func(*record.Record)
			expectedErr error
		}{
			"forged claim":  {func(r *record.Record) { r.Entry.Claim.Signature[0] ^= 1 }, nil},
			"forged lease":  {func(r *record.Record) { r.Lease.Expiry-- }, nil},
			"no lease":      {func(r *record.Record) { r.Lease = valid.Lease }, nil},
			"late expiry":   {func(r *record.Record) { r.Lease = newLease(1001, serials) }, record.ErrExpiryTooLate},
			"cross-scheme":  {func(r *record.Record) { *r = newRecord(schemes[1], 2) }, record.ErrCrossScheme},
			"other content": {func(r *record.Record) { r.Entry = schemes[0].NewEntry(network, newMultihash(2), r.Entry.Claim) }, nil},
		} {
			invalid := newRecord(schemes[0], 2)
			testCase.corrupt(&invalid)
			found, err := validator.Validate(record.NewBatch([]record.Record{invalid, valid}))
			if err == nil || testCase.expectedErr != nil && !errors.Is(err, testCase.expectedErr) || !reflect.DeepEqual(found, []record.Record{valid}) {
				t.Errorf("v%d, %s: Validate returned %d records and %v", schemes[0].Version(), name, len(found), err)
			}
		}
	}
}

func TestPrefixRangeContainsExactlyItsPositions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for length := range keyspace.BitCount + 1 {
		for _, base := range []keyspace.Position{{}, keyspace.Prefix{}.Last(), keyspace.NewRandomPosition(random, keyspace.Prefix{})} {
			prefix := keyspace.NewPrefix(base, length)
			successor, _ := prefix.Successor()
			for _, position := range []keyspace.Position{prefix.First(), prefix.Last(), successor, prefix.Last().FlipBit(max(length-1, 0))} {
				if record.NewPrefixRange(prefix).Contains(record.NewID(position, record.ClaimID{})) != prefix.Contains(position) {
					t.Fatalf("the range of %s is wrong at %s", prefix, position)
				}
			}
		}
	}
}

func TestCompareRecordsMatchesOrderOfIDs(t *testing.T) {
	records := make([]record.Record, 8)
	for i := range records {
		records[i].Position[31], records[i].Entry.Claim.Provider[0], records[i].Entry.Claim.Serial = byte(i&1), byte(i&2), uint64(255+i>>2)
	}
	for _, a := range records {
		for _, b := range records {
			if idA, idB := a.ID(), b.ID(); record.CompareRecords(a, b) != bytes.Compare(idA[:], idB[:]) {
				t.Fatalf("CompareRecords is wrong for %x and %x", idA, idB)
			}
		}
	}
}

func TestAppendSerialJoinsNeighbours(t *testing.T) {
	var ranges []record.SerialRange
	for _, serial := range []uint64{0, 1, 2, 4} {
		ranges = record.AppendSerial(ranges, serial)
	}
	if !slices.Equal(ranges, []record.SerialRange{{First: 0, Last: 2}, {First: 4, Last: 4}}) {
		t.Fatalf("ranges are %v", ranges)
	}
}

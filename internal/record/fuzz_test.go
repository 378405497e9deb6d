package record_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/codec/codectest"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	v1 "github.com/wayfern/wayfern/internal/scheme/v1"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// newSignedRecord returns the same authentic record in every fuzzing process.
func newSignedRecord(scheme record.Scheme) record.Record {
	key := identity.NewKey([32]byte{1})
	lease, multihash := storetest.NewLease(key.ID(), 1, 9, 1000), storetest.NewItem(key.ID(), 1, 0).Multihash
	lease.Addresses = [][]byte{{4, 127, 0, 0, 1}}
	lease.Sign(identity.NetworkID{}, key)
	return record.NewRecord(scheme, identity.NetworkID{}, multihash, record.NewClaim(identity.NetworkID{}, key, 1, multihash), lease)
}

func FuzzPage(f *testing.F) {
	page := record.NewPage([]record.Record{newSignedRecord(v1.Scheme{})}, true)
	withoutLease := page.Claims[0]
	withoutLease.Serial += 100
	page.Claims = append(page.Claims, withoutLease)
	codectest.FuzzRoundTrip(f, page)
}

// FuzzValidateBatch covers the entry parsers of both schemes. The fuzzer cannot
// sign, so only the seed's claim and lease may pass.
func FuzzValidateBatch(f *testing.F) {
	schemes := []record.Scheme{v1.Scheme{}, v2.Scheme{}}
	for _, scheme := range schemes {
		f.Add(codec.Encode(new(record.NewBatch([]record.Record{newSignedRecord(scheme)}))))
	}
	authentic := newSignedRecord(v1.Scheme{})
	f.Fuzz(func(t *testing.T, data []byte) {
		var batch record.Batch
		if codec.Decode(data, &batch) != nil {
			return
		}
		for _, scheme := range schemes {
			records, _ := record.Validator{Scheme: scheme, MaxExpiry: time.Unix(1<<40, 0)}.Validate(batch)
			for _, r := range records {
				if r.Entry.Claim != authentic.Entry.Claim || !bytes.Equal(codec.Encode(r.Lease), codec.Encode(authentic.Lease)) {
					t.Fatalf("keyspace %d accepted the forged record %+v", scheme.Version(), r)
				}
			}
		}
	})
}

// FuzzOpenGroup checks that no group opens at two positions.
func FuzzOpenGroup(f *testing.F) {
	schemes, first, second := []record.Scheme{v1.Scheme{}, v2.Scheme{}}, keyspace.Position{31: 1}, keyspace.Position{31: 2}
	for _, scheme := range schemes {
		f.Add([]byte(scheme.Seal(identity.NetworkID{}, first, []byte("page"))))
	}
	f.Fuzz(func(t *testing.T, group []byte) {
		for _, scheme := range schemes {
			_, isFirst := scheme.Open(identity.NetworkID{}, first, group)
			if _, isSecond := scheme.Open(identity.NetworkID{}, second, group); isFirst && isSecond {
				t.Fatalf("in keyspace %d, the group opens at two positions", scheme.Version())
			}
		}
	})
}

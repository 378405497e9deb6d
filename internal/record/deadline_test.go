package record_test

import (
	"reflect"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
)

func TestBatchCarriesDeadlinesAndNamesProvidersByLease(t *testing.T) {
	const recordCount, maxEntrySize = 64, 2 + 32 + 16 + 2 + 64 + 7
	var records []record.Record
	for index := range recordCount {
		key, multihash := identity.NewKey([32]byte{byte(index % 2)}), []byte{0, 1, byte(index)}
		lease := &record.Lease{Sequence: 1, Expiry: 1000, Serials: []record.SerialRange{{First: 1 << 60, Last: 1<<60 + recordCount}}}
		lease.Sign(identity.NetworkID{}, key)
		r := record.NewRecord(v2.Scheme{}, identity.NetworkID{}, multihash, record.NewClaim(identity.NetworkID{}, key, 1<<60+uint64(index), multihash), lease)
		r.Deadline = int64(index%3) * 1_900_000_000_000
		records = append(records, r)
	}
	encoded, decoded := codec.Encode(new(record.NewBatch(records))), record.Batch{}
	if err := codec.Decode(encoded, &decoded); err != nil {
		t.Fatal(err)
	}
	validator := record.Validator{Scheme: v2.Scheme{}, MaxExpiry: records[0].Lease.GetExpiryTime(), MaxDeadline: records[2].Deadline}
	if validated, err := validator.Validate(decoded); err != nil || !reflect.DeepEqual(validated, records) {
		t.Errorf("the decoded batch has the records %v and the error %v, expected %v", validated, err, records)
	}
	if maxSize := recordCount*maxEntrySize + 2*codec.GetSize(records[0].Lease) + 8; len(encoded) > maxSize {
		t.Errorf("the batch has %d bytes, expected at most %d", len(encoded), maxSize)
	}
}

package record_test

import (
	"bytes"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func TestPackedLeasesGiveThePagesOfWholeOnes(t *testing.T) {
	var whole, packed []record.Record
	for first, rangeCount := range []uint64{40, 1, 2} {
		lease := &record.Lease{Sequence: uint64(first), Expiry: 10}
		for index := range rangeCount {
			lease.Serials = record.AppendSerial(lease.Serials, uint64(first)+3*index)
		}
		lease.Sign(network, key)
		var decoded record.Lease
		storetest.RequireNoError(t, record.DecodePackedLease(codec.Encode(lease), &decoded))
		for serial := range uint64(130) {
			if id := (record.ClaimID{Provider: key.ID(), Serial: serial}); decoded.Covers(id) != lease.Covers(id) || !decoded.Verify(network) {
				t.Fatalf("the packed lease of %d ranges differs at serial %d, or does not verify", rangeCount, serial)
			}
		}
		entry := record.Entry{Claim: record.Claim{ClaimID: record.ClaimID{Provider: key.ID(), Serial: lease.Serials[rangeCount-1].First}}}
		whole, packed = append(whole, record.Record{Entry: entry, Lease: lease}), append(packed, record.Record{Entry: entry, Lease: &decoded})
		if !bytes.Equal(codec.Encode(record.NewPage(packed, false)), codec.Encode(record.NewPage(whole, false))) {
			t.Errorf("the page of %d packed leases differs", len(packed))
		}
	}
}

package record_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/record"
	v2 "github.com/wayfern/wayfern/internal/scheme/v2"
)

func newSignedBatch(entryCount int) record.Batch {
	batch := record.Batch{Leases: []*record.Lease{newLease(1000, record.SerialRange{Last: uint64(entryCount)})}}
	for index := range entryCount {
		multihash := newMultihash(byte(index))
		batch.Entries = append(batch.Entries, v2.Scheme{}.NewEntry(network, multihash, record.NewClaim(network, key, uint64(index), multihash)))
	}
	return batch
}

func TestSamplesOfAllSeedsCheckEachClaimOnce(t *testing.T) {
	const entryCount, claimCount = 12, 3
	validator := record.Validator{Scheme: v2.Scheme{}, Network: network, MaxExpiry: time.UnixMilli(1000)}
	for invalidIndex := range entryCount {
		batch, defectCount := newSignedBatch(entryCount), 0
		batch.Entries[invalidIndex].Claim.Signature[0]++
		for seed := range uint64(entryCount / claimCount) {
			if _, defect := validator.ValidateSample(batch, claimCount, seed); defect != nil {
				defectCount++
			}
		}
		if records, defect := validator.ValidateWithoutClaims(batch); defectCount != 1 || defect != nil || len(records) != entryCount {
			t.Errorf("with claim %d invalid, %d samples failed, and ValidateWithoutClaims returned %d records and %v", invalidIndex, defectCount, len(records), defect)
		}
	}
}

func TestLeaseIsCheckedUnlessItIsVerified(t *testing.T) {
	batch := newSignedBatch(2)
	batch.Leases[0].Signature[0]++
	for _, isVerified := range []bool{false, true} {
		validator := record.Validator{Scheme: v2.Scheme{}, Network: network, MaxExpiry: time.UnixMilli(1000), IsVerified: func(*record.Lease) bool { return isVerified }}
		if _, defect := validator.ValidateWithoutClaims(batch); (defect == nil) != isVerified {
			t.Errorf("with IsVerified %t, an invalid lease gave the defect %v", isVerified, defect)
		}
		validator.MaxExpiry = time.UnixMilli(999)
		if records, _ := validator.ValidateWithoutClaims(batch); len(records) > 0 {
			t.Errorf("with IsVerified %t, a lease beyond MaxExpiry gave %d records", isVerified, len(records))
		}
	}
}

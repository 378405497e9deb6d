package writepath

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	v1 "github.com/wayfern/wayfern/internal/scheme/v1"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func TestProviderWhoseSampleFailedGetsAllClaimsChecked(t *testing.T) {
	const entryCount = 10
	key, holder := identity.NewKey([32]byte{1}), storetest.NewPeerID(0)
	validator := record.Validator{Scheme: v1.Scheme{}, MaxExpiry: time.UnixMilli(10)}
	lease := storetest.NewLease(key.ID(), 0, entryCount, 10)
	lease.Sign(validator.Network, key)
	// countRefusals makes each claim in turn the invalid one of a request.
	countRefusals := func(getSampler func() *claimSampler) (count int) {
		for invalidIndex := range entryCount {
			batch := record.Batch{Leases: []*record.Lease{lease}}
			for serial := range uint64(entryCount) {
				multihash := binary.BigEndian.AppendUint64([]byte{0, 8}, serial)
				batch.Entries = append(batch.Entries, validator.Scheme.NewEntry(validator.Network, multihash, record.NewClaim(validator.Network, key, serial, multihash)))
			}
			batch.Entries[invalidIndex].Claim.Signature[0]++
			if _, defect := getSampler().validate(validator, holder, key.ID(), batch); defect != nil {
				count++
			}
		}
		return count
	}
	if count := countRefusals(func() *claimSampler { return &claimSampler{} }); count != 1 {
		t.Errorf("new samplers refused %d requests, expected 1", count)
	}
	var sampler claimSampler
	countRefusals(func() *claimSampler { return &sampler })
	if count := countRefusals(func() *claimSampler { return &sampler }); count != entryCount {
		t.Errorf("after a refusal the sampler refused %d requests, expected all %d", count, entryCount)
	}
}

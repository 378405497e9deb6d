package record

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
)

// Validator checks what a holder receives.
type Validator struct {
	Scheme  Scheme
	Network identity.NetworkID
	// MaxExpiry is the latest acceptable expiry of a lease.
	MaxExpiry time.Time
}

// ErrExpiryTooLate marks an authentic lease that ends after MaxExpiry.
var ErrExpiryTooLate = errors.New("lease expires later than the record lifetime allows; check the clocks")

// ValidateLease checks the signature and the expiry limit.
func (v Validator) ValidateLease(lease *Lease) error {
	if !lease.Verify(v.Network) {
		return fmt.Errorf("lease %d of provider %s has an invalid signature", lease.Sequence, lease.Provider)
	}
	if lease.GetExpiryTime().After(v.MaxExpiry) {
		return fmt.Errorf("provider %s: %w", lease.Provider, ErrExpiryTooLate)
	}
	return nil
}

// Validate returns the valid records of batch, and the first defect of the
// rest.
func (v Validator) Validate(batch Batch) (records []Record, defect error) {
	var leases []*Lease
	for _, lease := range batch.Leases {
		if err := v.ValidateLease(lease); err != nil {
			defect = cmp.Or(defect, err)
		} else {
			leases = append(leases, lease)
		}
	}
	index := NewLeaseIndex(leases)
	for _, entry := range batch.Entries {
		position, tag, err := v.Scheme.ParseEntry(v.Network, &entry)
		r := Record{Position: position, Entry: entry, Lease: index.Find(entry.Claim.ClaimID)}
		switch {
		case err != nil:
			defect = cmp.Or(defect, err)
		case r.Lease == nil:
			defect = cmp.Or(defect, fmt.Errorf("claim %d of provider %s has no lease", entry.Claim.Serial, entry.Claim.Provider))
		case !entry.Claim.VerifyTag(v.Network, tag):
			defect = cmp.Or(defect, fmt.Errorf("claim %d of provider %s has an invalid signature", entry.Claim.Serial, entry.Claim.Provider))
		default:
			records = append(records, r)
		}
	}
	return records, defect
}

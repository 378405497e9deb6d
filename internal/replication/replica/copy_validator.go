package replica

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/routing"
)

// copyToleranceCount is the clock tolerances by which a copied lease may exceed its lifetime:
// one for its provider's clock, one for its first holder's, and one for the estimate of the network's time.
const copyToleranceCount = 3

// CopyValidator checks records that another holder has accepted. That holder may have had
// an earlier revision or another clock, so the limit for a provider's own writes is too strict.
type CopyValidator struct {
	record.Validator
	maxExpiry int64
}

// NewCopyValidator returns the checks for records that other holders send now.
func (rp *Replica) NewCopyValidator() CopyValidator {
	chain := rp.Router.Directory.Configuration.GetChain()
	parameters := rp.Router.Network.Parameters
	if latest := chain.GetRevisions().GetLatest(); latest != nil {
		parameters = latest.Retained.Widen(parameters)
	}
	networkTime, _ := rp.Router.GetNetworkTime()
	lifetime := max(parameters.RecordLifetime, chain.GetFile().RecordLifetime)
	maxExpiry := networkTime.Add(lifetime + copyToleranceCount*parameters.ClockTolerance).UnixMilli()
	validator := NewValidator(rp.Router, rp.Scheme)
	maxExpiry = max(maxExpiry, validator.MaxExpiry.UnixMilli())
	validator.MaxExpiry, validator.IsVerified = time.UnixMilli(math.MaxInt64), rp.Records.HasLease
	retention := max(parameters.GetRetention(), rp.Member.GetEarlierRetention())
	validator.MaxDeadline = max(validator.MaxDeadline, networkTime.Add(retention).UnixMilli(), maxExpiry+parameters.GetDeadlineMargin().Milliseconds())
	return CopyValidator{validator, maxExpiry}
}

// RemoveLate removes the records whose leases no holder can have accepted, and describes the first.
func (v CopyValidator) RemoveLate(records []record.Record) (remaining []record.Record, defect error) {
	remaining = slices.DeleteFunc(records, func(r record.Record) bool { return v.noteLate(r.Lease, &defect) })
	return remaining, defect
}

// RemoveLateLeases is RemoveLate for leases alone.
func (v CopyValidator) RemoveLateLeases(leases []*record.Lease) (remaining []*record.Lease, defect error) {
	remaining = slices.DeleteFunc(leases, func(lease *record.Lease) bool { return v.noteLate(lease, &defect) })
	return remaining, defect
}

// IsLate reports whether no holder can have accepted lease.
func (v CopyValidator) IsLate(lease *record.Lease) bool { return lease.Expiry > v.maxExpiry }

// noteLate is IsLate, and describes a late lease in defect, unless that is set.
func (v CopyValidator) noteLate(lease *record.Lease, defect *error) bool {
	isLate := v.IsLate(lease)
	if isLate && *defect == nil {
		*defect = fmt.Errorf("provider %s: %w", lease.Provider, record.ErrExpiryTooLate)
	}
	return isLate
}

// ParseCopies returns the records of batch, without a check of their claims or for late leases. Every
// holder has checked every lease and the form of every entry, so a failure proves the sender faulty.
func (v CopyValidator) ParseCopies(batch *record.Batch) ([]record.Record, error) {
	if err := v.ValidateLeases(batch.Leases); err != nil {
		return nil, err
	}
	leases := record.NewLeaseIndex(batch.Leases)
	return v.ParseRecords(batch, func(index int) *record.Lease { return leases.Find(batch.Entries[index].Claim.ClaimID) })
}

// ValidateCopies returns the records of batch that may be stored, and the first defect of the rest.
func (v CopyValidator) ValidateCopies(batch record.Batch) ([]record.Record, error) {
	records, defect := v.Validate(batch)
	records, lateDefect := v.RemoveLate(records)
	return records, cmp.Or(defect, lateDefect)
}

// NewValidator returns the checks for records of scheme that arrive now.
func NewValidator(router *routing.Router, scheme record.Scheme) record.Validator {
	return record.Validator{Scheme: scheme, Network: router.Network.ID, MaxExpiry: router.GetMaxExpiry(), MaxDeadline: router.GetMaxDeadline()}
}

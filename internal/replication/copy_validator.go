package replication

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/record"
)

// copyToleranceCount is the clock tolerances by which a copied lease may exceed its lifetime:
// one for its provider's clock, one for its first holder's, and one for the estimate of the network's time.
const copyToleranceCount = 3

// copyValidator checks records that another holder has accepted. That holder may have had
// an earlier revision or another clock, so the limit for a provider's own writes is too strict.
type copyValidator struct {
	record.Validator
	maxExpiry int64
}

func (h *Holder) newCopyValidator() copyValidator {
	chain := h.Router.Directory.Configuration.GetChain()
	parameters := h.Router.Network.Parameters
	if latest := chain.GetRevisions().GetLatest(); latest != nil {
		parameters = latest.Retained.Widen(parameters)
	}
	networkTime, _ := h.Router.GetNetworkTime()
	lifetime := max(parameters.RecordLifetime, chain.GetFile().RecordLifetime)
	maxExpiry := networkTime.Add(lifetime + copyToleranceCount*parameters.ClockTolerance).UnixMilli()
	validator := NewValidator(h.Router, h.Scheme)
	maxExpiry = max(maxExpiry, validator.MaxExpiry.UnixMilli())
	validator.MaxExpiry = time.UnixMilli(math.MaxInt64)
	return copyValidator{validator, maxExpiry}
}

// removeLate removes the records whose leases no holder can have accepted, and describes the first.
func (v copyValidator) removeLate(records []record.Record) (remaining []record.Record, defect error) {
	remaining = slices.DeleteFunc(records, func(r record.Record) bool {
		isLate := r.Lease.Expiry > v.maxExpiry
		if isLate && defect == nil {
			defect = fmt.Errorf("provider %s: %w", r.Lease.Provider, record.ErrExpiryTooLate)
		}
		return isLate
	})
	return remaining, defect
}

// validateCopies returns the records of batch that may be stored, and the first defect of the rest.
func (v copyValidator) validateCopies(batch record.Batch) ([]record.Record, error) {
	records, defect := v.Validate(batch)
	records, lateDefect := v.removeLate(records)
	return records, cmp.Or(defect, lateDefect)
}

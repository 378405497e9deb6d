package writepath

import (
	"time"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/wire"
)

// checkUnexpired fails if one of a provider's leases ended by the retention cutoff. No
// reader would get its records, so an acknowledgement would confirm nothing.
func (h *WriteHandler) checkUnexpired(leases []*record.Lease) *wire.Failure {
	cutoff := h.Router.GetRetentionCutoff()
	for _, lease := range leases {
		if lease.Expiry <= cutoff {
			return wire.NewFailure(wire.FailureInvalid, "lease %d expired at %s; check the provider's clock", lease.Sequence, lease.GetExpiryTime().UTC().Format(time.RFC3339))
		}
	}
	return nil
}

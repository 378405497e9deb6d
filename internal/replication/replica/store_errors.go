package replica

import (
	"errors"

	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

func (rp *Replica) NewStoreFailure(err error) *wire.Failure {
	if failure, isFailure := errors.AsType[*wire.Failure](err); isFailure {
		return failure
	}
	if rp.NoteFailedWrite(err); errors.Is(err, store.ErrQuota) {
		return wire.NewFailure(wire.FailureQuota, "%v", err)
	}
	rp.Logger.Error("the record store failed", "keyspace", rp.Version, "error", err)
	return wire.NewFailure(wire.FailureInternal, "the record store of keyspace %d failed", rp.Version)
}

// IsFull reports whether the store has 99% of MaxEntries, or no room for the leases
// of announces. Batches seldom fill the rest.
func (rp *Replica) IsFull() bool {
	limit := rp.Records.GetQuota().MaxEntries
	return limit > 0 && rp.Records.GetCount() >= limit-limit/100 || rp.Records.IsLeaseQuotaFull()
}

// DescribeWriteError returns why the store has refused a write within a repair interval, or "".
func (rp *Replica) DescribeWriteError() string {
	return rp.writeError.Describe(rp.Router, rp.Router.Network.RepairInterval)
}

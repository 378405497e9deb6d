package replica

import (
	"errors"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

// writeFailure is an error of Put that any writer could get.
type writeFailure struct{ error }

func (f writeFailure) Unwrap() error { return f.error }

// PutRecords is Records.Put for a request, whose error goes to NewStoreFailure. It blocks.
func (rp *Replica) PutRecords(writer identity.PeerID, records []record.Record, leases []*record.Lease) error {
	_, err := rp.Records.Put(writer, records, leases)
	return classifyWriteError(err)
}

// WriteAll is Records.WriteAll for requests, whose errors go to NewStoreFailure. It blocks.
func (rp *Replica) WriteAll(writes []*store.Write) {
	rp.Records.WriteAll(writes)
	for _, write := range writes {
		write.Err = classifyWriteError(write.Err)
	}
}

func classifyWriteError(err error) error {
	if _, isWriterQuota := errors.AsType[*store.WriterQuotaError](err); err == nil || isWriterQuota {
		return err
	}
	return writeFailure{err}
}

// MergeFilter is Filter.Merge for a request, whose error goes to NewStoreFailure. It blocks.
func (rp *Replica) MergeFilter(entries []keyfilter.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	return classifyWriteError(rp.Records.GetFilter().Merge(entries))
}

// NewStoreFailure returns the reply for an error of the store. A failed read, or the quota of one
// writer, shows no lack of space, so it neither counts as a write error nor starts a handoff.
func (rp *Replica) NewStoreFailure(err error) *wire.Failure {
	if failure, isFailure := errors.AsType[*wire.Failure](err); isFailure {
		return failure
	}
	if _, isWrite := errors.AsType[writeFailure](err); isWrite {
		rp.NoteFailedWrite(err)
	}
	if errors.Is(err, store.ErrQuota) {
		return wire.NewFailure(wire.FailureQuota, "%v", err)
	}
	rp.Logger.Error("the record store failed", "keyspace", rp.Version, "error", err)
	return wire.NewFailure(wire.FailureInternal, "the record store of keyspace %d failed", rp.Version)
}

// IsFull reports whether the store has 99% of MaxEntries, or no room for the leases
// of announces. Batches seldom fill the rest.
func (rp *Replica) IsFull() bool { return rp.Records.GetQuotaRatio() >= 0.99 }

// DescribeWriteError returns why the store has refused a write within a repair interval, or "".
func (rp *Replica) DescribeWriteError() string {
	return rp.writeError.Describe(rp.Router, rp.Router.Network.RepairInterval)
}

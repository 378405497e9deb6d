package wayfern

import (
	"context"
	"iter"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/announce"
)

// ProvideResult is the end of announcing one CID.
type ProvideResult struct {
	CID cid.Cid
	// IsStored means that the network confirmed the record, which then stays
	// findable until ExpiresAt. An unconfirmed record is still served and retried.
	IsStored bool
	// V1HolderCount and V2HolderCount are the servers of the old and the new
	// keyspace that had made the record durable when Provide returned.
	V1HolderCount, V2HolderCount int
	// ExpiresAt is when the record lapses if the peer does not renew it.
	ExpiresAt time.Time
}

// Provide announces that this peer has the content, and renews the records until
// Withdraw or Close. It returns a result for each id, in order. One call with
// many ids costs far less than many calls. If an id is invalid, none is announced.
//
// With an error, Provide returns the results of the leading ids that finished.
// Others may have been accepted too, and then stay provided.
func (p *Peer) Provide(ctx context.Context, ids ...cid.Cid) ([]ProvideResult, error) {
	announced, err := p.node.Provide(ctx, getMultihashes(ids), 0)
	results := make([]ProvideResult, len(announced))
	for i, result := range announced {
		results[i] = ProvideResult{
			CID: ids[i], IsStored: result.IsStored, V1HolderCount: result.HolderCounts[1], V2HolderCount: result.HolderCounts[2], ExpiresAt: result.Expiry,
		}
	}
	return results, err
}

// ProvideProgress is the state of a ProvideStream or a Renew.
type ProvideProgress struct {
	// AcceptedCount is the distinct ids that are saved, and will be announced even
	// after a restart. DuplicateCount is the repetitions that were skipped.
	AcceptedCount, DuplicateCount int
	// ProcessedCount is the accepted ids that have been sent.
	ProcessedCount int
	// StoredCount and UnconfirmedCount add up to AcceptedCount at the end.
	StoredCount, UnconfirmedCount int
}

func newProvideProgress(p announce.Progress) ProvideProgress {
	return ProvideProgress{p.AcceptedCount, p.DuplicateCount, p.ProcessedCount, p.StoredCount, p.UnconfirmedCount}
}

// ProvideStream is Provide for any number of ids, in bounded memory. It saves them
// and sweeps them by key prefix when ids ends or pauses. onProgress, which may be
// nil, runs on another goroutine.
//
// An error from ids, or an invalid id, ends the input. The earlier ids are
// announced, and then the error is returned. Accepted ids stay provided after any error.
func (p *Peer) ProvideStream(ctx context.Context, ids iter.Seq2[cid.Cid, error], onProgress func(ProvideProgress)) (ProvideProgress, error) {
	progress, err := p.node.ProvideStream(ctx, streamMultihashes(ids), 0, adaptProgress(onProgress))
	return newProvideProgress(progress), err
}

// ReplaceProvided makes the peer provide exactly ids. It is ProvideStream, after
// which it withdraws every other id and returns their number. It withdraws nothing
// after an error, and treats an empty sequence as one. It keeps the ids of every [Group], and the record of the
// peer's own id, which has its addresses. Concurrent calls for the same set run one after the other.
func (p *Peer) ReplaceProvided(ctx context.Context, ids iter.Seq2[cid.Cid, error], onProgress func(ProvideProgress)) (ProvideProgress, int, error) {
	progress, withdrawnCount, err := p.node.ReplaceProvided(ctx, streamMultihashes(ids), 0, adaptProgress(onProgress), nil)
	return newProvideProgress(progress), withdrawnCount, err
}

// ListProvided yields the ids that the peer provides, in no meaningful order. The
// peer keeps only multihashes, so each is a CIDv1 with the raw codec. An error ends the sequence.
func (p *Peer) ListProvided(ctx context.Context) iter.Seq2[cid.Cid, error] {
	return flattenParts(p.node.ListProvided(ctx), newRawCID)
}

func streamMultihashes(ids iter.Seq2[cid.Cid, error]) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		ids(func(id cid.Cid, err error) bool { return yield(id.Hash(), err) })
	}
}

func adaptProgress(onProgress func(ProvideProgress)) func(announce.Progress) {
	return func(progress announce.Progress) {
		if onProgress != nil {
			onProgress(newProvideProgress(progress))
		}
	}
}

// Renew announces everything that the peer provides again, now. A running peer
// renews its records without it, spread over the re-announce interval.
func (p *Peer) Renew(ctx context.Context) (ProvideProgress, error) {
	progress, err := p.node.Renew(ctx)
	return newProvideProgress(progress), err
}

// Withdraw stops providing ids, and returns how many of them were provided. Lookups
// stop returning their records within a minute, once the peer reaches their holders.
// With a DataDirectory, it retries across restarts until then. After an error, any of ids
// may be withdrawn, also from a running Provide, and the call can be repeated.
func (p *Peer) Withdraw(ctx context.Context, ids ...cid.Cid) (int, error) {
	return p.node.Withdraw(ctx, getMultihashes(ids))
}

// WithdrawAtExpiry is Withdraw that only stops renewing the records. They stay findable
// until they expire, so another provider has time to take over.
func (p *Peer) WithdrawAtExpiry(ctx context.Context, ids ...cid.Cid) (int, error) {
	return p.node.WithdrawAtExpiry(ctx, getMultihashes(ids))
}

// GetAddressWithdrawalCount returns a number that changes whenever a withdrawal gets the
// peer's own id. Package libp2prouting then announces that record again.
func (p *Peer) GetAddressWithdrawalCount() uint64 { return p.node.GetAddressWithdrawalCount() }

func getMultihashes(ids []cid.Cid) [][]byte {
	multihashes := make([][]byte, len(ids))
	for i, id := range ids {
		multihashes[i] = id.Hash()
	}
	return multihashes
}

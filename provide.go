package wayfern

import (
	"context"
	"time"

	"github.com/ipfs/go-cid"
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

// Withdraw stops renewing the records of ids, and returns how many of them were
// provided. The records stay findable until they expire.
func (p *Peer) Withdraw(ctx context.Context, ids ...cid.Cid) (int, error) {
	return p.node.Withdraw(ctx, getMultihashes(ids))
}

func getMultihashes(ids []cid.Cid) [][]byte {
	multihashes := make([][]byte, len(ids))
	for i, id := range ids {
		multihashes[i] = id.Hash()
	}
	return multihashes
}

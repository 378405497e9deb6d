package kubo

import (
	"context"
	"hash/maphash"
	"net/url"
	"slices"
	"time"

	"github.com/ipfs/go-cid"
)

// withdrawalChunkSize bounds the calls between Kubo's statement that it lacks a block and that block's withdrawal.
const withdrawalChunkSize = 256

// withdrawMissing withdraws the ids of snapshot that Kubo has not listed, and whose blocks it lacks.
func (c *Connector) withdrawMissing(ctx context.Context, snapshot *catalogSnapshot) (withdrawnCount int, err error) {
	isWithdrawn := make([]bool, len(snapshot.hashes))
	for part, err := range c.peer.ListProvided(ctx) {
		if err != nil {
			return withdrawnCount, err
		}
		unlisted := slices.DeleteFunc(part, func(multihash []byte) bool {
			index, exists := snapshot.findIndex(multihash)
			return !exists || snapshot.isListed[index] || isInline(multihash)
		})
		for chunk := range slices.Chunk(unlisted, withdrawalChunkSize) {
			missing, err := c.selectMissing(ctx, chunk)
			if err != nil {
				return withdrawnCount, err
			}
			if len(missing) == 0 {
				continue
			}
			count, err := c.calls.WithdrawProvided(ctx, missing)
			if withdrawnCount += count; err != nil {
				return withdrawnCount, err
			}
			for _, multihash := range missing {
				index, _ := snapshot.findIndex(multihash)
				isWithdrawn[index] = true
			}
		}
	}
	if withdrawnCount == 0 {
		return 0, nil
	}
	return withdrawnCount, c.provideReturned(ctx, func(multihash []byte) bool {
		index, exists := snapshot.findIndex(multihash)
		return exists && isWithdrawn[index]
	})
}

// selectMissing asks Kubo for each id, because Kubo also ends a listing without an error when its datastore
// fails. The calls follow deletions, not the repository's size, so they do not lengthen the pause.
func (c *Connector) selectMissing(ctx context.Context, multihashes [][]byte) (missing [][]byte, err error) {
	defer func(waitDuration time.Duration) { c.rpc.waitDuration = waitDuration }(c.rpc.waitDuration)
	for _, multihash := range multihashes {
		_, err := c.rpc.fetchValue(ctx, "block/stat", url.Values{"arg": {cid.NewCidV1(cid.Raw, multihash).String()}})
		if isBlockMissing(err) {
			missing, c.missingHashes = append(missing, multihash), append(c.missingHashes, maphash.Bytes(c.seed, multihash))
		} else if err != nil && !isReported(err) {
			return nil, err
		} // after another error, such as for a hash function that Kubo rejects, the id stays
	}
	return missing, nil
}

// skipMissingBlocks returns handle without the blocks that Kubo lacked in the last pass, and still lacks.
// Its pins also list a block that is lost on disk, which passes would announce and withdraw in turn.
func (c *Connector) skipMissingBlocks(ctx context.Context, handle func([]byte) error) func([]byte) error {
	previous := c.missingHashes
	c.missingHashes = nil
	slices.Sort(previous)
	return func(multihash []byte) error {
		if _, wasMissing := slices.BinarySearch(previous, maphash.Bytes(c.seed, multihash)); wasMissing {
			if missing, err := c.selectMissing(ctx, [][]byte{multihash}); err != nil || len(missing) > 0 {
				return err
			}
		}
		return handle(multihash)
	}
}

// provideReturned announces the withdrawn blocks and topics that Kubo has again. Its provide call for one
// that was added just before the withdrawal has changed nothing, and is not repeated.
func (c *Connector) provideReturned(ctx context.Context, isWithdrawn func(multihash []byte) bool) error {
	var listErr error
	_, err := c.peer.ProvideStream(ctx, func(yield func([]byte, error) bool) {
		listErr = runListings(ctx, func(multihash []byte) error {
			if isWithdrawn(multihash) && !yield(multihash, nil) {
				return context.Canceled
			}
			return nil
		}, c.rpc.newListing("refs/local", nil), c.rpc.listTopics)
	}, 0, nil)
	if err != nil {
		return err // listErr may still be written
	}
	return listErr
}

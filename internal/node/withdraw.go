package node

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/store"
)

const (
	// withdrawalFlushTimeout bounds the wait of Close for withdrawals that are being sent.
	withdrawalFlushTimeout = 3 * time.Second
	withdrawalPollInterval = 5 * time.Millisecond
)

// withdrawalMode is announce.Provider.WithdrawWith or WithdrawAtExpiryWith.
type withdrawalMode func(p *announce.Provider, editor store.Editor, multihashes [][]byte, done func(int, error)) (abandon func())

// Withdraw removes any number of multihashes from the catalog, and from what running calls have
// received for it. It returns how many were in either. The peer then has their holders hide the records.
func (n *Node) Withdraw(ctx context.Context, multihashes [][]byte) (withdrawnCount int, err error) {
	return n.getAllGroups().Withdraw(ctx, multihashes)
}

// WithdrawAtExpiry is Withdraw that leaves the records findable until their last signed expiry.
func (n *Node) WithdrawAtExpiry(ctx context.Context, multihashes [][]byte) (withdrawnCount int, err error) {
	return n.getAllGroups().WithdrawAtExpiry(ctx, multihashes)
}

func (n *Node) withdraw(ctx context.Context, group Group, mode withdrawalMode, multihashes [][]byte) (withdrawnCount int, err error) {
	if err := cmp.Or(validateMultihashes(multihashes), ctx.Err()); err != nil {
		return 0, err
	}
	if self := n.endpoint.ID.Multihash(); slices.ContainsFunc(multihashes, func(multihash []byte) bool { return bytes.Equal(multihash, self) }) {
		defer n.addressWithdrawalCount.Add(1)
	}
	discarded, others := n.inputs.discard(group, multihashes)
	if _, err := n.withdrawFromCatalog(ctx, group, mode, discarded); err != nil {
		return 0, err
	}
	keptCount, err := n.countKeptByOtherGroups(ctx, group, discarded)
	if err != nil {
		return 0, err
	}
	withdrawnCount, err = n.withdrawFromCatalog(ctx, group, mode, others)
	return withdrawnCount + len(discarded) - keptCount, err
}

// countKeptByOtherGroups returns how many of the distinct multihashes another group than group has, in the catalog or in a buffer.
func (n *Node) countKeptByOtherGroups(ctx context.Context, group Group, multihashes [][]byte) (keptCount int, err error) {
	if group.isAll || len(multihashes) == 0 {
		return 0, nil
	}
	// An id leaves its buffer only after the catalog has it, so the buffers are read first.
	isBuffered := n.inputs.findInOtherGroups(group, multihashes)
	var groupNames [][]string
	err = n.readCatalog(ctx, func() (err error) {
		groupNames, err = n.catalog.GetGroupNames(multihashes)
		return err
	})
	for index, names := range groupNames {
		if isBuffered[string(multihashes[index])] || slices.ContainsFunc(names, func(name string) bool { return name != group.name }) {
			keptCount++
		}
	}
	return keptCount, err
}

func (n *Node) withdrawFromCatalog(ctx context.Context, group Group, mode withdrawalMode, multihashes [][]byte) (withdrawnCount int, err error) {
	for chunk := range slices.Chunk(multihashes, announce.MaxCallSize) {
		count, err := await(ctx, &n.process, func(done func(int, error)) func() {
			return mode(n.peer.GetProvider(), group.getEditor(), chunk, done)
		})
		if err != nil {
			return withdrawnCount, err
		}
		withdrawnCount += count
	}
	return withdrawnCount, nil
}

// GetAddressWithdrawalCount returns how many withdrawals had the peer's own id.
// A caller that has announced that record must do so again once the count changes.
func (n *Node) GetAddressWithdrawalCount() uint64 { return n.addressWithdrawalCount.Load() }

// flushWithdrawals lets a peer that stops right after a withdrawal send it. One that
// takes longer is resumed at the next start.
func (n *Node) flushWithdrawals() {
	ctx, cancel := context.WithTimeout(context.Background(), withdrawalFlushTimeout)
	defer cancel()
	for {
		isSending, err := evaluate(ctx, &n.process, func() (bool, error) { return n.peer.GetProvider().IsSendingWithdrawals(), nil })
		if err != nil || !isSending {
			return
		}
		time.Sleep(withdrawalPollInterval)
	}
}

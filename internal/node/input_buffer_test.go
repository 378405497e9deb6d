package node_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

func TestWithdrawalFollowsTheIDsThatAStreamHasReceived(t *testing.T) {
	t.Parallel()
	provider, ids := startNode(t, newConfig(t, nodetest.NewSilentConfig(t), config.RoleClient)), newMultihashes("streamed", 3)
	_, err := provider.ProvideStream(t.Context(), func(yield func([]byte, error) bool) {
		yieldAll(ids, func() {})(yield)
		if count, err := provider.Withdraw(t.Context(), ids[1:]); count != 2 || err != nil {
			t.Errorf("Withdraw returned %d and %v, expected 2", count, err)
		}
		yield(ids[2], nil)
	}, time.Millisecond, nil)
	storetest.RequireNoError(t, err)
	if !isProvidedList(t, provider, [][]byte{ids[0], ids[2]}) {
		t.Errorf("the catalog has %d ids, expected the kept one and the one that was streamed again", len(listSorted(t, provider)))
	}
}

// No server answers, so the first chunk of the call lasts until its timeout.
func TestWithdrawalAndReplacementFollowTheIDsThatWaitForAnAnnounce(t *testing.T) {
	t.Parallel()
	const timeout = 3 * time.Second
	provider, ids := startNode(t, newConfig(t, nodetest.NewSilentConfig(t), config.RoleClient)), newMultihashes("id", 3)
	var calls sync.WaitGroup
	calls.Go(func() {
		multihashes := append(slices.Repeat(ids[:1], announce.MaxCallSize), ids[1], ids[2])
		if results, err := provider.Provide(t.Context(), multihashes, timeout); len(results) != len(multihashes) || err != nil {
			t.Errorf("Provide returned %d results and %v, expected %d", len(results), err, len(multihashes))
		}
	})
	for len(listSorted(t, provider)) == 0 {
		time.Sleep(10 * time.Millisecond)
	}
	if count, err := provider.Withdraw(t.Context(), ids[1:2]); count != 1 || err != nil {
		t.Errorf("Withdraw returned %d and %v, expected 1", count, err)
	}
	_, _, err := provider.ReplaceProvided(t.Context(), yieldAll(ids[:1], func() {}), time.Millisecond, nil, nil)
	storetest.RequireNoError(t, err)
	if calls.Wait(); !isProvidedList(t, provider, ids[:1]) {
		t.Errorf("the catalog has %d ids, expected 1", len(listSorted(t, provider)))
	}
}

func TestWithdrawalDoesNotCountAQueuedIDThatAnotherGroupKeeps(t *testing.T) {
	t.Parallel()
	provider, ids := startNode(t, newConfig(t, nodetest.NewSilentConfig(t), config.RoleClient)), newMultihashes("id", 3)
	group, err := provider.GetGroup("group")
	storetest.RequireNoError(t, err)
	_, err = provider.ProvideStream(t.Context(), yieldAll(ids[:1], func() {}), time.Millisecond, nil)
	storetest.RequireNoError(t, err)
	// The catalog has ids[0] without a group, and another stream has received ids[1].
	_, err = provider.ProvideStream(t.Context(), yieldAll(ids[1:2], func() {
		_, err := group.ProvideStream(t.Context(), yieldAll(ids, func() {
			if count, err := group.Withdraw(t.Context(), ids); count != 1 || err != nil {
				t.Errorf("Withdraw returned %d and %v, expected 1", count, err)
			}
		}), time.Millisecond, nil)
		storetest.RequireNoError(t, err)
	}), time.Millisecond, nil)
	storetest.RequireNoError(t, err)
	if !isProvidedList(t, provider, ids[:2]) {
		t.Errorf("the catalog has %d ids, expected 2", len(listSorted(t, provider)))
	}
}

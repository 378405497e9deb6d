package node_test

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// provideInGroup does not wait for a confirmation.
func provideInGroup(t *testing.T, provider *node.Node, name string, multihashes [][]byte) node.Group {
	t.Helper()
	group, err := provider.GetGroup(name)
	storetest.RequireNoError(t, err)
	_, err = group.ProvideStream(t.Context(), yieldAll(multihashes, func() {}), time.Millisecond, nil)
	storetest.RequireNoError(t, err)
	return group
}

// startProvider returns a client without a network that provides count ids outside any group.
func startProvider(t *testing.T, count int) (provider *node.Node, provided [][]byte) {
	t.Helper()
	provider, provided = startNode(t, newConfig(t, nodetest.NewSilentConfig(t), config.RoleClient)), newMultihashes("provided", count)
	_, err := provider.Provide(t.Context(), provided, time.Millisecond)
	storetest.RequireNoError(t, err)
	return provider, provided
}

func TestListThatMayBeCutIsComparedWithTheSetThatItReplaces(t *testing.T) {
	t.Parallel()
	provider, provided := startProvider(t, 40)
	album, options := newMultihashes("album", 40), &node.ReplaceOptions{MayBeCut: true}
	group := provideInGroup(t, provider, "album", album)
	if _, count, err := provider.ReplaceProvided(t.Context(), yieldAll(provided, func() {}), time.Millisecond, nil, options); count != 0 || err != nil {
		t.Fatalf("a list of all ids outside the group withdrew %d with error %v, expected none", count, err)
	}
	added := newMultihashes("added", 1000)
	_, _, ungroupedErr := provider.ReplaceProvided(t.Context(), yieldAll(added, func() {}), time.Millisecond, nil, options)
	_, _, groupErr := group.ReplaceProvided(t.Context(), yieldAll(added, func() {}), time.Millisecond, nil, options)
	for _, err := range []error{ungroupedErr, groupErr} {
		if short, isShort := errors.AsType[*node.ShortListError](err); !isShort || *short != (node.ShortListError{UnlistedCount: 40, ProvidedCount: 40}) {
			t.Errorf("a list of only new ids ended with %v, expected it to lack 40 of 40", err)
		}
	}
	if !isProvidedList(t, provider, slices.Concat(provided, album, added)) {
		t.Errorf("%d ids are provided, expected all 1080", len(listSorted(t, provider)))
	}
}

func TestListThatIsCutBeforeItsLastLineWithdrawsNothing(t *testing.T) {
	t.Parallel()
	provider, provided := startProvider(t, 40)
	_, count, _ := provider.ReplaceProvided(t.Context(), yieldAll(provided[:39], func() {}), time.Millisecond, nil, &node.ReplaceOptions{MayBeCut: true})
	knownbug.ExpectFailure(t, 290, func(t testing.TB) {
		if count > 0 {
			t.Errorf("%d ids were withdrawn, expected none", count)
		}
	})
}

// The stream's ids wait for more input, so they are not in the catalog yet.
func TestGroupWithdrawalAndReplacementFollowTheIDsThatAStreamHasReceived(t *testing.T) {
	t.Parallel()
	for _, isReplacement := range []bool{false, true} {
		provider, expected := startProvider(t, 1)
		group := provideInGroup(t, provider, "album", newMultihashes("saved", 1))
		released, streaming := make(chan struct{}), newMultihashes("streamed", 3)
		var stream sync.WaitGroup
		received := make(chan struct{})
		stream.Go(func() {
			// No server answers, so the announce of the first id lasts until its timeout, and the others wait.
			_, err := group.ProvideStream(t.Context(), func(yield func([]byte, error) bool) {
				yield(streaming[0], nil)
				<-released
				yieldAll(streaming[1:], func() { close(received) })(yield)
			}, 3*time.Second, nil)
			if err != nil {
				t.Error(err)
			}
		})
		for len(listSorted(t, provider)) < 3 {
			time.Sleep(10 * time.Millisecond)
		}
		close(released)
		<-received
		var count int
		var err error
		if isReplacement {
			_, count, err = group.ReplaceProvided(t.Context(), yieldAll(expected, func() {}), time.Millisecond, nil, nil)
		} else {
			count, err = group.WithdrawAll(t.Context(), group.Withdraw)
		}
		if stream.Wait(); count != 4 || err != nil || !isProvidedList(t, provider, expected) {
			t.Errorf("with isReplacement=%t, %d ids were withdrawn with error %v and %d are provided, expected 4 and 1", isReplacement, count, err, len(listSorted(t, provider)))
		}
	}
}

func TestStalledReplacementBlocksNoOtherGroup(t *testing.T) {
	t.Parallel()
	provider, provided := startProvider(t, 1)
	group := provideInGroup(t, provider, "album", provided)
	_, _, err := provider.ReplaceProvided(t.Context(), yieldAll(provided, func() {
		ended := make(chan error, 1)
		go func() {
			_, _, err := group.ReplaceProvided(t.Context(), yieldAll(provided, func() {}), time.Millisecond, nil, nil)
			ended <- err
		}()
		select {
		case err := <-ended:
			storetest.RequireNoError(t, err)
		case <-time.After(nodetest.ReadyTimeout):
			t.Error("the replacement of a group waits for an open list of another set")
		}
	}), time.Millisecond, nil, nil)
	storetest.RequireNoError(t, err)
}

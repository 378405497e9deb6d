package node_test

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// yieldAll yields multihashes, and then runs atEnd.
func yieldAll(multihashes [][]byte, atEnd func()) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for _, multihash := range multihashes {
			if !yield(multihash, nil) {
				return
			}
		}
		atEnd()
	}
}

func listSorted(t *testing.T, provider *node.Node) (multihashes [][]byte) {
	t.Helper()
	for part, err := range provider.ListProvided(t.Context()) {
		storetest.RequireNoError(t, err)
		multihashes = append(multihashes, part...)
	}
	slices.SortFunc(multihashes, bytes.Compare)
	return multihashes
}

func isProvidedList(t *testing.T, provider *node.Node, expected [][]byte) bool {
	t.Helper()
	return slices.EqualFunc(listSorted(t, provider), slices.SortedFunc(slices.Values(expected), bytes.Compare), bytes.Equal)
}

func TestOverlappingReplacementsLeaveOneOfTheirLists(t *testing.T) {
	t.Parallel()
	provider := startNode(t, newConfig(t, nodetest.NewSilentConfig(t), config.RoleClient))
	lists := [][][]byte{newMultihashes("first", 5), newMultihashes("second", 5)}
	var calls sync.WaitGroup
	for _, list := range lists {
		calls.Go(func() {
			// Without exclusion, both lists are in the catalog before either call withdraws.
			if _, _, err := provider.ReplaceProvided(t.Context(), yieldAll(list, func() { time.Sleep(time.Second) }), time.Millisecond, nil, nil); err != nil {
				t.Error(err)
			}
		})
	}
	if calls.Wait(); !isProvidedList(t, provider, lists[0]) && !isProvidedList(t, provider, lists[1]) {
		t.Errorf("the catalog has %d ids, expected one of the lists", len(listSorted(t, provider)))
	}
}

// No server answers, so 64 calls occupy the announce queue until their timeout, and one waits.
func TestReplacementOverridesAQueuedCall(t *testing.T) {
	t.Parallel()
	provider, kept := startNode(t, newConfig(t, nodetest.NewSilentConfig(t), config.RoleClient)), newMultihashes("kept", 1)
	var waits []func() ([]announce.Result, error)
	for _, multihash := range newMultihashes("earlier", 65) {
		wait, err := provider.StartProvide(t.Context(), [][]byte{multihash})
		storetest.RequireNoError(t, err)
		waits = append(waits, wait)
	}
	_, withdrawnCount, err := provider.ReplaceProvided(t.Context(), yieldAll(kept, func() {}), time.Millisecond, nil, nil)
	storetest.RequireNoError(t, err)
	for _, wait := range waits {
		_, err := wait()
		storetest.RequireNoError(t, err)
	}
	if withdrawnCount != 65 || !isProvidedList(t, provider, kept) {
		t.Errorf("%d ids were withdrawn and %d are provided, expected 65 and 1", withdrawnCount, len(listSorted(t, provider)))
	}
}

func TestReplacementKeepsTheAddressRecord(t *testing.T) {
	t.Parallel()
	provider, kept := startNode(t, newConfig(t, nodetest.NewSilentConfig(t), config.RoleClient)), newMultihashes("kept", 1)
	self := provider.Endpoint().ID.Multihash()
	_, err := provider.Provide(t.Context(), append(newMultihashes("other", 1), self), time.Millisecond)
	storetest.RequireNoError(t, err)
	_, _, err = provider.ReplaceProvided(t.Context(), yieldAll(kept, func() {}), time.Millisecond, nil, nil)
	if storetest.RequireNoError(t, err); !isProvidedList(t, provider, append(kept, self)) {
		t.Errorf("%d ids are provided, expected the list and the peer's own id", len(listSorted(t, provider)))
	}
}

func TestCanceledStreamCountsItsAcceptedIDs(t *testing.T) {
	t.Parallel()
	provider := startNode(t, newConfig(t, nodetest.NewSilentConfig(t), config.RoleClient))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	progress, err := provider.ProvideStream(ctx, yieldAll(newMultihashes("content", 2000), func() { <-ctx.Done() }), time.Minute, func(announce.Progress) { cancel() })
	if count := len(listSorted(t, provider)); !errors.Is(err, context.Canceled) || count == 0 || progress.AcceptedCount != count || progress.UnconfirmedCount != count {
		t.Errorf("ProvideStream returned %+v and error %v, expected %d accepted and unconfirmed ids", progress, err, count)
	}
}

// The queue fills while the first chunk of a call runs.
func TestFullQueueRefusesNoCallThatHasBegun(t *testing.T) {
	t.Parallel()
	provider := startNode(t, newConfig(t, nodetest.NewSilentConfig(t), config.RoleClient))
	newChunks := func(prefix string, count int) [][]byte {
		return slices.Repeat(newMultihashes(prefix, 1), count*announce.MaxCallSize)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	errs := make(chan error, 1)
	go func() {
		_, err := provider.Provide(ctx, newChunks("call", 2), 3*time.Second)
		errs <- err
	}()
	waitUntil(t, "the first chunk is saved", func() bool { return len(listSorted(t, provider)) == 1 })
	for _, multihash := range newMultihashes("running", 64) {
		_, err := provider.StartProvide(ctx, [][]byte{multihash})
		storetest.RequireNoError(t, err)
	}
	_, err := provider.StartProvide(ctx, newChunks("waiting", announce.MaxWaitingIDCount/announce.MaxCallSize-1))
	storetest.RequireNoError(t, err)
	_, err = provider.StartProvide(ctx, newChunks("waiting", 1)[1:])
	storetest.RequireNoError(t, err)
	time.AfterFunc(6*time.Second, cancel)
	if err := <-errs; errors.Is(err, announce.ErrQueueFull) {
		t.Errorf("Provide returned %v after it had saved its first chunk", err)
	}
}

// slowCatalog closes hasStarted at its first Add, which then takes a while.
type slowCatalog struct {
	store.Catalog
	hasStarted chan struct{}
}

func (c slowCatalog) Add(multihashes [][]byte, firstSerial uint64, state []byte) ([]uint64, error) {
	close(c.hasStarted)
	time.Sleep(200 * time.Millisecond)
	return c.Catalog.Add(multihashes, firstSerial, state)
}

func TestStreamCountsTheWriteDuringWhichItsPeerStops(t *testing.T) {
	t.Parallel()
	c, hasStarted := newConfig(t, nodetest.NewSilentConfig(t), config.RoleClient), make(chan struct{})
	c.Hooks.WrapStores = func(stores *peer.Config) { stores.Catalog = slowCatalog{stores.Catalog, hasStarted} }
	provider := startNode(t, c)
	progress, err := provider.ProvideStream(t.Context(), yieldAll(newMultihashes("content", 10), func() {
		<-hasStarted
		closeNode(t, provider)
	}), time.Minute, nil)
	if !errors.Is(err, node.ErrClosed) || progress.AcceptedCount != 10 {
		t.Errorf("ProvideStream returned %+v and error %v, expected 10 accepted ids and ErrClosed", progress, err)
	}
}

// The race detector checks the event loop's part of a listing that has returned.
func TestListingThatIsCanceledSharesNoVariableWithTheEventLoop(t *testing.T) {
	t.Parallel()
	provider := startNode(t, newConfig(t, nodetest.NewSilentConfig(t), config.RoleClient))
	for range 2000 {
		ctx, cancel := context.WithCancel(t.Context())
		go cancel()
		for _, err := range provider.ListProvided(ctx) {
			if err != nil && !errors.Is(err, context.Canceled) {
				t.Fatalf("ListProvided yielded %v, expected no error or context.Canceled", err)
			}
		}
	}
}

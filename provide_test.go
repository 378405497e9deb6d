package wayfern_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern"
	"github.com/wayfern/wayfern/internal/node/nodetest"
)

func TestProvideStreamAnnouncesAtEachPauseAndReturnsTheInputError(t *testing.T) {
	t.Parallel()
	peer := startPeer(t, wayfern.Config{NetworkFile: nodetest.StartForTest(t).File})
	inputErr, firstStored := errors.New("the list is truncated"), make(chan struct{})
	signalFirstStored := sync.OnceFunc(func() { close(firstStored) })
	progress, err := peer.ProvideStream(t.Context(), func(yield func(cid.Cid, error) bool) {
		yield(nodetest.NewCID("0"), nil)
		<-firstStored
		for index := range 50 {
			yield(nodetest.NewCID(fmt.Sprint(index)), nil)
		}
		yield(cid.Undef, inputErr)
	}, func(progress wayfern.ProvideProgress) {
		if progress.ProcessedCount > 0 {
			signalFirstStored()
		}
	})
	expected := wayfern.ProvideProgress{AcceptedCount: 50, DuplicateCount: 1, ProcessedCount: 50, StoredCount: 50}
	if progress != expected || !errors.Is(err, inputErr) {
		t.Fatalf("ProvideStream = %+v, %v; expected %+v and the input's error", progress, err, expected)
	}
	expected.DuplicateCount = 0
	if progress, err := peer.Renew(t.Context()); progress != expected || err != nil {
		t.Fatalf("Renew = %+v, %v; expected %+v", progress, err, expected)
	}
}

func TestProvideStreamEndsWithItsContext(t *testing.T) {
	t.Parallel()
	peer := startPeer(t, wayfern.Config{NetworkFile: writeSilentNetwork(t)})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := peer.ProvideStream(ctx, func(yield func(cid.Cid, error) bool) {
		for index := 0; yield(nodetest.NewCID(fmt.Sprint(index)), nil); {
			index++
		}
	}, func(wayfern.ProvideProgress) { cancel() })
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("ProvideStream of an endless input returned %v, expected context.Canceled", err)
	}
}

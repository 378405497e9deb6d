package node_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/node/nodetest"
)

func TestCancelledCallsLeaveNoGoroutines(t *testing.T) {
	c := newConfig(t, nodetest.NewSilentConfig(t), config.RoleClient)
	c.DataDirectory, c.MaxReaderCount = "", 1 // a burst of lookups may add a loop, which lasts as long as the node
	n := startNode(t, c)
	runCancelledCalls := func(count int) {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		var group sync.WaitGroup
		for _, multihash := range newMultihashes("cancelled", count) {
			group.Go(func() {
				if _, err := n.Find(ctx, multihash, lookup.Options{Timeout: time.Hour, OnProvider: func(lookup.Provider) {}}); !errors.Is(err, context.DeadlineExceeded) {
					t.Errorf("Find = %v, expected the error of its context", err)
				}
			})
			group.Go(func() {
				if _, err := n.Provide(ctx, [][]byte{multihash}, time.Hour); !errors.Is(err, context.DeadlineExceeded) {
					t.Errorf("Provide = %v, expected the error of its context", err)
				}
			})
		}
		group.Wait()
	}
	runCancelledCalls(1) // starts the goroutines that last as long as the node
	existing := goleak.IgnoreCurrent()
	runCancelledCalls(100)
	// The process keeps a bounded number of idle workers. One that still runs a task has another top function.
	goleak.VerifyNone(t, existing, goleak.IgnoreTopFunction("github.com/wayfern/wayfern/internal/transport/workqueue.runGoroutine"))
}

package node_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/internal/node/nodetest"
	software "github.com/wayfern/wayfern/internal/software/v2"
	"github.com/wayfern/wayfern/internal/wire"
)

func startGateway(t *testing.T, network *config.Network, maxReaderCount int) *node.Node {
	t.Helper()
	gateway, err := node.Start(node.Config{
		Network: network, Settings: nodetest.NewSettings(config.RoleClient), Key: identity.GenerateKey(), Software: software.NewSoftware(), MaxReaderCount: maxReaderCount,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = gateway.Close() })
	return gateway
}

// raiseLookupRate starts canceled lookups, which cost almost nothing, until ctx ends.
func raiseLookupRate(ctx context.Context, gateway *node.Node) {
	canceled, cancel := context.WithCancel(ctx)
	cancel()
	for multihash := nodetest.NewCID("canceled").Hash(); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		for range 1000 {
			_, _ = gateway.Find(canceled, multihash, lookup.Options{})
		}
	}
}

func TestAddedLoopsAnswerLookupsAndStopWithTheNode(t *testing.T) {
	// Not parallel, so that only this test starts goroutines.
	existing := goleak.IgnoreCurrent()
	sharedCache := goleak.IgnoreTopFunction("github.com/cockroachdb/pebble/v2/internal/genericcache.(*shard[...]).releaseLoop")
	t.Cleanup(func() { goleak.VerifyNone(t, existing, sharedCache) })
	network, provided := nodetest.StartForTest(t), make([][]byte, 50)
	for i := range provided {
		provided[i] = nodetest.NewCID(fmt.Sprint("provided ", i)).Hash()
	}
	results, err := network.Servers[0].Provide(t.Context(), provided, nodetest.ReadyTimeout)
	if err != nil || slices.ContainsFunc(results, func(result announce.Result) bool { return !result.IsStored }) {
		t.Fatalf("Provide = %+v, %v", results, err)
	}
	gateway := startGateway(t, network.Config, 3)
	go raiseLookupRate(t.Context(), gateway)
	for deadline := time.Now().Add(nodetest.ReadyTimeout); gateway.GetAddedReaderCount() != 2; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d loops were added, expected 2", gateway.GetAddedReaderCount())
		}
	}

	// Only the added loops can answer now, so lookups start until enough have.
	defer gateway.BlockLoop()()
	defects, answerCount := make(chan error), 0
	for index, deadline := 0, time.After(nodetest.ReadyTimeout); answerCount < 20; {
		select {
		case <-time.After(20 * time.Millisecond):
			multihash, expected := provided[index%len(provided)], lookup.Found
			if index++; index%2 == 0 {
				multihash, expected = nodetest.NewCID(fmt.Sprint(index)).Hash(), lookup.NotFound
			}
			go func() {
				result, err := gateway.Find(t.Context(), multihash, lookup.Options{Timeout: time.Hour})
				if err == nil && result.Outcome != expected {
					err = fmt.Errorf("got %+v, expected %s", result, expected)
				}
				select {
				case defects <- err:
				case <-t.Context().Done():
				}
			}()
		case err := <-defects:
			if answerCount++; err != nil {
				t.Error(err)
			}
		case <-deadline:
			t.Fatalf("the added loops answered %d lookups", answerCount)
		}
	}
}

// callerRecorder answers each wire.GetStatus, which no peer sends to a server, and reports its caller.
type callerRecorder struct {
	host.Handler
	callers chan host.Caller
}

func (r callerRecorder) HandleRequest(caller host.Caller, request wire.Message, reply func(wire.Message)) {
	if _, isRecorded := request.(*wire.GetStatus); !isRecorded {
		r.Handler.HandleRequest(caller, request, reply)
		return
	}
	r.callers <- caller
	reply(&wire.Empty{})
}

// A packet from an added loop's socket could pass for evidence that other hosts reach the server.
func TestAddedLoopCallsItsServerWithoutASocket(t *testing.T) {
	t.Parallel()
	c, callers := newConfig(t, nodetest.StartForTest(t).Config, config.RoleServer), make(chan host.Caller, 1)
	c.MaxReaderCount, c.WrapHandler = 2, func(handler host.Handler) host.Handler { return callerRecorder{handler, callers} }
	server := startNode(t, c)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go raiseLookupRate(ctx, server)
	waitUntil(t, "a loop is added", func() bool { return server.GetAddedReaderCount() == 1 })
	cancel()
	if _, err := server.CallFromAddedLoop(t.Context(), &wire.GetStatus{}, nodetest.ReadyTimeout); err != nil {
		t.Fatal(err)
	}
	if caller := <-callers; caller.Address != server.Endpoint().Address {
		t.Errorf("the call came from %s, expected the server's own address %s", caller.Address, server.Endpoint().Address)
	}
}

func TestOverloadedLoopRefusesLookupsAndRecovers(t *testing.T) {
	t.Parallel()
	gateway, multihash := startGateway(t, nodetest.NewSilentConfig(t), 1), nodetest.NewCID("a").Hash()
	release := gateway.BlockLoop()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	results := make(chan error)
	find := func(ctx context.Context) {
		result, err := gateway.Find(ctx, multihash, lookup.Options{Timeout: 20 * time.Millisecond})
		if err == nil {
			err = fmt.Errorf("%s: %s", result.Outcome, result.Reason)
		}
		results <- err
	}
	const queuedCount = 8
	gateway.AddPendingLookups(node.MaxPendingLookupCount - queuedCount)
	for range queuedCount + 1 {
		go find(ctx)
	}
	if err := <-results; !errors.Is(err, flow.ErrQueueFull) {
		t.Errorf("the lookup beyond the limit ended with %q", err)
	}
	cancel()
	for range queuedCount {
		if err := <-results; !errors.Is(err, context.Canceled) {
			t.Errorf("a queued lookup ended with %q, expected its cancellation", err)
		}
	}
	release()
	go find(t.Context())
	if err := <-results; !strings.Contains(err.Error(), "unavailable: no server answered") {
		t.Errorf("a lookup after the overload ended with %q", err)
	}
}

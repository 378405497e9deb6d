package eventloop

import (
	"context"
	"errors"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport"
	"github.com/wayfern/wayfern/internal/wire"
)

// testTimeout bounds operations that are expected to succeed.
const testTimeout = 2 * time.Minute

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type handlerFunc func(host.Caller, wire.Message, func(wire.Message))

func (f handlerFunc) HandleRequest(caller host.Caller, request wire.Message, reply func(wire.Message)) {
	f(caller, request, reply)
}

func openLoop(t *testing.T, handler handlerFunc) (*Loop, identity.Endpoint) {
	t.Helper()
	key := identity.GenerateKey()
	loop, err := Open(Config{Key: key, Listen: netip.MustParseAddrPort("127.0.0.1:0")})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = loop.Close() })
	if handler != nil {
		loop.SetHandler(handler)
	}
	return loop, identity.Endpoint{ID: key.ID(), Address: loop.Address()}
}

func mustAwait[T any](t *testing.T, loop *Loop, start func(done func(T))) T {
	t.Helper()
	result, err := Await(t.Context(), loop, func(done func(T)) func() {
		start(done)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func callPeer(t *testing.T, loop *Loop, to identity.Endpoint, request wire.Message, timeout time.Duration) error {
	t.Helper()
	return mustAwait(t, loop, func(done func(error)) {
		host.Call(loop, to, request, timeout, func(_ *wire.Empty, err error) { done(err) })
	})
}

func checkFailure(t *testing.T, err error, reason wire.FailureCode, detail string) {
	t.Helper()
	if failure, isFailure := errors.AsType[*wire.Failure](err); !isFailure || failure.Reason != reason || !strings.Contains(failure.Detail, detail) {
		t.Errorf("error is %v, expected failure %d with %q", err, reason, detail)
	}
}

func TestCallerIsProvenOnlyForAuthenticatedRequests(t *testing.T) {
	callers := make(chan host.Caller, 1)
	handler := func(caller host.Caller, _ wire.Message, reply func(wire.Message)) {
		caller.QueueDelay = 0
		callers <- caller
		reply(&wire.Empty{})
	}
	loop, local := openLoop(t, handler)
	_, remote := openLoop(t, handler)
	for to, source := range map[identity.Endpoint]netip.AddrPort{remote: loop.outbound.Address(), local: local.Address} {
		for request, expected := range map[wire.Message]host.Caller{&wire.GetStatus{}: {Address: source}, &wire.Empty{}: {ID: local.ID, Address: source}} {
			if err := callPeer(t, loop, to, request, testTimeout); err != nil {
				t.Fatal(err)
			}
			caller := <-callers
			if expected.Timeout = caller.Timeout; caller != expected || caller.Timeout <= 0 || caller.Timeout > testTimeout+time.Millisecond {
				t.Errorf("%T: caller is %v, expected %v with a Timeout within %v", request, caller, expected, testTimeout)
			}
		}
	}
}

func TestCallErrors(t *testing.T) {
	loop, _ := openLoop(t, nil)
	_, silent := openLoop(t, nil)
	_, refusing := openLoop(t, func(_ host.Caller, _ wire.Message, reply func(wire.Message)) {
		reply(wire.NewFailure(wire.FailureQuota, "full"))
	})
	checkFailure(t, callPeer(t, loop, refusing, &wire.Empty{}, testTimeout), wire.FailureQuota, "full")
	for _, timeout := range []time.Duration{0, 50 * time.Millisecond} {
		if err := callPeer(t, loop, silent, &wire.Empty{}, timeout); !errors.Is(err, host.ErrTimeout) {
			t.Errorf("timeout %s: error is %v, expected host.ErrTimeout", timeout, err)
		}
	}
	if err := callPeer(t, loop, identity.Endpoint{}, &wire.Empty{}, testTimeout); err == nil {
		t.Error("call to the zero endpoint succeeded")
	}
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	client, _ := openLoop(t, nil)
	_, server := openLoop(t, func(_ host.Caller, request wire.Message, reply func(wire.Message)) {
		if _, isExpected := request.(*wire.GetStatus); !isExpected {
			t.Errorf("handler got %T", request)
		}
		reply(&wire.Failure{Detail: strings.Repeat("x", transport.MaxPayloadSize)})
	})
	for _, test := range []struct {
		payload []byte
		reason  wire.FailureCode
		detail  string
	}{
		{[]byte{99, 1}, wire.FailureUnsupported, "format version 99"},
		{[]byte{wire.FormatVersion, 127}, wire.FailureUnsupported, "message type 127"},
		{[]byte{wire.FormatVersion, 1}, wire.FailureInvalid, "truncated"},
		{wire.Encode(&wire.Empty{}), wire.FailureForbidden, "authenticated"},
		{wire.Encode(&wire.GetStatus{}), wire.FailureInternal, "too large"},
	} {
		results := make(chan error)
		if _, err := client.outbound.Call(server, test.payload, transport.CallOptions{Timeout: testTimeout}, func(payload []byte, err error) {
			_, err = DecodeReply(payload, err)
			results <- err
		}); err != nil {
			t.Fatal(err)
		}
		checkFailure(t, <-results, test.reason, test.detail)
	}
}

func TestReplyInAnotherFormatIsReported(t *testing.T) {
	client, _ := openLoop(t, nil)
	server, endpoint := openLoop(t, nil)
	server.inbound.SetHandler(func(request transport.Request) { _ = request.Reply([]byte{1, 1, 1, 0, 0}) })
	for _, err := range []error{callPeer(t, client, endpoint, &wire.GetStatus{}, testTimeout), client.GetIncompatibility()} {
		if err == nil || !strings.Contains(err.Error(), "format version 1, but only version 3") {
			t.Errorf("error is %v, expected one that names both format versions", err)
		}
	}
}

func TestUnansweredRequestsAreShed(t *testing.T) {
	maxPendingRequestCount := getLaneLimits(runtime.GOMAXPROCS(0))[laneRead].maxPendingCount
	var replies []func(wire.Message)
	dispatched := make(chan struct{})
	loop, local := openLoop(t, func(_ host.Caller, _ wire.Message, reply func(wire.Message)) {
		if replies = append(replies, reply); len(replies) > maxPendingRequestCount {
			reply(&wire.Empty{})
		} else {
			dispatched <- struct{}{}
		}
	})
	for range maxPendingRequestCount {
		loop.Post(func() {
			loop.Call(local, &wire.Empty{}, host.CallOptions{Timeout: testTimeout}, func(wire.Message, error) {})
		})
		<-dispatched
	}
	checkFailure(t, callPeer(t, loop, local, &wire.Empty{}, testTimeout), wire.FailureBusy, "overloaded")
	loop.Post(func() { replies[0](&wire.Empty{}) })
	if err := callPeer(t, loop, local, &wire.Empty{}, testTimeout); err != nil {
		t.Errorf("call after a reply freed capacity: %v", err)
	}
}

func TestCancelSuppressesQueuedCallbacks(t *testing.T) {
	loop, _ := openLoop(t, nil)
	var order []int
	mustAwait(t, loop, func(done func(struct{})) {
		cancels := []func(){
			loop.AfterFunc(0, func() { order = append(order, -1) }),
			loop.AfterFunc(time.Microsecond, func() { order = append(order, -2) }),
			loop.Call(identity.Endpoint{}, &wire.Empty{}, host.CallOptions{Timeout: 0}, func(wire.Message, error) { order = append(order, -3) }),
		}
		time.Sleep(20 * time.Millisecond) // lets the timer post its callback
		for index, cancel := range cancels {
			cancel()
			loop.AfterFunc(0, func() { order = append(order, index) })
		}
		loop.AfterFunc(time.Millisecond, func() { done(struct{}{}) })
	})
	if !slices.Equal(order, []int{0, 1, 2}) {
		t.Errorf("callbacks ran in order %v", order)
	}
}

func TestUptimeCoversTimerDelay(t *testing.T) {
	const delay = 20 * time.Millisecond
	loop, _ := openLoop(t, nil)
	elapsed := mustAwait(t, loop, func(done func(time.Duration)) {
		start := loop.Uptime()
		loop.AfterFunc(delay, func() { done(loop.Uptime() - start) })
	})
	if elapsed < delay {
		t.Errorf("uptime advanced by %s during a delay of %s", elapsed, delay)
	}
}

func TestOffloadCompletesAllWork(t *testing.T) {
	const workCount = 1000
	loop, _ := openLoop(t, nil)
	sum := mustAwait(t, loop, func(done func(int)) {
		sum := 0
		host.ForEach(workCount, workCount, func(_ int, finish func()) {
			result := 0
			loop.Offload(func() { result = 1 }, func() {
				sum += result
				finish()
			})
		}, func() { done(sum) })
	})
	if sum != workCount {
		t.Errorf("%d results, expected %d", sum, workCount)
	}
}

func TestCloseWaitsForOffloadAndEndsAwait(t *testing.T) {
	loop, _ := openLoop(t, nil)
	var isFinished atomic.Bool
	started, results := make(chan struct{}), make(chan error)
	start := func(done func(int)) func() {
		loop.Offload(func() {
			close(started)
			<-loop.Done()
			time.Sleep(20 * time.Millisecond)
			isFinished.Store(true)
		}, func() { done(1) })
		return func() { t.Error("cancel ran although the context did not end") }
	}
	go func() {
		_, err := Await(context.Background(), loop, start)
		results <- err
	}()
	<-started
	if err := loop.Close(); err != nil || !isFinished.Load() {
		t.Errorf("Close returned %v with work finished = %t", err, isFinished.Load())
	}
	_, lateErr := Await(t.Context(), loop, start)
	if err := <-results; !errors.Is(err, ErrClosed) || !errors.Is(lateErr, ErrClosed) {
		t.Errorf("errors are %v and %v, expected ErrClosed", err, lateErr)
	}
}

func TestAwaitCancelsWhenContextEnds(t *testing.T) {
	loop, _ := openLoop(t, nil)
	ctx, cancel := context.WithCancel(t.Context())
	isCanceled := false
	_, err := Await(ctx, loop, func(func(int)) func() {
		cancel()
		return func() { isCanceled = true }
	})
	if !errors.Is(err, context.Canceled) || !mustAwait(t, loop, func(done func(bool)) { done(isCanceled) }) {
		t.Errorf("error is %v, expected context.Canceled and a call of cancel", err)
	}
}

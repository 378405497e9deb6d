package virtual

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

// echoHandler replies with the request, and records the callers.
type echoHandler struct{ callers []host.Caller }

func (e *echoHandler) HandleRequest(caller host.Caller, request wire.Message, reply func(wire.Message)) {
	e.callers = append(e.callers, caller)
	reply(request)
}

func addHost(network *Network, index int) *Host {
	return network.AddHost(NewEndpoint(NewKey(index), index))
}

func newPair(seed uint64) (network *Network, client, server *Host, handler *echoHandler) {
	network, handler = NewNetwork(seed), &echoHandler{}
	client, server = addHost(network, 0), addHost(network, 1)
	server.SetHandler(handler)
	return network, client, server, handler
}

// runCall runs a call for longer than its timeout, and checks that it ends once.
func runCall(t *testing.T, client *Host, to identity.Endpoint, request wire.Message) (reply wire.Message, err error) {
	t.Helper()
	doneCount := 0
	client.Call(to, request, host.CallOptions{Timeout: time.Second}, func(message wire.Message, callErr error) { reply, err, doneCount = message, callErr, doneCount+1 })
	if client.network.Run(time.Minute); doneCount != 1 {
		t.Fatalf("done ran %d times", doneCount)
	}
	return reply, err
}

func TestCallCopiesMessagesAndAuthenticates(t *testing.T) {
	_, client, server, handler := newPair(1)
	request := &wire.Redirect{LeaderIndex: 3}
	if reply, err := runCall(t, client, server.Endpoint(), request); err != nil || reply == request || *reply.(*wire.Redirect) != *request {
		t.Fatalf("reply is %v, error %v, expected a copy of the request", reply, err)
	}
	_, err := runCall(t, client, server.Endpoint(), &wire.GetStatus{})
	if expected := []host.Caller{(host.Caller{ID: client.Endpoint().ID, Address: client.Endpoint().Address}), {Address: client.Endpoint().Address}}; err != nil || !slices.Equal(handler.callers, expected) {
		t.Fatalf("callers are %v, error %v, expected %v", handler.callers, err, expected)
	}
	reply, err := runCall(t, server, client.Endpoint(), request)
	if failure, isFailure := errors.AsType[*wire.Failure](err); reply != nil || !isFailure || failure.Reason != wire.FailureUnsupported {
		t.Fatalf("a host without a handler replied %v, error %v", reply, err)
	}
}

func TestCallTimesOut(t *testing.T) {
	for name, testCase := range map[string]struct {
		prepare      func(server *Host, to *identity.Endpoint)
		handledCount int
	}{
		"other id":      {func(_ *Host, to *identity.Endpoint) { to.ID = NewKey(2).ID() }, 0},
		"other address": {func(_ *Host, to *identity.Endpoint) { to.Address = NewEndpoint(NewKey(2), 2).Address }, 0},
		"crash":         {func(server *Host, _ *identity.Endpoint) { server.network.AfterFunc(1, server.Crash) }, 0},
		"late reply": {func(server *Host, _ *identity.Endpoint) {
			server.Pause()
			server.network.AfterFunc(2*time.Second, server.Resume)
		}, 1},
		"lost reply": {func(server *Host, _ *identity.Endpoint) {
			server.network.Link = func(from, _ identity.Endpoint) (time.Duration, bool) { return 0, from != server.Endpoint() }
		}, 1},
	} {
		_, client, server, handler := newPair(1)
		to := server.Endpoint()
		testCase.prepare(server, &to)
		if _, err := runCall(t, client, to, &wire.Empty{}); !errors.Is(err, host.ErrTimeout) || len(handler.callers) != testCase.handledCount {
			t.Errorf("%s: the call returned %v and was handled %d times", name, err, len(handler.callers))
		}
	}
}

func TestNothingRunsAfterCancelOrCrash(t *testing.T) {
	network, client, server, handler := newPair(1)
	fail := func() { t.Error("a callback ran") }
	start := func() []func() {
		return []func(){client.AfterFunc(0, fail), client.Call(server.Endpoint(), &wire.Empty{}, host.CallOptions{Timeout: time.Second}, func(wire.Message, error) { fail() })}
	}
	for _, cancel := range start() {
		cancel()
	}
	network.Run(time.Minute)
	start()
	client.Offload(fail, fail)
	restarted := network.AddHost(client.Endpoint())
	client.Crash() // must not affect the restarted host
	restarted.SetHandler(handler)
	if _, err := runCall(t, server, client.Endpoint(), &wire.Empty{}); err != nil || restarted.Uptime() != time.Minute {
		t.Fatalf("the restarted host returned %v and has uptime %v", err, restarted.Uptime())
	}
}

func TestPauseQueuesCallbacksInOrder(t *testing.T) {
	network, h, _, _ := newPair(1)
	var log []string
	for _, delay := range []time.Duration{3, 1, 2, 10} {
		h.AfterFunc(delay, func() { log = append(log, fmt.Sprint(delay, " at ", h.Uptime())) })
	}
	h.Pause()
	network.Run(5)
	h.Resume()
	if network.Run(5); !slices.Equal(log, []string{"1ns at 5ns", "2ns at 5ns", "3ns at 5ns", "10ns at 10ns"}) {
		t.Fatal(log)
	}
}

func TestClockRateAndOffset(t *testing.T) {
	network, h, _, _ := newPair(1)
	hasRun := false
	h.AfterFunc(10*time.Second, func() { hasRun = true })
	network.Run(4 * time.Second)
	h.SetClockRate(0.5)
	h.SetClockOffset(time.Minute)
	if !network.RunUntil(time.Hour, func() bool { return hasRun }) || network.Elapsed() != 16*time.Second ||
		h.Uptime() != 10*time.Second || h.Now().Sub(network.Now()) != 54*time.Second {
		t.Fatalf("the timer ran after %v at uptime %v, with the clock %v ahead", network.Elapsed(), h.Uptime(), h.Now().Sub(network.Now()))
	}
}

func TestSeedDeterminesOrderOfOffloadedWork(t *testing.T) {
	run := func(seed uint64) (works, dones []int) {
		network, h, _, _ := newPair(seed)
		for i := range 100 {
			h.Offload(func() { works = append(works, i) }, func() {
				if dones = append(dones, i); !slices.Contains(works, i) {
					t.Errorf("done %d ran before its work", i)
				}
			})
		}
		network.Run(time.Second)
		return works, dones
	}
	works, dones := run(1)
	_, repeatedDones := run(1)
	_, otherDones := run(2)
	if len(dones) != 100 || slices.IsSorted(works) || slices.Equal(works, dones) || !slices.Equal(dones, repeatedDones) || slices.Equal(dones, otherDones) {
		t.Fatalf("work ran in order %v, and done in order %v, %v and, with another seed, %v", works, dones, repeatedDones, otherDones)
	}
}

func BenchmarkCallAmong60000Hosts(b *testing.B) {
	network, hosts, doneCount := NewNetwork(1), make([]*Host, 60_000), 0
	for i := range hosts {
		hosts[i] = addHost(network, i)
	}
	for _, h := range hosts {
		var startCall func()
		startCall = func() {
			h.Call(hosts[h.Random().IntN(len(hosts))].Endpoint(), &wire.GetStatus{}, host.CallOptions{Timeout: 3 * time.Second}, func(wire.Message, error) { doneCount++ })
			h.AfterFunc(host.Jitter(h, time.Second), startCall)
		}
		h.AfterFunc(host.Jitter(h, time.Second), startCall)
	}
	b.ResetTimer()
	network.RunUntil(time.Hour, func() bool { return doneCount >= b.N })
}

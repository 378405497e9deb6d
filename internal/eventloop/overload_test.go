package eventloop

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/transport"
	"github.com/wayfern/wayfern/internal/wire"
)

func waitUntil(t *testing.T, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !isSatisfied(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

func getPendingCount(loop *Loop, id laneID) int {
	loop.mutex.Lock()
	defer loop.mutex.Unlock()
	return loop.lanes[id].pendingCount
}

// openOffloadingServer answers each request after it has offloaded work(request).
func openOffloadingServer(t *testing.T, work func(wire.Message)) (server *Loop, endpoint identity.Endpoint) {
	server, endpoint = openLoop(t, nil)
	server.SetHandler(handlerFunc(func(_ host.Caller, request wire.Message, reply func(wire.Message)) {
		server.Offload(func() { work(request) }, func() { reply(&wire.Empty{}) })
	}))
	return server, endpoint
}

func newLaneRequests() map[laneID]wire.Message {
	context := wire.Context{Keyspace: keyspace.BaseVersion}
	return map[laneID]wire.Message{laneRead: &wire.Query{Context: context}, laneWrite: &wire.Store{Context: context}, laneReconcile: &wire.GetHistory{Keyspace: keyspace.BaseVersion}}
}

func TestSaturatedLaneBlocksNoOtherWork(t *testing.T) {
	for blockedID, blocked := range newLaneRequests() {
		release := make(chan struct{})
		server, endpoint := openOffloadingServer(t, func(request wire.Message) {
			if wire.GetClass(request) == wire.GetClass(blocked) {
				<-release
			}
		})
		client, _ := openLoop(t, nil)
		_, coordinator := openOffloadingServer(t, func(wire.Message) {})
		waitUntil(t, "the lane refuses requests", func() bool {
			client.Post(func() {
				for range 10 {
					client.Call(endpoint, blocked, host.CallOptions{Timeout: testTimeout}, func(wire.Message, error) {})
				}
			})
			return server.GetShedCounts().Overloaded > 0
		})
		for id, request := range newLaneRequests() {
			if id == blockedID {
				continue
			}
			if err := callPeer(t, client, endpoint, request, testTimeout); err != nil {
				t.Errorf("%T behind %T: %v", request, blocked, err)
			}
		}
		// The steps of a lease renewal, with the local workers blocked as well.
		if err := mustAwait(t, server, func(done func(error)) {
			for range server.lanes[laneLocal].workerCount {
				server.Offload(func() { <-release }, func() {})
			}
			h := host.Prioritize(server)
			h.AfterFunc(time.Millisecond, func() {
				h.Offload(func() {}, func() {
					h.Call(coordinator, &wire.Empty{}, host.CallOptions{Timeout: testTimeout}, func(_ wire.Message, err error) { done(err) })
				})
			})
		}); err != nil {
			t.Errorf("renewal behind %T: %v", blocked, err)
		}
		close(release)
	}
}

func TestBusyLanesShareTheLoop(t *testing.T) {
	const callbackCount = 200
	loop, _ := openLoop(t, nil)
	var order []laneID
	mustAwait(t, loop, func(done func(struct{})) {
		for _, id := range []laneID{laneRead, laneReconcile, laneControl} {
			for range callbackCount {
				loop.enqueueCallback(id, func() {
					// Beyond maxLaneDebt, a slow machine cannot change what a callback is charged.
					if order = append(order, id); len(order) <= 9 {
						time.Sleep(8 * maxLaneDebt)
					} else if len(order) == 3*callbackCount {
						done(struct{}{})
					}
				}, false)
			}
		}
	})
	counts := map[laneID]int{}
	for _, id := range order[:9] {
		counts[id]++
	}
	if counts[laneRead] < 2 || counts[laneReconcile] < 2 || counts[laneControl] < 2 {
		t.Errorf("the first callbacks ran in lanes %v, expected each lane at least twice", order[:9])
	}
}

func TestExpiredRequestDoesNotReachHandler(t *testing.T) {
	client, _ := openLoop(t, nil)
	handledCount := 0
	server, endpoint := openLoop(t, func(_ host.Caller, _ wire.Message, reply func(wire.Message)) {
		handledCount++
		reply(&wire.Empty{})
	})
	started, release := make(chan struct{}), make(chan struct{})
	server.Post(func() {
		close(started)
		<-release
	})
	<-started
	const timeout = 100 * time.Millisecond
	waitUntil(t, "a request is queued", func() bool {
		if err := callPeer(t, client, endpoint, &wire.GetStatus{}, timeout); !errors.Is(err, host.ErrTimeout) {
			t.Errorf("error is %v, expected host.ErrTimeout", err)
		}
		return getPendingCount(server, laneRead) > 0
	})
	time.Sleep(2 * timeout)
	close(release)
	waitUntil(t, "the queue is empty", func() bool { return getPendingCount(server, laneRead) == 0 })
	if count := mustAwait(t, server, func(done func(int)) { done(handledCount) }); count != 0 || server.GetShedCounts().Expired == 0 {
		t.Errorf("handler ran %d times with counts %+v, expected only expiries", count, server.GetShedCounts())
	}
}

// Each step offers 10 requests and lets the handler finish one, so the ratio
// does not depend on the machine's speed.
func TestTenfoldOverloadIsShedAndEndsAtOnce(t *testing.T) {
	const stepCount, overloadFactor = 2000, 10
	permits := make(chan struct{}, stepCount)
	server, endpoint := openOffloadingServer(t, func(wire.Message) { <-permits })
	client, _ := openLoop(t, nil)
	results, highestCount := make(chan error, stepCount*overloadFactor), 0
	for range stepCount {
		client.Post(func() {
			for range overloadFactor {
				client.Call(endpoint, &wire.GetStatus{}, host.CallOptions{Timeout: testTimeout}, func(_ wire.Message, err error) { results <- err })
			}
		})
		permits <- struct{}{}
		time.Sleep(time.Millisecond)
		highestCount = max(highestCount, getPendingCount(server, laneRead))
	}
	close(permits)
	servedCount := 0
	for range cap(results) {
		if err := <-results; err == nil {
			servedCount++
		} else {
			checkFailure(t, err, wire.FailureBusy, "overloaded")
		}
	}
	// 200 ms of arrivals at most, before the first estimate of the service rate.
	if limit := 200*overloadFactor + 1000; highestCount > limit || servedCount < stepCount {
		t.Errorf("%d requests were pending and %d served, expected at most %d and at least %d", highestCount, servedCount, limit, stepCount)
	}
	for range 100 {
		if err := callPeer(t, client, endpoint, &wire.GetStatus{}, testTimeout); err != nil {
			t.Fatalf("call after the overload: %v", err)
		}
	}
}

func TestRateLimits(t *testing.T) {
	limiter, now := rateLimiter{limits: RateLimits{Peer: 10, Subnet: 25}}, time.Hour
	countAdmitted := func(address string, size int, isValidated bool, id laneID) (count int, lastErr error) {
		request := transport.Request{From: identity.Endpoint{Address: netip.MustParseAddrPort(address)}, Payload: make([]byte, size), IsAddressValidated: isValidated}
		for ; count < 100; count++ {
			if refusal := limiter.chargeRequest(&request, id, now); refusal != nil {
				_, lastErr = DecodeReply(refusal, nil)
				break
			}
		}
		return count, lastErr
	}
	for index, test := range []struct {
		address     string
		size        int
		isValidated bool
		lane        laneID
		elapsed     time.Duration
		expected    int
		detail      string
	}{
		{"192.0.2.1:1", 0, false, laneRead, 0, 10, "max_peer_request_rate"},
		{"192.0.2.1:1", 0, true, laneRead, 0, 10, "max_peer_request_rate"},
		{"192.0.2.1:2", 4 * bytesPerRequestUnit, true, laneWrite, 0, 2, "max_peer_request_rate"},
		{"192.0.2.2:1", 0, true, laneRead, 0, 5, "max_subnet_request_rate"},
		{"192.0.2.2:1", 0, true, laneControl, 0, 10, "max_peer_request_rate"},
		{"198.51.100.1:1", 0, true, laneRead, 0, 10, "max_peer_request_rate"},
		{"[2001:db8:0:1::1]:1", 0, true, laneRead, 0, 10, "max_peer_request_rate"},
		{"[2001:db8:0:2::1]:1", 0, true, laneRead, 0, 10, "max_peer_request_rate"},
		{"[2001:db8:0:3::1]:1", 0, true, laneRead, 0, 5, "max_subnet_request_rate"},
		{"127.0.0.1:1", 0, true, laneRead, 0, 100, ""},
		{"192.0.2.1:1", 0, true, laneRead, time.Second, 10, "max_peer_request_rate"},
	} {
		now += test.elapsed
		count, err := countAdmitted(test.address, test.size, test.isValidated, test.lane)
		if count != test.expected {
			t.Errorf("case %d: %d requests were admitted, expected %d", index, count, test.expected)
		}
		if test.detail != "" {
			checkFailure(t, err, wire.FailureBusy, test.detail)
		}
	}
}

func TestCallToSelfBypassesSocket(t *testing.T) {
	loop, self := openOffloadingServer(t, func(wire.Message) {})
	if err := callPeer(t, loop, self, &wire.Empty{}, testTimeout); err != nil || loop.GetStatistics() != (transport.Statistics{}) {
		t.Errorf("error is %v and statistics are %+v, expected neither", err, loop.GetStatistics())
	}
	silent, self := openLoop(t, nil)
	if err := callPeer(t, silent, self, &wire.Empty{}, time.Millisecond); !errors.Is(err, host.ErrTimeout) {
		t.Errorf("error without a handler is %v, expected host.ErrTimeout", err)
	}
}

// Any listed server can relay, and attest whichever address it likes.
func TestAttestedAddressUsesUpNoRateOfItsOwner(t *testing.T) {
	limiter := rateLimiter{limits: RateLimits{Peer: 10, Subnet: 10}}
	direct := transport.Request{From: identity.Endpoint{Address: netip.MustParseAddrPort("192.0.2.1:1")}, IsAddressValidated: true}
	relayed := direct
	relayed.IsRelayed, relayed.Payload = true, make([]byte, 10*bytesPerRequestUnit)
	if limiter.chargeRequest(&relayed, laneMembership, time.Hour) != nil || limiter.chargeRequest(&relayed, laneMembership, time.Hour) == nil {
		t.Error("expected the first relayed request to be admitted, and the second to be refused")
	}
	if limiter.chargeRequest(&direct, laneMembership, time.Hour) != nil {
		t.Error("a renewal from the address itself was refused")
	}
}

package transport

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/wayfern/wayfern/internal/identity"
)

// quicPayloadSize exceeds what datagrams carry in either direction.
const quicPayloadSize = 80_000

var callOptionSets = []CallOptions{{}, {Authenticated: true}, {Authenticated: true, Replayable: true}}

// sizePairs has a request and a reply size for each way that payloads travel.
var sizePairs = [][2]int{{100, 100}, {5000, 9000}, {60_000, 70_000}, {100, quicPayloadSize}, {quicPayloadSize, 100}, {quicPayloadSize, quicPayloadSize}}

func forEachCallType(t *testing.T, test func(t *testing.T, size, replySize int, options CallOptions)) {
	for _, sizes := range sizePairs {
		for _, options := range callOptionSets {
			t.Run(fmt.Sprintf("request=%d/reply=%d/authenticated=%t/replayable=%t", sizes[0], sizes[1], options.Authenticated, options.Replayable), func(t *testing.T) {
				t.Parallel()
				test(t, sizes[0], sizes[1], options)
			})
		}
	}
}

func TestBoundarySizes(t *testing.T) {
	for _, sizes := range [][2]int{
		{12, 0},
		{requestFragmentSize, replyFragmentSize},
		{requestFragmentSize + 1, replyFragmentSize + 1},
		{maxFlightLength * requestFragmentSize, maxFlightSize},
		{maxFlightLength*requestFragmentSize + 1, maxFlightSize + 1},
		{maxDatagramRequestSize, maxDatagramReplySize},
		{maxDatagramRequestSize + 1, maxDatagramReplySize + 1},
		{MaxPayloadSize, MaxPayloadSize},
	} {
		client, server := openPeer(t), openPeer(t)
		for index, isAuthenticated := range []bool{false, true} {
			payload := checkCall(t, client.Transport, server.endpoint, sizes[0], sizes[1], CallOptions{Authenticated: isAuthenticated, ExpectedReplySize: sizes[1]})
			checkRequestCount(t, server, index+1)
			if !bytes.Equal(server.getRequests()[index].Payload, payload) {
				t.Errorf("request of %d bytes changed in transit", sizes[0])
			}
		}
		usedQUIC := false
		for _, packet := range append(client.conn.getPackets(), server.conn.getPackets()...) {
			usedQUIC = usedQUIC || packet[0]&quicHeaderBits != 0
			if len(packet) > maxPacketSize {
				t.Fatalf("packet has %d bytes", len(packet))
			}
		}
		if expected := sizes[0] > maxDatagramRequestSize; usedQUIC != expected {
			t.Errorf("sizes %v: used QUIC = %t, expected %t", sizes, usedQUIC, expected)
		}
	}
}

func TestCallerIdentity(t *testing.T) {
	forEachCallType(t, func(t *testing.T, size, replySize int, options CallOptions) {
		client, server := openPeer(t), openPeer(t)
		// The second call shares a session with a call of the other type.
		for index, isAuthenticated := range []bool{options.Authenticated, !options.Authenticated} {
			checkCall(t, client.Transport, server.endpoint, size, replySize, CallOptions{Authenticated: isAuthenticated, Replayable: options.Replayable})
			checkRequestCount(t, server, index+1)
			expected := identity.Endpoint{Address: client.Address()}
			if isAuthenticated {
				expected.ID = client.key.ID()
			}
			if request := server.getRequests()[index]; request.From != expected || request.Authenticated != isAuthenticated {
				t.Errorf("request from %s, authenticated = %t; expected %s, %t", request.From, request.Authenticated, expected, isAuthenticated)
			}
		}
	})
}

func TestLossDuplicationAndReordering(t *testing.T) {
	forEachCallType(t, func(t *testing.T, size, replySize int, options CallOptions) {
		const callCount = 20
		client, server := openPeer(t), openPeer(t)
		for index, peer := range []*testPeer{client, server} {
			random := rand.New(rand.NewPCG(uint64(index), 1))
			peer.conn.setFilter(func(_ []byte, send func()) {
				for range []int{0, 1, 1, 1, 1, 1, 2, 2}[random.IntN(8)] {
					time.AfterFunc(time.Duration(random.IntN(3000))*time.Microsecond, send)
				}
			})
		}
		var calls sync.WaitGroup
		for range callCount {
			calls.Go(func() { checkCall(t, client.Transport, server.endpoint, size, replySize, options) })
		}
		calls.Wait()
		checkRequestCount(t, server, callCount)
	})
}

func TestRestartBetweenCalls(t *testing.T) {
	forEachCallType(t, func(t *testing.T, size, replySize int, options CallOptions) {
		client, server := openPeer(t), openPeer(t)
		checkCall(t, client.Transport, server.endpoint, size, replySize, options)
		for _, address := range []netip.AddrPort{server.Address(), loopbackIPv4} {
			server = server.restartAt(t, address)
			checkCall(t, client.Transport, server.endpoint, size, replySize, options)
			checkRequestCount(t, server, 1)
			if expected := server.bulk.bootID; max(size, replySize) > maxDatagramReplySize && !client.hasConnection(server.endpoint, expected) {
				t.Error("client has no QUIC connection to the restarted server")
			}
		}
	})
}

func (p *testPeer) hasConnection(to identity.Endpoint, bootID uint64) bool {
	p.bulk.outbound.mutex.Lock()
	defer p.bulk.outbound.mutex.Unlock()
	return p.bulk.outbound.entries[connectionKey{to, bootID}] != nil
}

func TestRestartDuringCall(t *testing.T) {
	forEachCallType(t, func(t *testing.T, size, replySize int, options CallOptions) {
		client, server := openPeer(t), openPeer(t)
		server.SetHandler(server.recordRequest)
		payload := newPayload(size, replySize)
		results := startCall(client.Transport, server.endpoint, payload, options)
		waitUntil(t, "the handler runs", func() bool { return len(server.getRequests()) == 1 })
		server = server.restartAt(t, server.Address())
		checkResult(t, payload, <-results)
		checkRequestCount(t, server, 1)
	})
}

func TestRestartDoesNotMixReplies(t *testing.T) {
	const replySize = 2 * replyFragmentSize
	client, server := openPeer(t), openPeer(t)
	checkCall(t, client.Transport, server.endpoint, 100, 100, CallOptions{})
	isFirst := true
	server.conn.setFilter(func(packet []byte, send func()) {
		if isFirst && len(packet) > replyFragmentSize {
			isFirst = false
			send()
		}
	})
	server.SetHandler(func(request Request) {
		_ = request.Reply(make([]byte, replySize))
		server.recordRequest(request)
	})
	payload := newPayload(100, replySize)
	results := startCall(client.Transport, server.endpoint, payload, CallOptions{})
	waitUntil(t, "one fragment is sent", func() bool { return len(server.getRequests()) == 2 })
	server.restartAt(t, server.Address())
	checkResult(t, payload, <-results)
}

func TestSlowHandler(t *testing.T) {
	forEachCallType(t, func(t *testing.T, size, replySize int, options CallOptions) {
		client, server := openPeer(t), openPeer(t)
		server.SetHandler(server.recordRequest)
		payload := newPayload(size, replySize)
		results := startCall(client.Transport, server.endpoint, payload, options)
		waitUntil(t, "the handler runs", func() bool { return len(server.getRequests()) == 1 })
		time.Sleep(2 * initialRetransmitTimeout)
		request := server.getRequests()[0]
		replyToRequest(request)
		_ = request.Reply([]byte("a second reply has no effect"))
		checkResult(t, payload, <-results)
		checkRequestCount(t, server, 1)
	})
}

func TestEvictedConnectionIsReplaced(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	checkCall(t, client.Transport, server.endpoint, 100, quicPayloadSize, CallOptions{})
	pool := &server.bulk.inbound
	waitUntil(t, "the connection is unused", func() bool {
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		return pool.evictUnusedEntry()
	})
	checkCall(t, client.Transport, server.endpoint, quicPayloadSize, quicPayloadSize, CallOptions{})
	checkRequestCount(t, server, 2)
	waitUntil(t, "the evicted connection is not counted", func() bool { return server.bulk.inboundCount.Load() <= 1 })
}

func TestMoreClientsThanConnections(t *testing.T) {
	const clientCount = maxConnectionCount + 50
	server := openPeer(t)
	var calls sync.WaitGroup
	for range clientCount {
		client := openPeer(t)
		calls.Go(func() { checkCall(t, client.Transport, server.endpoint, 100, maxDatagramReplySize+1, CallOptions{}) })
	}
	calls.Wait()
	checkRequestCount(t, server, clientCount)
	server.bulk.inbound.mutex.Lock()
	defer server.bulk.inbound.mutex.Unlock()
	if count := len(server.bulk.inbound.entries); count > maxConnectionCount {
		t.Errorf("server has %d connections, expected at most %d", count, maxConnectionCount)
	}
}

func TestEvictedReplyIsNotRecomputed(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	server.conn.setFilter(func(packet []byte, send func()) {
		if isAcceptance(packet) {
			send()
		}
	})
	results := startCall(client.Transport, server.endpoint, newPayload(100, 100), CallOptions{})
	waitUntil(t, "the reply is cached", func() bool {
		server.server.mutex.Lock()
		defer server.server.mutex.Unlock()
		calls := &server.server.calls
		return calls.lists[stateReplied].oldest != nil && !calls.removeExpired(time.Now().Add(callRetention))
	})
	server.conn.setFilter(func(packet []byte, send func()) {
		if len(packet) < 100 { // excludes a reply that was built before the eviction
			send()
		}
	})
	if err := (<-results).err; !errors.Is(err, ErrReplyEvicted) {
		t.Errorf("error is %v, expected ErrReplyEvicted", err)
	}
	checkRequestCount(t, server, 1)
}

func TestConcurrentCallsAcrossSessionRotation(t *testing.T) {
	const workerCount, callsPerWorker = 32, maxSessionCallCount/32 + 20
	client, server := openPeer(t), openPeer(t)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for range callsPerWorker {
				checkCall(t, client.Transport, server.endpoint, 50, 50, CallOptions{Authenticated: worker%2 == 0})
			}
		})
	}
	workers.Wait()
	checkRequestCount(t, server, workerCount*callsPerWorker)
	server.server.mutex.Lock()
	defer server.server.mutex.Unlock()
	if count := server.server.sessions.entries.Len(); count != 2 {
		t.Errorf("server has %d sessions, expected 2", count)
	}
	if count := len(server.server.calls.byKey); count > 4*workerCount {
		t.Errorf("server caches %d calls, although the client reported them as finished", count)
	}
}

func TestCallBeforeHandlerIsSet(t *testing.T) {
	client := openPeer(t)
	server, endpoint := openTransport(t, Config{Key: identity.GenerateKey(), Network: testNetwork, Listen: loopbackIPv4})
	payload := newPayload(3000, 100)
	remote := startCall(client.Transport, endpoint, payload, CallOptions{})
	waitUntil(t, "the request arrives", func() bool { return server.GetStatistics().ReceivedPackets >= 3 })
	server.SetHandler(replyToRequest)
	checkResult(t, payload, <-remote)
}

func TestInvalidArguments(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	oversized := make([]byte, MaxPayloadSize+1)
	if err := (<-startCall(client.Transport, server.endpoint, oversized, CallOptions{})).err; !errors.Is(err, ErrPayloadTooLarge) {
		t.Errorf("oversized request: error is %v", err)
	}
	if err := (Request{}).Reply(oversized); !errors.Is(err, ErrPayloadTooLarge) {
		t.Errorf("oversized reply: error is %v", err)
	}
	for name, endpoint := range map[string]identity.Endpoint{
		"no address":       {ID: server.endpoint.ID},
		"low-order point":  {Address: server.Address()},
		"not on the curve": {ID: identity.PeerID{2}, Address: server.Address()},
	} {
		if err := (<-startCall(client.Transport, endpoint, nil, CallOptions{})).err; err == nil || errors.Is(err, ErrTimeout) {
			t.Errorf("%s: error is %v, expected a refusal", name, err)
		}
	}
	for _, config := range []Config{{Listen: loopbackIPv4}, {Key: client.key}, {Key: client.key, Listen: client.Address()}} {
		if _, err := Open(config); err == nil {
			t.Errorf("Open accepted %+v", config)
		}
	}
}

func TestCancelSuppressesCompletion(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	server.SetHandler(server.recordRequest)
	cancel, err := client.Call(server.endpoint, newPayload(100, 100), CallOptions{Timeout: testTimeout}, func([]byte, error) { t.Error("done ran after cancel") })
	if err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "the handler runs", func() bool { return len(server.getRequests()) == 1 })
	cancel()
	replyToRequest(server.getRequests()[0])
	waitUntil(t, "the reply arrives", func() bool { return client.GetStatistics().ReceivedBytes > 100 })
}

func TestStatisticsIncludeQUIC(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	checkCall(t, client.Transport, server.endpoint, 100_000, 200_000, CallOptions{})
	_ = client.Close()
	statistics, packets := client.GetStatistics(), client.conn.getPackets()
	if size := len(bytes.Join(packets, nil)); statistics.SentBytes != uint64(size) || statistics.SentPackets != uint64(len(packets)) {
		t.Errorf("statistics are %+v, but the socket sent %d bytes in %d packets", statistics, size, len(packets))
	}
	if statistics.ReceivedBytes < 200_000 || statistics.ReceivedPackets < 200_000/maxPacketSize || statistics.MalformedPackets != 0 {
		t.Errorf("statistics are %+v after a reply of 200000 bytes", statistics)
	}
}

func TestCloseEndsCallsAndGoroutines(t *testing.T) {
	defer goleak.VerifyNone(t, goleak.IgnoreCurrent())
	client, server := openPeer(t), openPeer(t)
	checkCall(t, client.Transport, server.endpoint, quicPayloadSize, quicPayloadSize, CallOptions{})
	server.conn.setFilter(func(packet []byte, send func()) {
		if packet[0]&quicHeaderBits == 0 { // transfers start and stall
			send()
		}
	})
	server.SetHandler(server.recordRequest)
	var results []<-chan callResult
	for _, size := range []int{MaxPayloadSize, 100} {
		results = append(results, startCall(client.Transport, server.endpoint, newPayload(size, 100), CallOptions{}))
	}
	waitUntil(t, "the handler runs", func() bool { return len(server.getRequests()) == 2 })
	if err := errors.Join(client.Close(), server.Close()); err != nil {
		t.Error(err)
	}
	for _, result := range append(results, startCall(client.Transport, server.endpoint, nil, CallOptions{})) {
		if err := (<-result).err; !errors.Is(err, ErrClosed) {
			t.Errorf("error is %v, expected ErrClosed", err)
		}
	}
}

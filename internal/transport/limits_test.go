package transport

import (
	"errors"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/transport/workqueue"
)

func TestCallCacheIsBoundedPerState(t *testing.T) {
	var cache callCache
	now, reply := time.Now(), make([]byte, MaxPayloadSize)
	handling := &inboundCall{state: stateHandling}
	cache.putCall(handling, now)
	for index := range byte(100) {
		cache.putCall(&inboundCall{key: callKey{sequence: uint16(index) + 1}, state: stateDownloadable, reply: reply, ticket: ticket{index + 1}}, now)
	}
	expected := cacheCapacities[stateDownloadable] / (MaxPayloadSize + callOverhead)
	if len(cache.byTicket) != expected || cache.byTicket[ticket{100}] == nil || cache.byKey[handling.key] == nil {
		t.Errorf("cache has %d replies, expected the newest %d and the call in stateHandling", len(cache.byTicket), expected)
	}
	cache.putCall(handling, now.Add(time.Second))
	if !cache.removeExpired(now.Add(callRetention)) || len(cache.byKey) != 1 || len(cache.byTicket) != 0 {
		t.Errorf("cache has %d calls, expected only the refreshed one", len(cache.byKey))
	}
	if cache.removeExpired(now.Add(2*callRetention)) || cache.sizes != [stateCount]int{} {
		t.Errorf("cache sizes are %v after expiry", cache.sizes)
	}
}

func TestSessionCacheIsBoundedAndExpires(t *testing.T) {
	cache, now := newSessionCache[int, int](10, time.Minute), time.Now()
	for key := range 11 {
		cache.addSession(key, &key, now)
	}
	if cache.getSession(0, now) != nil || cache.getSession(1, now) == nil || cache.getSession(1, now.Add(time.Minute)) != nil {
		t.Error("expected session 0 to be evicted and session 1 to expire after a minute")
	}
	if cache.addSession(0, new(int), now.Add(time.Minute)); cache.entries.Len() != 1 {
		t.Errorf("cache has %d sessions, expected 1", cache.entries.Len())
	}
}

func TestConnectionPoolIsBounded(t *testing.T) {
	var pool connectionPool
	var last *poolEntry
	for serial := range uint64(maxConnectionCount) {
		last, _, _ = pool.acquireEntry(connectionKey{instance: serial})
	}
	extra := connectionKey{instance: maxConnectionCount}
	if _, _, err := pool.acquireEntry(extra); !errors.Is(err, errTooManyConnections) {
		t.Errorf("error is %v, expected errTooManyConnections", err)
	}
	pool.completeEntry(last, nil, ErrTimeout)
	if _, isNew, err := pool.acquireEntry(extra); !isNew || err != nil {
		t.Errorf("a failed dial kept its entry: %v", err)
	}
}

func TestRetransmitTimeout(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	var rtt rttEstimator
	options := &CallOptions{}
	if timeout := rtt.getTimeout(options, 0); timeout != initialRetransmitTimeout {
		t.Errorf("timeout without a sample is %s", timeout)
	}
	if timeout := rtt.getTimeout(&CallOptions{ExpectedHandlingTime: time.Second}, 1); timeout != time.Second+2*initialRetransmitTimeout {
		t.Errorf("the second timeout is %v, expected ExpectedHandlingTime once and the initial timeout twice", timeout)
	}
	if options.ExpectedRoundTrip = 40 * time.Millisecond; rtt.getTimeout(options, 0) != 70*time.Millisecond {
		t.Errorf("timeout with an estimate of 40ms is %s, expected 70ms", rtt.getTimeout(options, 0))
	}
	for range 100 {
		rtt.addSample(roundTrip)
	}
	const base = roundTrip + anonymousRetransmitMargin
	for timeoutCount, expected := range map[int]time.Duration{0: base, 1: 2 * base, 2: 8 * base, 1000: maxRetransmitTimeout} {
		if timeout := rtt.getTimeout(options, timeoutCount); timeout != expected {
			t.Errorf("timeout after %d timeouts is %s, expected %s", timeoutCount, timeout, expected)
		}
	}
	options.Authenticated = true
	if first, third := rtt.getTimeout(options, 0), rtt.getTimeout(options, 2); third != 4*first {
		t.Errorf("timeout of an authenticated call after 2 timeouts is %s, expected %s", third, 4*first)
	}
}

func TestHandshakeQueueIsBoundedPerSubnet(t *testing.T) {
	release := make(chan struct{})
	var processedCount atomic.Int64
	queue := newHandshakeQueue(func([]byte, netip.AddrPort) { processedCount.Add(1) })
	queue.workers = workqueue.New(1, maxQueuedPacketCount)
	queue.workers.Submit(func() { <-release })
	for subnet := range byte(2 * maxQueuedPacketCount / maxSubnetPacketCount) {
		for index := range 2 * maxSubnetPacketCount {
			queue.addPacket(sessionID{subnet}, nil, netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, subnet, byte(index)}), 1))
		}
		if expected := min(int(subnet+1)*maxSubnetPacketCount, maxQueuedPacketCount); queue.packetCount != expected {
			t.Fatalf("%d packets from %d subnets are queued, expected %d", queue.packetCount, subnet+1, expected)
		}
	}
	close(release)
	waitUntil(t, "the queue is idle", queue.workers.IsIdle)
	if processedCount.Load() != maxQueuedPacketCount || queue.sessions != nil {
		t.Errorf("%d packets were processed and %d sessions remain", processedCount.Load(), len(queue.sessions))
	}
}

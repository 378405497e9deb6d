package transport

import (
	"errors"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
)

func TestCallSendsNothingAfterItsDeadline(t *testing.T) {
	for name, size := range map[string]int{"datagram": 100, "upload": maxDatagramRequestSize + 1} {
		for _, hasSession := range []bool{false, true} {
			t.Run(name+map[bool]string{false: " at first contact", true: " in a session"}[hasSession], func(t *testing.T) {
				var uptime atomic.Int64
				server, conn := openPeer(t), listenUDP(t, netip.MustParseAddrPort("127.0.0.1:0"))
				filtered := &filteredConn{PacketConn: conn}
				client, _ := openTransport(t, Config{Key: identity.GenerateKey(), Network: testNetwork, Conn: filtered, ReadUptime: func() time.Duration { return time.Duration(uptime.Load()) }})
				if hasSession {
					checkCall(t, client, server.endpoint, 100, 100, CallOptions{})
				}
				requestCount := len(server.getRequests())
				// The system is suspended for an hour after one packet. A whole request must not be in it.
				filtered.setFilter(func(_ []byte, send func()) {
					if isFirst := uptime.Swap(int64(time.Hour)) == 0; !isFirst || !hasSession || size > maxDatagramRequestSize {
						send()
					}
				})
				if err := (<-startCall(client, server.endpoint, newPayload(size, 100), CallOptions{Timeout: time.Minute})).err; !errors.Is(err, ErrTimeout) {
					t.Errorf("the call returned the error %v, expected ErrTimeout", err)
				}
				checkRequestCount(t, server, requestCount)
			})
		}
	}
}

func TestUploadStopsAtItsDeadline(t *testing.T) {
	const size, sentSizeAtSuspension = 1 << 20, 100_000
	var uptime, sentSize atomic.Int64
	server, filtered := openPeer(t), &filteredConn{PacketConn: listenUDP(t, loopbackIPv4)}
	client, _ := openTransport(t, Config{Key: identity.GenerateKey(), Network: testNetwork, Conn: filtered, ReadUptime: func() time.Duration { return time.Duration(uptime.Load()) }})
	filtered.setFilter(func(packet []byte, send func()) {
		if send(); sentSize.Add(int64(len(packet))) >= sentSizeAtSuspension {
			uptime.Store(int64(time.Hour))
		}
	})
	options := CallOptions{Timeout: time.Minute, ExpectedHandlingTime: time.Second}
	if err := (<-startCall(client, server.endpoint, newPayload(size, 100), options)).err; !errors.Is(err, ErrTimeout) {
		t.Errorf("the call returned the error %v, expected ErrTimeout", err)
	}
	if limit := int64(sentSizeAtSuspension + 2*maxFlightLength*maxPacketSize); sentSize.Load() > limit {
		t.Errorf("the client sent %d bytes, expected at most %d", sentSize.Load(), limit)
	}
	checkRequestCount(t, server, 0)
}

func TestTimeoutCountsFromTheStartUptime(t *testing.T) {
	server := openPeer(t)
	client, _ := openTransport(t, Config{Key: identity.GenerateKey(), Network: testNetwork, Listen: loopbackIPv4, ReadUptime: func() time.Duration { return time.Hour }})
	options := CallOptions{Timeout: time.Minute, StartUptime: time.Hour - time.Minute}
	if err := (<-startCall(client, server.endpoint, newPayload(100, 100), options)).err; !errors.Is(err, ErrTimeout) {
		t.Errorf("the call returned the error %v, expected ErrTimeout", err)
	}
	checkRequestCount(t, server, 0)
}

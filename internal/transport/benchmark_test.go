package transport

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/wayfern/wayfern/internal/identity"
)

const benchmarkRequestSize, benchmarkReplySize = 100, 2000

// openBenchmarkPeer delays every outgoing packet by half of roundTrip.
func openBenchmarkPeer(b *testing.B, roundTrip time.Duration) (*Transport, identity.Endpoint) {
	config := Config{Key: identity.GenerateKey(), Network: testNetwork, Listen: loopbackIPv4}
	if roundTrip > 0 {
		config.Conn = &filteredConn{PacketConn: listenUDP(b, loopbackIPv4), filter: func(_ []byte, send func()) { time.AfterFunc(roundTrip/2, send) }}
	}
	transport, endpoint := openTransport(b, config)
	transport.SetHandler(replyToRequest)
	return transport, endpoint
}

func purgeSessions(transport *Transport) {
	transport.client.mutex.Lock()
	defer transport.client.mutex.Unlock()
	transport.client.sessions.entries.Purge()
}

// newCallFunc returns a function that makes one call, on a new session or
// connection if isFirstContact is set.
type newCallFunc func(b *testing.B, client, server *Transport, to identity.Endpoint) func(isFirstContact bool)

func newDatagramCall(options CallOptions) newCallFunc {
	return func(b *testing.B, client, _ *Transport, to identity.Endpoint) func(bool) {
		return func(isFirstContact bool) {
			if isFirstContact {
				purgeSessions(client)
			}
			checkCall(b, client, to, benchmarkRequestSize, benchmarkReplySize, options)
		}
	}
}

// newQUICCall is the alternative design: one QUIC stream per call.
func newQUICCall(b *testing.B, client, server *Transport, to identity.Endpoint) func(bool) {
	checkError := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	transport, err := server.bulk.startQUIC()
	checkError(err)
	listener, err := transport.Listen(newServerTLSConfig(testNetwork, server.bulk.key), newQUICConfig())
	checkError(err)
	server.bulk.startGoroutine(func() {
		for conn, err := listener.Accept(context.Background()); err == nil; conn, err = listener.Accept(context.Background()) {
			server.bulk.startGoroutine(func() { serveQUICCalls(conn) })
		}
	})
	var conn *quic.Conn
	return func(isFirstContact bool) {
		if isFirstContact {
			if conn != nil {
				closeConnection(conn)
			}
			conn, err = client.bulk.dialPeer(to)
			checkError(err)
		}
		stream, err := conn.OpenStreamSync(b.Context())
		checkError(err)
		payload := newPayload(benchmarkRequestSize, benchmarkReplySize)
		checkError(writeStream(stream, payload))
		reply, err := io.ReadAll(stream)
		checkResult(b, payload, callResult{reply, err})
	}
}

func serveQUICCalls(conn *quic.Conn) {
	for stream, err := conn.AcceptStream(context.Background()); err == nil; stream, err = conn.AcceptStream(context.Background()) {
		if payload, err := io.ReadAll(stream); err == nil {
			_ = writeStream(stream, computeReply(payload))
		}
	}
}

func BenchmarkSmallCall(b *testing.B) {
	for _, roundTrip := range []time.Duration{0, 50 * time.Millisecond} {
		for _, isFirstContact := range []bool{true, false} {
			for _, protocol := range []struct {
				name    string
				newCall newCallFunc
			}{
				{"datagram", newDatagramCall(CallOptions{ExpectedReplySize: benchmarkReplySize})},
				{"authenticated", newDatagramCall(CallOptions{Authenticated: true})},
				{"replayable", newDatagramCall(CallOptions{Authenticated: true, Replayable: true, ExpectedReplySize: benchmarkReplySize})},
				{"quic", newQUICCall},
			} {
				b.Run(fmt.Sprintf("rtt=%s/first=%t/%s", roundTrip, isFirstContact, protocol.name), func(b *testing.B) {
					client, _ := openBenchmarkPeer(b, roundTrip)
					server, to := openBenchmarkPeer(b, roundTrip)
					call := protocol.newCall(b, client, server, to)
					call(true)
					before := client.GetStatistics()
					b.ReportAllocs()
					for b.Loop() {
						call(isFirstContact)
					}
					after := client.GetStatistics()
					b.ReportMetric(float64(after.SentBytes+after.ReceivedBytes-before.SentBytes-before.ReceivedBytes)/float64(b.N), "wire-B/op")
					b.ReportMetric(float64(after.SentPackets+after.ReceivedPackets-before.SentPackets-before.ReceivedPackets)/float64(b.N), "packets/op")
				})
			}
		}
	}
}

// BenchmarkContactMemory reports what both ends hold after one call.
func BenchmarkContactMemory(b *testing.B) {
	const serverCount = 100
	for name, newCall := range map[string]newCallFunc{"datagram": newDatagramCall(CallOptions{ExpectedReplySize: benchmarkReplySize}), "quic": newQUICCall} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				client, _ := openBenchmarkPeer(b, 0)
				calls := make([]func(bool), serverCount)
				for index := range calls {
					server, to := openBenchmarkPeer(b, 0)
					calls[index] = newCall(b, client, server, to)
				}
				before := measureMemory()
				for _, call := range calls {
					call(true)
				}
				b.ReportMetric((measureMemory()-before)/serverCount, "B/contact")
			}
		})
	}
}

// measureMemory returns the live heap and the goroutines' stacks.
func measureMemory() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // empties the pools
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc + statistics.StackInuse)
}

func BenchmarkLargeReply(b *testing.B) {
	client, _ := openBenchmarkPeer(b, 0)
	_, to := openBenchmarkPeer(b, 0)
	b.SetBytes(MaxPayloadSize)
	for b.Loop() {
		checkCall(b, client, to, benchmarkRequestSize, MaxPayloadSize, CallOptions{})
	}
}

// BenchmarkFirstContactBurst sends 10,000 authenticated first contacts to one server at once.
func BenchmarkFirstContactBurst(b *testing.B) {
	const clientCount, sessionsPerClient = 100, 100
	clients := make([]*Transport, clientCount)
	for index := range clients {
		clients[index], _ = openBenchmarkPeer(b, 0)
	}
	server, to := openBenchmarkPeer(b, 0)
	payload := newPayload(benchmarkRequestSize, benchmarkRequestSize)
	for b.Loop() {
		var calls sync.WaitGroup
		for _, client := range clients {
			for range sessionsPerClient {
				purgeSessions(client)
				results := startCall(client, to, payload, CallOptions{Authenticated: true})
				calls.Go(func() { checkResult(b, payload, <-results) })
			}
		}
		calls.Wait()
	}
	var sentPackets uint64
	for _, client := range clients {
		sentPackets += client.GetStatistics().SentPackets
	}
	b.ReportMetric(float64(sentPackets)/float64(b.N), "sent-packets/op")
	b.ReportMetric(float64(sentPackets-server.GetStatistics().ReceivedPackets)/float64(b.N), "socket-drops/op")
}

// BenchmarkIdleMemory reports what a full mesh retains once its cached calls have expired.
func BenchmarkIdleMemory(b *testing.B) {
	const peerCount = 300
	for b.Loop() {
		initialHeap, initialGoroutineCount := measureMemory(), runtime.NumGoroutine()
		peers, endpoints := make([]*Transport, peerCount), make([]identity.Endpoint, peerCount)
		for index := range peers {
			peers[index], endpoints[index] = openBenchmarkPeer(b, 0)
		}
		openHeap := measureMemory()
		var callers sync.WaitGroup
		for _, peer := range peers {
			callers.Go(func() {
				for _, to := range endpoints {
					checkCall(b, peer, to, benchmarkRequestSize, benchmarkRequestSize, CallOptions{Authenticated: true})
				}
			})
		}
		callers.Wait()
		time.Sleep(2 * callRetention)
		b.ReportMetric((openHeap-initialHeap)/peerCount, "B/transport")
		b.ReportMetric((measureMemory()-openHeap)/(peerCount*(peerCount-1)), "B/session-pair")
		b.ReportMetric(float64(runtime.NumGoroutine()-initialGoroutineCount)/peerCount, "goroutines/transport")
	}
}

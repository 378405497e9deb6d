package transport

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport/udp/udptest"
)

// testTimeout bounds operations that are expected to succeed.
const testTimeout = 2 * time.Minute

var (
	testNetwork  = identity.NetworkID{1}
	loopbackIPv4 = netip.MustParseAddrPort("127.0.0.1:0")
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// packetFilter decides the fate of an outgoing packet by calling send any
// number of times, now or later.
type packetFilter func(packet []byte, send func())

// filteredConn is a loopback socket that records and filters outgoing packets.
type filteredConn struct {
	net.PacketConn
	mutex   sync.Mutex
	filter  packetFilter
	packets [][]byte
}

func (c *filteredConn) WriteTo(packet []byte, to net.Addr) (int, error) {
	packet = slices.Clone(packet)
	send := func() { _, _ = c.PacketConn.WriteTo(packet, to) }
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.packets = append(c.packets, packet)
	if c.filter == nil {
		send()
	} else {
		c.filter(packet, send)
	}
	return len(packet), nil
}

func (c *filteredConn) setFilter(filter packetFilter) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.filter = filter
}

func (c *filteredConn) getPackets() [][]byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.packets)
}

func dropPacket([]byte, func()) {}

type testPeer struct {
	*Transport
	key      identity.Key
	endpoint identity.Endpoint
	conn     *filteredConn

	mutex    sync.Mutex
	requests []Request
}

func listenUDP(t testing.TB, address netip.AddrPort) *net.UDPConn {
	t.Helper()
	var conn *net.UDPConn
	var err error
	if address == loopbackIPv4 {
		conn = udptest.ListenOnStablePort(t, udptest.TransportPorts)
	} else if conn, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(address)); err != nil {
		t.Fatal(err)
	}
	_ = conn.SetReadBuffer(socketBufferSize)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func openTransport(t testing.TB, config Config) (*Transport, identity.Endpoint) {
	t.Helper()
	transport, err := Open(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = transport.Close() })
	return transport, identity.Endpoint{ID: config.Key.ID(), Address: transport.Address()}
}

// openPeerAt starts a peer that records its requests and answers with replyToRequest.
func openPeerAt(t testing.TB, key identity.Key, address netip.AddrPort) *testPeer {
	t.Helper()
	peer := &testPeer{key: key, conn: &filteredConn{PacketConn: listenUDP(t, address)}}
	peer.Transport, peer.endpoint = openTransport(t, Config{Key: key, Network: testNetwork, Conn: peer.conn})
	peer.SetHandler(func(request Request) {
		peer.recordRequest(request)
		replyToRequest(request)
	})
	return peer
}

func openPeer(t testing.TB) *testPeer {
	t.Helper()
	return openPeerAt(t, identity.GenerateKey(), loopbackIPv4)
}

func (p *testPeer) restartAt(t testing.TB, address netip.AddrPort) *testPeer {
	t.Helper()
	if err := p.Close(); err != nil {
		t.Fatal(err)
	}
	restarted := openPeerAt(t, p.key, address)
	return restarted
}

func (p *testPeer) recordRequest(request Request) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requests = append(p.requests, request)
}

func (p *testPeer) getRequests() []Request {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.requests)
}

// newPayload returns size >= 12 random bytes that start with replySize.
func newPayload(size, replySize int) []byte {
	payload := binary.BigEndian.AppendUint32(make([]byte, 0, size+8), uint32(replySize))
	for len(payload) < size {
		payload = binary.BigEndian.AppendUint64(payload, rand.Uint64())
	}
	return payload[:size]
}

// computeReply repeats payload in reverse, up to the reply size that it names.
func computeReply(payload []byte) []byte {
	size := int(binary.BigEndian.Uint32(payload))
	reversed := slices.Clone(payload)
	slices.Reverse(reversed)
	return bytes.Repeat(reversed, size/len(payload)+1)[:size]
}

func replyToRequest(request Request) { _ = request.Reply(computeReply(request.Payload)) }

type callResult struct {
	reply []byte
	err   error
}

func startCall(from *Transport, to identity.Endpoint, payload []byte, options CallOptions) <-chan callResult {
	if options.Timeout == 0 {
		options.Timeout = testTimeout
	}
	results := make(chan callResult, 1)
	if _, err := from.Call(to, payload, options, func(reply []byte, err error) { results <- callResult{reply, err} }); err != nil {
		results <- callResult{err: err}
	}
	return results
}

func checkResult(t testing.TB, payload []byte, result callResult) {
	t.Helper()
	if result.err != nil {
		t.Errorf("call with %d bytes failed: %v", len(payload), result.err)
	} else if expected := computeReply(payload); !bytes.Equal(result.reply, expected) {
		t.Errorf("reply of %d bytes differs from the expected %d bytes", len(result.reply), len(expected))
	}
}

func checkCall(t testing.TB, from *Transport, to identity.Endpoint, size, replySize int, options CallOptions) []byte {
	t.Helper()
	payload := newPayload(size, replySize)
	checkResult(t, payload, <-startCall(from, to, payload, options))
	return payload
}

func checkRequestCount(t testing.TB, peer *testPeer, expected int) {
	t.Helper()
	if count := len(peer.getRequests()); count != expected {
		t.Fatalf("handler ran %d times, expected %d", count, expected)
	}
}

func waitUntil(t testing.TB, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !isSatisfied(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

// injectPackets hands packets to the transport as if they came from address,
// and waits until they are processed.
func injectPackets(transport *Transport, address netip.AddrPort, packets ...[]byte) {
	for _, packet := range packets {
		transport.handlePacket(slices.Clone(packet), address)
		for !transport.server.agreements.workers.IsIdle() || !transport.server.proofs.workers.IsIdle() || !transport.client.acceptances.workers.IsIdle() {
			time.Sleep(50 * time.Microsecond)
		}
	}
}

// sealPacket returns one packet.
func sealPacket(key *sessionKey, header packetHeader, body codec.Value) []byte {
	var f flight
	f.addPacket(key.getAEAD(), &header, body)
	return f.buffer
}

// getSession returns the session that p's next call to server would use.
func (p *testPeer) getSession(server *testPeer) *outboundSession {
	p.client.mutex.Lock()
	defer p.client.mutex.Unlock()
	return p.client.sessions.getSession(server.endpoint, time.Now())
}

package transport

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport/udp"
)

// natProxy forwards between one client and one server, as a NAT does: the server
// sees the address of a mapping, and packets to an earlier mapping are lost.
type natProxy struct {
	t          *testing.T
	inside     *net.UDPConn
	outside    atomic.Pointer[net.UDPConn]
	client     netip.AddrPort
	goroutines sync.WaitGroup
}

// openNATProxy returns the proxy and the endpoint through which client reaches server.
func openNATProxy(t *testing.T, client, server *testPeer) (*natProxy, identity.Endpoint) {
	p := &natProxy{t: t, client: client.Address()}
	t.Cleanup(p.goroutines.Wait)
	p.inside = listenUDP(t, loopbackIPv4)
	p.rebind()
	p.forwardPackets(p.inside, func(packet []byte) { _, _ = p.outside.Load().WriteToUDPAddrPort(packet, server.Address()) })
	return p, identity.Endpoint{ID: server.endpoint.ID, Address: udp.ConvertAddress(p.inside.LocalAddr())}
}

func (p *natProxy) forwardPackets(conn *net.UDPConn, send func([]byte)) {
	p.goroutines.Go(func() {
		buffer := make([]byte, maxPacketSize)
		for size, err := conn.Read(buffer); err == nil; size, err = conn.Read(buffer) {
			send(buffer[:size])
		}
	})
}

func (p *natProxy) rebind() {
	conn := listenUDP(p.t, loopbackIPv4)
	p.forwardPackets(conn, func(packet []byte) {
		if p.outside.Load() == conn {
			_, _ = p.inside.WriteToUDPAddrPort(packet, p.client)
		}
	})
	p.outside.Store(conn)
}

func TestCallsSurviveNATRebinding(t *testing.T) {
	forEachCallType(t, func(t *testing.T, size, replySize int, options CallOptions) {
		client, server := openPeer(t), openPeer(t)
		proxy, to := openNATProxy(t, client, server)
		checkCall(t, client.Transport, to, size, replySize, options)
		proxy.rebind() // between calls
		server.SetHandler(server.recordRequest)
		payload := newPayload(size, replySize)
		results := startCall(client.Transport, to, payload, options)
		waitUntil(t, "the handler runs", func() bool { return len(server.getRequests()) == 2 })
		request := server.getRequests()[1]
		if expected := udp.ConvertAddress(proxy.outside.Load().LocalAddr()); request.From.Address != expected {
			t.Errorf("request from %s, expected %s", request.From.Address, expected)
		}
		proxy.rebind() // during a call
		replyToRequest(request)
		checkResult(t, payload, <-results)
		checkRequestCount(t, server, 2)
	})
}

func TestAnonymousCallValidatesItsAddressAfterNATRebinding(t *testing.T) {
	for _, size := range []int{100, 5000, maxDatagramRequestSize + 1} {
		client, server := openPeer(t), openPeer(t)
		server.server.mutex.Lock()
		server.server.needsValidatedAddress = func([]byte) bool { return true }
		server.server.mutex.Unlock()
		proxy, to := openNATProxy(t, client, server)
		for range 3 {
			checkCall(t, client.Transport, to, size, 100, CallOptions{ValidatesAddress: true, Timeout: time.Minute})
			proxy.rebind()
		}
		checkRequestCount(t, server, 3)
		for index, request := range server.getRequests() {
			if !request.IsAddressValidated {
				t.Errorf("request %d of %d bytes ran without a validated address", index, size)
			}
		}
	}
}

// Plain sockets use batched reads and segmentation offload, unlike those of openPeer.
func TestAddressFamilies(t *testing.T) {
	if conn, err := net.ListenPacket("udp6", "[::1]:0"); err != nil {
		t.Skipf("no IPv6 loopback: %v", err)
	} else {
		_ = conn.Close()
	}
	for _, test := range [][3]string{ // the client's and the server's socket, and the destination
		{"127.0.0.1:0", "127.0.0.1:0", "127.0.0.1"},
		{"[::1]:0", "[::1]:0", "::1"},
		{"0.0.0.0:0", "[::1]:0", "::1"},
		{"[::]:0", "[::]:0", "127.0.0.1"},
	} {
		client, _ := openTransport(t, Config{Key: identity.GenerateKey(), Network: testNetwork, Listen: netip.MustParseAddrPort(test[0])})
		server, to := openTransport(t, Config{Key: identity.GenerateKey(), Network: testNetwork, Listen: netip.MustParseAddrPort(test[1])})
		to.Address = netip.AddrPortFrom(netip.MustParseAddr(test[2]), to.Address.Port())
		server.SetHandler(func(request Request) {
			if expected := netip.AddrPortFrom(to.Address.Addr(), client.Address().Port()); request.From.Address != expected {
				t.Errorf("%v: request from %s, expected %s", test, request.From.Address, expected)
			}
			replyToRequest(request)
		})
		for _, sizes := range sizePairs {
			checkCall(t, client, to, sizes[0], sizes[1], CallOptions{Authenticated: true})
		}
	}
}

// The server never hears the client after its initiation and its first flight.
func TestFirstContactTakesTwoRoundTrips(t *testing.T) {
	for _, options := range callOptionSets {
		for _, size := range []int{100, maxFlightLength*requestFragmentSize - proofSize} {
			client, server := openPeer(t), openPeer(t)
			client.conn.setFilter(func(packet []byte, send func()) {
				// The poll after a timeout can overtake a flight that is still being written.
				if header, _ := parseHeader(packet); packet[0] == longRequestType || int(header.counter) < countFragments(size, requestFragmentSize) {
					send()
				}
			})
			checkCall(t, client.Transport, server.endpoint, size, 4000, options)
		}
	}
}

// setLongRoundTrip keeps a stall of the machine from looking like a loss.
func (p *testPeer) setLongRoundTrip(server *testPeer) {
	p.client.mutex.Lock()
	defer p.client.mutex.Unlock()
	p.client.sessions.getSession(server.endpoint, time.Now()).rtt = rttEstimator{mean: maxRetransmitTimeout}
}

// reverseNextPackets sends the next count packets in reverse order.
func (c *filteredConn) reverseNextPackets(count int) {
	var sends []func()
	c.setFilter(func(_ []byte, send func()) {
		if sends = append(sends, send); len(sends) == count {
			c.filter = nil
			for _, send := range slices.Backward(sends) {
				send()
			}
		}
	})
}

func TestOnlyLostFragmentsAreSentAgain(t *testing.T) {
	const size = 20 * requestFragmentSize
	client, server := openPeer(t), openPeer(t)
	checkCall(t, client.Transport, server.endpoint, 100, 100, CallOptions{})
	for _, peer := range []*testPeer{client, server} {
		count := 0
		peer.conn.setFilter(func(packet []byte, send func()) {
			if len(packet) >= requestFragmentSize {
				count++
			}
			if count != 3 || len(packet) < requestFragmentSize {
				send()
			}
		})
	}
	client.setLongRoundTrip(server)
	checkCall(t, client.Transport, server.endpoint, size, size, CallOptions{})
	for _, peer := range []*testPeer{client, server} {
		if sent := peer.GetStatistics().SentBytes; int(sent) > size*3/2 {
			t.Errorf("a peer sent %d bytes for a payload of %d with one loss", sent, size)
		}
	}
}

// The poll of a flight overtakes a fragment, and the answer to that fragment overtakes the answer to the poll.
func TestOvertakenRetrySendsNoFragmentAgain(t *testing.T) {
	const size = 20 * requestFragmentSize
	client, server, options := openPeer(t), openPeer(t), CallOptions{Authenticated: true}
	checkCall(t, client.Transport, server.endpoint, 100, 100, options)
	client.setLongRoundTrip(server)
	client.conn.reverseNextPackets(size / requestFragmentSize)
	server.conn.reverseNextPackets(2)
	server.SetHandler(func(request Request) {
		time.AfterFunc(maxRetransmitTimeout/4, func() { replyToRequest(request) }) // twice the wait for a reordered fragment
	})
	checkCall(t, client.Transport, server.endpoint, size, 100, options)
	if sent := client.GetStatistics().SentBytes; int(sent) > size*3/2 {
		t.Errorf("the client sent %d bytes for a payload of %d without a loss", sent, size)
	}
}

func TestTimeoutBeforeTheFirstFlightKeepsItsFragments(t *testing.T) {
	message := make([]byte, maxFlightLength*requestFragmentSize)
	call := &outboundCall{session: &outboundSession{}, payload: message, message: message}
	if call.recordTimeout(); call.unsentFragments != call.getAllFragments() {
		t.Errorf("the unsent fragments are %b, expected all %d", call.unsentFragments, maxFlightLength)
	}
}

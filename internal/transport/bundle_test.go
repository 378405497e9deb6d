package transport

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport/udp"
)

func isBundle(datagram []byte) bool { return datagram[0] == bundleType }

func newBundleDatagram(packets ...[]byte) []byte {
	var b bundle
	for _, packet := range packets {
		b.addPacket(packet)
	}
	return b.buffer
}

// runCallsUnderLoad makes concurrent calls to each of servers, as if client had a high bundle load.
func runCallsUnderLoad(t *testing.T, client *testPeer, options CallOptions, servers ...*testPeer) (countPerServer int) {
	t.Helper()
	const callCount = 60
	var payloads [][]byte
	var results []<-chan callResult
	for index := range callCount * len(servers) {
		client.client.mutex.Lock()
		client.client.bundlePolicy = bundlePolicy{repeatShare: 1, slowShare: 1, hasSlowRoundTrips: true, lastRequestTime: time.Now().Add(time.Hour)}
		client.client.mutex.Unlock()
		payloads = append(payloads, newPayload([]int{20, 90, 20, 90, 700}[index%5], []int{10, 150, 10, 150, 150, 600, 3000}[index%7]))
		results = append(results, startCall(client.Transport, servers[index%len(servers)].endpoint, payloads[index], options))
	}
	for index, result := range results {
		checkResult(t, payloads[index], <-result)
	}
	return callCount
}

func TestBundledCallsRunOnceAtTheirOwnServers(t *testing.T) {
	client, servers := openPeer(t), []*testPeer{openPeer(t), openPeer(t)}
	requestCount := runCallsUnderLoad(t, client, CallOptions{}, servers...)
	if requestCount += runCallsUnderLoad(t, client, CallOptions{}, servers...); slices.ContainsFunc(client.conn.getPackets(), isBundle) {
		t.Fatal("calls without MayBundle were bundled")
	}
	peers := append([]*testPeer{client}, servers...)
	waitUntil(t, "each peer has sent a bundle", func() bool {
		requestCount += runCallsUnderLoad(t, client, CallOptions{MayBundle: true}, servers...)
		return !slices.ContainsFunc(peers, func(peer *testPeer) bool { return !slices.ContainsFunc(peer.conn.getPackets(), isBundle) })
	})
	for _, server := range servers {
		checkRequestCount(t, server, requestCount)
	}
	for _, peer := range peers {
		if count := peer.GetStatistics().MalformedPackets; count > 0 {
			t.Errorf("a peer received %d malformed or oversized packets, expected none", count)
		}
	}
}

func TestCallsOutlastLostBundlesAndARestart(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	checkCall(t, client.Transport, server.endpoint, 20, 20, CallOptions{})
	client.conn.setFilter(func(packet []byte, send func()) {
		if !isBundle(packet) {
			send()
		}
	})
	requestCount := 1
	waitUntil(t, "a bundle is lost", func() bool {
		requestCount += runCallsUnderLoad(t, client, CallOptions{MayBundle: true}, server)
		return slices.ContainsFunc(client.conn.getPackets(), isBundle)
	})
	checkRequestCount(t, server, requestCount)
	client.conn.setFilter(nil)
	server = server.restartAt(t, server.Address())
	checkRequestCount(t, server, runCallsUnderLoad(t, client, CallOptions{MayBundle: true}, server))
}

func TestMalformedBundlesAreCounted(t *testing.T) {
	server, source := openPeer(t), udp.ConvertAddress(listenUDP(t, loopbackIPv4).LocalAddr())
	session, _ := installSession(server.Transport)
	request := sealPacket(&session.key, packetHeader{packetType: shortRequestType}, &requestBody{})
	valid := newBundleDatagram(request)
	malformed := [][]byte{
		{bundleType}, {bundleType, 0, 0}, {bundleType, 0, 0, shortRequestType}, valid[:len(valid)-1], append(bytes.Clone(valid), 0),
		newBundleDatagram(valid), newBundleDatagram(request[:len(request)-1]), newBundleDatagram(newReset(callID{}, resetToken{})),
	}
	if injectPackets(server.Transport, source, malformed...); server.GetStatistics().MalformedPackets != uint64(len(malformed)) {
		t.Errorf("%d bundles count as malformed, expected %d", server.GetStatistics().MalformedPackets, len(malformed))
	}
}

// FuzzHandleBundle delivers data as the body of a bundle, by itself and after an authentic request.
func FuzzHandleBundle(f *testing.F) {
	unknownSession := append([]byte{shortRequestType}, bytes.Repeat([]byte{1}, shortRequestHeaderSize+tagSize)...)
	f.Add(newBundleDatagram(unknownSession, unknownSession)[1:])
	f.Add([]byte{0xff, 0xff, shortResponseType})
	key := identity.GenerateKey()
	f.Fuzz(func(t *testing.T, data []byte) {
		data = data[:min(len(data), maxPacketSize-100)] // a larger datagram is dropped unread
		conn := &filteredConn{PacketConn: listenUDP(t, loopbackIPv4), filter: dropPacket}
		transport, local := openTransport(t, Config{Key: key, Network: testNetwork, Conn: conn})
		transport.SetHandler(func(request Request) { _ = request.Reply(data) })
		session, _ := installSession(transport)
		request := sealRaw(&session.key, packetHeader{packetType: shortRequestType}, codec.Encode(&requestBody{isPoll: true, payloadSize: 1, fragment: fragment{count: 1, data: []byte{1}}}))
		datagrams := [][]byte{append([]byte{bundleType}, data...), append(newBundleDatagram(request), data...)}
		injectPackets(transport, local.Address, datagrams...)
		if sent, received := transport.GetStatistics().SentBytes, len(datagrams[0])+len(datagrams[1]); sent == 0 || sent > uint64(amplificationFactor*received) {
			t.Errorf("the server sent %d bytes for %d, expected a response within the amplification limit", sent, received)
		}
	})
}

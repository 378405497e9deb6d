package transport

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/codec/vectortest"
	"github.com/wayfern/wayfern/internal/identity"
)

// The filters make each side see the next format version in the other's packets.
func TestOtherPacketFormatIsRefusedExplicitly(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	var ephemeral atomic.Pointer[[32]byte]
	convertSession := func(target []byte, version byte) {
		context := sessionContext{testNetwork, server.endpoint.ID, *ephemeral.Load()}
		id := context.computeVersionID(version)
		copy(target, id[:])
	}
	client.conn.setFilter(func(packet []byte, send func()) {
		ephemeral.Store((*[32]byte)(packet[shortRequestHeaderSize:]))
		packet[0] += 1 << 2
		convertSession(packet[1:], formatVersion+1)
		send()
	})
	server.conn.setFilter(func(packet []byte, send func()) {
		packet[versionRefusalSize-1]++
		convertSession(packet[2:], formatVersion)
		send()
	})
	result := <-startCall(client.Transport, server.endpoint, newPayload(12, 1), CallOptions{})
	if !errors.Is(result.err, codec.ErrUnsupported) || !strings.Contains(result.err.Error(), "uses packet format 4") {
		t.Errorf("error is %v, expected ErrUnsupported with the server's format", result.err)
	}
	checkRequestCount(t, server, 0)
}

func TestEarlierReleasesAreToldTheFormat(t *testing.T) {
	vectors := vectortest.Read(t, "testdata/earlier-formats.md")
	conn := &filteredConn{PacketConn: listenUDP(t, loopbackIPv4), filter: dropPacket}
	var reported error
	server, _ := openTransport(t, Config{
		Key: identity.NewKey([32]byte(vectors["server-seed"])), Network: identity.NetworkID(vectors["network"]), Conn: conn,
		OnVersionRefusal: func(_ netip.AddrPort, err error) { reported = err },
	})
	server.SetHandler(func(Request) { t.Error("a request of an earlier format ran") })
	var expected [][]byte
	for _, version := range []int{1, 2} {
		packet := vectors[fmt.Sprint("first-packet-", version)]
		injectPackets(server, server.Address(), packet)
		expected = append(expected, slices.Concat([]byte{versionRefusalType}, packet[:refusedPrefixSize], []byte{3}))
		if text := fmt.Sprintf("uses packet format %d, but this peer uses packet format 3", version); reported == nil || !strings.Contains(reported.Error(), text) {
			t.Errorf("the reported error is %v, expected one with %q", reported, text)
		}
	}
	injectPackets(server, server.Address(), vectors["request-2"])
	if expected = append(expected, vectors["reset-2"]); !slices.EqualFunc(conn.getPackets(), expected, bytes.Equal) {
		t.Errorf("the server sent %x, expected two version refusals and a reset: %x", conn.getPackets(), expected)
	}
}

func TestRequestOfAnotherFormatDisclosesNoResetToken(t *testing.T) {
	server := openPeer(t)
	session, _ := installSession(server.Transport)
	request := sealRequest(session, 0, requestBody{}, newPayload(100, 100))
	request[0] -= 1 << 2
	if injectPackets(server.Transport, server.Address(), request); len(server.conn.getPackets()) > 0 {
		t.Errorf("the server sent %x, expected no packet for a session that it has", server.conn.getPackets())
	}
}

package transport

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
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
	if !errors.Is(result.err, codec.ErrUnsupported) || !strings.Contains(result.err.Error(), "uses packet format 3") {
		t.Errorf("error is %v, expected ErrUnsupported with the server's format", result.err)
	}
	checkRequestCount(t, server, 0)
}

package transport

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/knownbug"
)

// The second server has only the first one's key, and the packets that a client once sent.
func TestStolenServerKeyOpensNoRecordedRequest(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	checkCall(t, client.Transport, server.endpoint, 100, 100, CallOptions{})
	payload, recorded := server.getRequests()[0].Payload, client.conn.getPackets()
	thief := server.restartAt(t, loopbackIPv4)
	injectPackets(thief.Transport, client.Address(), recorded...)
	time.Sleep(time.Second)
	knownbug.AllowFailure(t, 22, func(t testing.TB) {
		if slices.ContainsFunc(thief.getRequests(), func(request Request) bool { return bytes.Equal(request.Payload, payload) }) {
			t.Error("the holder of the key has read a recorded request")
		}
	})
}

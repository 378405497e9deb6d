package transport

import (
	"math"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
)

func TestLargestRequestPacketHasTheMaximumSize(t *testing.T) {
	body := requestBody{
		isAuthenticated: true, isReplayable: true, isPoll: true, token: addressToken{1}, timestamp: math.MaxUint32, timeout: convertTimeout(maxReportedTimeout),
		receivedFragments: allFragments, finishedCall: maxSessionCallCount, payloadSize: maxDatagramRequestSize,
		fragment: getFragment(make([]byte, maxDatagramRequestSize), requestFragmentSize, maxFragmentCount-1),
	}
	if size := shortRequestHeaderSize + codec.GetSize(&body) + tagSize; size != maxPacketSize {
		t.Errorf("the packet has %d bytes, expected %d", size, maxPacketSize)
	}
}

func TestProofTakesAPacketOfItsOwnOnlyAfterAFullFragment(t *testing.T) {
	for size, expectedCount := range map[int]int{
		requestFragmentSize - proofSize: 1, requestFragmentSize - proofSize + 1: 2, 3*requestFragmentSize - proofSize: 3, 3 * requestFragmentSize: 4,
	} {
		client, server := openPeer(t), openPeer(t)
		checkCall(t, client.Transport, server.endpoint, 100, 100, CallOptions{})
		client.setLongRoundTrip(server)
		earlierCount := len(client.conn.getPackets())
		checkCall(t, client.Transport, server.endpoint, size, 100, CallOptions{Authenticated: true})
		if count := len(client.conn.getPackets()) - earlierCount; count != expectedCount {
			t.Errorf("a request of %d bytes took %d packets, expected %d", size, count, expectedCount)
		}
		checkCall(t, client.Transport, server.endpoint, 100, 100, CallOptions{Authenticated: true})
	}
}

package transport

import (
	"sync"
	"testing"
)

func TestBurstAboveTheStreamLimitIsQueued(t *testing.T) {
	const callCount, payloadSize = 8 * maxStreamCount, maxDatagramRequestSize + 1
	client, server := openPeer(t), openPeer(t)
	var calls sync.WaitGroup
	for range callCount {
		calls.Go(func() { checkCall(t, client.Transport, server.endpoint, payloadSize, 100, CallOptions{}) })
	}
	calls.Wait()
	checkRequestCount(t, server, callCount)
}

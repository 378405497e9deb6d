package transport

import (
	"sync/atomic"
	"testing"
)

func TestResentSizeCountsLostFragments(t *testing.T) {
	const size, lostCount = 20 * requestFragmentSize, 5
	var resentSize, fragmentCount atomic.Int64
	client, server, options := openPeer(t), openPeer(t), CallOptions{ResentSize: &resentSize}
	checkCall(t, client.Transport, server.endpoint, 100, 100, CallOptions{})
	client.conn.setFilter(func(packet []byte, send func()) {
		if len(packet) < requestFragmentSize || fragmentCount.Add(1) > lostCount {
			send()
		}
	})
	checkCall(t, client.Transport, server.endpoint, size, 100, options)
	waitUntil(t, "ResentSize equals the repeated bytes", func() bool { return int(resentSize.Load()) == int(fragmentCount.Load())*requestFragmentSize-size })
}

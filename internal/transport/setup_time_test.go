package transport

import (
	"sync/atomic"
	"testing"
)

// The router subtracts the setup time from its samples, so a false one makes a round trip of 0.
func TestReorderedRequestFragmentsAreNoSetupTime(t *testing.T) {
	client, server := openPeer(t), openPeer(t)
	heldFragment := make(chan func(), 1)
	var isHolding atomic.Bool
	client.conn.setFilter(func(_ []byte, send func()) {
		if isHolding.CompareAndSwap(false, true) {
			heldFragment <- send
		} else {
			send()
		}
	})
	server.conn.setFilter(func(_ []byte, send func()) {
		send()
		select {
		case sendFragment := <-heldFragment:
			sendFragment()
		default:
		}
	})
	options := newPrekeyOptions(server.GetPrekey())
	options.SetupTime, options.ExpectedReplySize = &atomic.Int64{}, 5000
	checkCall(t, client.Transport, server.endpoint, 20, 2000, options)
	if len(heldFragment) > 0 || len(client.conn.getPackets()) < 2 {
		t.Fatal("expected a request of two fragments, in reverse order")
	}
	if options.SetupTime.Load() != 0 {
		t.Errorf("the setup time is %d ns, expected 0", options.SetupTime.Load())
	}
}

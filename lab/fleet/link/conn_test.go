package link

import (
	"net/netip"
	"runtime"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/transport/udp"
	"github.com/wayfern/wayfern/lab/world"
)

// testConn is a socket whose packets are read into a channel, as "address payload".
type testConn struct {
	*Conn
	packets chan string
}

func newConns(t *testing.T, links *world.Links) (network *Network, conns [3]testConn) {
	t.Helper()
	network = NewNetwork(1)
	network.SetLinks(links)
	for index := range conns {
		conn, err := network.Listen(world.NodeID(index), netip.MustParseAddrPort("127.0.0.1:0"))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		conns[index] = testConn{conn, make(chan string, 8)}
		go func() {
			_ = conn.ReadPackets(func(payload []byte, from netip.AddrPort) bool { // fails at Close
				conns[index].packets <- from.String() + " " + string(payload)
				return true
			})
		}()
	}
	return network, conns
}

func send(t *testing.T, from, to testConn, payload string) {
	t.Helper()
	if err := from.WriteSegments([]byte(payload), len(payload), udp.ConvertAddress(to.LocalAddr())); err != nil {
		t.Fatal(err)
	}
}

func expectPacket(t *testing.T, to, from testConn, expected string) {
	t.Helper()
	if packet := <-to.packets; packet != from.LocalAddr().String()+" "+expected {
		t.Fatalf("got %q, expected %q from %v", packet, expected, from.LocalAddr())
	}
}

func TestDelayedPacketIsOvertakenAndOutlivesItsSender(t *testing.T) {
	const delay = 500 * time.Millisecond
	network, conns := newConns(t, &world.Links{Nodes: []world.NodeLink{1: {Delay: delay}}})
	start := time.Now()
	send(t, conns[1], conns[0], "slow")
	send(t, conns[2], conns[0], "fast")
	_ = conns[1].Close()
	expectPacket(t, conns[0], conns[2], "fast")
	expectPacket(t, conns[0], conns[1], "slow")
	if elapsed := time.Since(start); elapsed < delay {
		t.Errorf("the packet arrived after %v, expected at least %v", elapsed, delay)
	}
	if packetCount, byteCount := network.GetTotals(); packetCount != 2 || byteCount != 8 {
		t.Errorf("counted %d packets and %d bytes, expected 2 and 8", packetCount, byteCount)
	}
}

func TestPartitionDropsPackets(t *testing.T) {
	_, conns := newConns(t, &world.Links{Partitions: []world.Partition{{Sides: []uint8{1, 2, 1}}}})
	send(t, conns[1], conns[0], "across")
	send(t, conns[2], conns[0], "within")
	expectPacket(t, conns[0], conns[2], "within")
}

func TestOutboundOnlyNodeReceivesOnlyReplies(t *testing.T) {
	_, conns := newConns(t, &world.Links{Nodes: []world.NodeLink{{IsOutboundOnly: true}}})
	send(t, conns[0], conns[2], "request")
	send(t, conns[1], conns[0], "unsolicited")
	send(t, conns[2], conns[0], "reply")
	expectPacket(t, conns[0], conns[2], "reply")
}

func TestPausedNodeDelaysNoOtherNode(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // all sockets share one poller
	_, conns := newConns(t, &world.Links{})
	conns[0].Gate.SetPaused(true)
	for range 2 {
		send(t, conns[1], conns[0], "paused")
		send(t, conns[1], conns[2], "running")
		expectPacket(t, conns[2], conns[1], "running")
	}
	if len(conns[0].packets) > 0 {
		t.Error("the paused node has received a packet")
	}
	conns[0].Gate.SetPaused(false)
	for range 2 {
		expectPacket(t, conns[0], conns[1], "paused")
	}
}

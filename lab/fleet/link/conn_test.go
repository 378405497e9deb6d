package link

import (
	"net/netip"
	"testing"
	"time"

	"github.com/wayfern/wayfern/lab/world"
)

func newConns(t *testing.T, links *world.Links) (network *Network, conns [3]*Conn) {
	t.Helper()
	network = NewNetwork(1)
	network.SetLinks(links)
	for index := range conns {
		conn, err := network.Listen(world.NodeID(index), netip.MustParseAddrPort("127.0.0.1:0"))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		conns[index] = conn
	}
	return network, conns
}

func send(t *testing.T, from, to *Conn, payload string) {
	t.Helper()
	if _, err := from.WriteTo([]byte(payload), to.LocalAddr()); err != nil {
		t.Fatal(err)
	}
}

func expectPacket(t *testing.T, to, from *Conn, expected string) {
	t.Helper()
	buffer := make([]byte, 1500)
	size, address, err := to.ReadFrom(buffer)
	if err != nil || string(buffer[:size]) != expected || address.String() != from.LocalAddr().String() {
		t.Fatalf("got %q from %v and error %v, expected %q from %v", buffer[:size], address, err, expected, from.LocalAddr())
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

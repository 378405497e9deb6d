package transport

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/transport/udp"
)

// The kernel's own choice for a packet to 127.0.0.1 is that address.
func TestRepliesLeaveFromTheCalledAddress(t *testing.T) {
	for _, wildcard := range []netip.Addr{netip.IPv4Unspecified(), netip.IPv6Unspecified()} {
		conn, err := net.ListenUDP(map[bool]string{true: "udp4", false: "udp"}[wildcard.Is4()], &net.UDPAddr{})
		if err != nil {
			t.Fatal(err)
		}
		port := udp.ConvertAddress(conn.LocalAddr()).Port()
		server, err := openSocket(netip.AddrPortFrom(wildcard, port), conn)
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = server.close() }() // only ends the reads
		go server.readPackets(func(packet []byte, from netip.AddrPort) {
			_ = server.writeSegments(packet, len(packet)/2, from)              // the caller reports a missing reply
			_, _ = server.writePackets([]udp.Packet{{Data: packet, To: from}}) // likewise
		})
		client, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		if err := client.SetReadDeadline(time.Now().Add(time.Minute)); err != nil {
			t.Fatal(err)
		}
		for _, ip := range []string{"127.0.0.2", "127.0.0.3"} {
			called := netip.AddrPortFrom(netip.MustParseAddr(ip), port)
			if _, err := client.WriteToUDPAddrPort([]byte("call"), called); err != nil {
				t.Fatal(err)
			}
			for range 3 {
				if _, from, err := client.ReadFromUDPAddrPort(make([]byte, 16)); err != nil || from != called {
					t.Fatalf("a socket on %s replied from %s with error %v, expected %s", wildcard, from, err, called)
				}
			}
		}
	}
}

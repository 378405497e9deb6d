//go:build !linux && !windows

package udp

import (
	"net"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// requestCalledAddress sets the option of conn's address family. After a failure, the kernel chooses the source.
func requestCalledAddress(conn *net.UDPConn) {
	if ConvertAddress(conn.LocalAddr()).Addr().Is4() {
		_ = ipv4.NewPacketConn(conn).SetControlMessage(ipv4.FlagDst, true)
	} else {
		_ = ipv6.NewPacketConn(conn).SetControlMessage(ipv6.FlagDst, true)
	}
}

// newReplyControls returns the control messages that send from the destination in received.
func newReplyControls(received []byte) []byte {
	var message4 ipv4.ControlMessage
	var message6 ipv6.ControlMessage
	if message4.Parse(received) != nil || message6.Parse(received) != nil {
		return nil
	}
	if controls := append((&ipv4.ControlMessage{Src: message4.Dst}).Marshal(), (&ipv6.ControlMessage{Src: message6.Dst}).Marshal()...); len(controls) > 0 {
		return controls
	}
	// Marshal omits an IPv4-mapped source, and IP_SENDSRCADDR, which the BSDs define as IP_RECVDSTADDR.
	return received
}

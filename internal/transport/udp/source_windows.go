package udp

import (
	"net"

	"golang.org/x/sys/windows"
)

// requestCalledAddress sets the option of each address family. That of a family which conn lacks fails.
func requestCalledAddress(conn *net.UDPConn) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // reads and writes report a closed socket
			_ = windows.SetsockoptInt(windows.Handle(descriptor), windows.IPPROTO_IP, windows.IP_PKTINFO, 1)
			_ = windows.SetsockoptInt(windows.Handle(descriptor), windows.IPPROTO_IPV6, windows.IPV6_PKTINFO, 1)
		})
	}
}

// newReplyControls returns received, since a write takes its source in the form in which a read reports its destination.
func newReplyControls(received []byte) []byte { return received }

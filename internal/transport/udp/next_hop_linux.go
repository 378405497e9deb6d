package udp

import (
	"encoding/binary"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// routeRequest is an RTM_GETROUTE for one destination. An IPv4 request ends before the last 12 bytes.
type routeRequest struct {
	Header      unix.NlMsghdr
	Route       unix.RtMsg
	Attribute   unix.RtAttr
	Destination [16]byte
}

// findNextHop returns the router through which the kernel sends to host. It returns host if that is
// on the link, or if netlink fails. A dump of the routes would be too large on a host with a full table.
func findNextHop(host netip.Addr) netip.Addr {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_ROUTE)
	if err != nil {
		return host
	}
	defer func() { _ = unix.Close(descriptor) }()
	request := routeRequest{Route: unix.RtMsg{Family: unix.AF_INET6, Dst_len: uint8(host.BitLen())}}
	if host.Is4() {
		request.Route.Family = unix.AF_INET
	}
	request.Attribute = unix.RtAttr{Type: unix.RTA_DST, Len: uint16(unix.SizeofRtAttr + copy(request.Destination[:], host.AsSlice()))}
	request.Header = unix.NlMsghdr{Type: unix.RTM_GETROUTE, Flags: unix.NLM_F_REQUEST, Len: unix.SizeofNlMsghdr + unix.SizeofRtMsg + uint32(request.Attribute.Len)}
	data, _ := binary.Append(nil, binary.NativeEndian, &request) // every field has a fixed size
	if unix.Sendto(descriptor, data[:request.Header.Len], 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}) != nil {
		return host
	}
	reply := make([]byte, 1024)
	length, _, err := unix.Recvfrom(descriptor, reply, 0) // the kernel has replied within the send
	if err != nil {
		return host
	}
	messages, _ := syscall.ParseNetlinkMessage(reply[:length])
	for _, message := range messages {
		attributes, _ := syscall.ParseNetlinkRouteAttr(&message) // none for an error reply
		for _, attribute := range attributes {
			if router, isValid := netip.AddrFromSlice(attribute.Value); isValid && attribute.Attr.Type == unix.RTA_GATEWAY {
				return router
			}
		}
	}
	return host
}

//go:build !linux

package transport

import (
	"errors"
	"net/netip"
)

// readUDPPackets calls receive for each packet of udpConn, until an error.
func (s *socket) readUDPPackets(receive func(packet []byte, from netip.AddrPort)) error {
	return s.readConnPackets(receive)
}

func (*socket) offloadSegments([]byte, int, netip.AddrPort) error { return errors.ErrUnsupported }

func (*socket) supportsSegmentation() bool { return false }

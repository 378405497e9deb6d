// Package udp reads and writes UDP packets with as few system calls and thread
// wake-ups as the operating system allows.
package udp

import (
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
)

// MaxReadSize exceeds an Ethernet MTU. Longer packets are truncated.
const MaxReadSize = 1536

// Receiver gets a packet, which it may modify but must not retain, and an
// address that is not IPv4-mapped. It returns whether to read more.
type Receiver func(packet []byte, from netip.AddrPort) bool

// Conn wraps a socket. One goroutine at a time may read, and any may write.
type Conn struct {
	conn *net.UDPConn
	// canSegment reports that the kernel splits one write into several packets.
	canSegment atomic.Bool
	platformConn
}

// WriteSegments sends buffer as packets of segmentSize and a shorter last one.
func (c *Conn) WriteSegments(buffer []byte, segmentSize int, to netip.AddrPort) error {
	isOffloaded := len(buffer) > segmentSize && c.canSegment.Load()
	if isOffloaded && c.write(buffer, segmentSize, to) == nil {
		return nil
	}
	for packet := range slices.Chunk(buffer, segmentSize) {
		if err := c.write(packet, 0, to); err != nil {
			return err
		}
	}
	if isOffloaded { // only segmentation failed, as on a device without checksum offload
		c.canSegment.Store(false)
	}
	return nil
}

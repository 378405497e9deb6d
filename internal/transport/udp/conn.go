// Package udp reads and writes UDP packets with as few system calls and thread
// wake-ups as the operating system allows.
package udp

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

// MaxReadSize exceeds an Ethernet MTU. Longer packets are truncated.
const MaxReadSize = 1536

// BatchLength is the most packets that one system call reads or writes.
const BatchLength = 32

// Receiver gets a packet, which it may modify but must not retain, and an
// address that is not IPv4-mapped. It returns whether to read more. It must not block,
// except after workqueue.PrepareToBlock.
type Receiver func(packet []byte, from netip.AddrPort) bool

// Packet is an argument of WritePackets. Data is not empty.
type Packet struct {
	Data []byte
	To   netip.AddrPort
}

// writeFirstPacket implements WritePackets without a batch.
func writeFirstPacket(conn PacketIO, packets []Packet) (sentCount int, err error) {
	if err := conn.WriteSegments(packets[0].Data, len(packets[0].Data), packets[0].To); err != nil {
		return 0, err
	}
	return 1, nil
}

// Conn wraps a socket. One goroutine at a time may read, and any may write.
type Conn struct {
	address net.Addr
	// canSegment reports that the kernel splits one write into several packets.
	canSegment atomic.Bool
	// arrivalTime is when the kernel got the latest packet that was read, if it says so.
	arrivalTime time.Time
	platformConn
}

// LocalAddr returns the bound address.
func (c *Conn) LocalAddr() net.Addr { return c.address }

// GetQueueDelay returns, to a Receiver, how long its packet has waited in the kernel.
// That is 0 on systems other than Linux.
func (c *Conn) GetQueueDelay() time.Duration {
	if c.arrivalTime.IsZero() {
		return 0
	}
	return max(time.Since(c.arrivalTime), 0)
}

// WriteSegments sends buffer as packets of segmentSize and a shorter last one.
func (c *Conn) WriteSegments(buffer []byte, segmentSize int, to netip.AddrPort) error {
	isOffloaded := len(buffer) > segmentSize && c.canSegment.Load()
	if isOffloaded {
		if err := c.write(buffer, segmentSize, to); err == nil || errors.Is(err, syscall.EAGAIN) {
			return err
		}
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

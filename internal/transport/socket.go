package transport

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/wayfern/wayfern/internal/transport/udp"
)

const (
	// socketBufferSize holds a burst from several thousand peers. The kernel
	// may grant less, and allocates only what is queued.
	socketBufferSize = 8 << 20
	// readErrorDelay prevents a busy loop on a persistent read error.
	readErrorDelay = 10 * time.Millisecond
)

// Statistics counts the UDP payloads of the socket, including QUIC's.
type Statistics struct {
	SentBytes       uint64
	ReceivedBytes   uint64
	SentPackets     uint64
	ReceivedPackets uint64
	// MalformedPackets counts received packets that failed parsing or authentication.
	MalformedPackets uint64
}

// Add returns the sum of s and other.
func (s Statistics) Add(other Statistics) Statistics {
	return Statistics{
		s.SentBytes + other.SentBytes, s.ReceivedBytes + other.ReceivedBytes, s.SentPackets + other.SentPackets,
		s.ReceivedPackets + other.ReceivedPackets, s.MalformedPackets + other.MalformedPackets,
	}
}

// socket is a packet connection with counters.
type socket struct {
	packets  udp.PacketIO
	address  netip.AddrPort
	isClosed atomic.Bool
	// queueDelay is how long the latest packet waited to be read.
	queueDelay atomic.Int64

	sentBytes, receivedBytes     atomic.Uint64
	sentPackets, receivedPackets atomic.Uint64
	malformedPackets             atomic.Uint64
}

// openSocket wraps conn, or binds listen if conn is nil.
func openSocket(listen netip.AddrPort, conn net.PacketConn) (*socket, error) {
	if conn == nil {
		if !listen.IsValid() {
			return nil, errors.New("transport configuration has neither Listen nor Conn")
		}
		network := "udp"
		// A socket without a fixed port makes calls, which may go to either family.
		if ip := listen.Addr().Unmap(); ip.Is4() && (!ip.IsUnspecified() || listen.Port() != 0) {
			network = "udp4"
		}
		var err error
		if conn, err = net.ListenUDP(network, net.UDPAddrFromAddrPort(listen)); err != nil {
			return nil, fmt.Errorf("bind UDP socket: %w", err)
		}
	}
	packets, err := udp.NewPacketIO(conn)
	if err != nil {
		return nil, fmt.Errorf("take over UDP socket: %w", err)
	}
	s := &socket{packets: packets, address: udp.ConvertAddress(packets.LocalAddr())}
	if listen.Addr().IsUnspecified() {
		s.address = netip.AddrPortFrom(listen.Addr(), s.address.Port())
	}
	// A socket without a fixed port makes calls, whose source must follow the routes.
	if plain, isPlain := s.packets.(*udp.Conn); isPlain && listen.Addr().IsUnspecified() && listen.Port() != 0 {
		plain.ReplyFromCalledAddress()
	}
	growBuffer(packets.SetReadBuffer)
	growBuffer(packets.SetWriteBuffer)
	return s, nil
}

// growBuffer requests socketBufferSize, then smaller sizes: Linux truncates an
// excessive request, but the BSDs reject it.
func growBuffer(setSize func(int) error) {
	for size := socketBufferSize; size >= 256<<10 && setSize(size) != nil; {
		size /= 2
	}
}

// readPackets calls handle for each packet until the socket is closed.
func (s *socket) readPackets(handle func(packet []byte, from netip.AddrPort)) {
	for {
		err := s.packets.ReadPackets(func(packet []byte, from netip.AddrPort) bool {
			s.queueDelay.Store(int64(s.packets.GetQueueDelay()))
			s.receivedPackets.Add(1)
			s.receivedBytes.Add(uint64(len(packet)))
			handle(packet, from)
			return !s.isClosed.Load()
		})
		if s.isClosed.Load() || errors.Is(err, net.ErrClosed) {
			return
		}
		time.Sleep(readErrorDelay)
	}
}

// writeSegments sends buffer as packets of segmentSize and a shorter last one.
func (s *socket) writeSegments(buffer []byte, segmentSize int, to netip.AddrPort) error {
	err := s.packets.WriteSegments(buffer, segmentSize, to)
	if err == nil {
		s.sentPackets.Add(uint64(countFragments(len(buffer), segmentSize)))
		s.sentBytes.Add(uint64(len(buffer)))
	}
	return err
}

// writePackets follows udp.Conn.WritePackets.
func (s *socket) writePackets(packets []udp.Packet) (sentCount int, err error) {
	sentCount, err = s.packets.WritePackets(packets)
	s.sentPackets.Add(uint64(sentCount))
	for _, packet := range packets[:sentCount] {
		s.sentBytes.Add(uint64(len(packet.Data)))
	}
	return sentCount, err
}

// writeAllPackets skips each packet whose write fails, and passes its index to onError.
func (s *socket) writeAllPackets(packets []udp.Packet, onError func(index int, err error)) {
	for index := 0; index < len(packets); {
		sentCount, err := s.writePackets(packets[index:])
		if index += sentCount; err != nil {
			onError(index, err)
			index++
		}
	}
}

func (s *socket) getStatistics() Statistics {
	return Statistics{
		SentBytes:        s.sentBytes.Load(),
		ReceivedBytes:    s.receivedBytes.Load(),
		SentPackets:      s.sentPackets.Load(),
		ReceivedPackets:  s.receivedPackets.Load(),
		MalformedPackets: s.malformedPackets.Load(),
	}
}

func (s *socket) close() error {
	s.isClosed.Store(true)
	return s.packets.Close()
}

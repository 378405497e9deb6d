// Package echo measures loss and round trips between the machines of a run with
// plain UDP echoes, to tell the network's faults from Wayfern's.
package echo

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"
)

// A packet has its kind, a sequence number and padding.
const (
	kindRequest byte = iota + 1
	kindReply

	// MinPacketSize and MaxPacketSize bound Config.PacketSize.
	MinPacketSize = 1 + 8
	MaxPacketSize = 1472

	// receiveBufferSize holds the packets that a stalled link releases at once.
	receiveBufferSize = 4 << 20
)

// Config is one machine's part of a measurement. Only Index differs between machines.
type Config struct {
	// Addresses has at least two machines. No packet goes to any other address.
	Addresses []netip.AddrPort
	Index     int
	Start     time.Time
	Duration  time.Duration
	// Timeout is when a request counts as lost.
	Timeout time.Duration
	// IdleTime without a packet to a machine makes the next request a first one.
	IdleTime time.Duration
	// Rate is in requests a second.
	Rate       float64
	PacketSize int
}

type request struct {
	target    int
	sentAt    time.Time
	isFirst   bool
	hasReply  bool
	roundTrip time.Duration
}

type measurement struct {
	Config
	socket  *net.UDPConn
	indexes map[netip.AddrPort]int

	mutex          sync.Mutex
	requests       []request // by sequence number
	lastSendTimes  []time.Time
	sendErrorCount int
}

// Measure sends requests to random other machines for config.Duration, and
// answers theirs until config.Timeout after that. It closes socket, which must
// be bound to this machine's address.
func Measure(ctx context.Context, socket *net.UDPConn, config Config) (Result, error) {
	m := &measurement{Config: config, socket: socket, indexes: map[netip.AddrPort]int{}, lastSendTimes: make([]time.Time, len(config.Addresses))}
	for index, address := range config.Addresses {
		m.indexes[address] = index
	}
	_ = socket.SetReadBuffer(receiveBufferSize) // the kernel's default only loses more in a burst
	receiveError := make(chan error, 1)
	go func() { receiveError <- m.receivePackets() }()
	err := m.sendRequests(ctx)
	if err = errors.Join(err, socket.Close(), <-receiveError); err != nil {
		return Result{}, err
	}
	return m.buildResult(), nil
}

// sendRequests is open-loop, with exponential gaps.
func (m *measurement) sendRequests(ctx context.Context) error {
	packet := make([]byte, m.PacketSize)
	packet[0] = kindRequest
	for seconds := rand.ExpFloat64() / m.Rate; seconds < m.Duration.Seconds(); seconds += rand.ExpFloat64() / m.Rate {
		if err := sleepUntil(ctx, m.Start.Add(time.Duration(seconds*float64(time.Second)))); err != nil {
			return err
		}
		target := (m.Index + 1 + rand.IntN(len(m.Addresses)-1)) % len(m.Addresses)
		m.mutex.Lock()
		binary.BigEndian.PutUint64(packet[1:], uint64(len(m.requests)))
		m.requests = append(m.requests, request{target: target, sentAt: time.Now(), isFirst: time.Since(m.lastSendTimes[target]) >= m.IdleTime})
		m.sendPacket(packet, target)
		m.mutex.Unlock()
	}
	return sleepUntil(ctx, m.Start.Add(m.Duration+m.Timeout))
}

// sendPacket needs the mutex. A packet that the kernel refuses is lost.
func (m *measurement) sendPacket(packet []byte, target int) {
	m.lastSendTimes[target] = time.Now()
	if _, err := m.socket.WriteToUDPAddrPort(packet, m.Addresses[target]); err != nil {
		m.sendErrorCount++
	}
}

func (m *measurement) receivePackets() error {
	buffer := make([]byte, MaxPacketSize)
	for {
		size, source, err := m.socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		if sender, isListed := m.indexes[source]; isListed && size >= MinPacketSize {
			m.handlePacket(buffer[:size], sender, time.Now())
		}
	}
}

func (m *measurement) handlePacket(packet []byte, sender int, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch sequence := binary.BigEndian.Uint64(packet[1:]); {
	case packet[0] == kindRequest:
		packet[0] = kindReply
		m.sendPacket(packet, sender)
	case packet[0] == kindReply && sequence < uint64(len(m.requests)):
		if r := &m.requests[sequence]; r.target == sender && !r.hasReply && now.Sub(r.sentAt) <= m.Timeout {
			r.hasReply, r.roundTrip = true, now.Sub(r.sentAt)
		}
	}
}

func (m *measurement) buildResult() Result {
	result := Result{
		Index: m.Index, SendErrorCount: m.sendErrorCount, Intervals: make([]Interval, (m.Duration-1)/IntervalLength+1),
		SentCounts: make([]int, len(m.Addresses)), LostCounts: make([]int, len(m.Addresses)),
	}
	for _, r := range m.requests {
		interval := &result.Intervals[min(max(int(r.sentAt.Sub(m.Start)/IntervalLength), 0), len(result.Intervals)-1)]
		sample := &interval.Later
		if r.isFirst {
			sample = &interval.First
		}
		result.SentCounts[r.target]++
		if r.hasReply {
			sample.addRoundTrip(r.roundTrip)
		} else {
			sample.LostCount++
			result.LostCounts[r.target]++
		}
	}
	return result
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(time.Until(deadline)):
		return nil
	}
}

package transport

import (
	"sync"

	"github.com/wayfern/wayfern/internal/transport/udp"
)

// SendBatch collects the requests of one transport that fit in one packet each. One
// system call then sends those of a lookup, and no receiver preempts the sender between
// them. The zero value is empty. It is not safe for concurrent use.
type SendBatch struct{ pending *pendingPackets }

type pendingPackets struct {
	client *client
	// buffer holds the data of packets, which belong to calls.
	buffer  []byte
	packets []udp.Packet
	calls   []*outboundCall
}

// pendingPool is shared by the batches of a process, so an empty one has no buffer.
var pendingPool = sync.Pool{New: func() any { return &pendingPackets{} }}

// addPacket copies packet.
func (b *SendBatch) addPacket(c *client, call *outboundCall, packet []byte) {
	if b.pending == nil {
		b.pending, _ = pendingPool.Get().(*pendingPackets)
	}
	p := b.pending
	p.client, p.buffer, p.calls = c, append(p.buffer, packet...), append(p.calls, call)
	if p.packets = append(p.packets, udp.Packet{Data: p.buffer[len(p.buffer)-len(packet):], To: call.to.Address}); len(p.packets) == udp.BatchLength {
		b.Flush()
	}
}

// Flush sends the collected packets.
func (b *SendBatch) Flush() {
	p := b.pending
	if p == nil {
		return
	}
	for index := 0; index < len(p.packets); {
		sentCount, err := p.client.socket.writePackets(p.packets[index:])
		if index += sentCount; err != nil {
			p.client.recordWriteError(p.calls[index], err)
			index++
		}
	}
	clear(p.calls)
	b.pending, *p = nil, pendingPackets{buffer: p.buffer[:0], packets: p.packets[:0], calls: p.calls[:0]}
	pendingPool.Put(p)
}

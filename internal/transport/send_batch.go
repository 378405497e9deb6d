package transport

import (
	"sync"

	"github.com/wayfern/wayfern/internal/transport/udp"
)

// SendBatch collects the requests of one transport that fit in one packet each. One
// system call then sends those of a lookup, and no receiver preempts the sender between
// them. It also collects the calls that open prekey sessions, whose signatures it verifies
// together. The zero value is empty. It is not safe for concurrent use.
type SendBatch struct {
	client   *client
	pending  *pendingPackets
	contacts []firstContact
}

type pendingPackets struct {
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
	b.client, p.buffer, p.calls = c, append(p.buffer, packet...), append(p.calls, call)
	if p.packets = append(p.packets, udp.Packet{Data: p.buffer[len(p.buffer)-len(packet):], To: call.to.Address}); len(p.packets) == udp.BatchLength {
		b.sendPackets()
	}
}

func (b *SendBatch) addContact(c *client, contact firstContact) {
	if b.client, b.contacts = c, append(b.contacts, contact); len(b.contacts) == udp.BatchLength {
		b.Flush()
	}
}

// Flush sends the collected requests. It may end a call whose server has an invalid id.
func (b *SendBatch) Flush() {
	if b.sendPackets(); len(b.contacts) == 0 {
		return
	}
	c, contacts := b.client, b.contacts
	b.contacts = nil
	start := func() {
		var batch SendBatch
		c.startFirstContacts(contacts, &batch)
		batch.sendPackets()
	}
	if !c.runInline(start) {
		c.workers.Submit(start)
	}
}

func (b *SendBatch) sendPackets() {
	p := b.pending
	if p == nil {
		return
	}
	b.client.socket.writeAllPackets(p.packets, func(index int, err error) { b.client.recordWriteError(p.calls[index], err) })
	clear(p.calls)
	b.pending, *p = nil, pendingPackets{buffer: p.buffer[:0], packets: p.packets[:0], calls: p.calls[:0]}
	pendingPool.Put(p)
}

package transport

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/transport/workqueue"
)

const (
	// maxQueuedPacketCount lets a queue hold a first contact from each of 10,000 peers.
	maxQueuedPacketCount = 1 << 14
	// maxSubnetPacketCount keeps one /24 or /48 from delaying others by more
	// than about 50 ms on one core. Loopback is exempt.
	maxSubnetPacketCount = 1024
	// maxHandshakeDelay is below initialRetransmitTimeout. Later the client has
	// sent the packet again, or has asked another server.
	maxHandshakeDelay = 300 * time.Millisecond
	// minStaleBacklog is the waiting sessions above which late packets are dropped.
	minStaleBacklog = 32
)

// handshakeQueue processes the packets that need public-key work, so that they
// do not delay established sessions. Packets beyond its limits are dropped.
type handshakeQueue struct {
	// processPacket may modify packet.
	processPacket func(packet []byte, from netip.AddrPort)
	workers       *workqueue.Queue
	// queueDelay is the wait of the latest session, until the queue is empty.
	queueDelay atomic.Int64

	mutex        sync.Mutex
	inlineBudget workqueue.InlineBudget
	// sessions has the packets of each session that a worker will take, in order.
	sessions     map[sessionID][]queuedPacket
	subnetCounts map[netip.Prefix]int
	packetCount  int
}

func newHandshakeQueue(processPacket func([]byte, netip.AddrPort)) *handshakeQueue {
	return &handshakeQueue{processPacket: processPacket, workers: workqueue.New(max(1, workqueue.GetCoreCount()/2), maxQueuedPacketCount)}
}

// addPacket may modify packet, but does not retain it.
func (q *handshakeQueue) addPacket(id sessionID, packet []byte, from netip.AddrPort) {
	now := workqueue.ReadClock()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.workers.IsIdle() && q.inlineBudget.IsAvailable(now) {
		q.mutex.Unlock()
		q.processPacket(packet, from)
		q.mutex.Lock()
		q.inlineBudget.Spend(now, workqueue.ReadClock())
		return
	}
	subnet := census.GetSubnet(from.Addr())
	if q.packetCount >= maxQueuedPacketCount || q.subnetCounts[subnet] >= maxSubnetPacketCount && !from.Addr().IsLoopback() {
		return
	}
	if q.sessions == nil {
		q.sessions, q.subnetCounts = map[sessionID][]queuedPacket{}, map[netip.Prefix]int{}
	}
	packets, hasWorker := q.sessions[id]
	q.sessions[id] = append(packets, queuedPacket{slices.Clone(packet), from})
	q.subnetCounts[subnet]++
	q.packetCount++
	if !hasWorker {
		q.workers.Submit(func() { q.processSession(id, now) }) // fails only after Close
	}
}

// processSession takes the packets of a session together, so that a flight
// needs one key agreement.
func (q *handshakeQueue) processSession(id sessionID, arrivalTime time.Duration) {
	packets := q.takePackets(id)
	delay := workqueue.ReadClock() - arrivalTime
	q.queueDelay.Store(int64(delay))
	defer func() {
		if q.workers.GetLength() == 0 {
			q.queueDelay.Store(0)
		}
	}()
	// After a stall with no backlog, the work is still worth doing.
	if delay > maxHandshakeDelay && q.workers.GetLength() > minStaleBacklog {
		return
	}
	for _, packet := range packets {
		q.processPacket(packet.data, packet.from)
	}
}

func (q *handshakeQueue) takePackets(id sessionID) []queuedPacket {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	packets := q.sessions[id]
	delete(q.sessions, id)
	for _, packet := range packets {
		subnet := census.GetSubnet(packet.from.Addr())
		if q.subnetCounts[subnet]--; q.subnetCounts[subnet] == 0 {
			delete(q.subnetCounts, subnet)
		}
	}
	if q.packetCount -= len(packets); q.packetCount == 0 {
		q.sessions, q.subnetCounts = nil, nil // a map never shrinks
	}
	return packets
}

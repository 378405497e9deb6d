package consensus

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wayfern/wayfern/internal/codec"
)

const (
	// chunkSize is the most bytes of a Raft message in one call.
	chunkSize = 512 << 10
	// timePerByte extends the timeout of a call for a link of 1 Mbit/s.
	timePerByte = 8 * time.Microsecond
	// maxHalvingCount is the failed calls after which a transfer's chunks get no smaller.
	// One that fails more often in a row ends the transfer.
	maxHalvingCount = 5
)

// peer is what a node knows of another coordinator.
type peer struct {
	// id is the last Raft id that it advertised, in that generation.
	id, generation uint64
	// hasReplied means that it has answered a call of this process, and
	// isWitness that it knew of a history then.
	hasReplied, isWitness bool
	// replyTime is when it last answered, if hasReplied.
	replyTime time.Duration
	// writeTime is that of its last header, which came at headerTime.
	writeTime, headerTime time.Duration
	// counter and writeCount are from its own messages since this node discarded a stale disk.
	counter, writeCount uint64
	// isSendingChunks allows one message of several chunks at a time.
	isSendingChunks bool
	// received is the chunks so far of the message with transferID.
	received   []byte
	transferID uint64
}

// header starts every request, and is the whole reply.
type header struct {
	// id is the sender's Raft id, or 0 until its disk is verified.
	id         uint64
	counters   []uint64
	hasHistory bool
	history    history
	// writeTime is the result of getWriteTime.
	writeTime time.Duration
}

func (h *header) Code(c *codec.Codec) {
	c.FormatVersion("consensus payload", 1)
	codec.Uint(c, &h.id)
	codeCounters(c, &h.counters)
	c.Flags(&h.hasHistory)
	codec.Uint(c, &h.history)
	codec.Uint(c, &h.writeTime)
}

// chunk is a request: a part of a Raft message, or a greeting without data.
type chunk struct {
	header     header
	transferID uint64
	offset     int
	isLast     bool
	data       []byte
}

func (k *chunk) Code(c *codec.Codec) {
	k.header.Code(c)
	codec.Uint(c, &k.transferID)
	codec.Uint(c, &k.offset)
	c.Flags(&k.isLast)
	codec.Bytes(c, &k.data, chunkSize)
}

func (n *Node) checkHeader(index int, h *header) error {
	if h.history != n.history {
		return fmt.Errorf("coordinator %d has the rebuild epoch %d, expected %d", index, h.history, n.history)
	}
	if len(h.counters) <= index || !n.isCountPlausible(h.counters) || !n.isCountPlausible(n.recovery.counters) || h.id != 0 && getCoordinatorIndex(h.id) != index {
		return fmt.Errorf("coordinator %d has another list of coordinators in its network file", index)
	}
	return nil
}

// IsResponsive reports whether the coordinator with index has answered this node
// within half an election timeout. A leader calls each on every tick.
func (n *Node) IsResponsive(index int) bool {
	return n.peers[index].hasReplied && n.config.Host.Uptime()-n.peers[index].replyTime < n.config.ElectionTimeout/2
}

func (n *Node) greetPeers() {
	for index := range n.config.Count {
		if index != n.config.Index {
			n.sendChunk(index, &chunk{}, func(error) {})
		}
	}
}

func (n *Node) sendChunk(index int, k *chunk, done func(error)) {
	k.header = n.newHeader()
	timeout := n.config.ElectionTimeout + time.Duration(len(k.data))*timePerByte
	n.config.Call(index, codec.Encode(k), timeout, func(payload []byte, err error) {
		var reply header
		if err == nil {
			err = codec.Decode(payload, &reply)
		}
		if err == nil {
			err = n.checkHeader(index, &reply)
		}
		if err == nil && !n.hasFailed {
			n.acceptHeader(index, &reply)
		}
		if err == nil && !n.hasFailed {
			n.peers[index].hasReplied, n.peers[index].isWitness = true, reply.hasHistory
			n.peers[index].replyTime = n.config.Host.Uptime()
			if reply.id == 0 { // its disk may be stale, although its generation has not risen
				n.peers[index].id = 0
			}
			n.advanceRecovery()
		}
		done(err)
	})
}

func (n *Node) sendMessage(message *raftpb.Message) {
	raw, index := n.raw, getCoordinatorIndex(message.GetTo())
	report := func(err error) {
		status := raft.SnapshotFinish
		if err != nil {
			status = raft.SnapshotFailure
			raw.ReportUnreachable(message.GetTo())
		}
		if message.GetType() == raftpb.MsgSnap {
			raw.ReportSnapshot(message.GetTo(), status)
		}
	}
	p := &n.peers[index]
	switch isLarge := proto.Size(message) > chunkSize; {
	case isLarge && p.isSendingChunks, message.GetType() == raftpb.MsgSnap && !canRestore(message):
		n.config.Host.AfterFunc(0, func() { report(errors.New("the message must wait for a transfer or a newer snapshot")) })
	case !isLarge:
		n.sendChunk(index, &chunk{isLast: true, data: marshalProto(message)}, report)
	default:
		p.isSendingChunks = true
		n.sendChunks(index, &transfer{id: n.config.Host.Random().Uint64(), data: marshalProto(message), term: message.GetTerm()}, func(err error) {
			p.isSendingChunks = false
			report(err)
		})
	}
}

// transfer is a leader's message of several chunks. A failed chunk is sent again at half
// the size, so that neither a lossy nor a slow link restarts the transfer for ever.
type transfer struct {
	id, term uint64
	data     []byte
	// offset is the bytes that have been acknowledged.
	offset int
	// failureCount is the failed calls in a row, and halvingCount all of them.
	failureCount, halvingCount int
}

func (n *Node) sendChunks(index int, t *transfer, done func(error)) {
	end := min(t.offset+chunkSize>>min(t.halvingCount, maxHalvingCount), len(t.data))
	n.sendChunk(index, &chunk{transferID: t.id, offset: t.offset, isLast: end == len(t.data), data: t.data[t.offset:end]}, func(err error) {
		switch {
		case err == nil && end < len(t.data):
			t.offset, t.failureCount = end, 0
			n.sendChunks(index, t, done)
		case err != nil && t.failureCount < maxHalvingCount && n.isLeaderIn(t.term):
			t.failureCount, t.halvingCount = t.failureCount+1, t.halvingCount+1
			n.config.Host.AfterFunc(n.getTickInterval(), func() { n.sendChunks(index, t, done) })
		default:
			done(err)
		}
	})
}

// HandlePayload serves a call of the authenticated coordinator with index.
func (n *Node) HandlePayload(index int, payload []byte) ([]byte, error) {
	if n.hasFailed {
		return nil, errors.New("this coordinator has stopped after an error")
	}
	var k chunk
	if err := codec.Decode(payload, &k); err != nil {
		return nil, err
	}
	if err := n.checkHeader(index, &k.header); err != nil {
		return nil, err
	}
	if len(k.data) > 0 && n.isStalled() {
		return nil, errors.New("this coordinator cannot write its storage")
	}
	if n.acceptHeader(index, &k.header) && n.IsVerified() && len(k.data) > 0 {
		data, err := n.peers[index].assemble(&k)
		if err == nil && k.isLast {
			err = n.receiveMessage(index, data)
		}
		if err != nil {
			return nil, err
		}
	}
	return codec.Encode(new(n.newHeader())), nil
}

// assemble returns the whole message if k is its last chunk. k may repeat received bytes.
func (p *peer) assemble(k *chunk) ([]byte, error) {
	switch {
	case k.offset == 0 && k.isLast:
		return k.data, nil
	case k.offset == 0 && k.transferID != p.transferID:
		p.transferID, p.received = k.transferID, nil
	case k.transferID != p.transferID || k.offset > len(p.received):
		return nil, fmt.Errorf("chunk at offset %d does not continue the %d bytes received", k.offset, len(p.received))
	}
	if p.received = append(p.received, k.data[min(len(p.received)-k.offset, len(k.data)):]...); !k.isLast {
		return nil, nil
	}
	data := p.received
	p.received = nil
	return data, nil
}

func (n *Node) receiveMessage(index int, data []byte) error {
	message := &raftpb.Message{}
	if err := proto.Unmarshal(data, message); err != nil {
		return fmt.Errorf("decode the Raft message: %w", err)
	}
	if getCoordinatorIndex(message.GetFrom()) != index {
		return fmt.Errorf("coordinator %d sent a Raft message of coordinator %d", index, getCoordinatorIndex(message.GetFrom()))
	}
	if message.GetTo() != n.id { // addressed to a previous incarnation
		return nil
	}
	if message.GetType() == raftpb.MsgHeartbeat && message.GetCommit() > getLastIndex(n.log) {
		n.discardStaleDisk(n.recovery.counter) // the leader has an acknowledgement of entries that are gone
		return nil
	}
	if isVote := message.GetType() == raftpb.MsgVote || message.GetType() == raftpb.MsgPreVote; isVote && !n.canVoteFor(index) {
		return nil
	}
	_ = n.raw.Step(message) // fails only for a sender that is no longer in the group
	// A restarted leader asks for pre-votes, which must not count as its heartbeats.
	if n.raw.BasicStatus().Lead == message.GetFrom() && message.GetType() != raftpb.MsgPreVote {
		n.postponeElection()
	}
	n.readyTimer.Schedule(0)
	return nil
}

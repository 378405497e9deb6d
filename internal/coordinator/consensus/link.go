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
}

func (h *header) Code(c *codec.Codec) {
	c.FormatVersion("consensus payload", 1)
	codec.Uint(c, &h.id)
	codeCounters(c, &h.counters)
	c.Flags(&h.hasHistory)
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
			n.peers[index].hasReplied, n.peers[index].isWitness = true, reply.hasHistory
			n.peers[index].replyTime = n.config.Host.Uptime()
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
		n.sendChunks(index, n.config.Host.Random().Uint64(), marshalProto(message), 0, func(err error) {
			p.isSendingChunks = false
			report(err)
		})
	}
}

func (n *Node) sendChunks(index int, transferID uint64, data []byte, offset int, done func(error)) {
	end := min(offset+chunkSize, len(data))
	n.sendChunk(index, &chunk{transferID: transferID, offset: offset, isLast: end == len(data), data: data[offset:end]}, func(err error) {
		if err != nil || end == len(data) {
			done(err)
			return
		}
		n.sendChunks(index, transferID, data, end, done)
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

// assemble returns the whole message if k is its last chunk.
func (p *peer) assemble(k *chunk) ([]byte, error) {
	switch {
	case k.offset == 0 && k.isLast:
		return k.data, nil
	case k.offset == 0:
		p.transferID, p.received = k.transferID, nil
	case k.transferID != p.transferID || k.offset != len(p.received):
		return nil, fmt.Errorf("chunk at offset %d does not continue the %d bytes received", k.offset, len(p.received))
	}
	if p.received = append(p.received, k.data...); !k.isLast {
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
	_ = n.raw.Step(message) // fails only for a sender that is no longer in the group
	// A restarted leader asks for pre-votes, which must not count as its heartbeats.
	if n.raw.BasicStatus().Lead == message.GetFrom() && message.GetType() != raftpb.MsgPreVote {
		n.postponeElection()
	}
	n.readyTimer.Schedule(0)
	return nil
}

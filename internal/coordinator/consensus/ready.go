package consensus

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// processReady handles Raft's next batch of output. Only votes and acknowledgements of entries wait
// for the disk, so heartbeats and confirmations of the leader go on during a slow write.
func (n *Node) processReady() {
	if n.hasFailed {
		return
	}
	if err := errors.Join(n.dispatchReady(), n.writeQueue()); err != nil {
		n.fail(err)
	}
}

func (n *Node) dispatchReady() error {
	if n.stepDownAfterPause(); !n.raw.HasReady() {
		return nil
	}
	ready := n.raw.Ready()
	n.updateLeadership()
	for _, message := range ready.Messages {
		switch message.GetTo() {
		case raft.LocalAppendThread:
			n.writer.queue = append(n.writer.queue, message)
		case raft.LocalApplyThread:
			if err := n.applyCommitted(message.GetEntries()); err != nil {
				return err
			}
			n.deliverMessages(message.GetResponses())
		default:
			n.deliverMessages([]*raftpb.Message{message})
		}
	}
	n.updateLeadership()
	n.finishReadRound(ready.ReadStates)
	return nil
}

// writeQueue makes all waiting appends durable in one write, unless one is in progress.
func (n *Node) writeQueue() error {
	switch w := &n.writer; {
	case w.isWriting:
		return nil
	case n.pendingRebuild != nil:
		n.writeRebuild()
		return nil
	case len(w.queue) == 0 && !w.needsCheckpoint:
		return nil
	}
	raw, appends := n.raw, n.writer.queue
	n.writer.queue = nil
	return n.persist(appends, func() {
		n.readyTimer.Schedule(0)
		for _, message := range appends {
			if n.raw != raw || n.hasFailed {
				return
			}
			if snapshot := message.GetSnapshot(); !raft.IsEmptySnap(snapshot) {
				if err := n.restore(snapshot); err != nil {
					n.fail(err)
					return
				}
			}
			n.deliverMessages(message.GetResponses())
		}
	})
}

func (n *Node) deliverMessages(messages []*raftpb.Message) {
	for _, message := range messages {
		if message.GetTo() == n.id {
			_ = n.raw.Step(message) // fails only if this node is no longer in the group
			n.readyTimer.Schedule(0)
		} else if !isFromLeader(message) || n.isLeaderIn(message.GetTerm()) && !n.isStalled() {
			n.sendMessage(message)
		}
	}
}

func isFromLeader(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgHeartbeat || message.GetType() == raftpb.MsgSnap
}

func (n *Node) restore(snapshot *raftpb.Snapshot) error {
	metadata := snapshot.GetMetadata()
	n.appliedIndex, n.appliedTerm, n.membership = metadata.GetIndex(), metadata.GetTerm(), metadata.GetConfState()
	if err := n.config.Machine.Restore(snapshot.GetData()); err != nil {
		return fmt.Errorf("restore the snapshot at index %d: %w", n.appliedIndex, err)
	}
	return nil
}

func (n *Node) applyCommitted(entries []*raftpb.Entry) error {
	for _, entry := range entries {
		if err := n.applyEntry(entry); err != nil {
			return fmt.Errorf("apply the entry at index %d: %w", entry.GetIndex(), err)
		}
		n.appliedIndex, n.appliedTerm = entry.GetIndex(), entry.GetTerm()
	}
	return n.compactIfDue()
}

func (n *Node) applyEntry(entry *raftpb.Entry) error {
	if entry.GetType() == raftpb.EntryConfChange {
		change := &raftpb.ConfChange{}
		if err := proto.Unmarshal(entry.GetData(), change); err != nil {
			return err
		}
		n.membership, n.isReconfiguring = n.raw.ApplyConfChange(change), false
		n.compaction.isRequested = true
	}
	if data := getProposal(entry); len(data) > 0 {
		return n.config.Machine.Apply(data)
	}
	return nil
}

package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// processReady handles Raft's next batch of output. No message leaves and no
// entry is applied before the batch is durable.
func (n *Node) processReady() {
	if n.pendingRebuild != nil && !n.writer.isWriting {
		n.writeRebuild()
	}
	if n.hasFailed || n.writer.isWriting || !n.raw.HasReady() && !n.writer.needsCheckpoint {
		return
	}
	raw, ready := n.raw, n.raw.Ready()
	err := n.persist(&ready, func() {
		n.readyTimer.Schedule(0)
		if n.raw != raw || n.hasFailed {
			return
		}
		n.stepDownAfterPause()
		for _, message := range ready.Messages {
			if !isFromLeader(message) || n.isLeaderIn(message.GetTerm()) {
				n.sendMessage(message)
			}
		}
		n.updateLeadership()
		if err := n.applyCommitted(&ready); err != nil {
			n.fail(err)
			return
		}
		raw.Advance(ready)
		n.updateLeadership()
		n.finishReadRound(ready.ReadStates)
	})
	if err != nil {
		n.fail(err)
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

func (n *Node) applyCommitted(ready *raft.Ready) error {
	if !raft.IsEmptySnap(ready.Snapshot) {
		if err := n.restore(ready.Snapshot); err != nil {
			return err
		}
	}
	for _, entry := range ready.CommittedEntries {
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

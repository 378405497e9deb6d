package consensus

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// minLogSize is the bytes of records below which a checkpoint is not worth its write.
	minLogSize = 64 << 10
	// retainedEntryCount spares a slightly late follower a snapshot.
	retainedEntryCount = 64
)

type compaction struct {
	isRunning bool
	// isRequested means that the Raft group changed after the last snapshot. A
	// new learner accepts only a snapshot that lists it.
	isRequested bool
}

func getProposal(entry *raftpb.Entry) []byte {
	if entry.GetType() != raftpb.EntryNormal {
		return nil
	}
	return entry.GetData()
}

// canRestore reports whether the recipient of a MsgSnap would accept it.
func canRestore(message *raftpb.Message) bool {
	group := message.GetSnapshot().GetMetadata().GetConfState()
	return slices.Contains(group.GetVoters(), message.GetTo()) || slices.Contains(group.GetLearners(), message.GetTo())
}

// compactIfDue derives the next snapshot from the last one and the log, off the
// host's loop: encoding a large live state would stall the loop for longer than
// an election timeout. Waiting until the log outgrows the checkpoint bounds the
// cost of checkpoints to that of the log between them.
func (n *Node) compactIfDue() error {
	c, raftLog, index, group := &n.compaction, n.log, n.appliedIndex, n.membership
	isLogLarge := n.writer.logSize > max(n.writer.checkpointSize, minLogSize) && !n.writer.needsCheckpoint
	if c.isRunning || !c.isRequested && !isLogLarge {
		return nil
	}
	base, err := raftLog.Snapshot()
	if err != nil || base.GetMetadata().GetIndex() >= index {
		return err
	}
	entries, err := raftLog.Entries(base.GetMetadata().GetIndex()+1, index+1, math.MaxUint64)
	if err != nil {
		return err
	}
	var proposals [][]byte
	for _, entry := range entries {
		if data := getProposal(entry); len(data) > 0 {
			proposals = append(proposals, data)
		}
	}
	*c = compaction{isRunning: true}
	var data []byte
	var replayErr error
	n.config.Host.Offload(func() { data, replayErr = n.config.Machine.Replay(base.GetData(), proposals) }, func() {
		c.isRunning = false
		if replayErr == nil && raftLog == n.log {
			replayErr = n.installSnapshot(index, group, data)
		}
		if replayErr != nil {
			n.fail(fmt.Errorf("create the snapshot at index %d: %w", index, replayErr))
		}
	})
	return nil
}

func (n *Node) installSnapshot(index uint64, group *raftpb.ConfState, data []byte) error {
	err := n.log.CreateSnapshot(index, group, data)
	if errors.Is(err, raft.ErrSnapOutOfDate) { // the leader sent a newer one meanwhile
		return nil
	}
	if err != nil {
		return err
	}
	n.writer.needsCheckpoint = true
	n.readyTimer.Schedule(0)
	firstIndex, err := n.log.FirstIndex()
	if err != nil || index < firstIndex+retainedEntryCount {
		return err
	}
	return n.log.Compact(index - retainedEntryCount)
}

// Package consensus replicates a state machine among the coordinators with
// Raft. It adds what the Raft library leaves to its caller: seeded timers, the
// disk, the network, and recovery from a wiped or rolled-back disk.
package consensus

import (
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
)

const (
	// maxAppendSize keeps a batch of entries within one chunk.
	maxAppendSize = chunkSize / 2
	// maxInflightCount bounds the unacknowledged appends to one follower.
	maxInflightCount = 16
)

// ErrNotLeader refuses a proposal.
var ErrNotLeader = errors.New("this coordinator is not the leader")

// Machine is the replicated state. An error from it stops the node for good,
// because its state would otherwise diverge.
type Machine interface {
	// Apply runs a committed proposal.
	Apply(data []byte) error
	// Replay returns the snapshot that results from applying proposals to
	// snapshot. It runs concurrently with the other methods.
	Replay(snapshot []byte, proposals [][]byte) ([]byte, error)
	// Restore replaces the state. An empty snapshot is the initial state.
	Restore(snapshot []byte) error
	// SetLeading reports that this node has been elected and has applied the
	// entries of all earlier leaders, or that it has been deposed. In between,
	// Apply gets only this node's proposals.
	SetLeading(isLeading bool)
}

// Config is what a Node is made of.
type Config struct {
	Host host.Host
	// Index is this coordinator's index among Count coordinators.
	Index, Count int
	// ElectionTimeout is about the longest time to replace a crashed leader.
	ElectionTimeout time.Duration
	Storage         Storage
	// HasLostHistory keeps a node whose damaged storage was emptied from founding a network.
	HasLostHistory bool
	// IsFoundingForbidden means that an empty Storage may replace a lost one. Unlike
	// HasLostHistory, it is neither saved nor passed on to the other nodes.
	IsFoundingForbidden bool
	// IsLogWitnessed reports whether, as far as peers outside the group know, the log of the
	// coordinator with index has every committed entry. haveAllReplied is about the coordinators.
	IsLogWitnessed func(index int, haveAllReplied bool) bool
	Machine        Machine
	// Call delivers payload to HandlePayload of another coordinator, and runs
	// done with the result, as Host.Call does.
	Call   func(index int, payload []byte, timeout time.Duration, done func([]byte, error))
	Logger *slog.Logger
}

// Node is one coordinator's part in Raft. It runs as callbacks of its host.
type Node struct {
	config Config
	// id is the Raft id of this incarnation of the disk.
	id  uint64
	raw *raft.RawNode
	// log mirrors the storage, plus the write in progress.
	log        *memoryLog
	membership *raftpb.ConfState

	appliedIndex, appliedTerm uint64
	// leadingTerm is the term that was reported to Machine.SetLeading, or 0.
	leadingTerm     uint64
	isReconfiguring bool
	hasFailed       bool
	// isCountCommitted means that Config.Count is from a revision, not from a file that may be wrong.
	isCountCommitted bool
	// groupLimit is the argument of LimitGroup.
	groupLimit int
	// retiredIndex is the argument of RetireMember.
	retiredIndex int
	history      history
	// pendingRebuild is nil unless one is not durable yet.
	pendingRebuild *rebuild

	readyTimer *host.Timer
	writer     writer
	compaction compaction
	recovery   recovery
	election   election
	reads      reads
	peers      [identity.MaxCommitteeSize]peer
}

// New loads the storage, which blocks, and starts the node.
func New(config Config) (*Node, error) {
	n := &Node{config: config, groupLimit: identity.MaxCommitteeSize, retiredIndex: -1}
	n.readyTimer = host.NewTimer(config.Host, n.processReady)
	n.reads.timer = host.NewTimer(config.Host, n.startReadRound)
	n.recovery = recovery{counters: make([]uint64, config.Count), hasHistory: config.HasLostHistory, startTime: config.Host.Uptime()}
	n.election.reportTime = config.Host.Uptime()
	if err := n.load(); err != nil {
		n.readyTimer.Stop()
		return nil, fmt.Errorf("load the coordinator's storage: %w", err)
	}
	config.Host.AfterFunc(0, n.tick)
	return n, nil
}

// start replaces the Raft instance and the machine's state with those of raftLog.
func (n *Node) start(id uint64, raftLog *memoryLog) error {
	snapshot, err := raftLog.Snapshot()
	if err != nil {
		return err
	}
	raw, err := raft.NewRawNode(&raft.Config{
		ID:                        id,
		ElectionTick:              ticksPerElection,
		HeartbeatTick:             1,
		Storage:                   raftLog,
		Applied:                   snapshot.GetMetadata().GetIndex(),
		MaxSizePerMsg:             maxAppendSize,
		MaxInflightMsgs:           maxInflightCount,
		AsyncStorageWrites:        true,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		return err
	}
	n.id, n.raw, n.log, n.writer.queue = id, raw, raftLog, nil
	n.updateLeadership()
	n.readyTimer.Schedule(0)
	return n.restore(snapshot)
}

func (n *Node) fail(err error) {
	n.config.Logger.Error("the coordinator has stopped taking part in consensus", "error", err)
	n.hasFailed = true
	n.updateLeadership()
}

func (n *Node) isLeaderIn(term uint64) bool {
	status := n.raw.BasicStatus()
	return !n.hasFailed && status.RaftState == raft.StateLeader && status.GetTerm() == term
}

func (n *Node) updateLeadership() {
	if status := n.raw.BasicStatus(); status.Lead != raft.None && status.GetTerm() == n.appliedTerm {
		n.recovery.hasFollowedLeader = true
	}
	if n.leadingTerm != 0 && !n.isLeaderIn(n.leadingTerm) {
		n.config.Logger.Info("no longer the leader", "term", n.leadingTerm)
		n.leadingTerm = 0
		n.config.Machine.SetLeading(false)
		n.abortReads()
	}
	if n.leadingTerm == 0 && n.isLeaderIn(n.appliedTerm) {
		n.config.Logger.Info("elected as the leader", "term", n.appliedTerm)
		n.leadingTerm, n.isReconfiguring = n.appliedTerm, false
		n.config.Machine.SetLeading(true)
	}
}

// Propose appends data, which must not be empty, to the log. Machine.Apply gets
// it unless this node is deposed first.
func (n *Node) Propose(data []byte) error {
	if !n.isLeaderIn(n.leadingTerm) {
		return ErrNotLeader
	}
	n.readyTimer.Schedule(0)
	return n.raw.Propose(data)
}

// FindLeader returns the index of the leader, if one has been heard of lately.
func (n *Node) FindLeader() (int, bool) {
	leader := n.raw.BasicStatus().Lead
	return getCoordinatorIndex(leader), leader != raft.None && !n.hasFailed
}

// HasFollowedLeader reports whether this process has applied an entry of a running leader's term.
func (n *Node) HasFollowedLeader() bool { return n.recovery.hasFollowedLeader }

// FindLastProposal returns the last proposal in the log, committed or not. It returns nil if that is applied.
func (n *Node) FindLastProposal() []byte {
	for index := getLastIndex(n.log); index > n.appliedIndex; index-- {
		entries, err := n.log.Entries(index, index+1, 0)
		if err != nil { // a received snapshot is being written
			return nil
		}
		if data := getProposal(entries[0]); len(data) > 0 {
			return data
		}
	}
	return nil
}

// IsVerified reports whether the other coordinators have been asked if this
// disk is current.
func (n *Node) IsVerified() bool { return n.recovery.isVerified && !n.hasFailed }

// IsVoter reports whether this node counts towards a quorum.
func (n *Node) IsVoter() bool {
	return n.IsVerified() && !n.isStalled() && slices.Contains(n.membership.GetVoters(), n.id)
}

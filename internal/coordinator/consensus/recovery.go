package consensus

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/wayfern/wayfern/internal/config"
)

// Raft assumes that a node never forgets. So each incarnation of a disk has its
// own Raft id, and counts its writes. Every message spreads the counters of all
// coordinators. A node that hears of a counter above its own has been wiped or
// rolled back: it takes a new id, which the leader swaps in through a learner.
const (
	// indexBitCount is the low bits of a Raft id that hold the coordinator's index.
	indexBitCount = 4
	// writeBitCount is the low bits of a counter. The others count incarnations.
	writeBitCount = 40
	// maxLearnerLag is how many committed entries a learner may lack at its promotion.
	maxLearnerLag = 2
	// epochWriteCount is a node's writes for one entry and its commit.
	epochWriteCount = 2
	// quorumWriteCount is more writes than a node makes while its group has no quorum.
	quorumWriteCount = 3 * epochWriteCount
)

func getCoordinatorIndex(id uint64) int { return int(id % (1 << indexBitCount)) }

func getGeneration(counter uint64) uint64 { return counter >> writeBitCount }

type recovery struct {
	// counter includes the write in progress.
	counter uint64
	// counters is the highest durable counter heard of for each coordinator.
	counters []uint64
	// hasHistory means that some coordinator is known to have had a durable log.
	hasHistory bool
	durableID  uint64
	isVerified bool
	startTime  time.Duration
	// hasFollowedLeader means that the log has had every entry committed before this process started.
	hasFollowedLeader bool
	// staleCounter is the highest counter reported for a discarded disk, until counter exceeds it.
	staleCounter uint64
}

// startIncarnation continues with an empty log under a new Raft id.
func (n *Node) startIncarnation() error {
	n.writer.needsCheckpoint = true
	return n.start(n.drawID(), newMemoryLog())
}

func (n *Node) drawID() uint64 {
	h := n.config.Host
	unique := (h.Random().Uint64()^uint64(h.Now().UnixNano()))>>(indexBitCount+1) | 1
	return unique<<indexBitCount | uint64(n.config.Index)
}

// discardStaleDisk starts an incarnation that stays unverified until supersedeStaleDisk.
// If the other voters are no majority, it fails instead: they could not admit it.
func (n *Node) discardStaleDisk(reportedCounter uint64) {
	if len(n.membership.GetVoters()) == 2 {
		n.fail(fmt.Errorf("this disk has counter %d, but the other coordinator has heard of %d, and cannot restore it alone; start with the latest copy of the data directory, or with an empty one if two other coordinators are ready", n.recovery.counter, reportedCounter))
		return
	}
	n.config.Logger.Warn("the coordinator's disk is new, wiped or rolled back; it will catch up before it votes",
		"counter", n.recovery.counter, "reported_counter", reportedCounter)
	n.recovery.isVerified, n.recovery.staleCounter = false, max(reportedCounter, 1)
	for i := range n.peers {
		n.peers[i].counter, n.peers[i].writeCount = 0, 0
	}
	if err := n.startIncarnation(); err != nil {
		n.fail(err)
	}
}

// supersedeStaleDisk takes a counter above staleCounter, which makes an intact copy of the disk
// stale too. So it waits until the peerCounter of p shows a quorum that works without this node.
func (n *Node) supersedeStaleDisk(p *peer, peerCounter uint64) {
	if p.counter > 0 && peerCounter > p.counter { // a counter also jumps when its disk is swapped
		p.writeCount += min(peerCounter-p.counter, epochWriteCount)
	}
	p.counter = max(p.counter, peerCounter)
	r := &n.recovery
	if r.hasHistory && p.writeCount < quorumWriteCount {
		return
	}
	r.counter, r.staleCounter = (getGeneration(r.staleCounter)+1)<<writeBitCount, 0
	if err := n.startIncarnation(); err != nil {
		n.fail(err)
	}
}

func (n *Node) newHeader() header {
	r := &n.recovery
	h := header{counters: r.counters, hasHistory: r.hasHistory, history: n.history, writeTime: n.getWriteTime()}
	// foundNetwork needs the id of every node.
	if r.isVerified && r.durableID == n.id && (r.hasHistory || !n.config.IsFoundingForbidden) {
		h.id = n.id
	}
	return h
}

// acceptHeader learns from a peer's header. It returns false if the header is
// from an incarnation that has been replaced.
func (n *Node) acceptHeader(index int, h *header) bool {
	r := &n.recovery
	r.hasHistory = r.hasHistory || h.hasHistory
	n.peers[index].writeTime, n.peers[index].headerTime = h.writeTime, n.config.Host.Uptime()
	n.extendCounters(len(h.counters))
	for i, counter := range h.counters {
		switch {
		case i != n.config.Index:
			r.counters[i] = max(r.counters[i], counter)
		case r.staleCounter > 0:
			r.staleCounter = max(r.staleCounter, counter)
		case counter > r.counter:
			n.discardStaleDisk(counter)
		}
	}
	if r.staleCounter > 0 {
		n.supersedeStaleDisk(&n.peers[index], h.counters[index])
	}
	if n.hasFailed {
		return false
	}
	generation := getGeneration(h.counters[index])
	if generation < getGeneration(r.counters[index]) {
		return false
	}
	if h.id != 0 {
		n.peers[index].id, n.peers[index].generation = h.id, generation
	}
	return true
}

// getPeerID returns the Raft id of a coordinator's latest incarnation, or 0 if it is unknown.
func (n *Node) getPeerID(index int) uint64 {
	if index == n.config.Index {
		return n.newHeader().id
	}
	if n.peers[index].generation != getGeneration(n.recovery.counters[index]) {
		return 0
	}
	return n.peers[index].id
}

// advanceRecovery verifies the disk once all coordinators have answered, or a
// majority has and the others had time to. Then it may found the network.
func (n *Node) advanceRecovery() {
	r := &n.recovery
	hasWaited := n.config.Host.Uptime()-r.startTime >= n.config.ElectionTimeout/2
	if !r.isVerified && r.staleCounter == 0 && n.isCountPlausible(r.counters) {
		replyCount, witnessCount := 1, 1
		for i := range n.config.Count {
			if n.peers[i].hasReplied {
				replyCount++
			}
			if n.peers[i].isWitness {
				witnessCount++
			}
		}
		if r.isVerified = replyCount == n.config.Count || hasWaited && witnessCount > n.config.Count/2; r.isVerified {
			n.postponeElection()
		}
	}
	// The file may list only some coordinators of a network that has grown. The others call on every tick.
	if hasWaited && n.IsVerified() && !r.hasHistory && n.config.Index == 0 && getLastIndex(n.log) == 0 && n.canVoteFor(0) {
		n.foundNetwork()
	}
}

// canVoteFor adds to Raft's own conditions for a vote, including one for this node.
// The coordinators that have heard of a rolled-back disk's writes may all be unreachable.
func (n *Node) canVoteFor(index int) bool {
	if n.recovery.hasFollowedLeader {
		return true
	}
	haveAllReplied := true
	for other := range n.config.Count {
		haveAllReplied = haveAllReplied && (other == n.config.Index || n.peers[other].hasReplied)
	}
	return n.config.IsLogWitnessed(index, haveAllReplied)
}

// foundNetwork writes the first snapshot. It needs every coordinator to have
// said that it knows of no history: a majority could be wiped disks.
func (n *Node) foundNetwork() {
	voters := make([]uint64, n.config.Count)
	for i := range voters {
		if voters[i] = n.getPeerID(i); voters[i] == 0 {
			return
		}
	}
	n.config.Logger.Info("all coordinators have empty disks; founding the network")
	if err := n.startGroup(n.id, newFirstRecord(voters, nil)); err != nil {
		n.fail(fmt.Errorf("found the network: %w", err))
	}
}

// newFirstRecord returns the start of the log of a new group.
func newFirstRecord(voters []uint64, snapshot []byte) *record {
	const first uint64 = 1
	return &record{
		hardState: &raftpb.HardState{Term: new(first), Commit: new(first)},
		snapshot: &raftpb.Snapshot{Data: snapshot, Metadata: &raftpb.SnapshotMetadata{
			Index: new(first), Term: new(first), ConfState: &raftpb.ConfState{Voters: voters},
		}},
	}
}

// startGroup continues with the log of first under id, and campaigns.
func (n *Node) startGroup(id uint64, first *record) error {
	raftLog := newMemoryLog()
	if err := first.addTo(raftLog); err != nil {
		return err
	}
	if err := n.start(id, raftLog); err != nil {
		return err
	}
	n.writer.needsCheckpoint = true
	n.campaign()
	return nil
}

// reconfigure proposes the next step towards a Raft group of the latest incarnations.
func (n *Node) reconfigure() {
	if n.isReconfiguring || !n.isLeaderIn(n.leadingTerm) {
		return
	}
	if id, exists := n.findRemovedMember(); exists {
		n.isReconfiguring = n.raw.ProposeConfChange(newChange(raftpb.ConfChangeRemoveNode, id)) == nil
		return
	}
	for index := range n.getGroupSize() {
		id := n.getPeerID(index)
		if id == 0 || index == n.retiredIndex || slices.Contains(n.membership.GetVoters(), id) {
			continue
		}
		if change := n.planReplacement(id); change != nil {
			n.config.Logger.Info("admitting a coordinator's new disk", "coordinator_index", index, "step", change.GetType().String())
			n.isReconfiguring = n.raw.ProposeConfChange(change) == nil
			return
		}
	}
}

func newChange(changeType raftpb.ConfChangeType, id uint64) *raftpb.ConfChange {
	return &raftpb.ConfChange{Type: changeType.Enum(), NodeId: new(id)}
}

// planReplacement adds id as a learner. Once that has caught up, it removes the
// coordinator's previous voter and then promotes id. It returns nil to wait.
func (n *Node) planReplacement(id uint64) *raftpb.ConfChange {
	isPredecessor := func(other uint64) bool { return other != id && getCoordinatorIndex(other) == getCoordinatorIndex(id) }
	learners, voters := n.membership.GetLearners(), n.membership.GetVoters()
	if i := slices.IndexFunc(learners, isPredecessor); i >= 0 {
		return newChange(raftpb.ConfChangeRemoveNode, learners[i])
	}
	if !slices.Contains(learners, id) {
		return newChange(raftpb.ConfChangeAddLearnerNode, id)
	}
	hasCaughtUp := false
	n.raw.WithProgress(func(other uint64, _ raft.ProgressType, progress tracker.Progress) {
		hasCaughtUp = hasCaughtUp || other == id && progress.Match > 0 && progress.Match+maxLearnerLag >= n.appliedIndex
	})
	if !hasCaughtUp {
		return nil
	}
	if i := slices.IndexFunc(voters, isPredecessor); i >= 0 {
		return newChange(raftpb.ConfChangeRemoveNode, voters[i])
	}
	return newChange(raftpb.ConfChangeAddNode, id)
}

func (n *Node) explainMissingLeader() string {
	const rebuildRemedy = "; if a majority of the disks is lost for good, run `wayfern network rebuild`"
	switch {
	case !n.isCountPlausible(n.recovery.counters):
		return fmt.Sprintf("the network file has %d coordinators, but this disk belongs to a network of %d", n.config.Count, len(n.recovery.counters))
	case n.IsVerified() && !n.canVoteFor(n.config.Index):
		return "the servers know a later epoch than this disk has, or none has confirmed it yet; start the coordinators that have the missing entries" + rebuildRemedy
	case !n.recovery.hasHistory && n.config.IsFoundingForbidden:
		return "this disk is empty and its key is not new, so only a majority of coordinators with intact disks can restore it; " +
			"if this network id has never run, create the file " + config.FoundingFileName + " in the data directory and restart" + rebuildRemedy
	case !n.recovery.hasHistory:
		return "a new network starts only when all its coordinators are running, each with the file " + config.FoundingFileName
	case getLastIndex(n.log) == 0:
		return "this disk was wiped, damaged or rolled back, and only a majority of coordinators with intact disks can restore it; if the latest data directory still exists, start with that" + rebuildRemedy
	}
	return "a majority of the coordinators is unreachable or has lost its disks" + rebuildRemedy
}

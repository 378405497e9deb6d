package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wayfern/wayfern/internal/host"
)

// Raft's own election timeout is drawn from an unseeded source, so only a
// leader's clock is ticked. Other nodes campaign from the timer in this file.
const (
	// ticksPerElection is also the number of ticks after which a leader
	// without a quorum steps down. A leader sends a heartbeat on every tick.
	ticksPerElection = 10
	// A follower that has not heard from its leader for forgetTickCount ticks
	// votes for others. It campaigns after a random count from the given range.
	forgetTickCount      = 4
	minCampaignTickCount = 5
	maxCampaignTickCount = 8
	// maxPauseElectionCount is the election timeouts without a tick after which a leader steps down.
	maxPauseElectionCount = 2
	// electionsPerReport spaces the log lines about a missing leader.
	electionsPerReport = 10
)

type election struct {
	contactTime  time.Duration
	campaignTime time.Duration
	// term is the term of the last tick.
	term uint64
	// tickTime is when that was.
	tickTime time.Duration
	// reportTime is when there last was a leader, or a log line that there is none.
	reportTime time.Duration
}

func (n *Node) getTickInterval() time.Duration { return n.config.ElectionTimeout / ticksPerElection }

// postponeElection restarts the election timeout.
func (n *Node) postponeElection() {
	h, interval := n.config.Host, n.getTickInterval()
	spread := h.Random().Int64N(int64((maxCampaignTickCount-minCampaignTickCount)*interval) + 1)
	n.election.contactTime = h.Uptime()
	n.election.campaignTime = h.Uptime() + minCampaignTickCount*interval + time.Duration(spread)
}

// isCampaignDue lets the votes of a running election reach slow disks. A campaign would cancel that election.
func (n *Node) isCampaignDue(status raft.BasicStatus) bool {
	dueTime := n.election.campaignTime
	if status.GetVote() != raft.None && status.GetTerm() != n.appliedTerm {
		dueTime += n.getWriteAllowance()
	}
	return n.config.Host.Uptime() >= dueTime && !n.writer.isWriting
}

func (n *Node) campaign() {
	n.postponeElection()
	_ = n.raw.Campaign() // does nothing on a node that is not a voter, and never fails
	n.readyTimer.Schedule(0)
}

// stepDownAfterPause does what Raft's check of the quorum would have done meanwhile. The
// others may have gone on, and one that was then rolled back would follow this term again.
func (n *Node) stepDownAfterPause() {
	voters, status := n.membership.GetVoters(), n.raw.BasicStatus()
	if n.config.Host.Uptime()-n.election.tickTime <= maxPauseElectionCount*n.config.ElectionTimeout || status.RaftState != raft.StateLeader || len(voters) < 2 {
		return
	}
	// The library has no call for it, but any reply of a later term has that effect.
	other := voters[(slices.Index(voters, n.id)+1)%len(voters)]
	_ = n.raw.Step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(other), To: new(n.id), Term: new(status.GetTerm() + 1)}) // other is in the group
	n.updateLeadership()
}

func (n *Node) tick() {
	if n.hasFailed {
		return
	}
	n.stepDownAfterPause()
	n.election.tickTime = n.config.Host.Uptime()
	n.config.Host.AfterFunc(host.Jitter(n.config.Host, n.getTickInterval()), n.tick)
	n.advanceRecovery()
	if n.IsVerified() {
		n.tickRaft()
	}
	_, hasLeader := n.FindLeader()
	if !hasLeader || !n.IsVoter() {
		n.greetPeers()
	}
	if now := n.config.Host.Uptime(); hasLeader {
		n.election.reportTime = now
	} else if now-n.election.reportTime > electionsPerReport*n.config.ElectionTimeout {
		n.election.reportTime = now
		n.config.Logger.Error("there is no leader", "reason", n.explainMissingLeader())
	}
}

func (n *Node) tickRaft() {
	now, status := n.config.Host.Uptime(), n.raw.BasicStatus()
	switch {
	case status.RaftState == raft.StateLeader:
		n.postponeElection()
		n.raw.Tick()
		n.reconfigure()
	case status.GetTerm() != n.election.term:
		n.postponeElection()
	case n.isCampaignDue(status) && n.canVoteFor(n.config.Index):
		_ = n.raw.ForgetLeader() // never fails
		n.campaign()
	case now >= n.election.contactTime+forgetTickCount*n.getTickInterval():
		_ = n.raw.ForgetLeader() // never fails
	}
	n.election.term = status.GetTerm()
	n.updateLeadership()
	n.readyTimer.Schedule(0)
}

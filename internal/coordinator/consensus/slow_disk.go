package consensus

import "time"

// A node whose disk is slow should give way only to nodes with faster ones. Each header reports
// the sender's write time, and the timeouts that a write can exceed grow by that of the others.
const (
	// allowedWriteCount is the write in progress and the one that waits for it.
	allowedWriteCount = 2
	// maxAllowanceElectionCount bounds getWriteAllowance, in election timeouts, so that hung disks are reported.
	maxAllowanceElectionCount = 10
)

// getWriteTime returns the longer of the last write and the one in progress, or 0 if that has failed.
func (n *Node) getWriteTime() time.Duration {
	switch w := &n.writer; {
	case w.isRetrying:
		return 0
	case w.isWriting:
		return max(w.lastDuration, n.config.Host.Uptime()-w.startTime)
	default:
		return w.lastDuration
	}
}

// getWriteAllowance returns how long a write may take because the other nodes' disks are slow.
func (n *Node) getWriteAllowance() time.Duration {
	var longest time.Duration
	for i := range n.peers {
		if p := &n.peers[i]; n.config.Host.Uptime()-p.headerTime < n.config.ElectionTimeout {
			longest = max(longest, p.writeTime)
		}
	}
	return allowedWriteCount * min(longest, maxAllowanceElectionCount*n.config.ElectionTimeout/allowedWriteCount)
}

// isStalled reports whether the write in progress has failed, or has outlasted an election timeout and
// the allowance. A stalled node takes no Raft input and sends no heartbeat, so the others replace it.
func (n *Node) isStalled() bool {
	w := &n.writer
	return w.isRetrying || w.isWriting && n.config.Host.Uptime()-w.startTime > n.config.ElectionTimeout+n.getWriteAllowance()
}

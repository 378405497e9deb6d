package coordinator

import "time"

// continuity is how regularly this process has applied entries. Epochs stand still
// without a leader, so they cannot show how long there was none.
type continuity struct {
	// startTime begins the run of entries that ends at applyTime, without a gap above getMaxApplyGap.
	startTime, applyTime time.Duration
}

// getMaxApplyGap returns the longest time without an entry that one election explains.
func (c *Coordinator) getMaxApplyGap() time.Duration {
	return c.network.MembershipLease + c.network.ReadingInterval
}

func (c *Coordinator) recordApply() {
	now := c.host.Uptime()
	if c.continuity.applyTime == 0 || now-c.continuity.applyTime > c.getMaxApplyGap() {
		c.continuity.startTime = now
	}
	c.continuity.applyTime = now
}

// mayFollowOutage reports whether a term that begins now may follow more than one
// election's time without a leader. A short run can be the replay of an old log.
func (c *Coordinator) mayFollowOutage() bool {
	run, maxGap := &c.continuity, c.getMaxApplyGap()
	return run.applyTime-run.startTime <= maxGap || c.host.Uptime()-run.applyTime > maxGap
}

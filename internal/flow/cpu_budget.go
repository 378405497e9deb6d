package flow

import "time"

// maxCPUBurst is the CPU time that work may take at once. Most steps are far shorter, and a timer for each would cost as much.
const maxCPUBurst = 20 * time.Millisecond

// CPUBudget limits the CPU time of some work to a multiple of the share of a BackgroundBudget, whose own work it ignores.
// On a saturated machine a step's wall time is mostly its waits for a core and the disk, which delay no read.
type CPUBudget struct {
	background  *BackgroundBudget
	shareFactor float64
	// debt is the CPU time beyond the share, as of updateTime. It is negative for what running work has earned.
	debt, updateTime time.Duration
	runningCount     int
}

// NewCPUBudget returns a budget of shareFactor times the share of background, in cores. From one core on it is unlimited.
func NewCPUBudget(background *BackgroundBudget, shareFactor float64) CPUBudget {
	return CPUBudget{background: background, shareFactor: shareFactor}
}

// BeginWork precedes each piece of work.
func (b *CPUBudget) BeginWork(now time.Duration) {
	b.advance(now)
	b.runningCount++
}

// EndWork charges a piece of work that has used cpuTime.
func (b *CPUBudget) EndWork(cpuTime, now time.Duration) {
	b.advance(now)
	b.debt, b.runningCount = b.debt+cpuTime, b.runningCount-1
}

// GetPause returns the time, in whole milliseconds, after which further work may start.
func (b *CPUBudget) GetPause(now time.Duration) time.Duration {
	share := b.advance(now)
	if b.debt <= maxCPUBurst {
		return 0
	}
	return min(time.Duration(float64(b.debt-maxCPUBurst/2)/share), MaxPause).Truncate(time.Millisecond)
}

func (b *CPUBudget) advance(now time.Duration) (share float64) {
	share = b.shareFactor * b.background.GetShare(now)
	maxDebt := time.Duration(share * float64(MaxPause))
	if share >= 1 {
		maxDebt = 0
	}
	minDebt := -maxDebt * time.Duration(min(b.runningCount, 1))
	b.debt, b.updateTime = min(max(b.debt-time.Duration(share*float64(now-b.updateTime)), minDebt), maxDebt), now
	return share
}

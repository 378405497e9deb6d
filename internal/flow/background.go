package flow

import "time"

// journal/background-budget.md has the measurements behind these values.
const (
	// tolerableReadDelay is the mean wait of reads up to which background work is unlimited. It is
	// low because a kernel prefers a thread that wakes up: at 20 ms, each core has several busy processes.
	tolerableReadDelay = 5 * time.Millisecond
	// maxBackgroundConcurrency is the steps that run at once while reads do not wait at all.
	maxBackgroundConcurrency = 4
	// minBackgroundShare is the share of the time that background work keeps at any delay.
	minBackgroundShare = 1.0 / 32
	// readDelaySampleCount is about the number of samples in the mean.
	readDelaySampleCount = 8
	// maxReadDelaySample keeps one suspension of the process from dominating the mean.
	maxReadDelaySample = 8 * tolerableReadDelay
	// delayHalfLife is the time in which the mean halves without samples.
	delayHalfLife = 4 * time.Second
	// MaxPause bounds the wait before one step, so that background work always makes progress.
	MaxPause = 4 * time.Second
)

// BackgroundBudget limits the share of the time in which a server has background work in progress.
// The share is 1 while reads are prompt, and falls with the square of their delay. It has no
// memory of earlier shares, so the servers on one core get equal ones. The zero value is unlimited.
type BackgroundBudget struct {
	// readDelay is the mean as of sampleTime.
	readDelay, sampleTime time.Duration
	// debt is the busy time beyond the share, as of updateTime.
	debt, updateTime time.Duration
	runningCount     int
}

// AddReadDelay records how long a read has waited for the CPU.
func (b *BackgroundBudget) AddReadDelay(delay, now time.Duration) {
	b.advance(now)
	mean := b.getReadDelay(now)
	b.readDelay, b.sampleTime = mean+(min(delay, maxReadDelaySample)-mean)/readDelaySampleCount, now
}

// GetSampleTime returns the time of the latest AddReadDelay.
func (b *BackgroundBudget) GetSampleTime() time.Duration { return b.sampleTime }

func (b *BackgroundBudget) getReadDelay(now time.Duration) time.Duration {
	return b.readDelay >> ((now - b.sampleTime) / delayHalfLife)
}

// GetShare returns the share of the time that background work may take.
func (b *BackgroundBudget) GetShare(now time.Duration) float64 {
	ratio := float64(tolerableReadDelay) / float64(max(b.getReadDelay(now), tolerableReadDelay))
	return max(ratio*ratio, minBackgroundShare)
}

// HasLateReads reports whether the delay limits background work.
func (b *BackgroundBudget) HasLateReads(now time.Duration) bool {
	return b.getReadDelay(now) > tolerableReadDelay
}

// GetConcurrency returns how many steps may run at once. A single one leaves a thread for reads.
func (b *BackgroundBudget) GetConcurrency(now time.Duration) int {
	return min(max(int(tolerableReadDelay/max(b.getReadDelay(now), 1)), 1), maxBackgroundConcurrency)
}

// GetMaxPause returns the pause after a step of stepDuration with which such steps get half of the share.
func (b *BackgroundBudget) GetMaxPause(stepDuration, now time.Duration) time.Duration {
	return min(time.Duration(2*float64(stepDuration)/b.GetShare(now)), MaxPause)
}

// BeginWork starts charging time. Concurrent work is charged once, since it waits for the same cores.
func (b *BackgroundBudget) BeginWork(now time.Duration) {
	b.advance(now)
	b.runningCount++
}

// EndWork must follow each BeginWork once.
func (b *BackgroundBudget) EndWork(now time.Duration) {
	b.advance(now)
	b.runningCount--
}

// GetPause returns the idle time after which the work so far is within the share. It is
// in whole milliseconds, since a wait of nanoseconds would repay nothing, and be repeated.
func (b *BackgroundBudget) GetPause(now time.Duration) time.Duration {
	b.advance(now)
	return time.Duration(float64(b.debt) / b.GetShare(now)).Truncate(time.Millisecond)
}

func (b *BackgroundBudget) advance(now time.Duration) {
	share, busyShare := b.GetShare(now), float64(min(b.runningCount, 1))
	maxDebt := time.Duration(share * float64(MaxPause))
	if share == 1 {
		maxDebt = 0
	}
	b.debt, b.updateTime = min(max(b.debt+time.Duration((busyShare-share)*float64(now-b.updateTime)), 0), maxDebt), now
}

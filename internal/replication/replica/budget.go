package replica

import (
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// maxSampleAge is the time without a read after which background work measures the delay with a timer.
	maxSampleAge = 100 * time.Millisecond
	// delayProbeTime is the duration of that timer. It expires during the work.
	delayProbeTime = 2 * time.Millisecond
	// maxCheckInterval is how soon waiting steps notice that reads are prompt again.
	maxCheckInterval = 400 * time.Millisecond
	// maxPassedCount is the later steps that may pass a first one, so that a long copy starves no spread.
	maxPassedCount = 7
	// maxLimitedShare is the share below which work for which nobody waits is postponed.
	maxLimitedShare = 1.0 / 8
)

// Budget paces the background work of a server in all its keyspaces: bulk writes, copies, verification,
// repair, spreads and handoff. Both ends charge their work. The initiator's steps wait for its own budget,
// and its requests for the pause that the other end has named. A request is served at once, so none times out.
type Budget struct {
	host      host.Host
	budget    flow.BackgroundBudget
	isProbing bool
	// firstSteps and laterSteps wait, in order. runningCount is the steps that have started.
	firstSteps, laterSteps []step
	runningCount           int
	// passedCount is the later steps that have started since the latest first step.
	passedCount int
	// startTime is when the next step starts even if served requests keep the budget in debt.
	startTime time.Duration
	timer     *host.Timer
}

type step struct{ work, done func() }

// NewBudget returns the budget of the server that runs on h.
func NewBudget(h host.Host) *Budget {
	b := &Budget{host: h}
	b.timer = host.NewTimer(h, b.startSteps)
	return b
}

// AddReadDelay records how long a read has waited for its handler.
func (b *Budget) AddReadDelay(delay time.Duration) { b.budget.AddReadDelay(delay, b.host.Uptime()) }

// Offload is host.Host.Offload for a step of work that this server has initiated. It starts as the budget allows.
func (b *Budget) Offload(work, done func()) {
	b.laterSteps = append(b.laterSteps, step{work, done})
	b.startSteps()
}

// OffloadFirst is Offload for the first step of a session, which yields to the sessions that have begun.
// A catch-up starts dozens at once. In turns, all would end late, and find the same differences.
func (b *Budget) OffloadFirst(work, done func()) {
	b.firstSteps = append(b.firstSteps, step{work, done})
	b.startSteps()
}

func (b *Budget) takeStep() step {
	queue := &b.laterSteps
	if b.passedCount++; len(b.laterSteps) == 0 || len(b.firstSteps) > 0 && b.passedCount > maxPassedCount {
		queue, b.passedCount = &b.firstSteps, 0
	}
	next := (*queue)[0]
	(*queue)[0], *queue = step{}, (*queue)[1:]
	return next
}

func (b *Budget) startSteps() {
	for now := b.host.Uptime(); len(b.firstSteps)+len(b.laterSteps) > 0 && b.runningCount < b.budget.GetConcurrency(now); {
		if pause := min(b.budget.GetPause(now), b.startTime-now); pause > 0 {
			b.timer.Schedule(min(pause, maxCheckInterval))
			b.probeDelay()
			return
		}
		next := b.takeStep()
		b.runningCount++
		b.OffloadRequest(next.work, func() {
			endTime := b.host.Uptime()
			b.runningCount, b.startTime = b.runningCount-1, endTime+b.budget.GetMaxPause(endTime-now, endTime)
			next.done()
			b.startSteps()
		})
	}
}

// OffloadRequest is host.Host.Offload for another peer's request. It charges the time until done.
func (b *Budget) OffloadRequest(work, done func()) {
	b.probeDelay()
	b.budget.BeginWork(b.host.Uptime())
	b.host.Offload(work, func() {
		b.budget.EndWork(b.host.Uptime())
		done()
	})
}

// probeDelay lets a server with few reads yield to the other processes on its cores, and to its
// own renewals. A timer waits for the CPU about as long as a read would.
func (b *Budget) probeDelay() {
	startTime := b.host.Uptime()
	if b.isProbing || startTime-b.budget.GetSampleTime() < maxSampleAge {
		return
	}
	b.isProbing = true
	b.host.AfterFunc(delayProbeTime, func() {
		b.isProbing = false
		b.AddReadDelay(max(b.host.Uptime()-startTime-delayProbeTime, 0))
	})
}

// GetPause returns the pause that a reply asks of its caller. It is 0 while reads are prompt.
func (b *Budget) GetPause() wire.Pause { return wire.NewPause(b.budget.GetPause(b.host.Uptime())) }

// IsLimited reports whether reads are late, so that work for which nobody waits should be postponed.
func (b *Budget) IsLimited() bool { return b.budget.GetShare(b.host.Uptime()) < maxLimitedShare }

// Wait runs next after pause, which is that of the other end's latest reply. If it is 0, next runs before Wait returns.
func (b *Budget) Wait(pause wire.Pause, next func()) {
	if pause == 0 {
		next()
	} else {
		b.host.AfterFunc(min(host.Jitter(b.host, pause.GetDuration()), flow.MaxPause), next)
	}
}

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
	// maxLimitedShare is the share below which work for which nobody waits is postponed.
	maxLimitedShare = 1.0 / 8
	// The own steps of recovery, and the answers to the comparisons of other servers, get these multiples
	// of the share as CPU time. journal/recovery-share.md has the measurements.
	recoveryShareFactor, answerShareFactor = 8, 4
	// minWriteConcurrency lets the pages of two sessions share an fsync while reads are late.
	minWriteConcurrency = 2
)

// Class orders the steps of one keyspace. A higher one goes first.
type Class uint8

const (
	// ClassUpkeep is repair, spreads, handoff and expiry. It shares the budget of bulk writes.
	ClassUpkeep Class = iota
	// ClassCopy gains coverage. It and the next class are recovery, which has a share of its own.
	ClassCopy
	// ClassVerification regains withheld coverage. It moves few records, and the copies of other servers wait for it.
	ClassVerification
	classCount
)

// Scheduler paces the background work of a server in all its keyspaces. Bulk writes and upkeep share a budget of wall time.
// Recovery, and the answers to comparisons, each have one of CPU time, so no amount of writes delays them.
// The initiator's steps wait for its own budget, and its requests for the pause that the other end
// has named. A request waits for no budget, so none times out.
type Scheduler struct {
	host                         host.Host
	budget                       flow.BackgroundBudget
	recoveryBudget, answerBudget flow.CPUBudget
	isProbing                    bool
	// recoveryWrites is the steps of recovery that wait for the disk, and so must not take the turn of the others.
	upkeep, recovery, recoveryWrites, answers *executor
	// callers has the answers of all keyspaces, in order of arrival.
	callers *Budget
	// upkeepStartTime is when the next step of upkeep starts even if bulk writes keep the budget in debt.
	upkeepStartTime time.Duration
}

// Budget is one keyspace's access to the Scheduler.
type Budget struct {
	*Scheduler
	// IsUrgent reports whether lookups wait for this keyspace's copy or verification.
	IsUrgent func() bool
	// isIndexPending reports whether this keyspace's steps would wait in its store.
	isIndexPending func() bool
}

// NewScheduler returns the scheduler of the server that runs on h.
func NewScheduler(h host.Host) *Scheduler {
	s := &Scheduler{host: h}
	s.callers = s.AddKeyspace()
	s.recoveryBudget, s.answerBudget = flow.NewCPUBudget(&s.budget, recoveryShareFactor), flow.NewCPUBudget(&s.budget, answerShareFactor)
	s.upkeep = s.newExecutor(1, func(now time.Duration) time.Duration { return min(s.budget.GetPause(now), s.upkeepStartTime-now) }, s.offloadUpkeep)
	s.recovery = s.newExecutor(1, s.recoveryBudget.GetPause, s.newMeteredOffload(&s.recoveryBudget))
	s.recoveryWrites = s.newExecutor(minWriteConcurrency, s.recoveryBudget.GetPause, s.newMeteredOffload(&s.recoveryBudget))
	s.answers = s.newExecutor(1, func(time.Duration) time.Duration { return 0 }, s.newMeteredOffload(&s.answerBudget))
	return s
}

// AddKeyspace returns a Budget that is not urgent.
func (s *Scheduler) AddKeyspace() *Budget {
	return &Budget{Scheduler: s, IsUrgent: func() bool { return false }, isIndexPending: func() bool { return false }}
}

// AddReadDelay records how long a read has waited for its handler.
func (s *Scheduler) AddReadDelay(delay time.Duration) { s.budget.AddReadDelay(delay, s.host.Uptime()) }

// Offload is host.Host.Offload for a step of work that this server has initiated. It starts as the budget allows.
func (b *Budget) Offload(class Class, work, done func()) {
	b.selectExecutor(class, b.recovery).addStep(b, class.getRank(false), work, done)
}

// OffloadFirst is Offload for the first step of a session, which yields to the sessions of its class that have begun.
// A catch-up starts dozens at once. In turns, all would end late, and find the same differences.
func (b *Budget) OffloadFirst(class Class, work, done func()) {
	b.selectExecutor(class, b.recovery).addStep(b, class.getRank(true), work, done)
}

// OffloadWrite is Offload for a step that waits for an fsync.
func (b *Budget) OffloadWrite(class Class, work, done func()) {
	b.selectExecutor(class, b.recoveryWrites).addStep(b, class.getRank(false), work, done)
}

// OffloadAnswer is host.Host.Offload for a comparison or a pull of another server. Its reply should name GetAnswerPause.
// It does not wait for the store's index, which the pull of a key filter does not need.
func (s *Scheduler) OffloadAnswer(work, done func()) { s.answers.addStep(s.callers, 0, work, done) }

func (s *Scheduler) selectExecutor(class Class, recovery *executor) *executor {
	if class == ClassUpkeep {
		return s.upkeep
	}
	return recovery
}

// getRank returns the priority of a step within its keyspace.
func (c Class) getRank(isFirstStep bool) int {
	if isFirstStep {
		return 2 * int(c)
	}
	return 2*int(c) + 1
}

func (s *Scheduler) offloadUpkeep(work, done func()) {
	startTime := s.host.Uptime()
	s.OffloadRequest(work, func() {
		endTime := s.host.Uptime()
		s.upkeepStartTime = endTime + s.budget.GetMaxPause(endTime-startTime, endTime)
		done()
	})
}

// newMeteredOffload returns a host.Host.Offload that charges budget.
func (s *Scheduler) newMeteredOffload(budget *flow.CPUBudget) func(work, done func()) {
	return func(work, done func()) {
		s.probeDelay()
		budget.BeginWork(s.host.Uptime())
		s.host.OffloadMetered(work, func(cpuTime time.Duration) {
			budget.EndWork(cpuTime, s.host.Uptime())
			done()
		})
	}
}

// OffloadRequest is host.Host.Offload for another peer's bulk write. It charges the time until done.
func (s *Scheduler) OffloadRequest(work, done func()) {
	s.probeDelay()
	s.budget.BeginWork(s.host.Uptime())
	s.host.Offload(work, func() {
		s.budget.EndWork(s.host.Uptime())
		done()
	})
}

// probeDelay lets a server with few reads yield to the other processes on its cores, and to its
// own renewals. A timer waits for the CPU about as long as a read would.
func (s *Scheduler) probeDelay() {
	startTime := s.host.Uptime()
	if s.isProbing || startTime-s.budget.GetSampleTime() < maxSampleAge {
		return
	}
	s.isProbing = true
	s.host.AfterFunc(delayProbeTime, func() {
		s.isProbing = false
		s.AddReadDelay(max(s.host.Uptime()-startTime-delayProbeTime, 0))
	})
}

// GetAnswerPause returns the pause that the reply to a pull asks of its caller. It is 0 while reads are prompt.
func (s *Scheduler) GetAnswerPause() wire.Pause {
	return wire.NewPause(s.answerBudget.GetPause(s.host.Uptime()))
}

// GetPause returns the pause that any other reply asks of its caller. It is 0 while reads are prompt.
func (s *Scheduler) GetPause() wire.Pause { return wire.NewPause(s.budget.GetPause(s.host.Uptime())) }

// HasLateReads reports whether the budget limits background work.
func (s *Scheduler) HasLateReads() bool { return s.budget.HasLateReads(s.host.Uptime()) }

// IsLimited reports whether reads are late, so that work for which nobody waits should be postponed.
func (s *Scheduler) IsLimited() bool { return s.budget.GetShare(s.host.Uptime()) < maxLimitedShare }

// Wait runs next after pause, which is that of the other end's latest reply. If it is 0, next runs before Wait returns.
func (b *Budget) Wait(pause wire.Pause, next func()) {
	if pause == 0 {
		next()
		return
	}
	b.host.AfterFunc(b.drawDelay(pause), next)
}

// GetResumeTime returns the uptime at which Wait would end, or 0 if pause is 0.
func (b *Budget) GetResumeTime(pause wire.Pause) time.Duration {
	if pause == 0 {
		return 0
	}
	return b.host.Uptime() + b.drawDelay(pause)
}

func (b *Budget) drawDelay(pause wire.Pause) time.Duration {
	return min(host.Jitter(b.host, pause.GetDuration()), flow.MaxPause)
}

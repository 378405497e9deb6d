package replica

import (
	"slices"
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
	// maxPassedCount is the turns that may pass a waiting step for each rank by which they are higher, so that none starves.
	maxPassedCount = 3
	// maxLimitedShare is the share below which work for which nobody waits is postponed.
	maxLimitedShare = 1.0 / 8
	// While reads are late, one worker runs up to maxTurnStepCount steps, until it has taken maxTurnDuration. On
	// a saturated core each hand-off waits for tens of milliseconds and is charged, where most steps take under one.
	maxTurnStepCount, maxTurnDuration = 32, 4 * time.Millisecond
)

// Class orders the steps of one keyspace. A higher one goes first.
type Class uint8

const (
	// ClassUpkeep is repair, spreads, handoff and expiry.
	ClassUpkeep Class = iota
	// ClassCopy gains coverage.
	ClassCopy
	// ClassVerification regains withheld coverage. It moves few records, and the copies of other servers wait for it.
	ClassVerification
	classCount
)

// Scheduler paces the background work of a server in all its keyspaces: bulk writes, copies, verification,
// repair, spreads and handoff. Both ends charge their work. The initiator's steps wait for its own budget,
// and its requests for the pause that the other end has named. A request is served at once, so none times out.
type Scheduler struct {
	host      host.Host
	budget    flow.BackgroundBudget
	isProbing bool
	keyspaces []*Budget
	// runningCount is the steps that have started, and takenCount all that ever have.
	runningCount, takenCount int
	// startTime is when the next step starts even if served requests keep the budget in debt.
	startTime time.Duration
	timer     *host.Timer
}

// Budget is one keyspace's access to the Scheduler.
type Budget struct {
	*Scheduler
	// IsUrgent reports whether lookups wait for this keyspace's copy or verification.
	IsUrgent func() bool
	// isIndexPending reports whether this keyspace's steps would wait in its store.
	isIndexPending func() bool
	// queues has the waiting steps, in ascending order of priority: for each class, the first steps of sessions and then the later ones.
	queues [2 * classCount][]step
}

type step struct {
	work, done func()
	// takenCount is that of the Scheduler when the step became the first of its queue.
	takenCount int
}

// NewScheduler returns the scheduler of the server that runs on h.
func NewScheduler(h host.Host) *Scheduler {
	s := &Scheduler{host: h}
	s.timer = host.NewTimer(h, s.startSteps)
	return s
}

// AddKeyspace returns a Budget that is not urgent.
func (s *Scheduler) AddKeyspace() *Budget {
	b := &Budget{Scheduler: s, IsUrgent: func() bool { return false }, isIndexPending: func() bool { return false }}
	s.keyspaces = append(s.keyspaces, b)
	return b
}

// AddReadDelay records how long a read has waited for its handler.
func (s *Scheduler) AddReadDelay(delay time.Duration) { s.budget.AddReadDelay(delay, s.host.Uptime()) }

// Offload is host.Host.Offload for a step of work that this server has initiated. It starts as the budget allows.
func (b *Budget) Offload(class Class, work, done func()) { b.addStep(&b.queues[2*class+1], work, done) }

// OffloadFirst is Offload for the first step of a session, which yields to the sessions of its class that have begun.
// A catch-up starts dozens at once. In turns, all would end late, and find the same differences.
func (b *Budget) OffloadFirst(class Class, work, done func()) {
	b.addStep(&b.queues[2*class], work, done)
}

func (b *Budget) addStep(queue *[]step, work, done func()) {
	*queue = append(*queue, step{work, done, b.takenCount})
	b.startSteps()
}

// selectQueue returns the queue of the next step, or nil if all are empty. It also updates the budget's urgency.
func (s *Scheduler) selectQueue(now time.Duration) (selected *[]step) {
	isUrgent, hasLateReads, highestPriority := false, s.budget.HasLateReads(now), 0
	for _, b := range s.keyspaces {
		if b.isIndexPending() {
			s.timer.Schedule(indexPollInterval)
			continue
		}
		isKeyspaceUrgent := hasLateReads && b.IsUrgent()
		for rank := range b.queues {
			queue := &b.queues[rank]
			if len(*queue) == 0 {
				continue
			}
			if isKeyspaceUrgent {
				rank += len(b.queues)
			}
			if priority := 1 + rank*maxPassedCount + s.takenCount - (*queue)[0].takenCount; priority > highestPriority {
				selected, highestPriority = queue, priority
			}
		}
		isUrgent = isUrgent || isKeyspaceUrgent
	}
	s.budget.SetUrgent(isUrgent, now)
	return selected
}

func (s *Scheduler) startSteps() {
	for now := s.host.Uptime(); s.runningCount < s.budget.GetConcurrency(now); {
		queue := s.selectQueue(now)
		if queue == nil {
			return
		}
		if pause := min(s.budget.GetPause(now), s.startTime-now); pause > 0 {
			s.timer.Schedule(min(pause, maxCheckInterval))
			s.probeDelay()
			return
		}
		stepCount := 1
		if s.budget.HasLateReads(now) {
			stepCount = min(len(*queue), maxTurnStepCount)
		}
		s.startTurn(queue, stepCount)
	}
}

// startTurn runs up to stepCount steps of queue in one piece of offloaded work, and puts the others back.
func (s *Scheduler) startTurn(queue *[]step, stepCount int) {
	steps, doneCount, startTime := slices.Clone((*queue)[:stepCount]), 0, s.host.Uptime()
	clear((*queue)[:stepCount])
	*queue, s.runningCount, s.takenCount = (*queue)[stepCount:], s.runningCount+1, s.takenCount+1
	markFirst := func() {
		if len(*queue) > 0 {
			(*queue)[0].takenCount = s.takenCount
		}
	}
	markFirst()
	s.OffloadRequest(func() { doneCount = s.runSteps(steps) }, func() {
		endTime := s.host.Uptime()
		s.runningCount, s.startTime = s.runningCount-1, endTime+s.budget.GetMaxPause(endTime-startTime, endTime)
		if doneCount < len(steps) {
			*queue = slices.Concat(steps[doneCount:], *queue)
			markFirst()
		}
		for _, finished := range steps[:doneCount] {
			finished.done()
		}
		s.startSteps()
	})
}

// runSteps returns how many of the first steps it has run. A virtual clock stands still
// during work, and its host charges each offload as one step, so that gets only one.
func (s *Scheduler) runSteps(steps []step) (doneCount int) {
	for startTime := s.host.Uptime(); ; {
		steps[doneCount].work()
		doneCount++
		if duration := s.host.Uptime() - startTime; doneCount == len(steps) || duration == 0 || duration >= maxTurnDuration {
			return doneCount
		}
	}
}

// OffloadRequest is host.Host.Offload for another peer's request. It charges the time until done.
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

// GetPause returns the pause that a reply asks of its caller. It is 0 while reads are prompt.
func (s *Scheduler) GetPause() wire.Pause { return wire.NewPause(s.budget.GetPause(s.host.Uptime())) }

// HasLateReads reports whether the budget limits work that is not urgent.
func (s *Scheduler) HasLateReads() bool { return s.budget.HasLateReads(s.host.Uptime()) }

// IsLimited reports whether reads are late, so that work for which nobody waits should be postponed.
func (s *Scheduler) IsLimited() bool { return s.budget.GetShare(s.host.Uptime()) < maxLimitedShare }

// Wait runs next after pause, which is that of the other end's latest reply. If it is 0, next runs before Wait returns.
func (b *Budget) Wait(pause wire.Pause, next func()) {
	if pause == 0 {
		next()
		return
	}
	delay := min(host.Jitter(b.host, pause.GetDuration()), flow.MaxPause)
	if b.IsUrgent() {
		delay /= flow.UrgentShareFactor
	}
	b.host.AfterFunc(delay, next)
}

package replica

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
)

const (
	// maxCheckInterval is how soon waiting steps notice that reads are prompt again.
	maxCheckInterval = 400 * time.Millisecond
	// maxPassedCount is the turns that may pass a waiting step for each rank by which they are higher, so that none starves.
	maxPassedCount = 3
	// While reads are late, one worker runs up to maxTurnStepCount steps, until it has taken maxTurnDuration. On
	// a saturated core each hand-off waits for tens of milliseconds, where most steps take under one.
	maxTurnStepCount, maxTurnDuration = 32, 10 * time.Millisecond
	// rankCount is the priorities within one keyspace: for each class, the first steps of sessions and the later ones.
	rankCount = 2 * int(classCount)
)

// executor runs the steps of one kind of work in all keyspaces, in order of priority.
type executor struct {
	scheduler *Scheduler
	// minConcurrency is the turns that may run at once at any read delay.
	minConcurrency int
	// getPause returns the wait before the next turn, and offload runs and charges one.
	getPause func(now time.Duration) time.Duration
	offload  func(work, done func())

	queues []*stepQueue
	// runningCount is the turns that are running, and takenCount all that have ever started.
	runningCount, takenCount int
	timer                    *host.Timer
}

// stepQueue has the waiting steps of one keyspace and rank.
type stepQueue struct {
	keyspace *Budget
	rank     int
	steps    []step
	// takenCount is that of the executor when the first of steps became the first.
	takenCount int
}

type step struct {
	work, done func()
	queue      *stepQueue
}

func (s *Scheduler) newExecutor(minConcurrency int, getPause func(now time.Duration) time.Duration, offload func(work, done func())) *executor {
	e := &executor{scheduler: s, minConcurrency: minConcurrency, getPause: getPause, offload: offload}
	e.timer = host.NewTimer(s.host, e.startTurns)
	return e
}

func (e *executor) addStep(keyspace *Budget, rank int, work, done func()) {
	index := slices.IndexFunc(e.queues, func(q *stepQueue) bool { return q.keyspace == keyspace && q.rank == rank })
	if index < 0 {
		index, e.queues = len(e.queues), append(e.queues, &stepQueue{keyspace: keyspace, rank: rank})
	}
	queue := e.queues[index]
	if queue.steps = append(queue.steps, step{work, done, queue}); len(queue.steps) == 1 {
		queue.takenCount = e.takenCount
	}
	e.startTurns()
}

// selectQueue returns the queue of the next turn, or nil if none can run.
func (e *executor) selectQueue() (selected *stepQueue) {
	highestPriority := -1
	for _, queue := range e.queues {
		if len(queue.steps) == 0 {
			continue
		}
		if queue.keyspace.isIndexPending() {
			e.timer.Schedule(indexPollInterval)
			continue
		}
		rank := queue.rank
		if e.scheduler.HasLateReads() && queue.keyspace.IsUrgent() {
			rank += rankCount
		}
		if priority := rank*maxPassedCount + e.takenCount - queue.takenCount; priority > highestPriority {
			selected, highestPriority = queue, priority
		}
	}
	return selected
}

func (e *executor) startTurns() {
	s := e.scheduler
	for now := s.host.Uptime(); e.runningCount < max(s.budget.GetConcurrency(now), e.minConcurrency); {
		queue := e.selectQueue()
		if queue == nil {
			return
		}
		if pause := e.getPause(now); pause > 0 {
			e.timer.Schedule(min(pause, maxCheckInterval))
			s.probeDelay()
			return
		}
		e.startTurn(queue)
	}
}

// startTurn runs the next steps, beginning with the first of queue, in one piece of offloaded work. It puts back those that do not fit.
func (e *executor) startTurn(queue *stepQueue) {
	var steps []step
	maxCount, doneCount := 1, 0
	if e.scheduler.HasLateReads() {
		maxCount = maxTurnStepCount
	}
	for ; queue != nil && len(steps) < maxCount; queue = e.selectQueue() {
		count := min(len(queue.steps), maxCount-len(steps))
		steps = append(steps, queue.steps[:count]...)
		clear(queue.steps[:count])
		queue.steps = queue.steps[count:]
	}
	e.runningCount, e.takenCount = e.runningCount+1, e.takenCount+1
	steps[0].queue.takenCount = e.takenCount
	e.offload(func() { doneCount = e.runSteps(steps) }, func() {
		e.runningCount--
		for _, unfinished := range slices.Backward(steps[doneCount:]) {
			unfinished.queue.steps = slices.Insert(unfinished.queue.steps, 0, unfinished)
		}
		for _, finished := range steps[:doneCount] {
			finished.queue.takenCount = e.takenCount
			finished.done()
		}
		e.startTurns()
	})
}

// runSteps returns how many of the first steps it has run. A virtual clock stands still
// during work, and its host charges each offload as one step, so that gets only one.
func (e *executor) runSteps(steps []step) (doneCount int) {
	h := e.scheduler.host
	for startTime := h.Uptime(); ; {
		steps[doneCount].work()
		doneCount++
		if duration := h.Uptime() - startTime; doneCount == len(steps) || duration == 0 || duration >= maxTurnDuration {
			return doneCount
		}
	}
}

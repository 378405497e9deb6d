package simulation

import (
	"time"

	"github.com/wayfern/wayfern/internal/transport/workqueue"
	"github.com/wayfern/wayfern/lab/world"
)

const (
	// timeSlice is how long Go's scheduler lets a goroutine run.
	timeSlice = 10 * time.Millisecond
	// maxLinkQueueDelay is the buffer of a machine's link, in each direction.
	maxLinkQueueDelay = 250 * time.Millisecond
)

// machine is the cores and the link that some nodes of one shard share. Like Go's
// scheduler, it runs threads in turn, each until it is idle or its time slice ends.
type machine struct {
	world.Machines
	shard           *shard
	egress, ingress linkQueue
	runQueue        workqueue.FIFO[*thread]
	busyCoreCount   int
	// packetCount is the datagrams in the sockets of all nodes.
	packetCount int
	// jobTime is the CPU time of the job that is being executed, or 0.
	jobTime time.Duration
	isInJob bool
}

// thread is a goroutine of a node.
type thread struct {
	owner *linkedHost
	// runJob runs the next job at once, and reports whether there was one. The
	// core stays busy for the time that the job has charged.
	runJob func() bool
	// isAwake means that the thread is queued or running, or waits for a pause to end.
	isAwake   bool
	sliceTime time.Duration
	// resume is machine.runThread for this thread.
	resume func()
}

func newMachine(model world.Machines, s *shard) *machine {
	link := linkQueue{bytesPerSecond: model.BytesPerSecond}
	return &machine{Machines: model, shard: s, egress: link, ingress: link}
}

func (m *machine) newThread(owner *linkedHost, runJob func() bool) *thread {
	t := &thread{owner: owner, runJob: runJob}
	t.resume = func() { m.runThread(t) }
	return t
}

func (m *machine) readClock() time.Duration { return m.shard.Elapsed() + m.jobTime }

// charge has no effect outside a job, as during a node's start.
func (m *machine) charge(cpuTime time.Duration) {
	if m.isInJob {
		m.jobTime += time.Duration(float64(cpuTime) / m.Speed)
	}
}

func (m *machine) getPacketTime(count int) time.Duration { return time.Duration(count) * m.PacketTime }

// wake makes t runnable. It runs no job before it returns.
func (m *machine) wake(t *thread) {
	switch {
	case t.isAwake:
	case m.busyCoreCount < m.CoreCount:
		t.isAwake = true
		m.busyCoreCount++
		m.shard.AfterFunc(m.jobTime, t.resume)
	default:
		t.isAwake = true
		m.runQueue.Push(t)
	}
}

// runThread runs the next job of the core that t has.
func (m *machine) runThread(t *thread) {
	for !m.startJob(t) {
		if t.sliceTime = 0; m.runQueue.Len() == 0 {
			m.busyCoreCount--
			return
		}
		t = m.runQueue.Pop()
	}
}

// startJob reports whether t keeps its core.
func (m *machine) startJob(t *thread) bool {
	switch {
	case !t.owner.isRunning():
		return false
	case t.owner.node.conditions.IsPaused:
		t.owner.AfterFunc(0, func() {
			t.isAwake = false
			m.wake(t)
		})
		return false
	case t.sliceTime >= timeSlice:
		m.runQueue.Push(t)
		return false
	}
	m.isInJob = true
	hadJob, cpuTime := t.runJob(), m.jobTime
	m.isInJob, m.jobTime = false, 0
	if t.isAwake = hadJob; hadJob {
		t.sliceTime += cpuTime
		m.shard.cpuTime += cpuTime
		m.shard.AfterFunc(cpuTime, t.resume)
	}
	return hadJob
}

// jobQueue is a thread that runs jobs in order.
type jobQueue struct {
	*thread
	jobs workqueue.FIFO[func()]
}

func (m *machine) newJobQueue(owner *linkedHost) *jobQueue {
	q := &jobQueue{}
	q.thread = m.newThread(owner, func() bool {
		if q.jobs.Len() == 0 {
			return false
		}
		q.jobs.Pop()()
		return true
	})
	return q
}

func (q *jobQueue) push(job func()) {
	q.jobs.Push(job)
	q.owner.node.machine.wake(q.thread)
}

// linkQueue is one direction of a link, which drops packets when its buffer is full.
type linkQueue struct {
	// bytesPerSecond is 0 for a link without a limit.
	bytesPerSecond float64
	// drainTime is when the link has sent all that it has admitted.
	drainTime time.Duration
}

// admit returns how many of count packets of size bytes fit, and the delay of the last of those.
func (q *linkQueue) admit(now time.Duration, count, size int) (admittedCount int, delay time.Duration) {
	if q.bytesPerSecond == 0 {
		return count, 0
	}
	packetTime := time.Duration(float64(size) / q.bytesPerSecond * float64(time.Second))
	for q.drainTime = max(q.drainTime, now); admittedCount < count && q.drainTime-now < maxLinkQueueDelay; admittedCount++ {
		q.drainTime += packetTime
	}
	return admittedCount, q.drainTime - now
}

package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/host/virtual"
)

const stepDuration = 10 * time.Millisecond

// newLateScheduler returns a scheduler whose reads wait 20 ms, which gives a share of 1/16.
func newLateScheduler() (*virtual.Network, *Scheduler) {
	network := virtual.NewNetwork(1)
	network.DiskDelay = func() time.Duration { return stepDuration }
	h := network.AddHost(virtual.NewEndpoint(virtual.NewKey(0), 0))
	s := NewScheduler(h)
	var addSample func()
	addSample = func() {
		s.AddReadDelay(20 * time.Millisecond)
		h.AfterFunc(stepDuration, addSample)
	}
	addSample()
	network.Run(time.Second)
	return network, s
}

func TestStepsKeepToTheShareAndRequestsDoNotWait(t *testing.T) {
	for class, expectedCount := range map[Class]int{ClassUpkeep: 10, ClassCopy: 80} {
		network, s := newLateScheduler()
		b, doneCount, servedCount := s.AddKeyspace(), 0, 0
		for range 200 {
			b.Offload(class, func() {}, func() { doneCount++ })
		}
		if network.Run(160 * stepDuration); doneCount < expectedCount*9/10 || doneCount > expectedCount*11/10 {
			t.Errorf("%d steps of class %d took the time of 160, expected about %d", doneCount, class, expectedCount)
		}
		b.OffloadRequest(func() {}, func() { servedCount++ })
		b.OffloadAnswer(func() {}, func() { servedCount++ })
		if network.Run(stepDuration); servedCount != 2 {
			t.Errorf("a request has waited for the steps of class %d", class)
		}
	}
}

func TestBulkWritesDelayNoRecoveryAtEitherEnd(t *testing.T) {
	network, s := newLateScheduler()
	b, doneCount := s.AddKeyspace(), 0
	var write func()
	write = func() { b.OffloadRequest(func() {}, write) }
	write()
	network.Run(time.Second)
	for range 200 {
		b.Offload(ClassCopy, func() {}, func() { doneCount++ })
	}
	if network.Run(160 * stepDuration); doneCount < 72 || b.GetAnswerPause() != 0 || b.GetPause() == 0 {
		t.Errorf("%d steps took the time of 160, and the pauses are %d ms for a pull and %d ms for a write, expected about 80 and only the latter", doneCount, b.GetAnswerPause(), b.GetPause())
	}
}

func TestAnswersBeyondTheirShareNameAPause(t *testing.T) {
	network, s := newLateScheduler()
	b := s.AddKeyspace()
	for range 20 {
		b.OffloadAnswer(func() {}, func() {})
	}
	// At a share of 1/4 they take 80 steps' time, of which 20 have passed and 4 are a burst.
	if network.Run(20 * stepDuration); (b.GetAnswerPause().GetDuration() - 56*stepDuration).Abs() > stepDuration {
		t.Errorf("the pause is %d ms, expected about %v", b.GetAnswerPause(), 56*stepDuration)
	}
}

func TestPendingIndexDelaysOwnStepsAndNoAnswer(t *testing.T) {
	network, s := newLateScheduler()
	b, order := s.AddKeyspace(), ""
	b.isIndexPending = func() bool { return true }
	b.Offload(ClassCopy, func() {}, func() { order += "s" })
	b.OffloadAnswer(func() {}, func() { order += "a" })
	if network.Run(time.Second); order != "a" {
		t.Errorf("the finished work is %q, expected the answer (a) without the step (s)", order)
	}
}

// slowDiskHost ends metered work after a wait that uses no CPU time.
type slowDiskHost struct {
	host.Host
	syncDelay time.Duration
}

func (h *slowDiskHost) OffloadMetered(work func(), done func(cpuTime time.Duration)) {
	syncDelay := h.syncDelay
	h.Host.OffloadMetered(work, func(cpuTime time.Duration) { h.AfterFunc(syncDelay, func() { done(cpuTime) }) })
}

func TestWaitForTheDiskHoldsNoTurnAndIsNotCharged(t *testing.T) {
	network, s := newLateScheduler()
	h := &slowDiskHost{Host: s.host, syncDelay: time.Second}
	s.host = h
	b, doneCount := s.AddKeyspace(), 0
	b.OffloadWrite(ClassCopy, func() {}, func() {})
	h.syncDelay = 0
	for range 200 {
		b.Offload(ClassCopy, func() {}, func() { doneCount++ })
	}
	if network.Run(160 * stepDuration); doneCount < 72 {
		t.Errorf("%d steps took the time of 160 beside an fsync of 1 s, expected about 80", doneCount)
	}
}

func TestUrgentAndLaterStepsGoFirstAndNoneStarves(t *testing.T) {
	network, s := newLateScheduler()
	routine, urgent, order := s.AddKeyspace(), s.AddKeyspace(), ""
	urgent.IsUrgent = func() bool { return true }
	routine.Offload(ClassUpkeep, func() {}, func() {}) // the others queue behind it
	routine.OffloadFirst(ClassUpkeep, func() {}, func() { order += "f" })
	routine.Offload(ClassUpkeep, func() {}, func() { order += "l" })
	for range 40 {
		urgent.Offload(ClassUpkeep, func() {}, func() { order += "u" })
	}
	network.Run(time.Minute)
	if later, first := strings.Index(order, "l"), strings.Index(order, "f"); later <= 0 || first < later || !strings.HasSuffix(order, "u") {
		t.Errorf("the order is %s, expected urgent steps (u) before and after the later (l) and then the first (f) step", order)
	}
}

func TestHigherClassGoesFirst(t *testing.T) {
	network, s := newLateScheduler()
	b, order := s.AddKeyspace(), ""
	b.Offload(ClassUpkeep, func() {}, func() {}) // the others of its executor queue behind each
	b.Offload(ClassCopy, func() {}, func() {})
	b.Offload(ClassUpkeep, func() {}, func() { order += "u" })
	b.OffloadFirst(ClassCopy, func() {}, func() { order += "c" })
	b.OffloadFirst(ClassVerification, func() {}, func() { order += "v" })
	if network.Run(time.Minute); order != "vcu" {
		t.Errorf("the order is %s, expected the verification (v), the copy (c) and the upkeep (u)", order)
	}
}

// workingHost has a clock that work can advance.
type workingHost struct {
	host.Host
	workDuration time.Duration
	offloadCount int
}

func (h *workingHost) Uptime() time.Duration { return h.Host.Uptime() + h.workDuration }

func (h *workingHost) OffloadMetered(work func(), done func(cpuTime time.Duration)) {
	h.offloadCount++
	h.Host.OffloadMetered(work, done)
}

func TestShortStepsShareAnOffloadWhileReadsAreLate(t *testing.T) {
	const stepCount, stepsPerTurn = 40, 8
	network, s := newLateScheduler()
	h := &workingHost{Host: s.host}
	s.host = h
	b, doneCount := s.AddKeyspace(), 0
	for index := range 1 + stepCount { // the first starts alone
		b.Offload(ClassCopy, func() { h.workDuration += maxTurnDuration / stepsPerTurn }, func() {
			if doneCount++; doneCount != index+1 {
				t.Errorf("step %d has ended as number %d", index+1, doneCount)
			}
		})
	}
	if network.Run(time.Minute); doneCount != 1+stepCount || h.offloadCount != 1+stepCount/stepsPerTurn {
		t.Errorf("%d steps took %d offloads, expected %d and %d", doneCount, h.offloadCount, 1+stepCount, 1+stepCount/stepsPerTurn)
	}
}

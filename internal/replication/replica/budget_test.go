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
	for isUrgent, expectedCount := range map[bool]int{false: 10, true: 80} {
		network, s := newLateScheduler()
		b, doneCount, isServed := s.AddKeyspace(), 0, false
		b.IsUrgent = func() bool { return isUrgent }
		for range 200 {
			b.Offload(ClassUpkeep, func() {}, func() { doneCount++ })
		}
		if network.Run(160 * stepDuration); doneCount < expectedCount*9/10 || doneCount > expectedCount*11/10 {
			t.Errorf("with isUrgent %t, %d steps took the time of 160, expected about %d", isUrgent, doneCount, expectedCount)
		}
		b.OffloadRequest(func() {}, func() { isServed = true })
		if network.Run(stepDuration); !isServed {
			t.Errorf("with isUrgent %t, a request has waited for the steps", isUrgent)
		}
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
	b.Offload(ClassUpkeep, func() {}, func() {}) // the others queue behind it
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

func (h *workingHost) Offload(work, done func()) {
	h.offloadCount++
	h.Host.Offload(work, done)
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

package flow

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// networkModel has many limiters share one server, which names Saturated and refuses nothing.
type networkModel struct {
	random                    *rand.Rand
	limiters                  []*Limiter
	now, idleEnd, serviceTime time.Duration
	// events is in ascending order of time.
	events       []modelReply
	refusedCount int
	latencies    []time.Duration
}

func newNetworkModel(seed uint64, callerCount int, serviceTime time.Duration) *networkModel {
	m := &networkModel{random: rand.New(rand.NewPCG(seed, 2)), serviceTime: serviceTime}
	for range callerCount {
		m.limiters = append(m.limiters, &Limiter{Clock: func() time.Duration { return m.now }})
	}
	return m
}

func (m *networkModel) scheduleEvent(delay time.Duration, handle func()) {
	index, _ := slices.BinarySearchFunc(m.events, m.now+delay+1, func(event modelReply, due time.Duration) int { return cmp.Compare(event.time, due) })
	m.events = slices.Insert(m.events, index, modelReply{m.now + delay, handle})
}

func (m *networkModel) runEvents(duration time.Duration) {
	end := m.now + duration
	for len(m.events) > 0 && m.events[0].time <= end {
		event := m.events[0]
		m.now, m.events = event.time, m.events[1:]
		event.handle()
	}
	m.now = end
}

// submitOperation runs done after an answer, but not after a refusal.
func (m *networkModel) submitOperation(limiter *Limiter, done func()) {
	arrivalTime := m.now
	limiter.Submit(func(release func()) {
		delay, threshold := max(m.idleEnd-m.now, 0), Threshold(0)
		if m.idleEnd = m.now + delay + m.serviceTime; delay > targetDelay/2 {
			threshold = Saturated
		}
		m.scheduleEvent(delay+m.serviceTime, func() {
			for range 21 {
				limiter.AddReply(delay, threshold)
			}
			if m.latencies = append(m.latencies, m.now-arrivalTime); delay < PromptDelay {
				limiter.RaiseLimit()
			}
			m.scheduleEvent(time.Duration(2*m.random.Float64()*float64(limiter.GetIdleTime(false))), release)
			m.scheduleEvent(0, done)
		})
	}, func() { m.refusedCount++ })
}

// offerLoad spreads Poisson arrivals at loadFactor times the capacity over the limiters.
func (m *networkModel) offerLoad(loadFactor float64, duration time.Duration) {
	m.refusedCount, m.latencies = 0, nil
	for end := m.now + duration; m.now < end; {
		m.submitOperation(m.limiters[m.random.IntN(len(m.limiters))], func() {})
		m.runEvents(time.Duration(m.random.ExpFloat64() * float64(m.serviceTime) / loadFactor))
	}
}

// One operation of each caller is a second of work, so no limit of 1 or more would do.
func TestManyLimitersKeepASharedQueueShort(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", 1+seed), func(t *testing.T) {
			t.Parallel()
			expectShortSharedQueue(t, 1+seed)
		})
	}
}

func expectShortSharedQueue(t *testing.T, seed uint64) {
	t.Helper()
	for _, loadFactor := range []float64{3, 10} {
		m := newNetworkModel(seed, 1000, time.Millisecond)
		if m.offerLoad(0.7, 20*time.Second); m.refusedCount > 0 {
			t.Errorf("%d operations were refused at 70%% of the capacity", m.refusedCount)
		}
		m.offerLoad(loadFactor, 10*time.Second)
		if m.offerLoad(loadFactor, 20*time.Second); len(m.latencies) < 16_000 || slices.Max(m.latencies) > 600*time.Millisecond {
			t.Errorf("at %v times the capacity, %d of 20,000 possible operations ended, in up to %v", loadFactor, len(m.latencies), slices.Max(m.latencies))
		}
		m.offerLoad(0.3, 5*time.Second)
		if m.offerLoad(0.3, 20*time.Second); m.refusedCount > 0 {
			t.Errorf("%d operations were refused from 5 s after %v times the capacity", m.refusedCount, loadFactor)
		}
	}
}

func TestLimiterRefusesNoWorkerOfAPool(t *testing.T) {
	for _, workerCount := range []int{4, 35, 500} {
		m := newNetworkModel(1, 1, 100*time.Millisecond)
		var runWorker func()
		runWorker = func() { m.submitOperation(m.limiters[0], runWorker) }
		for range workerCount {
			runWorker()
		}
		if m.runEvents(time.Minute); m.refusedCount > 0 || len(m.latencies) < 590 {
			t.Errorf("%d workers had %d refusals and %d answers, expected none and 600", workerCount, m.refusedCount, len(m.latencies))
		}
	}
}

func TestOperationsWaitOnlyOnceTheFirstReplyIsOverdue(t *testing.T) {
	var now time.Duration
	limiter, startCount := Limiter{Clock: func() time.Duration { return now }, RoundTrip: 80 * time.Millisecond}, 0
	for _, now = range []time.Duration{0, 0, 50 * time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond} {
		limiter.Submit(func(func()) { startCount++ }, nil)
	}
	earlyCount := startCount
	if limiter.RaiseLimit(); earlyCount != 4 || startCount != 5 {
		t.Errorf("%d operations started before the first reply and %d after it, expected 4 and 5", earlyCount, startCount)
	}
}

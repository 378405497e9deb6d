package flow

import (
	"math/rand/v2"
	"testing"
	"time"
)

// serverModel is one queue with a fixed service time behind a Shedder.
type serverModel struct {
	shedder      Shedder
	random       *rand.Rand
	now, idleEnd time.Duration
}

const modelServiceTime = time.Millisecond

// offer sends Poisson requests at loadFactor times the capacity. It returns the shares
// of the capacity that was used and of the requests that were refused, and the longest wait.
func (m *serverModel) offer(loadFactor float64, duration time.Duration) (utilization, refusedShare float64, maxDelay time.Duration) {
	var servedCount, refusedCount float64
	for end := m.now + duration; m.now < end; m.now += time.Duration(m.random.ExpFloat64() * float64(modelServiceTime) / loadFactor) {
		delay := max(m.idleEnd-m.now, 0)
		threshold := m.shedder.GetThreshold(delay, m.now)
		if m.shedder.AddSample(delay, m.now); threshold.Refuses(DrawPriority(m.random)) {
			refusedCount++
			continue
		}
		servedCount, maxDelay, m.idleEnd = servedCount+1, max(maxDelay, delay), m.now+delay+modelServiceTime
	}
	return servedCount * float64(modelServiceTime) / float64(duration), refusedCount / (servedCount + refusedCount), maxDelay
}

func TestShedderRefusesOnlyTheExcess(t *testing.T) {
	for _, loadFactor := range []float64{1.5, 3, 10} {
		m := &serverModel{random: rand.New(rand.NewPCG(1, 2))}
		if _, refusedShare, _ := m.offer(0.7, time.Minute); refusedShare > 0 {
			t.Errorf("%.4f of the requests were refused at 70%% of the capacity", refusedShare)
		}
		m.offer(loadFactor, 10*time.Second)
		if utilization, _, maxDelay := m.offer(loadFactor, time.Minute); utilization < 0.85 || maxDelay > 400*time.Millisecond {
			t.Errorf("at %v times the capacity, utilization is %.2f and the longest wait %v", loadFactor, utilization, maxDelay)
		}
		m.offer(0.3, 3*time.Second)
		if _, refusedShare, _ := m.offer(0.3, time.Minute); refusedShare > 0 {
			t.Errorf("%.4f of the requests were refused from 3 s after %v times the capacity", refusedShare, loadFactor)
		}
	}
}

func TestShedderRefusesNoPromptReadAfterAStall(t *testing.T) {
	var shedder Shedder
	for index := range time.Duration(1000) {
		delay, now := time.Duration(0), index*10*time.Millisecond
		if index >= 500 && index < 520 {
			delay = time.Minute
		}
		reported, threshold := shedder.AddSample(delay, now), shedder.GetThreshold(0, now)
		if reported.IsLasting() || threshold != 0 {
			t.Fatalf("at request %d the reply names %d, and a prompt read meets %d, expected no lasting threshold and 0", index, reported, threshold)
		}
		if (index < 500 || index >= 540) && reported != 0 {
			t.Fatalf("at request %d the reply names %d, expected 0 except until 200 ms after the stall", index, reported)
		}
	}
}

// callerModel runs operations of one request against a server with a fixed service time.
type callerModel struct {
	limiter      Limiter
	now, idleEnd time.Duration
	replies      []modelReply
	refusedCount int
	latencies    []time.Duration
}

type modelReply struct {
	time   time.Duration
	handle func()
}

func (m *callerModel) submit() {
	arrivalTime := m.now
	m.limiter.Clock = func() time.Duration { return m.now }
	m.limiter.Submit(func(release func()) {
		delay := max(m.idleEnd-m.now, 0)
		m.idleEnd = m.now + delay + modelServiceTime
		m.replies = append(m.replies, modelReply{m.idleEnd + 20*time.Millisecond, func() {
			for range 21 {
				m.limiter.AddReply(delay, 0)
			}
			if delay < LateDelay {
				m.limiter.RaiseLimit()
			}
			m.latencies = append(m.latencies, m.now-arrivalTime)
			release()
		}})
	}, func() { m.refusedCount++ })
}

// run submits countPerTick operations in each modelServiceTime.
func (m *callerModel) run(countPerTick int, duration time.Duration) {
	m.refusedCount, m.latencies = 0, nil
	for end := m.now + duration; m.now < end; m.now += modelServiceTime {
		for range countPerTick {
			m.submit()
		}
		for ; len(m.replies) > 0 && m.replies[0].time <= m.now; m.replies = m.replies[1:] {
			m.replies[0].handle()
		}
	}
}

func TestLimiterQueuesABurst(t *testing.T) {
	var m callerModel
	m.run(3, 2*time.Second)
	m.limiter.AddRefusal(Saturated + 1)
	earlyCount := len(m.latencies)
	if m.run(0, 4600*time.Millisecond); earlyCount+len(m.latencies) != 6000 {
		t.Errorf("%d of 6,000 operations ended in 1.1 times their service time", earlyCount+len(m.latencies))
	}
}

func TestLimiterRefusesASustainedExcessQuickly(t *testing.T) {
	var m callerModel
	m.run(10, 5*time.Second)
	m.run(10, 10*time.Second)
	if len(m.latencies) < 9000 || m.refusedCount < 85_000 {
		t.Errorf("%d operations ended and %d were refused, expected about 10,000 and 90,000", len(m.latencies), m.refusedCount)
	}
	for _, latency := range m.latencies {
		if latency > 600*time.Millisecond {
			t.Fatalf("an operation took %v", latency)
		}
	}
}

// The rate of reads must not matter: most servers of a large network have few, and share their cores.
func TestLastingDelayShedsListsThenProofsThenFirstReads(t *testing.T) {
	for _, readInterval := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 250 * time.Millisecond} {
		for delay, band := range map[time.Duration]Band{100 * time.Millisecond: ListBand, 150 * time.Millisecond: ProofBand, 260 * time.Millisecond: ProofBand, 300 * time.Millisecond: FirstBand} {
			var shedder Shedder
			var now time.Duration
			for ; now < 10*time.Second; now += readInterval {
				shedder.AddSample(delay, now)
			}
			if threshold := shedder.GetThreshold(delay, now); !threshold.IsLasting() || Priority(threshold) < band.Lowest || Priority(threshold) > band.Highest {
				t.Errorf("with a read every %v that takes %v, the threshold is %d, expected a lasting one in %v", readInterval, delay, threshold, band)
			}
		}
	}
}

func TestShedderShedsNoProofOfAFewReadsThatWritesDelay(t *testing.T) {
	const writeInterval, delay = 10 * time.Millisecond, 400 * time.Millisecond
	for readInterval, isRefusalExpected := range map[time.Duration]bool{50 * time.Millisecond: false, 20 * time.Millisecond: false, time.Millisecond: true} {
		var shedder Shedder
		var now time.Duration
		for ; now < 10*time.Second; now += time.Millisecond {
			if now%writeInterval == 0 {
				shedder.AddOtherWork(2*workUnitSize, now)
			}
			if now%readInterval == 0 {
				shedder.AddSample(delay, now)
			}
		}
		if threshold := shedder.GetThreshold(delay, now); threshold.Refuses(ProofBand.Lowest) != isRefusalExpected {
			t.Errorf("with a read every %v beside writes, the threshold is %d, expected refused proofs: %t", readInterval, threshold, isRefusalExpected)
		}
	}
}

// A resumed process finds reads in its socket that have waited for it, not for other reads.
func TestShedderRefusesNothingAfterASuspension(t *testing.T) {
	var shedder Shedder
	shedder.AddSample(time.Millisecond, time.Second)
	for index := range time.Duration(50) {
		queueDelay, now := 700*time.Millisecond-index*10*time.Millisecond, 4*time.Second+index*time.Millisecond
		if threshold := shedder.GetThreshold(queueDelay, now); threshold != 0 {
			t.Fatalf("read %d after the suspension met the threshold %d, expected 0", index, threshold)
		}
		shedder.AddSample(queueDelay, now)
	}
}

func TestShedderMarksSlowReadsBeforeItRefusesAny(t *testing.T) {
	var shedder Shedder
	var prompt, slow Threshold
	for now := time.Duration(0); now < 5*time.Second; now += 10 * time.Millisecond {
		prompt, slow = shedder.AddSample(5*time.Millisecond, now), shedder.AddSample(50*time.Millisecond, now)
	}
	if immediate := shedder.GetThreshold(50*time.Millisecond, 5*time.Second); prompt != 0 || slow != Saturated || immediate != 0 {
		t.Errorf("prompt and slow replies name %d and %d, and the threshold is %d, expected 0, %d and 0", prompt, slow, immediate, Saturated)
	}
}

func TestShedderRecoversOnASharedCore(t *testing.T) {
	var shedder Shedder
	var now time.Duration
	for _, phase := range []struct {
		end, delay        time.Duration
		isRefusalExpected bool
	}{{10 * time.Second, 5 * targetDelay, true}, {12 * time.Second, targetDelay / 3, false}} {
		for ; now < phase.end; now += 10 * time.Millisecond {
			shedder.AddSample(phase.delay, now)
		}
		if lasting := shedder.AddSample(phase.delay, now); (lasting > 0) != phase.isRefusalExpected {
			t.Errorf("after delays of %v until %v the threshold is %d, expected refusals: %t", phase.delay, now, lasting, phase.isRefusalExpected)
		}
	}
}

package workqueue

import (
	"context"
	"os"
	"os/signal"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// loadSampleCPUTime is the user time between the samples of a process with one thread. They
	// follow a timer of CPU time, so an idle process takes none.
	loadSampleCPUTime = 40 * time.Millisecond
	// loadSampleInterval is the time between the samples of a process with all its threads.
	loadSampleInterval = 2 * time.Second
	// A process gets all its threads from raisingCoreShare of one core, and keeps them from keepingCoreShare.
	raisingCoreShare, keepingCoreShare = 0.5, 0.25
)

// adapterMutex is held by the one adaptThreadCount of a process.
var adapterMutex sync.Mutex

// loadSample is the totals of the process at a reading of ReadClock.
type loadSample struct {
	time, cpuTime  time.Duration
	readBlockCount int64
}

func readLoadSample() loadSample {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage)                                                                 // the arguments are valid
	return loadSample{ReadClock(), time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), int64(usage.Inblock)} //nolint:unconvert // an int32 on some platforms
}

// advance replaces s with next, and reports whether the process has needed several threads in between.
// A read from the disk blocks the only thread without using CPU time.
func (s *loadSample) advance(next loadSample, minCoreShare float64) (isBusy bool) {
	isBusy = float64(next.cpuTime-s.cpuTime) >= minCoreShare*float64(next.time-s.time) || next.readBlockCount > s.readBlockCount
	*s = next
	return isBusy
}

// adaptThreadCount lowers GOMAXPROCS to 1 while the process is lightly loaded. With more, each packet
// and each hand-off wakes a second thread, which finds no work. It returns when ctx ends, with
// GOMAXPROCS restored.
func adaptThreadCount(ctx context.Context) {
	if !adapterMutex.TryLock() {
		return
	}
	defer adapterMutex.Unlock()
	threadCount, sample := runtime.GOMAXPROCS(0), readLoadSample()
	for threadCount > 1 {
		select {
		case <-ctx.Done():
			return
		case <-time.After(loadSampleInterval):
		}
		if !sample.advance(readLoadSample(), keepingCoreShare) {
			runSingleThreaded(ctx, threadCount, readLoadSample)
			sample = readLoadSample()
		}
	}
}

// runSingleThreaded returns once the process is busy or ctx ends, and then sets GOMAXPROCS to threadCount.
func runSingleThreaded(ctx context.Context, threadCount int, readSample func() loadSample) {
	signals, interval := make(chan os.Signal, 1), unix.NsecToTimeval(int64(loadSampleCPUTime))
	signal.Notify(signals, unix.SIGVTALRM)
	defer signal.Stop(signals) // the runtime ignores a late one
	if _, err := unix.Setitimer(unix.ItimerVirtual, unix.Itimerval{Interval: interval, Value: interval}); err != nil {
		return // nothing would report load
	}
	suspendedThreadCount.Store(int64(threadCount))
	runtime.GOMAXPROCS(1)
	for sample, isDone := readSample(), false; !isDone; {
		select {
		case <-ctx.Done():
			isDone = true
		case <-signals:
			isDone = sample.advance(readSample(), raisingCoreShare)
		}
	}
	runtime.GOMAXPROCS(threadCount)
	suspendedThreadCount.Store(0)
	_, _ = unix.Setitimer(unix.ItimerVirtual, unix.Itimerval{}) // it has succeeded above
}

// disableWakeupPreemption gives the threads of the process the policy SCHED_BATCH, unless the operator has
// chosen another. On a machine without an idle core, a packet's receiver then waits until the running
// thread blocks or its time slice ends, and reads several packets at once.
func disableWakeupPreemption() {
	for _, thread := range listThreads() { // a later thread inherits the policy
		if attributes, err := unix.SchedGetAttr(thread, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
			attributes.Policy = unix.SCHED_BATCH
			_ = unix.SchedSetAttr(thread, attributes, 0) // a failure only costs CPU time
		}
	}
}

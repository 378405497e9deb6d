package workqueue

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"
	"golang.org/x/sys/unix"
)

// useOnePoller makes all sources of the test share a poller, which must be closed at its end.
func useOnePoller(t *testing.T) {
	t.Helper()
	threadCount, goroutines := runtime.GOMAXPROCS(1), goleak.IgnoreCurrent()
	t.Cleanup(func() {
		runtime.GOMAXPROCS(threadCount)
		if goleak.VerifyNone(t, goroutines); len(registry.pollers) > 0 {
			t.Errorf("%d pollers are open, expected none", len(registry.pollers))
		}
	})
}

// watchCounter watches an eventfd, which signal makes readable.
func watchCounter(t *testing.T, handle func() bool) (w *Watch, signal func()) {
	t.Helper()
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		t.Fatal(err)
	}
	file := os.NewFile(uintptr(descriptor), "eventfd")
	if w, err = NewWatch(descriptor, handle); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		w.Close()
		w.Wait()
		_ = file.Close()
	})
	return w, func() { _, _ = file.Write([]byte{1, 0, 0, 0, 0, 0, 0, 0}) }
}

func expectSignal(t *testing.T, signals <-chan struct{}, description string) {
	t.Helper()
	select {
	case <-signals:
	case <-time.After(time.Minute):
		t.Fatalf("%s did not run", description)
	}
}

func TestFloodedDescriptorStarvesNoOtherSource(t *testing.T) {
	useOnePoller(t)
	signals := make(chan struct{}, 1)
	_, startFlood := watchCounter(t, func() bool { return true })
	_, signalOther := watchCounter(t, func() bool {
		signals <- struct{}{}
		return false
	})
	alarm := NewAlarm(func() { signals <- struct{}{} })
	defer alarm.Close()
	startFlood()
	signalOther()
	expectSignal(t, signals, "the handler of another descriptor")
	alarm.Set(ReadClock() + time.Millisecond)
	expectSignal(t, signals, "an alarm")
}

// The busy goroutine counts the times that it gets the only thread.
func TestBacklogIsReadWithoutYieldingToBusyGoroutines(t *testing.T) {
	const batchCount = 1000
	useOnePoller(t)
	var handledCount atomic.Int32
	_, signal := watchCounter(t, func() bool { return handledCount.Add(1) < batchCount })
	signal()
	interruptionCount := 0
	for previous := int32(0); previous < batchCount; runtime.Gosched() {
		if count := handledCount.Load(); count != previous {
			previous, interruptionCount = count, interruptionCount+1
		}
	}
	if interruptionCount > batchCount/4 {
		t.Errorf("the runner was interrupted %d times in %d batches", interruptionCount, batchCount)
	}
}

func TestBlockedHandlerDelaysOnlyItself(t *testing.T) {
	useOnePoller(t)
	started, resumed, fired := make(chan struct{}), make(chan struct{}), make(chan struct{})
	var runningCount atomic.Int32
	_, signal := watchCounter(t, func() bool {
		if runningCount.Add(1) > 1 {
			t.Error("the handler runs on two goroutines")
		}
		PrepareToBlock()
		started <- struct{}{}
		<-resumed
		runningCount.Add(-1)
		return false
	})
	alarm := NewAlarm(func() { fired <- struct{}{} })
	defer alarm.Close()
	signal()
	expectSignal(t, started, "the handler")
	signal()
	alarm.Set(ReadClock() + time.Millisecond)
	expectSignal(t, fired, "an alarm beside a blocked handler")
	close(resumed)
	expectSignal(t, started, "the handler, for the event during its wait,")
}

func TestClosedSourcesDoNotRun(t *testing.T) {
	useOnePoller(t)
	w, signal := watchCounter(t, func() bool {
		t.Error("the handler of a closed watch ran")
		return false
	})
	fired := make(chan struct{})
	closed, open := NewAlarm(func() { t.Error("a closed alarm fired") }), NewAlarm(func() { close(fired) })
	defer open.Close()
	closed.Set(ReadClock() + time.Hour)
	closed.Close()
	closed.Set(ReadClock())
	w.Close()
	signal()
	open.Set(ReadClock() + 2*maxEarlyWakeup)
	expectSignal(t, fired, "an open alarm")
}

package workqueue

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestCPUTimeAndDiskReadsMakeAProcessBusy(t *testing.T) {
	for next, expected := range map[loadSample]bool{
		{time: time.Second, cpuTime: 400 * time.Millisecond}: false,
		{time: time.Second, cpuTime: 600 * time.Millisecond}: true,
		{time: time.Second, readBlockCount: 8}:               true,
	} {
		var sample loadSample
		if isBusy := sample.advance(next, raisingCoreShare); isBusy != expected || sample != next {
			t.Errorf("isBusy is %t for %+v, expected %t", isBusy, next, expected)
		}
	}
}

func TestLoadRestoresTheThreadCount(t *testing.T) {
	if runInChild(t) {
		return
	}
	const threadCount, idleSampleCount = 3, 3
	var isDone atomic.Bool
	defer isDone.Store(true)
	go func() {
		for !isDone.Load() { // advances the timer of CPU time
			runtime.Gosched()
		}
	}()
	sampleCount := 0
	runSingleThreaded(t.Context(), threadCount, func() loadSample {
		if runtime.GOMAXPROCS(0) != 1 || GetCoreCount() != threadCount {
			t.Errorf("GOMAXPROCS is %d and GetCoreCount %d, expected 1 and %d", runtime.GOMAXPROCS(0), GetCoreCount(), threadCount)
		}
		sampleCount++
		return loadSample{time: time.Duration(sampleCount) * time.Second, cpuTime: time.Duration(max(sampleCount-idleSampleCount, 0)) * time.Second}
	})
	if sampleCount != idleSampleCount+1 || runtime.GOMAXPROCS(0) != threadCount {
		t.Errorf("GOMAXPROCS is %d after %d samples, expected %d after %d", runtime.GOMAXPROCS(0), sampleCount, threadCount, idleSampleCount+1)
	}
}

func TestAlarmFiresBesideALongTaskOnOneThread(t *testing.T) {
	if runInChild(t) {
		return
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go runSingleThreaded(ctx, 2, func() loadSample { return loadSample{time: ReadClock()} })
	var hasFired atomic.Bool
	queue, result := New(1, 1), make(chan bool)
	defer queue.Close()
	second := NewAlarm(func() { hasFired.Store(true) })
	defer second.Close()
	first := NewAlarm(func() {
		queue.Submit(func() {
			second.Set(ReadClock() + time.Millisecond)
			for deadline := ReadClock() + 20*time.Second; !hasFired.Load() && ReadClock() < deadline; {
				continue
			}
			result <- hasFired.Load()
		})
	})
	defer first.Close()
	first.Set(ReadClock() + 200*time.Millisecond) // the monitor thread sleeps by then
	if !<-result {
		t.Error("the alarm did not fire while the task ran")
	}
}

func TestThreadsGetTheBatchPolicy(t *testing.T) {
	if runInChild(t) {
		return
	}
	runtime.LockOSThread()
	if attributes, err := unix.SchedGetAttr(0, 0); err != nil || attributes.Policy != unix.SCHED_NORMAL {
		t.Skip("the process has not the default policy")
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		disableWakeupPreemption()
	}()
	<-done
	if attributes, err := unix.SchedGetAttr(0, 0); err != nil || attributes.Policy != unix.SCHED_BATCH {
		t.Errorf("the attributes are %+v with error %v, expected SCHED_BATCH", attributes, err)
	}
}

package workqueue

import (
	"context"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
)

// suspendedThreadCount is the GOMAXPROCS that adaptThreadCount has lowered to 1, or 0.
var suspendedThreadCount atomic.Int64

// GetCoreCount returns the GOMAXPROCS that the process has under load.
func GetCoreCount() int { return max(int(suspendedThreadCount.Load()), runtime.GOMAXPROCS(0)) }

// EnablePreemption must precede work that may take long. If the process has only one thread, it wakes
// the runtime's monitor, without which that work would keep the sockets and alarms waiting.
func EnablePreemption() {
	if runtime.GOMAXPROCS(0) == 1 {
		wakeMonitorThread()
	}
}

func wakeMonitorThread() { _, _ = os.Lstat("") } // any system call serves

// TunePeerProcess applies the scheduling settings that suit a peer. stop restores GOMAXPROCS, and may be
// called more than once. It affects the whole process, so only a command may call it.
func TunePeerProcess() (stop func()) {
	relaxMonitor()
	disableWakeupPreemption()
	ctx, cancel := context.WithCancel(context.Background())
	var adapter sync.WaitGroup
	adapter.Go(func() { adaptThreadCount(ctx) })
	return func() {
		cancel()
		adapter.Wait()
	}
}

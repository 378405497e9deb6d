package eventloop

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// measureCPUTime runs work, and returns its time without the waits for a core, a lock or the disk.
func measureCPUTime(work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	startTime := readSystemClock(unix.CLOCK_THREAD_CPUTIME_ID)
	work()
	return readSystemClock(unix.CLOCK_THREAD_CPUTIME_ID) - startTime
}

package workqueue

import (
	"os"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is by how much the kernel may lengthen a thread's sleep. It does not apply to an Alarm.
const timerSlack = time.Millisecond

// relaxMonitor makes the runtime's monitor thread poll about once per timerSlack. After each
// blocking system call it would poll every 20 µs, which takes a tenth of the CPU time of a
// server that stores records. A thread's slack cannot be set by itself, so this affects the
// whole process. A binary with cgo needs CAP_SYS_NICE for it.
func relaxMonitor() {
	if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0); errno == 0 {
		return
	}
	for _, thread := range listThreads() { // a thread with the default slack only costs CPU time
		_ = os.WriteFile("/proc/"+strconv.Itoa(thread)+"/timerslack_ns", strconv.AppendInt(nil, int64(timerSlack), 10), 0)
	}
}

// listThreads returns the ids of the process's threads, or none without /proc.
func listThreads() (ids []int) {
	entries, _ := os.ReadDir("/proc/self/task")
	for _, entry := range entries {
		if id, err := strconv.Atoi(entry.Name()); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

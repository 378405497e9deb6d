package eventloop

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readUptime reads CLOCK_BOOTTIME. Go's monotonic clock stops during suspension,
// which would extend a lease.
func readUptime() time.Duration {
	var now unix.Timespec
	// unix.ClockGettime would wake the runtime's monitor thread; see package udp.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0); errno != 0 { //nolint:gosec // the layout is that of the kernel
		panic(fmt.Errorf("read CLOCK_BOOTTIME: %w", errno)) // every kernel that Go supports has it
	}
	return time.Duration(now.Nano())
}

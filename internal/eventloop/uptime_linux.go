package eventloop

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// readUptime reads CLOCK_BOOTTIME. Go's monotonic clock stops during suspension,
// which would extend a lease.
func readUptime() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		panic(fmt.Errorf("read CLOCK_BOOTTIME: %w", err)) // every kernel that Go supports has it
	}
	return time.Duration(now.Nano())
}

package eventloop

import (
	"fmt"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxClockSkew is the change between the wall and the monotonic clock that
	// counts as a possible suspension.
	maxClockSkew = time.Millisecond
	// maxCalibrationAge bounds the time for which a backward step of the wall
	// clock can hide a suspension of the same length.
	maxCalibrationAge = time.Second
)

// calibration relates Go's clocks to CLOCK_BOOTTIME.
type calibration struct {
	time   time.Time
	uptime time.Duration
}

var lastCalibration atomic.Pointer[calibration]

// readUptime returns CLOCK_BOOTTIME, because Go's monotonic clock stops during
// suspension, which would extend a lease. It makes the system call only if the
// wall clock, which does not stop, has moved against the monotonic one.
func readUptime() time.Duration {
	for {
		last := lastCalibration.Load()
		now := time.Now()
		if uptime, isValid := last.extrapolate(now, now.Round(0)); isValid {
			return uptime
		}
		next := &calibration{uptime: readBootTime(), time: time.Now()}
		if next.time.Sub(now) > maxClockSkew {
			continue // preempted between the readings
		}
		if last != nil { // reading errors must not turn the clock back
			next.uptime = max(next.uptime, last.uptime+next.time.Sub(last.time))
		}
		if lastCalibration.CompareAndSwap(last, next) {
			return next.uptime
		}
	}
}

// extrapolate returns the uptime at the given readings of the two clocks.
func (c *calibration) extrapolate(monotonic, wall time.Time) (uptime time.Duration, isValid bool) {
	if c == nil {
		return 0, false
	}
	elapsed := monotonic.Sub(c.time)
	return c.uptime + elapsed, elapsed < maxCalibrationAge && (time.Duration(wall.UnixNano()-c.time.UnixNano())-elapsed).Abs() < maxClockSkew
}

func readBootTime() time.Duration { return readSystemClock(unix.CLOCK_BOOTTIME) }

func readSystemClock(clockID uintptr) time.Duration {
	var now unix.Timespec
	// An ordinary system call would wake the runtime's monitor thread.
	if _, _, err := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, clockID, uintptr(unsafe.Pointer(&now)), 0); err != 0 { //nolint:gosec // the layout is that of the kernel
		panic(fmt.Errorf("read clock %d: %w", clockID, err)) // every kernel that Go supports has it
	}
	return time.Duration(now.Nano())
}

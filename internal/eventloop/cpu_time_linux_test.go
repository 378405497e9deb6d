package eventloop

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestCPUTimeCountsComputingAndNoWait(t *testing.T) {
	const computeTime, sleepTime = 5 * time.Millisecond, 500 * time.Millisecond
	cpuTime := measureCPUTime(func() {
		for startTime := readSystemClock(unix.CLOCK_THREAD_CPUTIME_ID); readSystemClock(unix.CLOCK_THREAD_CPUTIME_ID)-startTime < computeTime; {
			continue
		}
		time.Sleep(sleepTime)
	})
	if cpuTime < computeTime || cpuTime >= sleepTime {
		t.Errorf("the work used %v, expected at least %v and less than its sleep of %v", cpuTime, computeTime, sleepTime)
	}
}

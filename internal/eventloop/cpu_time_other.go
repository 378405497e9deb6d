//go:build !linux

package eventloop

import "time"

// measureCPUTime runs work, and returns its wall time, which is an upper bound of its CPU time.
func measureCPUTime(work func()) time.Duration {
	startTime := time.Now()
	work()
	return time.Since(startTime)
}

//go:build !linux

package workqueue

// relaxMonitor has an effect only on Linux.
func relaxMonitor() {}

//go:build !linux

package workqueue

// RelaxMonitor has an effect only on Linux.
func RelaxMonitor() {}

//go:build !linux

package workqueue

import "context"

// adaptThreadCount has an effect only on Linux.
func adaptThreadCount(context.Context) {}

// disableWakeupPreemption has an effect only on Linux.
func disableWakeupPreemption() {}

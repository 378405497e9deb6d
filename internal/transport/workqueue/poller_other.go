//go:build !linux

package workqueue

// NewAlarm returns a stopped alarm.
func NewAlarm(callback func()) Alarm { return newRuntimeAlarm(callback) }

// PrepareToBlock does nothing, because each socket and alarm has its own goroutine.
func PrepareToBlock() {}

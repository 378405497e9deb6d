//go:build !linux

package eventloop

import (
	"sync"
	"time"
)

var uptimeClock = struct {
	sync.Mutex
	lastReading time.Time
	uptime      time.Duration
}{lastReading: time.Now()}

// readUptime advances by the larger of the monotonic and the wall-clock interval
// since its last call, because Go's monotonic clock may stop during suspension.
// A forward step of the wall clock therefore ends a lease early, which is safe.
func readUptime() time.Duration {
	uptimeClock.Lock()
	defer uptimeClock.Unlock()
	now, last := time.Now(), uptimeClock.lastReading
	interval := now.Sub(last)
	// The threshold keeps the clocks' different resolutions from accumulating.
	if wallInterval := now.Round(0).Sub(last); wallInterval > interval+time.Millisecond {
		interval = wallInterval
	}
	uptimeClock.lastReading = now
	uptimeClock.uptime += interval
	return uptimeClock.uptime
}

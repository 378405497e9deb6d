package worker

import (
	"sync"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/lab/world"
)

// clockHost is a host whose clocks have an offset and a rate error.
type clockHost struct {
	host.Host

	mutex  sync.Mutex
	offset time.Duration
	drift  float64
	// baseError is the error that drift had accumulated at baseUptime.
	baseUptime, baseError time.Duration
}

// setClock applies drift from now on. Pending timers keep their deadlines.
func (h *clockHost) setClock(offset time.Duration, drift float64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	uptime := h.Host.Uptime()
	h.offset, h.drift, h.baseUptime, h.baseError = offset, drift, uptime, h.getDriftError(uptime)
}

func (h *clockHost) getDriftError(uptime time.Duration) time.Duration {
	return h.baseError + time.Duration(h.drift*float64(uptime-h.baseUptime))
}

// Now implements host.Host.
func (h *clockHost) Now() time.Time {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	sinceStep := (h.Host.Uptime() - h.baseUptime) % world.ClockStepInterval
	return h.Host.Now().Add(h.offset + time.Duration(h.drift*float64(sinceStep)))
}

// Uptime implements host.Host.
func (h *clockHost) Uptime() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	uptime := h.Host.Uptime()
	return uptime + h.getDriftError(uptime)
}

// AfterFunc implements host.Host.
func (h *clockHost) AfterFunc(delay time.Duration, callback func()) (cancel func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.Host.AfterFunc(time.Duration(float64(delay)/(1+h.drift)), callback)
}

package transport

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/wayfern/wayfern/internal/transport/workqueue"
)

// A request may disclose what has become secret, so none of it leaves after its deadline.
// Timers cannot ensure that: after a pause, they and the waiting packets are handled in
// any order, and they stand still while the system is suspended.

func (c *Config) readUptime() time.Duration {
	if c.ReadUptime == nil {
		return workqueue.ReadClock()
	}
	return c.ReadUptime()
}

// isExpired reports whether call must send nothing more.
func (c *client) isExpired(call *outboundCall) bool { return c.readUptime() >= call.deadlineUptime }

// uploadDeadlines has the outboundCall.deadlineUptime of the running uploads to each address.
type uploadDeadlines struct {
	readUptime func() time.Duration
	mutex      sync.Mutex
	deadlines  map[netip.AddrPort][]time.Duration
}

// addDeadline returns the function that removes deadline.
func (u *uploadDeadlines) addDeadline(to netip.AddrPort, deadline time.Duration) (remove func()) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.deadlines[to] = append(u.deadlines[to], deadline)
	return func() {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		index := slices.Index(u.deadlines[to], deadline)
		if u.deadlines[to] = slices.Delete(u.deadlines[to], index, index+1); len(u.deadlines[to]) == 0 {
			delete(u.deadlines, to)
		}
	}
}

// hasExpired reports whether a QUIC packet for to may have data of an expired upload.
func (u *uploadDeadlines) hasExpired(to netip.AddrPort) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	deadlines := u.deadlines[to]
	return len(deadlines) > 0 && u.readUptime() >= slices.Min(deadlines)
}

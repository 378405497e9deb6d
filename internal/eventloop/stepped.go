package eventloop

import (
	"log/slog"

	"github.com/wayfern/wayfern/internal/callstats"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport"
)

// Stepped is a loop without sockets or goroutines, whose owner delivers its requests
// and runs its callbacks. The owner also replaces Now, Uptime and Random.
type Stepped struct{ *Loop }

// NewStepped returns a loop that calls wake whenever it may have become runnable.
// wake must not call the loop.
func NewStepped(id identity.PeerID, driver Driver, calls *callstats.Table, handler host.Handler, wake func()) Stepped {
	l := &Loop{id: id, calls: calls, handler: handler, logger: slog.New(slog.DiscardHandler), wakeOwner: wake}
	l.setDriver(driver)
	return Stepped{l}
}

// Deliver admits or refuses a request.
func (s Stepped) Deliver(request transport.Request) { s.receiveRequest(request) }

// Step runs one callback, and reports whether there was one.
func (s Stepped) Step() bool {
	s.mutex.Lock()
	next := s.selectLane()
	if next != nil {
		s.runAndCharge(next, s.driver.ReadClock())
	}
	s.mutex.Unlock()
	return next != nil
}

package host

import (
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

// Prioritize returns h with timers, calls and offloaded work that do not queue
// behind requests or other work. It is for leases and consensus, which must
// stay on time under overload and cost little.
func Prioritize(h Host) Host { return priorityHost{h} }

type priorityHost struct{ Host }

// AfterFunc implements Host.
func (h priorityHost) AfterFunc(delay time.Duration, callback func()) (cancel func()) {
	defer h.SetPriority(h.SetPriority(true))
	return h.Host.AfterFunc(delay, callback)
}

// Call implements Host.
func (h priorityHost) Call(to identity.Endpoint, request wire.Message, options CallOptions, done func(wire.Message, error)) (cancel func()) {
	defer h.SetPriority(h.SetPriority(true))
	return h.Host.Call(to, request, options, done)
}

// Offload implements Host.
func (h priorityHost) Offload(work, done func()) {
	defer h.SetPriority(h.SetPriority(true))
	h.Host.Offload(work, done)
}

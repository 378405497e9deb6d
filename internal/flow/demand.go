package flow

import (
	"sync/atomic"
	"time"
)

// CriticalInterval is the time between the packets of a critical call, unless its round trip is longer.
const CriticalInterval = 400 * time.Millisecond

// Demand is how much an operation needs the replies to its calls. The operation changes it
// while the transport reads it on other goroutines. The zero value and nil mean awaited.
type Demand struct{ level atomic.Uint32 }

const (
	demandAwaited uint32 = iota
	// demandCritical means that one more reply would end the operation, and that the servers are not overloaded.
	demandCritical
	// demandAbandoned means that a reply is only a measurement. It is final.
	demandAbandoned
)

// Abandon ends the retransmissions of the calls.
func (d *Demand) Abandon() { d.level.Store(demandAbandoned) }

// SetCritical makes the retransmissions of the calls stop backing off, or resume that.
func (d *Demand) SetCritical(isCritical bool) {
	if isCritical {
		d.level.CompareAndSwap(demandAwaited, demandCritical)
	} else {
		d.level.CompareAndSwap(demandCritical, demandAwaited)
	}
}

// IsAwaited reports whether the operation still waits for replies.
func (d *Demand) IsAwaited() bool { return d == nil || d.level.Load() != demandAbandoned }

// IsCritical reports the last argument of SetCritical, until Abandon.
func (d *Demand) IsCritical() bool { return d != nil && d.level.Load() == demandCritical }

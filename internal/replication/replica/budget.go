package replica

import (
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// maxSampleAge is the time without a read after which background work measures the delay with a timer.
	maxSampleAge = 100 * time.Millisecond
	// delayProbeTime is the duration of that timer. It expires during the work.
	delayProbeTime = 2 * time.Millisecond
)

// Budget paces the background work of a server in all its keyspaces: bulk writes, copies, verification,
// repair, spreads and handoff. Both ends charge their work, and the caller pauses between its
// requests for as long as either needs. No request waits in a queue for it, so none times out.
type Budget struct {
	host      host.Host
	budget    flow.BackgroundBudget
	isProbing bool
}

// NewBudget returns the budget of the server that runs on h.
func NewBudget(h host.Host) *Budget { return &Budget{host: h} }

// AddReadDelay records how long a read has waited for its handler.
func (b *Budget) AddReadDelay(delay time.Duration) { b.budget.AddReadDelay(delay, b.host.Uptime()) }

// Offload is host.Host.Offload that charges the time until done.
func (b *Budget) Offload(work, done func()) {
	b.probeDelay()
	b.budget.BeginWork(b.host.Uptime())
	b.host.Offload(work, func() {
		b.budget.EndWork(b.host.Uptime())
		done()
	})
}

// probeDelay lets a server with few reads yield to the other processes on its cores, and to its
// own renewals. A timer waits for the CPU about as long as a read would.
func (b *Budget) probeDelay() {
	startTime := b.host.Uptime()
	if b.isProbing || startTime-b.budget.GetSampleTime() < maxSampleAge {
		return
	}
	b.isProbing = true
	b.host.AfterFunc(delayProbeTime, func() {
		b.isProbing = false
		b.AddReadDelay(max(b.host.Uptime()-startTime-delayProbeTime, 0))
	})
}

// GetPause returns the pause that a reply asks of its caller. It is 0 while reads are prompt.
func (b *Budget) GetPause() wire.Pause { return wire.NewPause(b.budget.GetPause(b.host.Uptime())) }

// IsLimited reports whether reads are late, so that work for which nobody waits should be postponed.
func (b *Budget) IsLimited() bool { return b.budget.GetShare(b.host.Uptime()) < 1 }

// Wait runs next after this server's pause and remotePause, which is that of the other end's
// latest reply. If both are 0, it runs next before it returns.
func (b *Budget) Wait(remotePause wire.Pause, next func()) {
	if pause := max(b.GetPause(), remotePause); pause == 0 {
		next()
	} else {
		b.host.AfterFunc(min(host.Jitter(b.host, pause.GetDuration()), flow.MaxPause), next)
	}
}

package writer

import (
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/routing"
)

const (
	// freeFailureCount lets the regions of two keyspaces fail once without a delay.
	freeFailureCount = 2 * RegionConcurrency
	// retryDoublingCount is the further failures after which one attempt starts in each probe interval.
	retryDoublingCount = 4
)

// retryPacer spaces the repeated attempts of all writes of a provider. Each write has a backoff of its own,
// but they run side by side, and thousands of providers would together keep an overloaded network so.
type retryPacer struct {
	router *routing.Router
	// failureCount rises with each attempt that confirms nothing, and halves with each other.
	failureCount int
	// startTime is the uptime of the last paced attempt.
	startTime time.Duration
}

func (p *retryPacer) recordAttempt(hasConfirmed bool) {
	if hasConfirmed {
		p.failureCount /= 2
	} else {
		p.failureCount = min(p.failureCount+1, freeFailureCount+1+retryDoublingCount)
	}
}

// waitForTurn runs start once an attempt may begin, possibly before it returns, or onTimeout if that is after the uptime deadline.
func (p *retryPacer) waitForTurn(deadline time.Duration, start, onTimeout func()) {
	now, network := p.router.Uptime(), p.router.Network
	if p.failureCount <= freeFailureCount {
		start()
		return
	}
	switch turnTime := p.startTime + flow.GetBackoff(network.ProbeInterval>>retryDoublingCount, network.ProbeInterval, p.failureCount-freeFailureCount-1); {
	case now >= turnTime:
		p.startTime = now
		start()
	case now >= deadline:
		onTimeout()
	default: // another attempt may succeed meanwhile
		p.router.AfterFunc(min(turnTime-now, deadline-now, network.RenewInterval), func() { p.waitForTurn(deadline, start, onTimeout) })
	}
}

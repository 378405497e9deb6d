package transport

import (
	"math"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
)

const (
	// retransmitShare of the responses covers a loss of 10% in each direction.
	retransmitShare = 0.25
	retransmitRate  = 1
	retransmitBurst = 30
	// needlessPenalty keeps needless retransmissions under 3% of the responses.
	needlessPenalty = 8
	// unbudgetedInterval is how often a call transmits that the budget cannot pay
	// for. That keeps it cached at the server.
	unbudgetedInterval = 1500 * time.Millisecond
	// silencePollInterval bounds the time from the first response to the retransmissions that silence has postponed.
	silencePollInterval = 100 * time.Millisecond
)

// retransmitBudget bounds the retransmissions after timeouts of all calls of a
// client. The zero value is ready.
type retransmitBudget struct {
	budget flow.Budget
	// responseTime is that of the last response. silenceStart is the send time of the first call that has
	// timed out since then, and silentRetransmitTime the earliest for the next retransmission, or 0.
	responseTime, silenceStart, silentRetransmitTime time.Duration
}

// expectsPromptReply reports whether only a queue can delay the reply: the handler waits for no disk or peer.
func (o *CallOptions) expectsPromptReply() bool { return !o.Authenticated && !o.IsForwarded }

// recordResponse earns, unless the response shows that a call was retransmitted although
// nothing was lost. Under overload that is true of nearly all retransmissions.
func (b *retransmitBudget) recordResponse(wasNeedless bool, now time.Duration) {
	b.responseTime, b.silentRetransmitTime = now, 0
	if b.configure(); !wasNeedless {
		b.budget.Earn(1)
	} else if b.budget.CanSpend(0, now) {
		b.budget.Spend(needlessPenalty)
	}
}

func (b *retransmitBudget) configure() {
	b.budget.Share, b.budget.Rate, b.budget.Burst = retransmitShare, retransmitRate, retransmitBurst
}

// getPostponement returns how much longer a call that last transmitted silence ago must
// wait, or 0 if it may transmit again.
func (b *retransmitBudget) getPostponement(options *CallOptions, silence, now time.Duration) time.Duration {
	switch b.configure(); {
	case !options.Demand.IsAwaited():
		return math.MaxInt64
	case options.IsUrgent:
		return 0
	case !options.Authenticated && !options.Demand.IsCritical() && now < b.silentRetransmitTime:
		return min(b.silentRetransmitTime-now, silencePollInterval)
	case silence >= unbudgetedInterval || b.budget.TrySpend(1, now):
		b.recordRetransmission(now-silence, now)
		return 0
	}
	return unbudgetedInterval - silence
}

// recordRetransmission backs off all anonymous calls together if no server has responded since
// sendTime. A queue or an outage explains that better than the loss of each packet does.
func (b *retransmitBudget) recordRetransmission(sendTime, now time.Duration) {
	if b.responseTime >= sendTime {
		return
	}
	if b.silentRetransmitTime == 0 || sendTime > b.silentRetransmitTime {
		b.silenceStart = sendTime
	}
	b.silentRetransmitTime = now + min(now-b.silenceStart, maxRetransmitTimeout)
}

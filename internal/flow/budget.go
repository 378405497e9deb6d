package flow

import "time"

// Budget pays for retries, hedges and other extra requests from what first attempts
// earn, so that they add a bounded share to the load. It starts full.
type Budget struct {
	// Share is what a first attempt of cost 1 earns.
	Share float64
	// Rate is what a second earns, so that a peer without first attempts still recovers.
	Rate float64
	// Burst is the most that can be saved.
	Burst float64
	// MaxDebt, unless it is 0, is how far the balance can fall below zero.
	MaxDebt float64

	// deficit is Burst minus the balance at updateTime.
	deficit    float64
	updateTime time.Duration
}

// Earn records first attempts of that cost.
func (b *Budget) Earn(cost int) { b.deficit = max(b.deficit-b.Share*float64(cost), 0) }

// CanSpend reports whether the balance covers cost at now, which is a monotonic time.
func (b *Budget) CanSpend(cost int, now time.Duration) bool {
	b.deficit, b.updateTime = max(b.deficit-b.Rate*(now-b.updateTime).Seconds(), 0), now
	return b.deficit+float64(cost) <= b.Burst
}

// Spend takes cost from the balance, which may become negative.
func (b *Budget) Spend(cost int) {
	if b.deficit += float64(cost); b.MaxDebt > 0 {
		b.deficit = min(b.deficit, b.Burst+b.MaxDebt)
	}
}

// Refund returns cost to the balance.
func (b *Budget) Refund(cost int) { b.deficit = max(b.deficit-float64(cost), 0) }

// TrySpend takes cost from the balance if that covers it.
func (b *Budget) TrySpend(cost int, now time.Duration) bool {
	if !b.CanSpend(cost, now) {
		return false
	}
	b.Spend(cost)
	return true
}

package flow

import "time"

const (
	// A Margin rises by a marginRiseDivisor-th of its distance from a higher target, and falls by a
	// marginFallDivisor-th of that from a lower one. A few percent of the replies then exceed it.
	marginRiseDivisor, marginFallDivisor = 4, 128
	// marginStep and the margin itself bound that distance, so that one stalled reply raises it little.
	marginStep = 40 * time.Millisecond
	// marginLossDivisor gives the share of the margin that a needed repetition removes.
	marginLossDivisor = 8
	// marginHalfLife ends the margin of a peer that has had few replies since an overload.
	marginHalfLife = 15 * time.Second
	// MaxMargin leaves a call time for a repetition.
	MaxMargin = time.Second
)

// Margin is an addition to the wait after which a request is repeated. It grows while replies
// are only late, and shrinks while they are prompt or lost. The zero value is 0.
type Margin struct{ value, halvingTime time.Duration }

// Get returns the margin.
func (m *Margin) Get() time.Duration { return m.value }

// AddReply records a reply that needed no repetition, and came lateness after the wait without the margin.
func (m *Margin) AddReply(lateness, now time.Duration) {
	if halvingCount := (now - m.halvingTime) / marginHalfLife; halvingCount > 0 {
		m.value, m.halvingTime = m.value>>halvingCount, now
	}
	if distance := max(lateness+lateness/2, 0) - m.value; distance > 0 {
		m.value = min(m.value+min(distance, m.value+marginStep)/marginRiseDivisor, MaxMargin)
	} else {
		m.value += distance / marginFallDivisor
	}
}

// AddLoss records a reply that came only because of a repetition.
func (m *Margin) AddLoss() { m.value -= m.value / marginLossDivisor }

package writer

import "time"

const (
	// maxTransmissionTime is how long one request may occupy the link, and so delay a lookup.
	maxTransmissionTime = 2 * targetQueueDelay
	// capacityPeriod is how long a delivery counts, at least.
	capacityPeriod = 2 * time.Second
	// lossMemory is how long no delivery counts after heavy losses.
	lossMemory = time.Minute
)

// capacityMeter keeps a lower bound of the link's rate, from its fastest recent delivery. Busy cores delay most
// round trips, and so shrink the window, but leave some prompt. A full link leaves none. Smaller requests
// would add to the work of those cores.
type capacityMeter struct {
	// sizes has the most bytes that took maxTransmissionTime, in the period that ends at periodEnd and in the one before.
	sizes     [2]int
	periodEnd time.Duration
	// lossEnd is lossMemory after the last recordLoss.
	lossEnd time.Duration
}

// addDelivery takes the time by which size bytes have lengthened a round trip.
func (m *capacityMeter) addDelivery(size int, delay, now time.Duration) {
	if now < m.lossEnd {
		return
	}
	if now >= m.periodEnd {
		m.sizes, m.periodEnd = [2]int{0, m.sizes[0]}, now+capacityPeriod
	}
	// Jitter can hide a part of the delay, so one delivery at most doubles the size.
	m.sizes[0] = max(m.sizes[0], int(time.Duration(size)*maxTransmissionTime/max(delay, maxTransmissionTime/2)))
}

// recordLoss follows the overflow of a short queue, which delivers a request promptly or not at all.
func (m *capacityMeter) recordLoss(now time.Duration) { *m = capacityMeter{lossEnd: now + lossMemory} }

// getSize returns the bytes that the link carries within maxTransmissionTime, or fewer.
func (m *capacityMeter) getSize() int { return max(m.sizes[0], m.sizes[1]) }

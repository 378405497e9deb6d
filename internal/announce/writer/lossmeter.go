package writer

import "sync/atomic"

const (
	// maxLossShare exceeds what is sent again at a random loss of 20%, which a smaller window does not lower.
	maxLossShare = 0.45
	// minLossPeriodSize has enough packets that random loss rarely reaches maxLossShare.
	minLossPeriodSize = 64_000
)

// lossMeter detects a full link whose queue is too short to delay a probe.
type lossMeter struct {
	// sentSize and resentSize are the bytes of the current period. The transport adds to resentSize.
	sentSize   int
	resentSize atomic.Int64
}

// addRequest counts size bytes, and reports whether they end a period of
// at least windowSize bytes in which over maxLossShare was sent again.
func (m *lossMeter) addRequest(size, windowSize int) (isCongested bool) {
	if m.sentSize += size; m.sentSize < max(windowSize, minLossPeriodSize) {
		return false
	}
	isCongested = float64(m.resentSize.Swap(0)) > maxLossShare*float64(m.sentSize)
	m.sentSize = 0
	return isCongested
}

package writer

import "time"

const (
	// busySampleCount is about the replies in the share of a busyMeter: those of two regions.
	busySampleCount = 64
	// maxBusyShare exceeds the share of the few servers that are copying at any time.
	maxBusyShare = 0.25
	// busyMemory is how long the share lasts without a reply.
	busyMemory = time.Minute
)

// busyMeter tells an overloaded network from single busy servers.
type busyMeter struct {
	// share is that of the recent replies to large writes that reported a queue. sampleTime is the uptime of the last.
	share      float64
	sampleTime time.Duration
}

func (m *busyMeter) addReply(isBusy bool, now time.Duration) {
	if now-m.sampleTime >= busyMemory {
		m.share = 0
	}
	if m.share, m.sampleTime = m.share-m.share/busySampleCount, now; isBusy {
		m.share += 1.0 / busySampleCount
	}
}

func (m *busyMeter) isOverloaded(now time.Duration) bool {
	return m.share > maxBusyShare && now-m.sampleTime < busyMemory
}

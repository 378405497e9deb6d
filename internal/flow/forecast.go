package flow

import (
	"slices"
	"time"
)

const (
	// forecastLifetime is how long the threshold that one operation met is remembered.
	forecastLifetime = 3 * time.Second
	// forecastLength is the operations that are remembered.
	forecastLength = 5
)

// Forecast predicts the threshold that a caller's next operation will meet, so that
// one which servers would refuse costs no packet. The zero value predicts none.
type Forecast struct{ samples []forecastSample }

type forecastSample struct {
	key       uint64
	threshold Threshold
	slowest   ServerThreshold
	time      time.Duration
}

// ServerThreshold is the threshold that one server has named.
type ServerThreshold struct {
	// Server tells the servers apart.
	Server uint64
	Threshold
}

// AddSample records the threshold that an operation on key met. A key has one
// sample, so the servers of one popular key cannot stop the operations on others.
// slowest is that of a server which has held the operation up, or the zero value.
func (f *Forecast) AddSample(key uint64, threshold Threshold, slowest ServerThreshold, now time.Duration) {
	f.samples = slices.DeleteFunc(f.samples, func(s forecastSample) bool { return s.key == key })
	if len(f.samples) == forecastLength {
		f.samples = slices.Delete(f.samples, 0, 1)
	}
	f.samples = append(f.samples, forecastSample{key, threshold, slowest, now})
}

// Refuses reports whether most recent operations, and at least two, met a threshold
// that refuses priority. One server alone cannot cause that, since a quorum spares it.
func (f *Forecast) Refuses(priority Priority, now time.Duration) bool {
	recentCount, refusalCount, isShared := 0, 0, false
	var previousServer uint64
	for _, s := range f.samples {
		if now-s.time >= forecastLifetime {
			continue
		}
		if recentCount++; max(s.threshold, s.slowest.Threshold).Refuses(priority) {
			isShared = isShared || s.threshold.Refuses(priority) || refusalCount > 0 && s.slowest.Server != previousServer
			refusalCount, previousServer = refusalCount+1, s.slowest.Server
		}
	}
	return isShared && refusalCount >= 2 && 2*refusalCount > recentCount
}

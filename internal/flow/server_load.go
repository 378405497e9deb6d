package flow

import (
	"slices"
	"time"
)

const (
	// loadSampleCount is the replies of one proof of absence.
	loadSampleCount = 20
	// MinLoadSampleCount keeps one server from shedding a caller's operations.
	MinLoadSampleCount = 2
	// minQuorumSampleCount is the samples from which the highest two are ignored, instead of one.
	minQuorumSampleCount = 13
	// loadSampleLifetime spans two lookups of most callers that can cause an overload together.
	loadSampleLifetime = 2 * time.Second
	// spikeSampleLifetime is that of a threshold above Saturated that is not lasting, since it delays operations for as long.
	spikeSampleLifetime = loadSampleLifetime / 2
)

type loadSample struct {
	server    uint64
	threshold Threshold
	expiry    time.Duration
}

// ServerLoad has the thresholds that different servers have lately named to a caller. The zero value is ready.
type ServerLoad struct {
	samples   [loadSampleCount]loadSample
	nextIndex int
}

// LoadEstimate is what the recent samples say about the slowest replicas of a quorum.
type LoadEstimate struct {
	// Threshold ignores the highest samples, since a quorum needs all but 2 of 20 servers.
	// Below MinLoadSampleCount it is the only sample, or 0.
	Threshold Threshold
	// SampleCount includes firstBandCount samples that refuse first reads.
	SampleCount, firstBandCount int
}

// RefusesMostFirstReads reports whether most samples do.
func (e LoadEstimate) RefusesMostFirstReads() bool { return 2*e.firstBandCount > e.SampleCount }

// AddSample records the threshold in a reply or a refusal. server is a hash of its identity.
func (l *ServerLoad) AddSample(server uint64, threshold Threshold, now time.Duration) {
	index := slices.IndexFunc(l.samples[:], func(sample loadSample) bool { return sample.server == server })
	if index < 0 {
		index, l.nextIndex = l.nextIndex, (l.nextIndex+1)%loadSampleCount
	}
	lifetime := loadSampleLifetime
	if threshold > Saturated && !threshold.IsLasting() {
		lifetime = spikeSampleLifetime
	}
	l.samples[index] = loadSample{server, threshold, now + lifetime}
}

// GetEstimate takes a monotonic time.
func (l *ServerLoad) GetEstimate(now time.Duration) (estimate LoadEstimate) {
	var highest [3]Threshold
	for _, sample := range l.samples {
		if now >= sample.expiry {
			continue
		}
		estimate.SampleCount++
		if sample.threshold.RefusesFirstReads() {
			estimate.firstBandCount++
		}
		for index, next := 0, sample.threshold; index < len(highest) && next > 0; index++ {
			highest[index], next = max(highest[index], next), min(highest[index], next)
		}
	}
	switch {
	case estimate.SampleCount >= minQuorumSampleCount:
		estimate.Threshold = highest[2]
	case estimate.SampleCount >= MinLoadSampleCount:
		estimate.Threshold = highest[1]
	default:
		estimate.Threshold = highest[0]
	}
	return estimate
}

package eventloop

import (
	"math"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// readShareInterval is the period over which readShares counts.
	readShareInterval = time.Second
	// readShareBurst covers chance, and the reads of priority 0 that finish a subnet's admitted lookups.
	readShareBurst = 64
)

// readCounts has a subnet's admitted reads, and how many it would have with random priorities.
type readCounts struct {
	admittedCount int
	expectedCount float64
}

// readShares keeps a subnet from taking more than an equal share of an overloaded server
// by its choice of priorities. The zero value is ready.
type readShares struct {
	startTime     time.Duration
	subnets       map[shareKey]readCounts
	admittedCount int
}

func hasChosenPriority(request wire.Message) bool {
	switch request.(type) {
	case *wire.Query, *wire.DelegatedRead:
		return true
	}
	return false
}

// chargeRead counts request. It returns false if threshold would admit it, but its subnet has
// had both more than an equal share of the reads and more than random priorities would give it.
func (s *readShares) chargeRead(key shareKey, request wire.Message, threshold flow.Threshold, now time.Duration) bool {
	if threshold == 0 || key == (shareKey{}) || !hasChosenPriority(request) {
		return true
	}
	if s.subnets == nil || now-s.startTime >= readShareInterval {
		*s = readShares{startTime: now, subnets: map[shareKey]readCounts{}}
	}
	counts, isRefused := s.subnets[key], threshold.Refuses(wire.GetPriority(request))
	counts.expectedCount += 1 - float64(threshold)/math.MaxUint8
	isWithinShare := counts.admittedCount*len(s.subnets) <= s.admittedCount || float64(counts.admittedCount) < counts.expectedCount+readShareBurst
	if isWithinShare && !isRefused {
		counts.admittedCount++
		s.admittedCount++
	}
	s.subnets[key] = counts
	return isWithinShare || isRefused
}

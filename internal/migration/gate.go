package migration

import (
	"math"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
)

const (
	// fastStepBackCount readings at least fastStepBackMargin below a gate cause
	// a step back without a dwell time below it.
	fastStepBackCount  = 3
	fastStepBackMargin = 0.05
	// shareTolerance absorbs floating-point error, so that 28 of 40 meets 70%.
	shareTolerance = 1e-9
)

// streak is a series of valid readings that all met a condition. An invalid
// reading neither extends nor ends it, but see getMaxReadingGap.
type streak struct {
	count    int
	duration time.Duration
}

func (s *streak) update(isMet bool, elapsed time.Duration) {
	if !isMet {
		*s = streak{}
		return
	}
	if s.count++; s.count > 1 {
		s.duration += elapsed
	}
}

func (s *streak) hasLasted(duration time.Duration) bool { return s.count > 0 && s.duration >= duration }

// gate tracks adoption against the threshold of one phase.
type gate struct {
	above, below  streak
	farBelowCount int
	// thresholdBits is the math.Float64bits of the threshold that the readings were compared with.
	// Earlier releases encode an unread duration here, so their readings never count.
	thresholdBits uint64
}

// Code implements codec.Value.
func (g *gate) Code(c *codec.Codec) {
	for _, s := range []*streak{&g.above, &g.below} {
		codec.Uint(c, &s.count)
		codec.Uint(c, &s.duration)
	}
	codec.Uint(c, &g.farBelowCount)
	codec.Uint(c, &g.thresholdBits)
}

// setThreshold discards the readings that were compared with another threshold.
func (g *gate) setThreshold(threshold float64) {
	if bits := math.Float64bits(threshold); bits != g.thresholdBits {
		*g = gate{thresholdBits: bits}
	}
}

func getThreshold(parameters *config.Parameters, phase Phase) float64 {
	if phase == NewOnly {
		return parameters.NewOnlyGate
	}
	return parameters.PreferNewGate
}

func meetsThreshold(share, threshold float64) bool { return share >= threshold-shareTolerance }

// addReading records a valid reading that covers the duration elapsed.
func (g *gate) addReading(parameters *config.Parameters, phase Phase, r *reading, elapsed time.Duration) {
	threshold, minCount := getThreshold(parameters, phase), parameters.GetQuorums().GetMinMemberCount()
	high := r.high.getAdoption()
	isBelow := !meetsThreshold(high, threshold)
	// A step back gains nothing if v1 is as short of servers, as when a network starts.
	cannotConfirm := r.servers.getMaxNewCount() < min(minCount, r.servers.total)
	g.above.update(meetsThreshold(r.low.getAdoption(), threshold) && r.servers.upgraded >= r.servers.getMinUpgradedCount(parameters, phase), elapsed)
	g.below.update(isBelow, elapsed)
	if meetsThreshold(threshold-fastStepBackMargin, high) || cannotConfirm {
		g.farBelowCount++
	} else {
		g.farBelowCount = 0
	}
}

func (g *gate) isOpen(dwell time.Duration) bool { return g.above.hasLasted(dwell) }

func (g *gate) isStepBackDue(dwell time.Duration) bool {
	return g.below.hasLasted(dwell) || g.farBelowCount >= fastStepBackCount
}

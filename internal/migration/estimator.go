package migration

import (
	"math"
	"slices"

	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/keyspace"
)

const (
	// strictWitnessCount bounds a count that argues for a step: every server of
	// a client must report it, so two servers cannot invent one.
	strictWitnessCount = census.ServerCount
	// lenientWitnessCount bounds a count that argues against a step: one server
	// cannot hide a client, nor invent one.
	lenientWitnessCount = census.ServerCount - 1
	// maxSkew bounds a count relative to that of its smallest necessary witness.
	maxSkew = 3
	// discardFactor times the limit is more than late heartbeats can explain.
	discardFactor = 2
	// maxLoadFactor times the network's median, plus one client, bounds a server's count. Client ids
	// are hashes, so no server has that many by chance.
	maxLoadFactor = 8
	// A crowd is more servers than one owner has among a key's replicas, and one in crowdDivisor of all.
	minCrowdSize = 6
	crowdDivisor = 200
	// roundingSlack is half of one report of one client. A smaller fraction of a
	// client comes from the weights of a capped subnet.
	roundingSlack = 0.5 / census.ServerCount
)

// tally is an amount of old and of new software.
type tally struct{ old, new float64 }

func (t tally) getTotal() float64 { return t.old + t.new }

// getShare returns the share of new software, or 1 if there is nothing to count.
func (t tally) getShare() float64 {
	if t.getTotal() == 0 {
		return 1
	}
	return t.new / t.getTotal()
}

// sample is one server's report, in clients and in lookups per second.
type sample struct {
	position         keyspace.Position
	clients, lookups tally
}

func newSample(position keyspace.Position, report census.Report) sample {
	s := sample{position: position}
	for _, count := range report {
		clients, lookups := float64(count.Clients)/census.ClientWeight, float64(count.Lookups)/1000
		if count.Version < newVersion {
			s.clients.old += clients
			s.lookups.old += lookups
		} else {
			s.clients.new += clients
			s.lookups.new += lookups
		}
	}
	return s
}

// splitRegions divides samples, which are in ascending order of position, for as
// long as both halves have minSize servers. All servers of a client are in one region.
func splitRegions(samples []sample, minSize int) [][]sample {
	if len(samples) < 2*minSize {
		return [][]sample{samples}
	}
	bitIndex := min(samples[0].position.CountCommonBits(&samples[len(samples)-1].position), keyspace.BitCount-1)
	middle := slices.IndexFunc(samples, func(s sample) bool { return s.position.Bit(bitIndex) == 1 })
	if middle < minSize || len(samples)-middle < minSize {
		return [][]sample{samples}
	}
	return append(splitRegions(samples[:middle], minSize), splitRegions(samples[middle:], minSize)...)
}

// estimateTotal returns the network's total of one reported quantity, counting
// only what witnessCount servers of a region corroborate. maxValue bounds the limit of
// every region. See journal/census.md.
func estimateTotal(regions [][]sample, witnessCount int, maxValue float64, getValue func(*sample) float64) float64 {
	var total float64
	var values []float64
	for _, region := range regions {
		values = values[:0]
		for i := range region {
			values = append(values, getValue(&region[i]))
		}
		slices.Sort(values)
		limit := getCorroboratedLimit(values, witnessCount)
		for _, value := range values {
			// A count that argues against a step is only clipped by maxValue, since it may be true.
			if value <= discardFactor*limit && (witnessCount < strictWitnessCount || value <= discardFactor*maxValue) {
				total += min(value, limit, maxValue)
			}
		}
	}
	return total / census.ServerCount
}

// getCorroboratedLimit returns the highest plausible value among ascending
// values. If each client is in witnessCount values, then the n largest hold it
// at most n times, and the others hold it at least witnessCount-n times.
func getCorroboratedLimit(values []float64, witnessCount int) float64 {
	if len(values) < witnessCount {
		return 0
	}
	limit, sum := math.Inf(1), 0.0
	for i, value := range values[:len(values)-1] {
		sum += value
		if largerCount := len(values) - 1 - i; largerCount < witnessCount {
			limit = min(limit, sum/float64(witnessCount-largerCount))
		}
	}
	return min(limit, maxSkew*values[len(values)-witnessCount])
}

// getMaxCounts returns the most clients that one server can add to a count that argues for a step,
// and to one that argues against it. Neighbors corroborate each other's false counts, so the bounds
// come from the whole network. The second yields to a crowd of busy servers, whose clients may be real.
func getMaxCounts(samples []sample) (strict, lenient float64) {
	if len(samples) == 0 {
		return 0, 0
	}
	counts := make([]float64, len(samples))
	for i := range samples {
		counts[i] = samples[i].clients.getTotal()
	}
	slices.Sort(counts)
	strict = maxLoadFactor * (counts[len(counts)/2] + 1)
	crowdSize := min(max(minCrowdSize, len(counts)/crowdDivisor), len(counts))
	return strict, max(strict, maxSkew*counts[len(counts)-crowdSize])
}

// clientEstimate is the result of the census.
type clientEstimate struct {
	// strict and lenient are the clients under each witness count.
	strict, lenient tally
	lookups         tally
}

func estimateClients(samples []sample) clientEstimate {
	regions := splitRegions(samples, keyspace.ReplicaCount)
	estimateTally := func(witnessCount int, maxValue float64, getTally func(*sample) tally) tally {
		return tally{
			old: estimateTotal(regions, witnessCount, maxValue, func(s *sample) float64 { return getTally(s).old }),
			new: estimateTotal(regions, witnessCount, maxValue, func(s *sample) float64 { return getTally(s).new }),
		}
	}
	getClients := func(s *sample) tally { return s.clients }
	maxStrictCount, maxLenientCount := getMaxCounts(samples)
	return clientEstimate{
		strict:  estimateTally(strictWitnessCount, maxStrictCount, getClients),
		lenient: estimateTally(lenientWitnessCount, maxLenientCount, getClients),
		lookups: estimateTally(lenientWitnessCount, math.Inf(1), func(s *sample) tally { return s.lookups }),
	}
}

// getLow returns the clients that a forward step must assume.
func (e clientEstimate) getLow() tally {
	return tally{old: roundUp(e.lenient.old), new: roundDown(e.strict.new)}
}

// getHigh returns the clients that a step back must assume.
func (e clientEstimate) getHigh() tally {
	return tally{old: roundDown(e.strict.old), new: roundUp(e.lenient.new)}
}

// roundUp and roundDown return whole clients, unless the fraction is within roundingSlack. A larger one
// is a client with a missing or a surplus report. Neither may move the share toward a step.
// peerHistory covers missing reports that add up to a whole client.
func roundUp(clients float64) float64   { return max(clients, math.Ceil(clients-roundingSlack)) }
func roundDown(clients float64) float64 { return min(clients, math.Floor(clients+roundingSlack)) }

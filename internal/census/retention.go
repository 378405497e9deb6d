package census

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// GetRetention returns how long a missing peer still counts: as long as a server
// that was lost in a suspected split.
func GetRetention(parameters *config.Parameters) time.Duration {
	return parameters.GetLeaseBound() + parameters.WriteGrace
}

// GetForwardRetention is GetRetention for the old clients of a forward step, which would strand those that
// are only cut off. A step back strands nobody, and must not wait that long for downgraded clients.
func GetForwardRetention(parameters *config.Parameters) time.Duration {
	return max(GetRetention(parameters), cmp.Or(parameters.ClientRetention, parameters.Dwell))
}

const (
	// maxPeakSubnetCount and maxPeakCount bound the memory of a subnetPeaks to about 5 MB.
	maxPeakSubnetCount = 1 << 12
	maxPeakCount       = 32
)

// population is the online clients of a subnet: those of the base version, and all others.
type population [2]uint64

// getGeneration returns the index of version in a population.
func getGeneration(version keyspace.Version) int { return min(int(version-keyspace.BaseVersion), 1) }

// peak is a count of clients, and when it was last reached.
type peak struct {
	clientCount uint64
	lastTime    time.Duration
}

// subnetPeaks has the retained counts of each generation, in descending order, for the subnets that have
// exceeded their cap. Missing clients keep their part of the cap. If the others took it over, their weight
// would grow while the coordinators retain the former weight of the missing ones, and so move the share.
type subnetPeaks map[netip.Prefix]*[len(population{})][]peak

func (p subnetPeaks) recordPopulations(parameters *config.Parameters, populations map[netip.Prefix]population, now time.Duration) {
	limit := uint64(parameters.MaxClientsPerSubnet)
	for subnet, counts := range populations {
		if p[subnet] == nil && limit > 0 && counts[0]+counts[1] > limit && len(p) < maxPeakSubnetCount {
			p[subnet] = &[len(counts)][]peak{}
		}
	}
	for subnet, generations := range p {
		var retainedCount uint64
		for generation, retention := range [...]time.Duration{GetForwardRetention(parameters), GetRetention(parameters)} {
			peaks := addPeak(generations[generation], peak{populations[subnet][generation], now}, retention)
			if generations[generation] = peaks; len(peaks) > 0 {
				retainedCount += peaks[0].clientCount
			}
		}
		if retainedCount <= limit {
			delete(p, subnet)
		}
	}
}

// addPeak returns the peaks that can still be the highest within retention.
func addPeak(peaks []peak, latest peak, retention time.Duration) []peak {
	peaks = slices.DeleteFunc(peaks, func(earlier peak) bool {
		return earlier.clientCount <= latest.clientCount || latest.lastTime-earlier.lastTime > retention
	})
	switch {
	case latest.clientCount == 0:
	case len(peaks) == maxPeakCount:
		peaks[len(peaks)-1].lastTime = latest.lastTime
	default:
		peaks = append(peaks, latest)
	}
	return peaks
}

// countSharers returns the online and retained clients among which subnet shares its cap.
func (p subnetPeaks) countSharers(subnet netip.Prefix, online population) uint64 {
	if generations := p[subnet]; generations != nil {
		for generation, peaks := range generations {
			if len(peaks) > 0 {
				online[generation] = peaks[0].clientCount
			}
		}
	}
	return online[0] + online[1]
}

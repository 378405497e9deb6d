package compare

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/config"
)

// costInterval is the time between cost samples.
const costInterval = time.Second

// Usage is the UDP payload and the CPU time of the whole network, per some unit.
type Usage struct {
	Bytes           float64 `json:"bytes"`
	CPUMilliseconds float64 `json:"cpu_ms"`
}

func (u Usage) subtract(other Usage) Usage {
	return Usage{u.Bytes - other.Bytes, u.CPUMilliseconds - other.CPUMilliseconds}
}

func (u Usage) divide(divisor float64) Usage {
	if divisor == 0 {
		return Usage{}
	}
	return Usage{u.Bytes / divisor, u.CPUMilliseconds / divisor}
}

// Resources is what one system used during the load.
type Resources struct {
	// PerLookup is added to the idle usage by one lookup of the cohort "clients".
	PerLookup Usage `json:"added_per_lookup"`
	// Upkeep is the idle usage of all nodes, per server and second.
	Upkeep Usage `json:"upkeep_per_server_second"`
	// MeanCoreCount is the CPU utilization, and PeakCoreCount that of the busiest second.
	MeanCoreCount     float64 `json:"mean_busy_cores"`
	PeakCoreCount     float64 `json:"peak_busy_cores"`
	PeakResidentBytes int64   `json:"peak_resident_bytes"`
}

func selectCosts(costs []CostSample, w window) []CostSample {
	return slices.DeleteFunc(slices.Clone(costs), func(cost CostSample) bool { return !w.contains(cost.Time) })
}

// computeRate returns the usage per second from the first of costs to the last.
func computeRate(costs []CostSample) Usage {
	if len(costs) == 0 {
		return Usage{}
	}
	used := costs[len(costs)-1].getUsageSince(costs[0])
	return Usage{used.bytes, 1000 * used.cpuSeconds}.divide(used.seconds)
}

func measureResources(recording *Recording, run *Run) (resources Resources) {
	s, loadStart := recording.Scenario, recording.LoadStart
	serverCount, lookupCount, busy := 0, 0, getMeasuredWindow(s, loadStart, clientCohort)
	for _, cohort := range s.Cohorts {
		if cohort.Role == config.RoleServer {
			serverCount += cohort.Count
		}
	}
	for _, event := range run.Events {
		if event.Lookup != nil && busy.contains(event.Lookup.Scheduled) {
			lookupCount++
		}
	}
	idleRate := computeRate(selectCosts(run.Costs, getIdleWindow(s, loadStart)))
	// Work that follows the warm-up or the announces can outlast the first window.
	if after := computeRate(selectCosts(run.Costs, getFinalIdleWindow(s, loadStart))); after != (Usage{}) {
		idleRate = Usage{min(idleRate.Bytes, after.Bytes), min(idleRate.CPUMilliseconds, after.CPUMilliseconds)}
	}
	resources.Upkeep = idleRate.divide(float64(serverCount))
	if lookupCount > 0 {
		resources.PerLookup = computeRate(selectCosts(run.Costs, busy)).subtract(idleRate).divide(float64(lookupCount) / (busy.end - busy.start).Seconds())
	}
	costs := selectCosts(run.Costs, window{loadStart, loadStart + s.Duration.Get()})
	resources.MeanCoreCount = computeRate(costs).CPUMilliseconds / 1000
	for i := 1; i < len(costs); i++ {
		resources.PeakCoreCount = max(resources.PeakCoreCount, computeRate(costs[i-1:i+1]).CPUMilliseconds/1000)
		resources.PeakResidentBytes = max(resources.PeakResidentBytes, costs[i].ResidentBytes)
	}
	return resources
}

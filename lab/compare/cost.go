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

func (u usage) divide(divisor float64) Usage {
	if divisor == 0 {
		return Usage{}
	}
	return Usage{u.bytes / divisor, 1000 * u.cpuSeconds / divisor}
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

// sumUsage returns the usage from the first sample in w to the last.
func sumUsage(costs []CostSample, w window) usage {
	if costs = selectCosts(costs, w); len(costs) == 0 {
		return usage{}
	}
	return costs[len(costs)-1].getUsageSince(costs[0])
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
	baseline := getBaseline(sumUsage(run.Costs, getIdleWindow(s, loadStart)), sumUsage(run.Costs, getFinalIdleWindow(s, loadStart)))
	resources.Upkeep = baseline.divide(float64(serverCount))
	if used := sumUsage(run.Costs, busy); lookupCount > 0 {
		resources.PerLookup = used.subtractBaseline(baseline).divide(float64(lookupCount) * used.seconds / (busy.end - busy.start).Seconds())
	}
	costs := selectCosts(run.Costs, window{loadStart, loadStart + s.Duration.Get()})
	for i := 1; i < len(costs); i++ {
		resources.MeanCoreCount = costs[i].getUsageSince(costs[0]).getCoreCount()
		resources.PeakCoreCount = max(resources.PeakCoreCount, costs[i].getUsageSince(costs[i-1]).getCoreCount())
		resources.PeakResidentBytes = max(resources.PeakResidentBytes, costs[i].ResidentBytes)
	}
	return resources
}

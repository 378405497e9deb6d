package seeds

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// maxListedSeedCount bounds the seeds in one line of text.
const maxListedSeedCount = 20

// String renders the summary for a terminal.
func (s *Summary) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d seeds, %d lookups, %d violations, %d stated exceptions, %d stale-policy cases, %d uncovered losses\n",
		s.SeedCount, s.LookupCount, s.ViolationCount, s.StatedExceptionCount, s.StalePolicyCount, s.UncoveredLossCount)
	fmt.Fprintf(&text, "Checks by promise: %s\nSeeds that reached: %s\n", formatCounts(s.CheckCounts), formatCounts(s.Coverage))
	fmt.Fprintf(&text, "Seeds with an indefinite answer outside faults and overloads: %s\n", formatSeeds(s.LowAvailabilitySeeds))
	fmt.Fprintf(&text, "Failed calls outside faults and overloads: %d of %d\n", s.FailedFaultFreeCallCount, s.FaultFreeCallCount)
	fmt.Fprintf(&text, "Without the %d seeds that destroy most disks of some key: %d of %d, in seeds: %s\n", s.DiskLoss.SeedCount,
		s.FailedFaultFreeCallCount-s.DiskLoss.FailedCount, s.FaultFreeCallCount-s.DiskLoss.CallCount, formatSeeds(s.UnexplainedSeeds))
	var failed []uint64
	for _, failure := range s.Failures {
		failed = append(failed, failure.Seed)
	}
	if fmt.Fprintf(&text, "Failed seeds: %s\n", formatSeeds(failed)); len(failed) > 0 {
		fmt.Fprintf(&text, "To inspect one: wayfern-lab seeds --first %d --print > seed.json && wayfern-lab run seed.json --simulate --verbose\n", failed[0])
	}
	return text.String()
}

func formatCounts(counts map[string]int) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s %d", name, counts[name]))
	}
	return strings.Join(parts, ", ")
}

func formatSeeds(seeds []uint64) string {
	if len(seeds) == 0 {
		return "none"
	}
	return fmt.Sprintf("%d, starting with %v", len(seeds), seeds[:min(len(seeds), maxListedSeedCount)])
}

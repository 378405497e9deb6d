package scenario

import "math"

// Scale multiplies the peers, records, providers and lookup rates by factor, so
// that the load on each peer stays the same. The result must be validated again.
func (s *Scenario) Scale(factor float64) {
	scaleCount := func(count *int) {
		if *count > 0 {
			*count = int(min(max(math.Round(float64(*count)*factor), 1), maxCount))
		}
	}
	for i := range s.Cohorts {
		scaleCount(&s.Cohorts[i].Count)
	}
	scaleCount(&s.Preload.Count)
	scaleCount(&s.Preload.ProviderCount)
	for i := range s.Records {
		group := &s.Records[i]
		scaleCount(&group.Count)
		scaleCount(&group.ProviderCount)
		group.TrackedCount = min(group.TrackedCount, group.Count)
	}
	for i := range s.Lookups {
		s.Lookups[i].Rate *= factor
	}
	for i := range s.Timeline {
		scaleCount(&s.Timeline[i].Count)
	}
}

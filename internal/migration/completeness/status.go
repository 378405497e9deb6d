package completeness

import (
	"cmp"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
)

// maxListedProviderCount bounds Status.BlockingProviders.
const maxListedProviderCount = 20

// Status is the result of a sample, without the records of waived providers.
type Status struct {
	// CheckedCount is the unexpired v1 records that were looked for in v2.
	CheckedCount int `json:"checked_count"`
	// IsExhaustive means that those are all of them.
	IsExhaustive bool `json:"exhaustive"`
	// MissingShare is the part of them that v2 lacks: MissingCount and AbandonedCount.
	MissingShare float64 `json:"missing_share"`
	// MissingCount records delay v2's mark. AbandonedCount records do not, because
	// they have expired since, or the sample only waits for that.
	MissingCount   int `json:"missing_count"`
	AbandonedCount int `json:"abandoned_count"`
	// BlockingProviders has the providers with the most missing records, of
	// BlockingProviderCount in all.
	BlockingProviders     []ProviderStatus `json:"blocking_providers"`
	BlockingProviderCount int              `json:"blocking_provider_count"`
	AgeSeconds            float64          `json:"age_seconds"`
}

// ProviderStatus is one provider's part of Status.MissingCount.
type ProviderStatus struct {
	ID           identity.PeerID `json:"id"`
	MissingCount int             `json:"missing_count"`
}

func (r *round) describe(now time.Duration) *Status {
	status := &Status{
		CheckedCount: r.getCheckedCount(), IsExhaustive: r.isExhaustive(),
		MissingShare: float64(len(r.misses)+r.abandonedCount) / float64(max(r.getCheckedCount(), 1)),
		MissingCount: len(r.misses), AbandonedCount: r.abandonedCount,
		BlockingProviders: []ProviderStatus{}, AgeSeconds: (now - r.updateTime).Seconds(),
	}
	counts := map[identity.PeerID]int{}
	for _, t := range r.misses {
		counts[t.miss.Key.Provider]++
	}
	for id, count := range counts {
		status.BlockingProviders = append(status.BlockingProviders, ProviderStatus{id, count})
	}
	slices.SortFunc(status.BlockingProviders, func(a, b ProviderStatus) int {
		return cmp.Or(cmp.Compare(b.MissingCount, a.MissingCount), slices.Compare(a.ID[:], b.ID[:]))
	})
	status.BlockingProviders, status.BlockingProviderCount = status.BlockingProviders[:min(len(counts), maxListedProviderCount)], len(counts)
	return status
}

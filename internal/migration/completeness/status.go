package completeness

import (
	"cmp"
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
)

// maxListedProviderCount bounds Status.BlockingProviders.
const maxListedProviderCount = 20

// Status is the progress of a pass, without the records of waived providers.
type Status struct {
	// DoneShare is the part of the keyspace that the pass has left behind. IsExhaustive means all of it.
	DoneShare    float64 `json:"done_share"`
	IsExhaustive bool    `json:"exhaustive"`
	// CheckedCount is the unexpired records that were scanned. ConvertedCount were written to v2.
	CheckedCount   int `json:"checked_count"`
	ConvertedCount int `json:"converted_count"`
	// MissingCount is the records at which ranges wait, and MissingShare their part of CheckedCount.
	MissingCount int     `json:"missing_count"`
	MissingShare float64 `json:"missing_share"`
	// BlockingProviders has the providers with the most missing records, of BlockingProviderCount in all.
	BlockingProviders     []ProviderStatus `json:"blocking_providers"`
	BlockingProviderCount int              `json:"blocking_provider_count"`
	// StalledRangeCount is the ranges whose latest request has failed. UnheldRangeCount others have no upgraded holder.
	StalledRangeCount int `json:"stalled_range_count"`
	UnheldRangeCount  int `json:"unheld_range_count"`
	// AgeSeconds is the time since the last reply.
	AgeSeconds float64 `json:"age_seconds"`
}

// ProviderStatus is one provider's part of Status.MissingCount.
type ProviderStatus struct {
	ID           identity.PeerID `json:"id"`
	MissingCount int             `json:"missing_count"`
}

// GetStatus describes the latest pass, or returns nil without a goal.
func (r *Runner) GetStatus() *Status {
	p := r.current
	if p == nil {
		return nil
	}
	status := &Status{
		IsExhaustive: p.isFinished(), CheckedCount: p.checkedCount, ConvertedCount: p.convertedCount,
		BlockingProviders: []ProviderStatus{}, AgeSeconds: (r.host.Uptime() - p.updateTime).Seconds(),
	}
	counts := map[identity.PeerID]int{}
	for index, t := range p.tasks {
		switch status.DoneShare += float64(p.progress[index]) / finishedProgress / float64(len(p.tasks)); {
		case t == nil:
		case t.hasNoHolder:
			status.UnheldRangeCount++
		case len(t.misses) > 0:
			status.CheckedCount, status.MissingCount = status.CheckedCount+t.blockedCount, status.MissingCount+len(t.misses)
			for _, provider := range t.misses {
				counts[provider]++
			}
		case t.attemptCount > 0:
			status.StalledRangeCount++
		}
	}
	status.MissingShare = float64(status.MissingCount) / float64(max(status.CheckedCount, 1))
	for id, count := range counts {
		status.BlockingProviders = append(status.BlockingProviders, ProviderStatus{id, count})
	}
	slices.SortFunc(status.BlockingProviders, func(a, b ProviderStatus) int {
		return cmp.Or(cmp.Compare(b.MissingCount, a.MissingCount), slices.Compare(a.ID[:], b.ID[:]))
	})
	status.BlockingProviders, status.BlockingProviderCount = status.BlockingProviders[:min(len(counts), maxListedProviderCount)], len(counts)
	return status
}

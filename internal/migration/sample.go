package migration

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/migration/completeness"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxNamedProviderCount bounds the providers in a line of the status.
const maxNamedProviderCount = 5

// sampler is the methods of completeness.Sampler.
type sampler interface {
	Advance(input completeness.Input)
	Reset()
	HasPassed() bool
	GetCheckpoint() *completeness.Checkpoint
	GetStatus() *completeness.Status
}

// Lead implements coordinator.ActiveGovernor.
func (g *governor) Lead(h host.Host) policy.Governor {
	return &governor{parameters: g.parameters, sampler: completeness.NewSampler(h, g.parameters)}
}

// isSampleNeeded reports whether v2 is on its way to complete.
func (s *state) isSampleNeeded(input *planInput) bool {
	return s.planner.getTimer(newVersion).isRunning && !input.latest.Complete.Contains(newVersion)
}

// advanceSample runs the sampler for one epoch, and sets input.hasSamplePassed.
func (g *governor) advanceSample(s *state, input *planInput, observation *policy.Observation) {
	if input.latest.Complete.Contains(newVersion) {
		s.waivedProviders = nil
	}
	switch {
	case g.sampler == nil:
	case s.isSampleNeeded(input):
		isDue := s.planner.getTimer(newVersion).hasExpired(input.now)
		g.sampler.Advance(completeness.Input{Servers: observation.Servers, WaivedProviders: s.waivedProviders, IsDue: isDue, Checkpoint: s.sampleCheckpoint})
		input.hasSamplePassed, s.sampleCheckpoint = g.sampler.HasPassed(), g.sampler.GetCheckpoint()
	default:
		g.sampler.Reset()
		s.sampleCheckpoint = nil
	}
}

// waiveProvider runs policy.CommandWaiveProvider.
func (s *state) waiveProvider(input *planInput, provider identity.PeerID) error {
	switch {
	case input.latest.Complete.Contains(newVersion):
		return errors.New("cannot waive a provider: v2 is complete already")
	case slices.Contains(s.waivedProviders, provider):
		return nil
	case len(s.waivedProviders) == wire.MaxWaivedProviderCount:
		return fmt.Errorf("cannot waive more than %d providers", wire.MaxWaivedProviderCount)
	}
	s.waivedProviders, s.sampleCheckpoint = append(s.waivedProviders, provider), nil
	return nil
}

func (g *governor) getSampleStatus() *completeness.Status {
	if g.sampler == nil {
		return nil
	}
	return g.sampler.GetStatus()
}

// describeMarkWait says what delays the mark of v2.
func (g *governor) describeMarkWait(s *state, input *planInput) string {
	sample, timer := g.getSampleStatus(), s.planner.getTimer(newVersion)
	switch {
	case !timer.hasExpired(input.now) && input.isOldStopped():
		return "the records that only v1 has to expire, in " + formatDuration(timer.deadline.Since(input.now))
	case !timer.hasExpired(input.now):
		return "v2 to hold every stored record, in " + formatDuration(timer.deadline.Since(input.now))
	case sample != nil && sample.MissingCount > 0:
		return "the blocking providers to write their records to v2, or an operator to run `wayfern migration waive-provider`"
	}
	return "a sample of v1's records that v2 has without a miss"
}

func formatSample(sample *completeness.Status) string {
	population := "sampled"
	if sample.IsExhaustive {
		population = "unexpired"
	}
	return fmt.Sprintf("v2 lacks %.4f%% of %d %s v1 records (%d missing, %d abandoned; %s ago)",
		100*sample.MissingShare, sample.CheckedCount, population, sample.MissingCount, sample.AbandonedCount, formatSeconds(sample.AgeSeconds))
}

func formatBlockingProviders(sample *completeness.Status) string {
	var texts []string
	for _, provider := range sample.BlockingProviders[:min(len(sample.BlockingProviders), maxNamedProviderCount)] {
		texts = append(texts, fmt.Sprintf("%s (%d missing)", provider.ID, provider.MissingCount))
	}
	if count := sample.BlockingProviderCount - len(texts); count > 0 {
		texts = append(texts, fmt.Sprintf("and %d more", count))
	}
	return strings.Join(texts, ", ")
}

// FormatWaiver says what policy.CommandWaiveProvider would give up.
func (s *Status) FormatWaiver(provider identity.PeerID) string {
	const consequence = `Once v1 writes stop, that provider cannot renew the records that only v1 has, and they will be reported as not found.`
	finding := fmt.Sprintf("There is no sample, so the number of records of %s that v2 lacks is unknown.", provider)
	if slices.Contains(s.WaivedProviders, provider) {
		finding = fmt.Sprintf("%s is waived already.", provider)
	} else if s.Sample != nil {
		finding = fmt.Sprintf("%s is not named as a blocking provider.", provider)
		for _, blocking := range s.Sample.BlockingProviders {
			if blocking.ID == provider {
				finding = fmt.Sprintf("v2 lacks %d records of %s.", blocking.MissingCount, provider)
			}
		}
		finding = fmt.Sprintf("Sample: %s.\nIn it, %s", formatSample(s.Sample), finding)
	}
	return finding + "\n" + consequence + "\n"
}

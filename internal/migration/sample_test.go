package migration

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/migration/completeness"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
)

// fakeSampler finds a missing record of each of providers that is not waived.
type fakeSampler struct {
	providers []identity.PeerID
	input     *completeness.Input
}

func (f *fakeSampler) Advance(input completeness.Input) { f.input = &input }

func (f *fakeSampler) Reset() { f.input = nil }

func (f *fakeSampler) HasPassed() bool { return f.input.IsDue && f.GetStatus() == nil }

func (f *fakeSampler) GetCheckpoint() *completeness.Checkpoint { return nil }

func (f *fakeSampler) GetStatus() *completeness.Status {
	for _, provider := range f.providers {
		if f.input != nil && !slices.Contains(f.input.WaivedProviders, provider) {
			return &completeness.Status{CheckedCount: 8, MissingCount: 1, MissingShare: 0.125, BlockingProviders: []completeness.ProviderStatus{{ID: provider, MissingCount: 1}}}
		}
	}
	return nil
}

func (s *simulation) waiveProvider(provider identity.PeerID) error {
	state, err := s.governor.Execute(s.state, s.newObservation(), &policy.Command{Kind: policy.CommandWaiveProvider, Provider: provider})
	if err == nil {
		s.state = state
	}
	return err
}

func TestMissBlocksTheMarkUntilItsProviderIsWaived(t *testing.T) {
	s := newSimulation(t, 0, 40, 4, awaitComplete)
	s.sampler.providers = []identity.PeerID{s.clients[0].id, s.clients[1].id}
	s.upgradeAll()
	for _, provider := range s.sampler.providers {
		s.runFor(2 * s.parameters.GetHorizon())
		s.expectPolicies(1, "prefer-new read 1 required [1 2] complete [1]")
		s.expectWaitingFor("wayfern migration waive-provider")
		if text := s.getStatus().Format(); !strings.Contains(text, "v2 lacks 12.5000% of 8") || !strings.Contains(text, "Blocking:    "+provider.String()) {
			t.Fatalf("expected the sample and provider %s:\n%s", provider, text)
		}
		if err := s.waiveProvider(provider); err != nil {
			t.Fatal(err)
		}
	}
	s.runFor(maxStepDelay)
	s.expectWaitingFor("the records that only v1 has to expire")
	s.sampler.providers = nil // which can no longer renew them
	s.runUntilPhase(NewOnly, s.parameters.GetHorizon()+s.getMaxStepDelay(NewOnly))
	s.runFor(time.Minute)
	if status := s.getStatus(); !status.Keyspaces[1].Complete || len(status.WaivedProviders) > 0 || s.waiveProvider(s.clients[0].id) == nil {
		t.Errorf("expected v2 to stay complete, with no waiver left or accepted:\n%s", status.Format())
	}
}

func TestWaiversAreBounded(t *testing.T) {
	s := newSimulation(t, 0, 40, 4)
	for i, provider := range newPeers(s.random, wire.MaxWaivedProviderCount+1) {
		if err := s.waiveProvider(provider.id); (err == nil) != (i < wire.MaxWaivedProviderCount) {
			t.Fatalf("waiver %d returned %v", i, err)
		}
	}
	s.runEpoch()
}

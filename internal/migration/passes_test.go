package migration

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/migration/completeness"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
)

// fakeRunner finds a missing record of each of providers that is not waived.
type fakeRunner struct {
	providers []identity.PeerID
	input     completeness.Input
}

func (f *fakeRunner) Advance(input completeness.Input) { f.input = input }

func (f *fakeRunner) HasPassed() bool {
	return f.input.Goal.Purpose != completeness.PurposeNone && f.GetStatus() == nil
}

func (f *fakeRunner) IsOnSchedule() bool { return f.HasPassed() }

func (f *fakeRunner) GetCheckpoint() *completeness.Checkpoint { return nil }

func (f *fakeRunner) GetStatus() *completeness.Status {
	for _, provider := range f.providers {
		if f.input.Goal.Purpose != completeness.PurposeNone && !slices.Contains(f.input.WaivedProviders, provider) {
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
	s.conversion.providers = []identity.PeerID{s.clients[0].id, s.clients[1].id}
	s.upgradeAll()
	for _, provider := range s.conversion.providers {
		s.runFor(2 * s.parameters.GetHorizon())
		s.expectPolicies(1, "prefer-new read 1 required [1 2] complete [1]")
		s.expectWaitingFor("wayfern migration waive-provider")
		if text := s.getStatus().Format(); !strings.Contains(text, "8 records checked, 0 converted into v2, 1 missing") || !strings.Contains(text, "Blocking:    "+provider.String()) {
			t.Fatalf("expected the pass and provider %s:\n%s", provider, text)
		}
		if err := s.waiveProvider(provider); err != nil {
			t.Fatal(err)
		}
	}
	s.runFor(maxStepDelay)
	s.expectWaitingFor("the records that only v1 has to expire")
	s.conversion.providers = nil // which can no longer renew them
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

func TestV1WritesStopOnlyAfterAPassWithoutAwaitComplete(t *testing.T) {
	s := newSimulation(t, 0, 40, 4)
	s.conversion.providers = []identity.PeerID{s.clients[0].id}
	s.upgradeAll()
	s.runFor(2 * s.parameters.GetHorizon())
	s.expectPolicies(1, "prefer-new read 1 required [1 2] complete [1]")
	s.expectWaitingFor("wayfern migration waive-provider")
	s.conversion.providers = nil
	s.runUntilPhase(NewOnly, s.getMaxStepDelay(NewOnly))
}

func TestPendingFillDelaysTheMarkOfV1(t *testing.T) {
	for name, release := range map[string]func(*simulation){
		"the fill ends": func(s *simulation) { s.fillCheck.providers = nil },
		"a waiver": func(s *simulation) {
			if err := s.waiveProvider(s.clients[0].id); err != nil {
				t.Fatal(err)
			}
		},
	} {
		s := newSimulation(t, 0, 40, 4)
		s.upgradeAll()
		s.runUntilPhase(NewOnly, time.Hour)
		s.fillCheck.providers = []identity.PeerID{s.clients[0].id}
		s.executeCommand(policy.CommandStepBack)
		s.runFor(maxStepDelay)
		s.executeCommand(policy.CommandResumeOldWrites)
		s.runFor(4 * s.parameters.GetHorizon())
		if status := s.getStatus(); status.Keyspaces[0].Complete || !status.Keyspaces[0].IsAwaitingPass() || !strings.Contains(status.Format(), "Blocking:    "+s.clients[0].id.String()) {
			t.Fatalf("expected the provider to block the mark of v1:\n%s", status.Format())
		}
		release(s)
		if s.runFor(maxStepDelay); !s.getStatus().Keyspaces[0].Complete {
			t.Errorf("%s: v1 is incomplete:\n%s", name, s.getStatus().Format())
		}
	}
}

// A state of format 2 is one of format 3 without the last three fields, and with a sample.
func TestStateOfFormat2LosesOnlyItsSample(t *testing.T) {
	s := newSimulation(t, 0, 40, 4, awaitComplete)
	s.upgradeAll()
	if s.runFor(time.Minute); s.waiveProvider(s.clients[0].id) != nil {
		t.Fatal("the waiver was refused")
	}
	miss := append(make([]byte, 64), 0x80, 0x01)
	for _, sample := range [][]byte{{0}, slices.Concat([]byte{1, 9, 3, 1, 2}, miss, miss)} {
		decoded, err := decodeState(&s.parameters, slices.Concat([]byte{2}, s.state[1:len(s.state)-3], sample))
		if err != nil || !bytes.Equal(codec.Encode(decoded), s.state) {
			t.Errorf("decoded %+v with error %v, expected the same state", decoded, err)
		}
	}
}

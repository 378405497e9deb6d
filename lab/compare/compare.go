// Package compare measures Wayfern beside go-libp2p-kad-dht, "the peer".
//
// One driver runs either system on a fleet. Its load is the stages of a scenario,
// which each last as long as their work, or the replay of a timed scenario: the
// starts, stops, announces and lookups that package runner recorded on Wayfern.
// docs/benchmarks.md describes the method.
package compare

import (
	"context"

	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/scenario"
)

// Options controls both halves of a comparison.
type Options struct {
	Fleet fleet.Options
	// IsSimulated runs a timed scenario on Wayfern in virtual time, where the peer cannot follow.
	IsSimulated bool
	// PeerWorkerCommand starts the worker of the module lab/kaddht.
	PeerWorkerCommand []string
	// OnProgress gets a line now and then.
	OnProgress func(line string)
}

// Run is what one system did. It is empty if the system did not run.
type Run struct {
	// Events and Costs are those of a timed scenario. Both systems share one time axis.
	Events []history.Event
	Costs  []CostSample
	Stages []StageResult `json:",omitempty"`
	// WrongAnswerCount is the false answers, and ViolationCount the broken
	// promises, that the checker or the stages found. Violations describes those of the stages.
	WrongAnswerCount, ViolationCount int
	Violations                       []string `json:",omitempty"`
}

// Validate reports the parts of a valid scenario that a comparison cannot run or measure.
func Validate(s *scenario.Scenario) error {
	if len(s.Stages) > 0 {
		return validateStages(s)
	}
	return validateTimedLoad(s)
}

// RunWayfern runs Wayfern through a scenario that has passed Validate.
func RunWayfern(ctx context.Context, s *scenario.Scenario, options Options) (*Recording, error) {
	if len(s.Stages) == 0 {
		return record(ctx, s, options)
	}
	options.PeerWorkerCommand = nil
	run, err := runStages(ctx, s, options)
	return &Recording{Run: run, Scenario: s}, err
}

// RunPeer runs the peer through the load of recording. With stages, it needs only recording.Scenario.
func RunPeer(ctx context.Context, recording *Recording, options Options) (Run, error) {
	if len(recording.Scenario.Stages) == 0 {
		return replayRecording(ctx, recording, options)
	}
	return runStages(ctx, recording.Scenario, options)
}

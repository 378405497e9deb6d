package roster

import (
	"bytes"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/view"
)

func TestLongerLifetimeKeepsTheHorizonWithinTheHistory(t *testing.T) {
	file := &config.Network{Parameters: config.NewDevelopmentParameters(time.Minute)}
	r := New(&file.Parameters)
	advance := func(elapsed time.Duration, step *Reconfiguration) {
		t.Helper()
		if err := r.Apply(&Entry{Base: r.GetEpoch(), Epoch: r.GetEpoch() + view.Epoch(elapsed.Milliseconds()), Reconfiguration: step}); err != nil {
			t.Fatal(err)
		}
	}
	advance(time.Second, &Reconfiguration{Proposal: config.NewFirstRevision(file)})
	advance(time.Second, &Reconfiguration{})
	next := r.GetRevisions().GetLatest().NewSuccessor()
	next.Parameters = append(next.Parameters, config.Parameter{Key: "record_lifetime", Value: "48h"})
	advance(time.Hour, &Reconfiguration{Proposal: next})
	advance(time.Second, &Reconfiguration{})
	expected := r.GetEpoch().Subtract(file.GetHorizon())
	advance(time.Hour, nil)

	// A coordinator with another file restores the same state.
	restored, err := Decode(new(config.NewProductionParameters()), r.Encode())
	if err != nil || !bytes.Equal(restored.Encode(), r.Encode()) {
		t.Fatalf("the snapshot does not round-trip: %v", err)
	}
	for _, state := range []*Roster{r, restored} {
		if state.GetHorizon() != expected || state.GetFloor() == 0 || state.GetHorizon() < state.GetFloor() {
			t.Errorf("the horizon is %d and the floor %d, expected the horizon %d", state.GetHorizon(), state.GetFloor(), expected)
		}
	}
}

package quorum

import "testing"

// A bulk copy may omit two holders, so a new disk does not stand for the old one.
func TestSourceCountsOnlyWithItsIncarnation(t *testing.T) {
	for wipedCount := range 5 {
		joiner := &Witness{Spans: []Span{{First: 10, Last: 20}}}
		for index := range 20 {
			source := Source{Witness: &Witness{Spans: []Span{{Last: 20}}}, IsListed: index >= wipedCount}
			if index < wipedCount {
				source.Witness.Incarnation = 1
			} else if index == 19 {
				source.Witness.Spans = nil // it has not replied
			}
			joiner.Spans[0].Sources = append(joiner.Spans[0].Sources, source)
		}
		evidence := &Evidence{Rules: Rules{FaultCount: 5}}
		if actual, expected := evidence.IsComplete(joiner, 20), wipedCount < SpareCount; actual != expected {
			t.Errorf("with one silent source and %d wiped ones, IsComplete = %t, expected %t", wipedCount, actual, expected)
		}
	}
}

func TestCopyStandsInForOneRemovedSource(t *testing.T) {
	for counts, expected := range map[[3]int]bool{{2, 1, 0}: false, {2, 1, 1}: true, {3, 1, 1}: false, {3, 2, 3}: true, {0, 3, 3}: false} {
		removedCount, silentCount, copyCount := counts[0], counts[1], counts[2]
		evidence, joiner := &Evidence{Rules: Rules{FaultCount: 5}}, &Witness{Spans: []Span{{First: 10, Last: 20, IsFull: true}}}
		for index := range 20 + copyCount {
			witness := &Witness{}
			if index >= removedCount+silentCount {
				witness.Spans, evidence.Replicas = []Span{{Last: 20}}, append(evidence.Replicas, witness)
			}
			if index < 20 {
				joiner.Spans[0].Sources = append(joiner.Spans[0].Sources, Source{Witness: witness, IsListed: index >= removedCount})
			}
		}
		if actual := evidence.IsComplete(joiner, 20); actual != expected {
			t.Errorf("with %d removed sources, %d silent ones and %d copies, IsComplete = %t, expected %t", removedCount, silentCount, copyCount, actual, expected)
		}
		if joiner.Spans[0].IsFull = false; (&Evidence{Rules: evidence.Rules, Replicas: evidence.Replicas}).IsComplete(joiner, 20) {
			t.Errorf("%d copies stand in for %d removed sources of a set that is not full", copyCount, removedCount)
		}
	}
}

func TestGapWithoutSourcesStaysOpen(t *testing.T) {
	evidence := &Evidence{Rules: Rules{FaultCount: 5}}
	for range 19 {
		evidence.Replicas = append(evidence.Replicas, &Witness{Spans: []Span{{Last: 20}}})
	}
	if evidence.IsComplete(&Witness{Spans: []Span{{First: 10, Last: 20}}}, 20) {
		t.Error("a server that named no sources is complete")
	}
}

// A server of an earlier release names no displaced servers, so the present replicas are needed besides those.
func TestGapWithThreeRemovedSourcesNeedsEveryPossibleHolder(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*Evidence, *Span)
		expected bool
	}{
		"all have answered":         {func(*Evidence, *Span) {}, true},
		"a silent replica":          {func(e *Evidence, _ *Span) { e.Replicas = []*Witness{{}} }, false},
		"a silent displaced server": {func(_ *Evidence, s *Span) { s.Displaced = []*Witness{{}} }, false},
		"an outdated list":          {func(_ *Evidence, s *Span) { s.IsDisplacedOutdated = true }, false},
	} {
		evidence, span := &Evidence{Rules: Rules{FaultCount: 5}}, Span{First: 10, Last: 20, Displaced: []*Witness{{IsRead: true}}}
		for index := range 20 {
			source := Source{Witness: &Witness{}, IsListed: index >= MinHolderCount}
			if source.IsListed {
				source.Witness.Spans = []Span{{Last: 20}}
			}
			span.Sources = append(span.Sources, source)
		}
		test.change(evidence, &span)
		if actual := evidence.IsComplete(&Witness{Spans: []Span{span}}, 20); actual != test.expected {
			t.Errorf("%s: IsComplete = %t, expected %t", name, actual, test.expected)
		}
	}
}

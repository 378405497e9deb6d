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

func TestGapWithoutSourcesStaysOpen(t *testing.T) {
	evidence := &Evidence{Rules: Rules{FaultCount: 5}}
	for range 19 {
		evidence.Replicas = append(evidence.Replicas, &Witness{Spans: []Span{{Last: 20}}})
	}
	if evidence.IsComplete(&Witness{Spans: []Span{{First: 10, Last: 20}}}, 20) {
		t.Error("a server that named no sources is complete")
	}
}

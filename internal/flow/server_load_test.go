package flow

import (
	"slices"
	"testing"
	"time"
)

func TestLoadEstimateIgnoresTheServersThatAQuorumCanSpare(t *testing.T) {
	for _, test := range []struct {
		thresholds []Threshold
		expected   Threshold
	}{
		{nil, 0},
		{[]Threshold{200}, 200},
		{[]Threshold{200, 0}, 0},
		{[]Threshold{100, 0, 200, 0}, 100},
		{append(make([]Threshold, loadSampleCount-2), 200, 200), 0},
		{append(make([]Threshold, loadSampleCount-3), 200, 50, 200), 50},
		{append(slices.Repeat([]Threshold{200}, loadSampleCount), make([]Threshold, loadSampleCount)...), 0},
	} {
		var load ServerLoad
		for index, threshold := range test.thresholds {
			for range 2 { // a server counts once
				load.AddSample(uint64(index+1), threshold, time.Hour)
			}
		}
		if threshold := load.GetEstimate(time.Hour).Threshold; threshold != test.expected {
			t.Errorf("the estimate of %v is %d, expected %d", test.thresholds, threshold, test.expected)
		}
		if estimate := load.GetEstimate(time.Hour + loadSampleLifetime); estimate != (LoadEstimate{}) {
			t.Errorf("the estimate of %v is %+v after %v, expected no sample", test.thresholds, estimate, loadSampleLifetime)
		}
	}
}

func TestBandsKeepTheOrderOfPriorities(t *testing.T) {
	for _, band := range []Band{ListBand, ProofBand, FirstBand} {
		previous := band.Lowest
		for first := int(FirstBand.Lowest); first <= int(FirstBand.Highest); first++ {
			priority := band.GetPriority(Priority(first))
			if priority < previous || priority > band.Highest {
				t.Fatalf("GetPriority(%d) is %d, expected %d to %d", first, priority, previous, band.Highest)
			}
			previous = priority
		}
	}
}

package flow

import (
	"testing"
	"time"
)

func TestOnlyALongRunOfHighThresholdsIsLasting(t *testing.T) {
	for name, test := range map[string]struct {
		threshold Threshold
		interval  time.Duration
		expected  bool
	}{
		"most priorities":  {majorityThreshold, maxRefusalGap / 2, true},
		"a few priorities": {majorityThreshold - 1, maxRefusalGap / 2, false},
		"separate stalls":  {majorityThreshold, maxRefusalGap, false},
	} {
		var shedder Shedder
		for age := time.Duration(0); age < 2*OverloadDelay; age += test.interval {
			if isLasting := shedder.AddRefusal(test.threshold, time.Hour+age); isLasting != (test.expected && age >= OverloadDelay) {
				t.Errorf("%s: the refusal after %v has IsLasting %t", name, age, isLasting)
			}
		}
	}
}

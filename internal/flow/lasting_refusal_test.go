package flow

import (
	"testing"
	"time"
)

func TestOnlyALongRunOfHighThresholdsIsLasting(t *testing.T) {
	for name, test := range map[string]struct {
		threshold                Threshold
		interval                 time.Duration
		hasPromptReads, expected bool
	}{
		"most priorities":  {majorityThreshold, maxRefusalGap / 2, true, true},
		"a few priorities": {majorityThreshold - 1, maxRefusalGap / 2, true, false},
		"separate stalls":  {majorityThreshold, maxRefusalGap, true, false},
		"dropped requests": {majorityThreshold, 2 * maxRefusalGap, false, true},
	} {
		var shedder Shedder
		for age := time.Duration(0); age < 2*OverloadDelay; age += test.interval {
			if test.hasPromptReads {
				shedder.AddSample(time.Millisecond, time.Hour+age)
			}
			if isLasting := shedder.AddRefusal(test.threshold, time.Hour+age); isLasting != (test.expected && age >= OverloadDelay) {
				t.Errorf("%s: the refusal after %v has IsLasting %t", name, age, isLasting)
			}
		}
	}
}

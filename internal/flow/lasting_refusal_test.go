package flow

import (
	"testing"
	"time"
)

func TestOnlyALongRunOfLateReadsIsLasting(t *testing.T) {
	const lateDelay, lateTime = 2 * maxShedDelay, time.Second
	for name, test := range map[string]struct {
		promptTime, interval time.Duration
		expected             bool
	}{
		"late reads":       {0, 10 * time.Millisecond, true},
		"brief dips":       {lateTime / 4, 10 * time.Millisecond, true},
		"separate stalls":  {2 * lateTime, 10 * time.Millisecond, false},
		"dropped requests": {0, latenessMemory * 3 / 4, true},
	} {
		var shedder Shedder
		hasLasted := false
		for age := time.Duration(0); age < 4*OverloadDelay; age += test.interval {
			delay := lateDelay
			if age%(lateTime+test.promptTime) >= lateTime {
				delay = time.Millisecond
			}
			isLasting := shedder.AddSample(delay, time.Hour+age).IsLasting()
			if hasLasted = hasLasted || isLasting; isLasting && age < OverloadDelay {
				t.Errorf("%s: the threshold after %v is lasting, expected none before %v", name, age, OverloadDelay)
			}
			if test.promptTime == 0 && age >= OverloadDelay+2*shedSmoothingTime && !isLasting {
				t.Errorf("%s: the threshold after %v of late reads is not lasting", name, age)
			}
		}
		if hasLasted != test.expected {
			t.Errorf("%s: IsLasting was %t, expected %t", name, hasLasted, test.expected)
		}
	}
}

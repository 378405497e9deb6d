package transport

import (
	"testing"
	"time"
)

func TestOnlyWidespreadLatenessExtendsTimeouts(t *testing.T) {
	const timeout, prompt, late = 25 * time.Millisecond, 2 * time.Millisecond, 500 * time.Millisecond
	var estimator latenessEstimator
	addSamples := func(count, lateInterval int) time.Duration {
		for i := 1; i <= count; i++ {
			if i%lateInterval == 0 {
				estimator.addSample(late, timeout)
			} else {
				estimator.addSample(prompt, timeout)
			}
		}
		return estimator.extendTimeout(timeout)
	}
	if extended := addSamples(200, 20); extended > timeout+10*time.Millisecond {
		t.Errorf("one late server in 20 extends a timeout of %v to %v", timeout, extended)
	}
	if extended := addSamples(60, 1); extended < late {
		t.Errorf("the timeout is %v after three lookups' responses took %v, expected at least that", extended, late)
	}
	if extended := addSamples(100, 1000); extended > timeout+5*time.Millisecond {
		t.Errorf("the timeout is still %v after 100 prompt responses, expected about %v", extended, timeout)
	}
}

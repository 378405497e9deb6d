package flow

import (
	"testing"
	"time"
)

func TestRepeatsGetOnlyTheCapacityThatIsLeft(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]int{0: 2 * smallLimit, PromptDelay: 1} {
		limiter := Limiter{Clock: func() time.Duration { return time.Second }}
		limiter.Submit(func(func()) {}, nil)
		var releases []func()
		for range 100 {
			limiter.SubmitRepeat(func(release func()) { releases = append(releases, release) })
		}
		if len(releases) != smallLimit {
			t.Fatalf("%d repeats started at once, expected %d", len(releases), smallLimit)
		}
		for range smallLimit*smallLimit*repliesPerOperation + 1 {
			limiter.AddReply(delay, 0)
		}
		for _, release := range releases[:smallLimit] {
			release()
		}
		if runningCount := len(releases) - smallLimit; runningCount != expectedCount {
			t.Errorf("%d repeats run after replies with a delay of %v, expected %d", runningCount, delay, expectedCount)
		}
	}
}

package openloop

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wayfern/wayfern/lab/checker"
	"github.com/wayfern/wayfern/lab/history"
)

func TestSlowCallsDelayNoStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
		defer cancel()
		clock, startTimes := Clock{Origin: time.Now()}, make([]time.Duration, 4)
		clock.Run(ctx, NewPeriodicSchedule(time.Second, 2*time.Second), func(scheduled time.Duration) func() {
			return func() {
				startTimes[scheduled/(2*time.Second)] = clock.GetTime()
				time.Sleep(time.Minute)
			}
		})
		if expected := []time.Duration{time.Second, 3 * time.Second, 5 * time.Second, 0}; !slices.Equal(startTimes, expected) || clock.GetTime() != 65*time.Second {
			t.Errorf("got the start times %v and a return at %v, expected %v and 1m5s", startTimes, clock.GetTime(), expected)
		}
	})
}

func TestPoissonScheduleKeepsItsRateAndInterval(t *testing.T) {
	for _, rate := range []float64{0, 1000} {
		count := 0.0
		NewPoissonSchedule(rand.New(rand.NewPCG(1, 2)), rate, 10*time.Second, 20*time.Second).Start(func(_ time.Duration, callback func()) { callback() }, func(scheduled time.Duration) {
			if count++; scheduled < 10*time.Second || scheduled >= 20*time.Second {
				t.Errorf("got a call at %v, expected one from 10s to 20s", scheduled)
			}
		})
		if math.Abs(count-10*rate) > 0.3*rate {
			t.Errorf("got %g calls in 10s at the rate %g, expected %g within 3%%", count, rate, 10*rate)
		}
	}
}

func TestMixHasItsAbsentShareAndOffset(t *testing.T) {
	const drawCount = 100_000
	random, mix := rand.New(rand.NewPCG(1, 2)), Mix{AbsentShare: 0.5, Popularity: Zipf{Exponent: 1, Offset: 1}}
	var counts [2]float64
	for range drawCount {
		if index, isAnnounced := mix.Draw(random, len(counts)); isAnnounced {
			counts[index]++
		}
	}
	for index, expected := range []float64{0.5 * math.Log2(3.0/2), 0.5 * math.Log2(4.0/3)} {
		if share := counts[index] / drawCount; math.Abs(share-expected) > 0.005 {
			t.Errorf("index %d has the share %g, expected %g", index, share, expected)
		}
	}
}

func TestFoundWithoutProviderOrWithDuplicateIsWrong(t *testing.T) {
	for _, providers := range [][]int{nil, {7, 7}} {
		if latency, isWrong := (Answer[int]{history.Found, providers, 1}).Judge([]int{7}, true); !isWrong || latency != checker.InfiniteLatency {
			t.Errorf("the providers %v have the latency %v and isWrong %t, expected an infinite latency and true", providers, latency, isWrong)
		}
	}
}

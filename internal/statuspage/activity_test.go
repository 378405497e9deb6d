package statuspage

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func TestRecorderKeepsTenMinutesOfQuantilesAndBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		durations := prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: durationMetric, Buckets: []float64{1, 2, 4}}, []string{"outcome"})
		backlog := prometheus.NewGauge(prometheus.GaugeOpts{Name: backlogMetric})
		registry := prometheus.NewRegistry()
		registry.MustRegister(durations, backlog)
		recorder := NewRecorder(registry)
		go recorder.Run(t.Context())

		durations.WithLabelValues("found").Observe(3)
		durations.WithLabelValues("unavailable").Observe(100)
		time.Sleep(time.Second)
		if activity, err := recorder.GetActivity(); err != nil || activity.Lookups["unavailable"] != (Latency{1, 4, 4}) {
			t.Fatalf("GetActivity = %+v, %v, expected one lookup at the last bound", activity, err)
		}
		time.Sleep(time.Hour)
		for index := range 100 {
			durations.WithLabelValues("found").Observe(0.5 + float64(index/80))
		}
		backlog.Set(9)
		time.Sleep(sampleInterval)
		backlog.Set(2)

		activity, err := recorder.GetActivity()
		if err != nil || len(activity.Intervals) != maxSampleCount+1 || len(activity.Lookups) != 1 {
			t.Fatalf("GetActivity has %d intervals and the lookups %v (%v)", len(activity.Intervals), activity.Lookups, err)
		}
		if found := activity.Lookups["found"]; found.Count != 100 || found.P50Seconds != 0.625 || math.Abs(found.P99Seconds-1.95) > 1e-9 {
			t.Errorf("found = %+v, expected 100 lookups with p50 0.625 and p99 1.95", found)
		}
		if totals := activity.LookupTotals; totals["found"] != 101 || totals["unavailable"] != 1 {
			t.Errorf("the totals are %v, expected those of the first hour too", totals)
		}
		previous, current := activity.Intervals[maxSampleCount-1], activity.Intervals[maxSampleCount]
		if previous.AgeSeconds != 1 || previous.Lookups["found"].Count != 100 || previous.BacklogCount != 9 || len(current.Lookups) != 0 || current.BacklogCount != 2 {
			t.Errorf("the last intervals are %+v and %+v", previous, current)
		}
	})
}

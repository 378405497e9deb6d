package statuspage

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

const (
	sampleInterval = 5 * time.Second
	// maxSampleCount is ten minutes.
	maxSampleCount = 120

	durationMetric = "wayfern_lookup_duration_seconds"
	backlogMetric  = "wayfern_provider_unconfirmed_cids"
	peakMetric     = "wayfern_provider_peak_unconfirmed_cids"
	announceMetric = "wayfern_announces_total"
	atRiskMetric   = "wayfern_provider_at_risk"
	providedMetric = "wayfern_provided_cids"
)

// Latency summarizes lookups. The quantiles are interpolated in buckets that
// double in width, as in Prometheus, and are 0 if Count is.
type Latency struct {
	Count      uint64  `json:"count"`
	P50Seconds float64 `json:"p50_seconds"`
	P99Seconds float64 `json:"p99_seconds"`
}

// Interval is the activity between two samples.
type Interval struct {
	// AgeSeconds is the time since the end of the interval.
	AgeSeconds float64 `json:"age_seconds"`
	// Lookups has the outcomes that occurred.
	Lookups      map[string]Latency `json:"lookups"`
	BacklogCount float64            `json:"backlog_count"`
	// AnnouncedCount is the ids whose announce ended in the interval.
	AnnouncedCount float64 `json:"announced_count"`
}

// Activity is the recent work of a peer.
type Activity struct {
	// Intervals is in ascending order of time, and ends now.
	Intervals []Interval `json:"intervals"`
	// Lookups summarizes all of Intervals by outcome.
	Lookups       map[string]Latency `json:"lookups"`
	ProvidedCount float64            `json:"provided_count"`
	IsAtRisk      bool               `json:"is_at_risk"`
	// The totals, by outcome, and PeakBacklogCount are since the start of the process.
	LookupTotals     map[string]uint64  `json:"lookup_totals"`
	AnnounceTotals   map[string]float64 `json:"announce_totals"`
	PeakBacklogCount float64            `json:"peak_backlog_count"`
}

// histogram has cumulative counts. Lookups beyond the last bound are only in count.
type histogram struct {
	count  uint64
	bounds []float64
	counts []uint64
}

type sample struct {
	time      time.Time
	durations map[string]histogram
	gauges    map[string]float64
	// announces is by outcome, and announcedCount its sum.
	announces      map[string]float64
	announcedCount float64
}

// Recorder keeps recent samples of a peer's metrics. It is safe for concurrent use.
type Recorder struct {
	gatherer prometheus.Gatherer
	mutex    sync.Mutex
	samples  []sample
}

// NewRecorder returns a recorder whose first sample is that of a new process.
func NewRecorder(gatherer prometheus.Gatherer) *Recorder {
	return &Recorder{gatherer: gatherer, samples: []sample{{time: time.Now()}}}
}

// Run takes samples until ctx ends.
func (r *Recorder) Run(ctx context.Context) {
	for ticks := time.Tick(sampleInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if taken, err := r.takeSample(); err == nil {
			r.mutex.Lock()
			r.samples = append(r.samples[max(0, len(r.samples)-maxSampleCount):], taken)
			r.mutex.Unlock()
		}
	}
}

func (r *Recorder) takeSample() (sample, error) {
	families, err := r.gatherer.Gather()
	taken := sample{time: time.Now(), durations: map[string]histogram{}, gauges: map[string]float64{}, announces: map[string]float64{}}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			switch family.GetName() {
			case durationMetric:
				taken.durations[metric.GetLabel()[0].GetValue()] = newHistogram(metric.GetHistogram())
			case announceMetric:
				taken.announces[metric.GetLabel()[0].GetValue()] = metric.GetCounter().GetValue()
				taken.announcedCount += metric.GetCounter().GetValue()
			case backlogMetric, peakMetric, atRiskMetric, providedMetric:
				taken.gauges[family.GetName()] += metric.GetGauge().GetValue()
			}
		}
	}
	return taken, err
}

func newHistogram(gathered *dto.Histogram) histogram {
	h := histogram{count: gathered.GetSampleCount()}
	for _, bucket := range gathered.GetBucket() {
		h.bounds, h.counts = append(h.bounds, bucket.GetUpperBound()), append(h.counts, bucket.GetCumulativeCount())
	}
	return h
}

// GetActivity returns the recorded intervals and the one in progress.
func (r *Recorder) GetActivity() (Activity, error) {
	r.mutex.Lock()
	samples := slices.Clone(r.samples)
	r.mutex.Unlock()
	// It is taken second, so that no counter is lower than in samples.
	current, err := r.takeSample()
	if err != nil {
		return Activity{}, err
	}
	samples = append(samples, current)
	activity := Activity{Lookups: summarizeLookups(samples[0], current), ProvidedCount: current.gauges[providedMetric], IsAtRisk: current.gauges[atRiskMetric] > 0}
	activity.LookupTotals, activity.AnnounceTotals, activity.PeakBacklogCount = map[string]uint64{}, current.announces, current.gauges[peakMetric]
	for outcome, total := range current.durations {
		activity.LookupTotals[outcome] = total.count
	}
	for i, end := range samples[1:] {
		activity.Intervals = append(activity.Intervals, Interval{
			current.time.Sub(end.time).Seconds(), summarizeLookups(samples[i], end), end.gauges[backlogMetric], end.announcedCount - samples[i].announcedCount,
		})
	}
	return activity, nil
}

func summarizeLookups(start, end sample) map[string]Latency {
	latencies := map[string]Latency{}
	for outcome, total := range end.durations {
		if added := total.subtract(start.durations[outcome]); added.count > 0 {
			latencies[outcome] = Latency{added.count, added.estimateQuantile(0.5), added.estimateQuantile(0.99)}
		}
	}
	return latencies
}

func (h histogram) subtract(earlier histogram) histogram {
	h.count, h.counts = h.count-earlier.count, slices.Clone(h.counts)
	for i, count := range earlier.counts {
		h.counts[i] -= count
	}
	return h
}

func (h histogram) estimateQuantile(quantile float64) float64 {
	rank := quantile * float64(h.count)
	lowerBound, lowerCount := 0.0, 0.0
	for i, bound := range h.bounds {
		count := float64(h.counts[i])
		if count >= rank {
			return lowerBound + (bound-lowerBound)*(rank-lowerCount)/(count-lowerCount)
		}
		lowerBound, lowerCount = bound, count
	}
	return lowerBound
}

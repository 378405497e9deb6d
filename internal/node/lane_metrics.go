package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/wayfern/wayfern/internal/eventloop"
)

var (
	servedRequests  = newDescription("served_requests_total", "Replies to other peers, by outcome: ok, busy, refused or error.", "lane", "outcome")
	servedDurations = newDescription("served_request_duration_seconds", "Time from the arrival of a request at the host to its reply with the outcome ok.", "lane")
	queueLength     = newDescription("queue_length", "Requests and callbacks that wait for the event loop, and offloaded work that waits or runs.", "lane", "queue")
	pendingRequests = newDescription("pending_requests", "Requests that are queued or unanswered.", "lane")
)

// laneCollector exports the lanes of the loop that serves requests.
type laneCollector struct{ loop *eventloop.Loop }

// Describe implements prometheus.Collector.
func (laneCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{servedRequests, servedDurations, queueLength, pendingRequests} {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector. It omits the replies of a lane that has none, such as all those of a client.
func (c laneCollector) Collect(metrics chan<- prometheus.Metric) {
	for _, lane := range c.loop.ListLanes() {
		for queue, length := range map[string]int{"requests": lane.RequestCount, "callbacks": lane.CallbackCount, "offloaded": lane.OffloadCount} {
			sendGauge(metrics, queueLength, float64(length), lane.Name, queue)
		}
		sendGauge(metrics, pendingRequests, float64(lane.PendingCount), lane.Name)
		served := &lane.Served
		if *served == (eventloop.ServedCounts{}) {
			continue
		}
		buckets, okCount := map[float64]uint64{}, uint64(0)
		for index, count := range served.Latencies {
			if okCount += count; index < eventloop.LatencyBucketCount-1 {
				buckets[float64((eventloop.MinLatencyBound<<index).Microseconds())/1e6] = okCount
			}
		}
		metrics <- prometheus.MustNewConstHistogram(servedDurations, okCount, served.TotalLatency.Seconds(), buckets, lane.Name)
		for outcome, count := range map[string]uint64{"ok": okCount, "busy": served.BusyCount, "refused": served.RefusalCount, "error": served.InternalErrorCount} {
			metrics <- prometheus.MustNewConstMetric(servedRequests, prometheus.CounterValue, float64(count), lane.Name, outcome)
		}
	}
}

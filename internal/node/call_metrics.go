package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/wayfern/wayfern/internal/callstats"
)

var (
	startedCalls    = newDescription("calls_total", "Calls that this process has started.", "request", "purpose")
	callBytes       = newDescription("call_bytes_total", "Encoded requests and replies of those calls.", "request", "purpose", "message")
	retransmissions = newDescription("call_retransmissions_total", "Requests and polls that were sent after a retransmission timeout.", "request", "purpose")
	failedCalls     = newDescription("call_failures_total", "Calls that ended without an answer.", "request", "purpose", "reason")
)

// callCollector exports the counters of outbound calls.
type callCollector struct{ table *callstats.Table }

// Describe implements prometheus.Collector.
func (callCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{startedCalls, callBytes, retransmissions, failedCalls} {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector.
func (c callCollector) Collect(metrics chan<- prometheus.Metric) {
	for key, counts := range c.table.GetTotals() {
		sendCounter := func(description *prometheus.Desc, value int64, labels ...string) {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(value), append([]string{key.Request, string(key.Purpose)}, labels...)...)
		}
		sendCounter(startedCalls, counts.Calls)
		sendCounter(callBytes, counts.RequestBytes, "request")
		sendCounter(callBytes, counts.ReplyBytes, "reply")
		sendCounter(retransmissions, counts.Retransmissions)
		sendCounter(failedCalls, counts.Timeouts, "timeout")
		sendCounter(failedCalls, counts.Refusals, "refused")
		sendCounter(failedCalls, counts.Errors, "error")
		sendCounter(failedCalls, counts.Cancellations, "canceled")
	}
}

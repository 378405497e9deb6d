package eventloop

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/wire"
)

func TestLatencyBucketsIncludeTheirUpperBounds(t *testing.T) {
	for latency, expectedIndex := range map[time.Duration]int{
		-time.Second: 0, 0: 0, MinLatencyBound: 0, MinLatencyBound + 1: 1, time.Millisecond: 3, time.Millisecond + 1: 4,
		8192 * time.Millisecond: LatencyBucketCount - 2, time.Hour: LatencyBucketCount - 1,
	} {
		var counts ServedCounts
		if counts.addReply(&wire.Empty{}, latency); counts.Latencies[expectedIndex] != 1 || counts.TotalLatency != max(latency, 0) {
			t.Errorf("latency %v gives %+v, expected bucket %d", latency, counts, expectedIndex)
		}
	}
}

// A fast refusal must not make an overloaded server look fast.
func TestFailuresHaveNoLatency(t *testing.T) {
	var counts ServedCounts
	for _, reason := range []wire.FailureCode{wire.FailureBusy, wire.FailureInternal, wire.FailureQuota, wire.FailureInvalid} {
		counts.addReply(&wire.Failure{Reason: reason}, time.Millisecond)
	}
	if expected := (ServedCounts{BusyCount: 1, InternalErrorCount: 1, RefusalCount: 2}); counts != expected {
		t.Errorf("the counts are %+v, expected %+v", counts, expected)
	}
}

func BenchmarkCountReply(b *testing.B) {
	var counts ServedCounts
	reply := wire.Message(&wire.QueryReply{})
	for latency := time.Duration(0); b.Loop(); latency += 7919 {
		counts.addReply(reply, latency%time.Second)
	}
}

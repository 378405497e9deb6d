package roster

import (
	"flag"
	"runtime"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
)

var churnFactor = flag.Int("churn-factor", 1, "BenchmarkChurnEpoch replaces this many times 30% of the servers an hour")

// BenchmarkChurnEpoch applies the epochs of 60,000 servers of both keyspaces, with a
// full history. The slowest epoch is one that prunes it.
func BenchmarkChurnEpoch(b *testing.B) {
	const memberCount, churnRate = 60_000, 5
	parameters, joinCount := config.NewProductionParameters(), 0
	r := New(&parameters)
	applyChurn := func(count int) time.Duration {
		var changes Changes
		for range count {
			if joinCount >= memberCount {
				changes.Expiries = append(changes.Expiries, newTestEndpoint(joinCount-memberCount, 1).ID)
			}
			changes.Joins = append(changes.Joins, Join{Endpoint: newTestEndpoint(joinCount, 4100), Incarnation: 1 << 63, Counter: 4000})
			joinCount++
		}
		entry := &Entry{Base: r.GetEpoch(), Epoch: r.GetEpoch() + 1000}
		for _, membership := range r.GetMemberships()[:2] {
			changes.Keyspace = membership.GetVersion()
			entry.Changes = append(entry.Changes, changes)
		}
		start := time.Now()
		applyEncoded(b, r, entry)
		return time.Since(start)
	}
	applyChurn(memberCount)
	var pruneTime time.Duration
	for r.GetFloor() == 0 {
		pruneTime = applyChurn(*churnFactor * churnRate)
	}
	for b.Loop() {
		applyChurn(*churnFactor * churnRate)
	}
	b.ReportMetric(pruneTime.Seconds(), "prune-s")
	start := time.Now()
	r.findQuorumMembers(r.GetMembership(keyspace.BaseVersion), r.GetHorizon(), Reports{})
	b.ReportMetric(time.Since(start).Seconds(), "hold-end-s")
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
	start = time.Now()
	snapshot := r.Encode()
	b.ReportMetric(time.Since(start).Seconds(), "encode-s")
	b.ReportMetric(float64(len(snapshot))/1e6, "snapshot-MB")
	start = time.Now()
	if _, err := Decode(&parameters, snapshot); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(time.Since(start).Seconds(), "decode-s")
}

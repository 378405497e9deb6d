package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/roster"
)

// BenchmarkJoin runs five coordinators with production timers, and servers that
// all start within one renewal interval, until every server has a lease. It
// then times the leader's periodic work.
func BenchmarkJoin(b *testing.B) {
	for _, serverCount := range []int{10_000, 60_000} {
		b.Run(fmt.Sprint(serverCount), func(b *testing.B) {
			for b.Loop() {
				c := newStoppedCluster(b, 1, 5)
				c.network.Parameters = config.NewProductionParameters()
				c.startAll()
				start := c.world.Elapsed()
				c.addServers(serverCount)
				b.ReportMetric((c.world.Elapsed() - start).Seconds(), "virtual-s")
				c.world.Run(2 * c.network.RenewInterval)

				l := c.coordinators[c.getLeaderIndex()].leader
				c.waitUntil(2*time.Second, "the end of an epoch", func() bool { return l.host.Uptime()-l.applyTime > 990*time.Millisecond })
				var entry roster.Entry
				var snapshot []byte
				reportDuration(b, "scan-ms", func() { entry.Changes = l.scanLeases(&roster.Entry{})[1:] })
				l.observe()
				reportDuration(b, "observe-ms", func() { l.observe() })
				reportDuration(b, "snapshot-ms", func() { snapshot = l.roster.Encode() })
				b.ReportMetric(float64(len(codec.Encode(&entry))), "entry-B")
				b.ReportMetric(float64(len(snapshot)), "snapshot-B")
			}
		})
	}
}

func reportDuration(b *testing.B, unit string, work func()) {
	start := time.Now()
	work()
	b.ReportMetric(time.Since(start).Seconds()*1000, unit)
}

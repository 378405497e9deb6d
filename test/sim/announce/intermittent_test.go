package announce_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// An hour of the default timers takes 5 s here, so a restart and a renewal must fit in 2% of the interval.
func TestIntermittentProviderLosesNoRecord(t *testing.T) {
	const hour = 5 * time.Second
	for _, serverCount := range []int{8, 90} { // one region, and several
		t.Run(fmt.Sprint(serverCount, " servers"), func(t *testing.T) {
			n := simtest.NewNetwork(t, serverCount, 0, func(p *config.Parameters) {
				p.RecordLifetime, p.ReannounceInterval = 48*hour, 22*hour
				p.MembershipLease, p.RenewInterval, p.HeartbeatInterval, p.ProbeInterval = 12*time.Second, 4*time.Second, 10*time.Second, 3*time.Second
			})
			endTime, runningCount := n.Elapsed()+130*hour, 0
			for _, duty := range []struct{ online, offline time.Duration }{
				{8 * hour, 20 * hour}, {hour, 14 * hour}, {3 * hour, 25 * hour}, {21 * hour, 25*hour + hour/2}, {23 * hour, 25*hour + hour/2},
			} {
				provider := n.AddPeer(config.RoleClient, simtest.OldVersion)
				contents := n.Store(provider, 50)
				var runCycle func()
				runCycle = func() {
					n.AfterFunc(duty.online, provider.Crash)
					n.AfterFunc(duty.online+duty.offline, func() {
						if count := n.CountLapsed(simtest.OldVersion, contents); count > 0 {
							t.Errorf("%+v: %d of %d records have lapsed at %v", duty, count, len(contents), n.Elapsed())
						}
						if provider.Start(); n.Elapsed() < endTime {
							runCycle()
						} else {
							runningCount--
						}
					})
				}
				runningCount++
				runCycle()
			}
			if !n.WaitUntil(200*hour, func() bool { return runningCount == 0 }) {
				t.Fatal("the duty cycles did not end")
			}
		})
	}
}

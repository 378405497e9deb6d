package netclock

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
)

type stoppedClock struct{}

func (stoppedClock) Now() time.Time        { return time.Unix(1_000_000, 0) }
func (stoppedClock) Uptime() time.Duration { return 0 }

func TestNetworkTimeIgnoresAMinorityAndSlowReplies(t *testing.T) {
	network := &config.Network{Parameters: config.NewProductionParameters()}
	clock, now := New(stoppedClock{}, network), stoppedClock{}.Now()
	ahead := now.Add(time.Hour).UnixMilli()
	for index := range byte(5) {
		clock.AddClockSample(identity.PeerID{index}, now.UnixMilli(), 0, 0)
	}
	for index := range byte(40) {
		clock.AddClockSample(identity.PeerID{10 + index%4}, ahead, 0, 0)
		clock.AddClockSample(identity.PeerID{20 + index}, ahead, 0, network.ClockTolerance+1)
	}
	if networkTime, serverCount := clock.GetNetworkTime(); !networkTime.Equal(now) || serverCount != 9 || !clock.IsWithinTolerance() {
		t.Errorf("the network time is %v by %d servers, expected %v by 9", networkTime, serverCount, now)
	}
	if clock.AddClockSample(identity.PeerID{14}, ahead, 0, 0); clock.IsWithinTolerance() {
		t.Error("the local clock is within the tolerance although 5 of 9 servers are an hour ahead")
	}
	if cutoff, expected := clock.GetRetentionCutoff(), network.GetRetentionCutoff(now); cutoff != expected {
		t.Errorf("the retention cutoff is %d, expected that of the earlier clock, %d", cutoff, expected)
	}
}

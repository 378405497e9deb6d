package announce_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// changeProbeInterval returns once provider has adopted interval.
func changeProbeInterval(n *simtest.Network, provider *simulation.Node, interval time.Duration) {
	n.T.Helper()
	if err := n.Configure(simtest.NewChange(n.T, "probe_interval="+interval.String())); err != nil {
		n.T.Fatal(err)
	}
	if !n.WaitUntil(time.Minute, func() bool { return provider.Peer.Router.Network.ProbeInterval == interval }) {
		n.T.Fatalf("%s did not adopt the probe interval %v", provider.Name, interval)
	}
}

func TestLoweredProbeIntervalShortensTheWaitOfAnAddressChange(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0, simtest.UseProductionLifetime)
	contents, address := n.Store(n.OldClient, 5), n.NewClient.GetProviderAddress()
	changeProbeInterval(n, n.OldClient, 10*time.Minute)
	n.SetAddress(n.OldClient, address)
	changeProbeInterval(n, n.OldClient, time.Second)
	n.Run(10 * time.Second)
	n.ExpectAddress(contents, address)
}

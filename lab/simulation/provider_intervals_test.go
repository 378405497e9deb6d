package simulation_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/lab/simulation"
)

// changeProbeInterval returns once provider has adopted interval.
func (n *network) changeProbeInterval(provider *simulation.Node, interval time.Duration) {
	n.t.Helper()
	if err := n.Configure(newChange(n.t, "probe_interval="+interval.String())); err != nil {
		n.t.Fatal(err)
	}
	if !n.WaitUntil(time.Minute, func() bool { return provider.Peer.Router.Network.ProbeInterval == interval }) {
		n.t.Fatalf("%s did not adopt the probe interval %v", provider.Name, interval)
	}
}

func TestLoweredProbeIntervalShortensTheWaitOfAnAddressChange(t *testing.T) {
	n := newNetwork(t, 8, 0, useProductionLifetime)
	contents, address := n.store(n.oldClient, 5), n.newClient.GetProviderAddress()
	n.changeProbeInterval(n.oldClient, 10*time.Minute)
	n.setAddress(n.oldClient, address)
	n.changeProbeInterval(n.oldClient, time.Second)
	n.Run(10 * time.Second)
	n.expectAddress(contents, address)
}

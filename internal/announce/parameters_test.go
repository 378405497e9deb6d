package announce

import (
	"testing"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/netclock"
	"github.com/wayfern/wayfern/internal/routing"
)

// A saved priorExpiry keeps the previous release from opening the catalog.
func TestProviderWithoutRecordsKeepsNoFormerLifetime(t *testing.T) {
	h := virtual.NewNetwork(1).AddHost(virtual.NewEndpoint(virtual.NewKey(0), 0))
	network := &config.Network{Parameters: config.NewProductionParameters()}
	p := &Provider{Config: Config{Router: &routing.Router{Host: h, Clock: netclock.New(h, network), Network: network}}, checkTimer: host.NewTimer(h, func() {})}
	p.FollowParameters()
	network.RecordLifetime *= 2
	if p.FollowParameters(); p.timing.priorExpiry != 0 || p.timing.lifetime != network.RecordLifetime.Milliseconds() {
		t.Errorf("the timing is %+v, expected the new lifetime and no priorExpiry", p.timing)
	}
}

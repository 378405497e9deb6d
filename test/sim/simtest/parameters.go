package simtest

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/lab/simulation"
)

// UseProductionLeases sets the timers that decide how soon a view changes.
func UseProductionLeases(p *config.Parameters) {
	production := config.NewProductionParameters()
	p.MembershipLease, p.RenewInterval, p.EpochInterval = production.MembershipLease, production.RenewInterval, production.EpochInterval
	p.RequestTimeout, p.ProbeInterval, p.HeartbeatInterval = production.RequestTimeout, production.ProbeInterval, production.HeartbeatInterval
	p.WriteGrace, p.RepairInterval, p.RecordLifetime, p.ReannounceInterval = production.WriteGrace, production.RepairInterval, production.RecordLifetime, production.ReannounceInterval
}

// UseProductionLifetime sets the default record lifetime and re-announce interval.
func UseProductionLifetime(p *config.Parameters) {
	p.RecordLifetime, p.ReannounceInterval = 48*time.Hour, 22*time.Hour
}

// NewChange parses assignments such as "record_lifetime=15s".
func NewChange(t *testing.T, assignments ...string) (change config.Change) {
	t.Helper()
	for _, assignment := range assignments {
		parameter, err := config.ParseParameter(assignment)
		if err != nil {
			t.Fatal(err)
		}
		change.Parameters = append(change.Parameters, parameter)
	}
	return change
}

// GetLiveNetwork returns the configuration in force at a running server.
func (n *Network) GetLiveNetwork() *config.Network {
	return n.GetServers()[0].Peer.Router.Directory.Configuration.GetChain().GetNetwork()
}

// MustConfigure commits change, and waits until every running peer has its revision.
func (n *Network) MustConfigure(change config.Change) {
	n.T.Helper()
	expected := n.GetLiveNetwork().Revision + 1
	if err := n.Configure(change); err != nil {
		n.T.Fatal(err)
	}
	if !n.WaitUntil(10*time.Second, func() bool {
		return !slices.ContainsFunc(n.Peers, func(node *simulation.Node) bool {
			return node.Peer != nil && node.Peer.GetStatus().Configuration.Revision != expected
		})
	}) {
		n.T.Fatalf("revision %d has not reached every peer", expected)
	}
}

// UseMinuteInterval renews records of 10 minutes every minute.
func UseMinuteInterval(p *config.Parameters) {
	p.RecordLifetime, p.ReannounceInterval = 10*time.Minute, time.Minute
}

// LowerLifetimeInSplit cuts off farSide, lowers record_lifetime after delay, and runs beyond the usual end of the retention.
func (n *Network) LowerLifetimeInSplit(farSide []*simulation.Node, delay time.Duration) {
	n.T.Helper()
	n.Partition(farSide)
	n.Run(delay)
	if err := n.Configure(NewChange(n.T, "record_lifetime=15s")); err != nil {
		n.T.Fatal(err)
	}
	n.Run(3 * n.Config.GetHorizon())
}

// UseProductionTimers replaces all parameters by the defaults, held and without a subnet limit.
func UseProductionTimers(p *config.Parameters) {
	*p = config.NewProductionParameters()
	p.MaxServersPerSubnet, p.StartHeld = 0, true
}

// ShortenRecordLifetime divides the record lifetime and the re-announce interval by 10.
func ShortenRecordLifetime(p *config.Parameters) {
	p.RecordLifetime, p.ReannounceInterval = p.RecordLifetime/10, p.ReannounceInterval/10
}

// UseLowGates lets the network step although some clients are old.
func UseLowGates(p *config.Parameters) { p.PreferNewGate, p.NewOnlyGate = 0.1, 0.15 }

// UseLifetime returns an edit that sets the record lifetime and the re-announce interval.
func UseLifetime(lifetime, interval time.Duration) func(*config.Parameters) {
	return func(p *config.Parameters) { p.RecordLifetime, p.ReannounceInterval = lifetime, interval }
}

// UseShortLifetime scales the default lifetime and interval from hours to seconds.
func UseShortLifetime(p *config.Parameters) {
	p.RecordLifetime, p.ReannounceInterval = 48*time.Second, 22*time.Second
}

// UseGatesBelowASplit lets the network step although a split hides many of its servers.
func UseGatesBelowASplit(p *config.Parameters) { p.PreferNewGate, p.NewOnlyGate = 0.1, 0.2 }

// DisableTimedRepair leaves only the mechanisms that a change of membership starts.
func DisableTimedRepair(p *config.Parameters) { p.WriteGrace, p.RepairInterval = time.Hour, time.Hour }

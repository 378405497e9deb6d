package migration_test

import (
	"flag"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

var (
	costServerCount = flag.Int("cost-servers", 100, "the servers of TestOldProviderCostsAboutAsMuchAsANewOne")
	costIDCount     = flag.Int("cost-ids", 2000, "the ids of each provider in TestOldProviderCostsAboutAsMuchAsANewOne")
)

// providerCost is the duration of an operation and the message bytes that it caused.
type providerCost struct {
	duration  time.Duration
	byteCount int
}

// measureCost counts the messages from and to provider. Servers send none on its behalf.
func measureCost(n *simtest.Network, provider *simulation.Node, operation func()) (cost providerCost) {
	n.Observe = func(from, to identity.Endpoint, _ wire.Message, encoded []byte) {
		if from == provider.Endpoint || to == provider.Endpoint {
			cost.byteCount += len(encoded)
		}
	}
	startTime := n.Elapsed()
	operation()
	cost.duration = n.Elapsed() - startTime
	n.Run(time.Second) // for the replicas beyond the quorum
	n.Observe = nil
	return cost
}

// Both providers write both keyspaces, with empty view caches and round trips of 20 to 260 ms.
func TestOldProviderCostsAboutAsMuchAsANewOne(t *testing.T) {
	const maxDurationRatio, maxByteRatio, maxRenewalByteRatio = 2, 3, 1.5
	n := simtest.NewNetwork(t, *costServerCount, *costServerCount, func(p *config.Parameters) {
		*p = config.NewProductionParameters()
		p.MaxServersPerSubnet, p.MaxClientsPerSubnet, p.StartHeld = 0, 0, true
		p.Dwell, p.ReadingInterval, p.HeartbeatInterval = 0, time.Second, 2*time.Second
	})
	n.OldClient.Crash()
	for range 4 { // so that adoption stays above the gate
		n.AddPeer(config.RoleClient, simtest.NewVersion)
	}
	n.WaitForPhase("prefer-new")
	n.NewClient.Crash()
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		return 10*time.Millisecond + time.Duration(from.ID[0]^to.ID[0])*120*time.Millisecond/255, true
	}
	simtest.Start(n.OldClient, n.NewClient)
	n.Run(n.Config.MembershipLease)
	measure := func(provider *simulation.Node) (first, renewal providerCost) {
		contents := n.NewContents(*costIDCount)
		first = measureCost(n, provider, func() {
			if progress := n.ProvideInBulk(provider, contents); progress.StoredCount != len(contents) {
				t.Fatalf("%d of %d ids were stored", progress.StoredCount, len(contents))
			}
		})
		// Ids that needed no sweep are converted again for the catalog's index.
		first.byteCount += measureCost(n, provider, func() { n.Renew(provider) }).byteCount
		for _, index := range n.Random().Perm(len(contents))[:len(contents)/10] {
			n.WithdrawAtExpiry(provider, contents[index:index+1])
		}
		renewal = measureCost(n, provider, func() { n.Renew(provider) })
		t.Logf("version %d: first announce %v, and %d B an id with one renewal; renewal after 10%% withdrawals %v and %d B an id",
			provider.Version, first.duration, first.byteCount/len(contents), renewal.duration, renewal.byteCount/len(contents))
		return first, renewal
	}
	newFirst, newRenewal := measure(n.NewClient)
	oldFirst, oldRenewal := measure(n.OldClient)
	if oldFirst.duration > maxDurationRatio*newFirst.duration || oldFirst.byteCount > maxByteRatio*newFirst.byteCount {
		t.Errorf("an old provider's first announce cost %+v, expected at most %d times the duration and %d times the bytes of %+v", oldFirst, maxDurationRatio, maxByteRatio, newFirst)
	}
	if float64(oldRenewal.byteCount) > maxRenewalByteRatio*float64(newRenewal.byteCount) {
		t.Errorf("an old provider's renewal took %d B, expected at most %v times %d", oldRenewal.byteCount, maxRenewalByteRatio, newRenewal.byteCount)
	}
}

package coordinator_test

import (
	"bytes"
	"errors"
	"log/slog"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// replaceServers adds as many servers as are running, and then retires the old ones one by one.
func replaceServers(n *simtest.Network) {
	n.T.Helper()
	retired := n.GetServers()
	for range retired {
		n.AddPeer(config.RoleServer, simtest.NewVersion)
	}
	n.WaitUntilReady()
	for _, server := range retired {
		n.Stop(server)
	}
	n.WaitUntilReady()
}

func replaceCoordinator(n *simtest.Network, index int) (replaced *simulation.Node) {
	n.T.Helper()
	replaced, replacement := n.Coordinators[index], n.NewCoordinator()
	n.MustConfigure(config.Change{Replaced: replaced.Key.ID(), Replacement: &config.NamedEndpoint{Endpoint: replacement.Endpoint}})
	replacement.NetworkFile, n.Coordinators[index] = n.GetLiveNetwork(), replacement
	replacement.Start()
	n.SetObservedCoordinators(replacement.NetworkFile)
	if !n.WaitUntil(20*time.Second, func() bool { return replacement.Coordinator.GetStatus().IsReady }) {
		n.T.Fatalf("the replacement of coordinator %d has the status %+v", index, replacement.Coordinator.GetStatus())
	}
	return replaced
}

func TestEditedLifetimeInEveryFileStrandsNoRecord(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 10, func(p *config.Parameters) { p.RecordLifetime, p.ReannounceInterval = 48*time.Hour, 22*time.Hour })
	contents := n.Store(n.NewClient, 200)
	var logs bytes.Buffer
	n.Logger = slog.New(slog.NewTextHandler(&logs, nil))
	n.Config.RecordLifetime, n.Config.ReannounceInterval = 24*time.Hour, 11*time.Hour
	for _, node := range slices.Concat(n.Coordinators, n.Peers) {
		node.Crash()
		node.Start()
		n.Run(2 * time.Second)
	}
	replaceServers(n)
	n.ExpectFound(contents, n.NewClient)

	const expected = "record_lifetime is 48h in the network, not 24h as in the network file"
	for _, overrides := range [][]string{
		n.NewClient.Peer.GetStatus().Configuration.Overrides, n.GetServers()[0].Peer.GetStatus().Configuration.Overrides, n.Coordinators[0].Coordinator.GetStatus().Configuration.Overrides,
	} {
		if !slices.Contains(overrides, expected) {
			t.Errorf("overrides are %q, expected %q", overrides, expected)
		}
	}
	if count := strings.Count(logs.String(), expected); count < len(n.Coordinators)+len(n.Peers) {
		t.Errorf("%d log lines name the difference, expected one of each of %d processes", count, len(n.Coordinators)+len(n.Peers))
	}
}

func TestShorterLifetimeStrandsNoRecord(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 10)
	provider := n.AddPeer(config.RoleClient, simtest.NewVersion)
	n.WaitUntilReady()
	contents, renewed, storeTime := n.Store(provider, 200), n.Store(n.OldClient, 20), n.Elapsed()
	provider.Crash()
	n.MustConfigure(simtest.NewChange(t, "record_lifetime=1m"))
	renewed = append(renewed, n.Store(n.OldClient, 20)...)

	// By now the epoch of the writes is beyond the horizon of the new lifetime.
	n.Run(3 * time.Minute)
	replaceServers(n)
	n.Run(storeTime + simtest.RecordLifetime - time.Minute - n.Elapsed())
	n.ExpectFound(contents, provider)
	n.ExpectFound(renewed, n.OldClient)
	n.ExpectAbsent(n.NewContents(5))

	if !n.WaitUntil(5*time.Minute, func() bool { return n.GetLiveNetwork().RetainedExpiry == 0 }) {
		t.Error("the coordinators never ended the retention of the old lifetime")
	}
	n.ExpectAbsent(contents[:5])
	n.ExpectFound(renewed, n.OldClient)
	provider.Start() // it signs its first leases under the old lifetime
	n.Run(30 * time.Second)
	n.ExpectFound(contents, provider)
	if status := n.OldClient.Peer.GetStatus().Provider; status.IsAtRisk || status.UnconfirmedCount > 0 {
		t.Errorf("the provider's status is %+v", status)
	}
}

func TestRunningProviderRenewsUnderAMuchShorterLifetime(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8, func(p *config.Parameters) { p.RecordLifetime, p.ReannounceInterval = 48*time.Hour, 22*time.Hour })
	n.Store(n.NewClient, 20)
	n.NewClient.Crash() // or else the first lease would cover the next serials too
	n.NewClient.Start()
	n.Run(time.Minute)
	n.MustConfigure(simtest.NewChange(t, "record_lifetime=30s"))
	contents := n.Store(n.NewClient, 20)
	n.Run(2 * time.Minute)
	n.ExpectFound(contents, n.NewClient)
}

func TestLongerLifetimeNeedsNoPrunedHistory(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 10, func(p *config.Parameters) { p.RecordLifetime, p.ReannounceInterval = 24*time.Second, 11*time.Second })
	contents := n.Store(n.NewClient, 20)
	n.Stop(n.GetServers()[0])
	n.Run(90 * time.Second)
	n.MustConfigure(simtest.NewChange(t, "record_lifetime=1h"))
	n.Run(30 * time.Second)
	provider := n.NewClient
	provider.Crash()
	replaceServers(n)
	n.Run(time.Minute)
	n.ExpectFound(contents, provider, n.OldClient)
	n.ExpectAbsent(n.NewContents(5), n.OldClient)
}

func TestShorterLeaseOutlastsTheLeasesAlreadyGranted(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 0, func(p *config.Parameters) { p.MembershipLease = 20 * time.Second })
	isolated := n.GetServers()[9]
	n.Partition([]*simulation.Node{isolated})
	if err := n.Configure(simtest.NewChange(t, "membership_lease=3s")); err != nil {
		t.Fatal(err)
	}
	if !n.WaitUntil(time.Minute, func() bool { return n.GetServers()[0].Peer.GetStatus().Keyspaces[0].MemberCount == 9 }) {
		t.Fatal("the isolated server was never removed")
	}
	if n.GetLiveNetwork().MembershipLease != 3*time.Second || isolated.Peer.GetStatus().Keyspaces[0].IsLeased {
		t.Errorf("under a lease of %v, a removed server has the status %+v", n.GetLiveNetwork().MembershipLease, isolated.Peer.GetStatus())
	}
}

func TestChangeSurvivesACrashOfTheLeaderAtAnyStep(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 8)
	contents := n.Store(n.NewClient, 10)
	for step := range 12 {
		lifetime := simtest.RecordLifetime - time.Duration(1+step)*time.Second
		if err := n.Configure(simtest.NewChange(t, "record_lifetime="+lifetime.String())); err != nil {
			t.Fatal(err)
		}
		n.Run(time.Duration(step) * n.Config.EpochInterval / 10)
		leader := n.Coordinators[slices.IndexFunc(n.Coordinators, isLeader)]
		leader.Crash()
		if !n.WaitUntil(10*time.Second, func() bool { return n.GetLiveNetwork().RecordLifetime == lifetime }) {
			t.Fatalf("step %d: the lifetime is %v, expected %v", step, n.GetLiveNetwork().RecordLifetime, lifetime)
		}
		if step%3 == 0 {
			leader.WipeDisk()
		}
		leader.Start()
		n.Run(5 * time.Second)
		if status := leader.Coordinator.GetStatus(); !status.IsReady || status.Configuration.Revision != uint64(2+step) {
			t.Fatalf("step %d: the restarted coordinator has the status %+v", step, status)
		}
	}
	n.ExpectFound(contents, n.NewClient)
	n.ExpectAbsent(n.NewContents(5))
}

func TestImpossibleChangesAreRefused(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0)
	replacement := &config.NamedEndpoint{Endpoint: n.NewCoordinator().Endpoint}
	n.Coordinators[0].Crash()
	n.Run(5 * time.Second)
	for _, c := range []struct {
		change   config.Change
		expected string
	}{
		{simtest.NewChange(t, "fault_count=4"), "fault_count is fixed"},
		{simtest.NewChange(t, "start_held=false"), "only to a new network"},
		{simtest.NewChange(t, "dwell=1s", "dwell=2s"), "dwell is set twice"},
		{simtest.NewChange(t, "renew_interval=1m"), "must be less than membership_lease"},
		{config.Change{Replaced: n.OldClient.Key.ID(), Replacement: replacement}, "is not a coordinator"},
		{config.Change{Replaced: n.Coordinators[0].Key.ID(), Replacement: &config.NamedEndpoint{Endpoint: n.Coordinators[1].Endpoint}}, "repeats peer id"},
		{config.Change{Replaced: n.Coordinators[1].Key.ID(), Replacement: replacement}, "needs 2 running coordinators"},
	} {
		if err := n.Configure(c.change); err == nil || !strings.Contains(err.Error(), c.expected) {
			t.Errorf("%s: the error is %v, expected %q", &c.change, err, c.expected)
		}
	}
}

func TestPeersFollowTheReplacementOfEveryCoordinator(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 12)
	var logs bytes.Buffer
	n.Logger = slog.New(slog.NewTextHandler(&logs, nil))
	n.Coordinators[2].Crash()
	n.Coordinators[2].Start()
	n.Run(5 * time.Second)
	if err := n.Execute(policy.CommandResume); err != nil {
		t.Fatal(err)
	}
	n.OldClient.Crash()
	if !n.WaitUntil(time.Minute+n.Config.GetTimestampBound(), func() bool { return n.NewClient.Peer.GetStatus().Policy.MinReadVersion == simtest.NewVersion }) {
		t.Fatal("the network did not reach new-only")
	}
	n.Run(10 * time.Second)
	if changes := regexp.MustCompile(`the phase is changing.* phase=(\S+)`).FindAllStringSubmatch(logs.String(), -1); len(changes) != 2 || changes[0][1] != "prefer-new" || changes[1][1] != "new-only" {
		t.Errorf("a coordinator logged the phase changes %q", changes)
	}
	provider, offlineServer := n.AddPeer(config.RoleClient, simtest.NewVersion), n.GetServers()[11]
	n.WaitUntilReady()
	contents := n.Store(provider, 20)
	n.Stop(offlineServer)
	n.NewClient.Crash()

	n.Coordinators[0].Crash()
	n.Run(5 * time.Second)
	replaceCoordinator(n, 0)
	n.MustConfigure(simtest.NewChange(t, "dwell=1h"))
	for index := 1; index < len(n.Coordinators); index++ { // these go on running
		replaced := replaceCoordinator(n, index)
		n.ExpectAbsent(n.NewContents(3), provider)
		if n.Run(5 * time.Second); !replaced.Coordinator.GetStatus().IsReplaced || replaced.Coordinator.GetStatus().IsReady {
			t.Errorf("replaced coordinator %d has the status %+v", index, replaced.Coordinator.GetStatus())
		}
		replaced.Crash()
	}

	// None of the coordinators in the first network file is left.
	simtest.Start(offlineServer, n.NewClient)
	n.Config.Bootstrap = []identity.Endpoint{n.GetServers()[0].Endpoint}
	fromFirstFile := n.AddPeer(config.RoleClient, simtest.NewVersion)
	n.Config = n.GetLiveNetwork()
	fromLastFile := n.AddPeer(config.RoleClient, simtest.NewVersion)
	n.WaitUntilReady()
	n.ExpectFound(contents, provider, n.NewClient, fromFirstFile, fromLastFile)
	n.ExpectAbsent(n.NewContents(5), n.NewClient, fromFirstFile, fromLastFile)
	n.Store(fromFirstFile, 5)
	if revisions := offlineServer.Peer.Router.Directory.Configuration.GetChain().GetRevisions(); len(revisions) != 3 || revisions.GetSequence() != 5 {
		t.Errorf("the chain has %d revisions up to %d, expected the 3 replacements up to 5", len(revisions), revisions.GetSequence())
	}
}

func TestCoordinatorThatMissedAReplacementFollowsTheNewLeader(t *testing.T) {
	t.Parallel()
	n := &simtest.Network{Cluster: simulation.NewCluster(1, config.NewDevelopmentParameters(simtest.RecordLifetime), 5), T: t}
	for range 8 {
		n.AddPeer(config.RoleServer, simtest.OldVersion)
	}
	n.WaitUntilReady()
	late := n.Coordinators[4]
	late.Crash()
	replaceCoordinator(n, 0).Crash()
	electLeader(n, 0)
	if late.Start(); !n.WaitUntil(10*time.Second, func() bool { return late.Coordinator.GetStatus().IsReady }) {
		t.Errorf("the status is %+v", late.Coordinator.GetStatus())
	}
}

func TestPeerWithForeignCoordinatorsSaysSo(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0)
	n.Store(n.OldClient, 1)
	n.OldClient.Crash()
	n.OldClient.NetworkFile = n.Config.Clone()
	for index := range 2 {
		n.OldClient.NetworkFile.Coordinators[index].ID = virtual.NewKey(index).ID()
	}
	n.OldClient.Start()
	n.Run(10 * time.Second)
	if status := n.OldClient.Peer.GetStatus(); status.IsReady || !status.Provider.IsAtRisk || !strings.Contains(status.Configuration.Conflict, "network show") {
		t.Errorf("the status is %+v", status)
	}
}

func TestHostNamesAreResolvedAgainAfterAFailure(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0)
	addresses := map[string]netip.Addr{}
	n.LookupHost = func(name string) ([]netip.Addr, error) {
		if ip, exists := addresses[name]; exists {
			return []netip.Addr{ip}, nil
		}
		return nil, errors.New("no such host")
	}
	for _, node := range slices.Concat(n.Coordinators, n.Peers) {
		node.Crash()
		node.Start()
	}
	n.WaitUntilReady()
	for _, node := range n.Coordinators {
		addresses[node.Name+".test"] = node.Endpoint.Address.Addr()
		named := &config.NamedEndpoint{Endpoint: identity.Endpoint{ID: node.Key.ID()}, HostName: config.HostName{Name: node.Name + ".test", Port: node.Endpoint.Address.Port()}}
		n.MustConfigure(config.Change{Replaced: node.Key.ID(), Replacement: named})
		n.Run(2 * time.Second)
	}
	for _, node := range n.Coordinators {
		node.Crash()
		node.Endpoint.Address = n.NewCoordinator().Endpoint.Address
		addresses[node.Name+".test"] = node.Endpoint.Address.Addr()
		node.Start()
	}
	n.Run(15 * time.Second)
	n.WaitUntilReady()
	n.ExpectAbsent(n.NewContents(3))

	// A bootstrap server's name appears only after the client has started.
	simtest.Crash(n.Coordinators...)
	bootstrap := n.GetServers()[0].Endpoint
	n.Config.Bootstrap = n.Config.AddHostNames([]config.NamedEndpoint{{Endpoint: identity.Endpoint{ID: bootstrap.ID}, HostName: config.HostName{Name: "bootstrap.test", Port: bootstrap.Address.Port()}}})
	client := n.AddPeer(config.RoleClient, simtest.OldVersion)
	n.Run(5 * time.Second)
	addresses["bootstrap.test"] = bootstrap.Address.Addr()
	if !n.WaitUntil(15*time.Second, func() bool { return client.Peer.GetStatus().IsReady }) {
		t.Errorf("the client's status is %+v", client.Peer.GetStatus())
	}
}

func TestSecondServerWithAKeySaysWhyItCannotServe(t *testing.T) {
	for name, hasCopiedDisk := range map[string]bool{"empty disk": false, "copied disk": true} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 10, 10)
			first, second := n.GetServers()[0], n.AddPeer(config.RoleServer, simtest.NewVersion)
			n.Stop(second)
			second.WipeDisk()
			if second.Key, second.Endpoint.ID = first.Key, first.Key.ID(); hasCopiedDisk {
				second.Disk = first.Disk.Clone()
			}
			second.Start()
			if n.WaitUntil(30*time.Second, func() bool { return !first.Peer.GetStatus().IsReady }) {
				t.Fatalf("the first server's status is %+v", first.Peer.GetStatus())
			}
			n.ExpectFound(n.Store(n.NewClient, 20), n.NewClient)
			n.ExpectAbsent(n.NewContents(20))
			for _, space := range second.Peer.GetStatus().Keyspaces {
				if space.IsLeased || !strings.Contains(space.LeaseError, "another server with this key is renewing its lease at "+first.Endpoint.Address.String()) {
					t.Errorf("the second server's status is %+v", space)
				}
			}
			first.Crash()
			n.WaitUntilReady()
		})
	}
}

// Holders serve the lease with the latest expiry, which is the one from before the change.
func TestNewAddressReplacesLeasesOfALongerLifetime(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 10, simtest.UseProductionLifetime)
	provider := n.NewClient
	contents := n.Store(provider, 30)
	n.MustConfigure(simtest.NewChange(t, "record_lifetime=1h", "reannounce_interval=20m"))
	provider.Crash()
	provider.Endpoint.Address = netip.MustParseAddrPort("10.200.0.1:4100")
	provider.Start()
	n.Run(5 * time.Second)
	n.ExpectFound(contents, provider)

	address := multiaddr.StringCast("/ip4/10.200.0.2/tcp/443").Bytes()
	provider.Peer.SetProviderAddresses([][]byte{address}, func() {})
	n.Run(5 * time.Second)
	result := n.ExpectOutcome(n.OldClient, contents[0], lookup.Found)
	if addresses := result.Providers[0].Addresses; len(addresses) != 1 || !bytes.Equal(addresses[0], address) {
		t.Errorf("the record has the addresses %x, expected %x", addresses, address)
	}
}

func TestCutOffServerKeepsTheAddressOfANameThatHasAnswered(t *testing.T) {
	t.Run("all coordinators move after the heal", func(t *testing.T) { checkMoveOfNamedCoordinators(t, false) })
	t.Run("former leaders move in turn during the cut", func(t *testing.T) { checkMoveOfNamedCoordinators(t, true) })
}

func checkMoveOfNamedCoordinators(t *testing.T, isMoveDuringCut bool) {
	n := simtest.NewNetwork(t, 9, 0)
	addresses := map[string][]netip.Addr{}
	n.LookupHost = func(name string) ([]netip.Addr, error) { return slices.Clone(addresses[name]), nil }
	listCoordinatorsByName(n, addresses)
	if isMoveDuringCut {
		for index := range n.Coordinators {
			electLeader(n, index)
			n.Run(n.Config.MembershipLease)
		}
	}
	server := n.GetServers()[0]
	n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		return time.Millisecond, !slices.ContainsFunc(n.Coordinators, func(node *simulation.Node) bool {
			return from == server.Endpoint && to == node.Endpoint || from == node.Endpoint && to == server.Endpoint
		})
	}
	n.Run(20 * time.Second)
	if n.RunUntil(time.Minute, func() bool { return !server.Peer.GetStatus().IsReady }) {
		t.Errorf("the server that renews through relays has the status %+v", server.Peer.GetStatus().Keyspaces)
	}

	if !isMoveDuringCut {
		n.Link = func(_, _ identity.Endpoint) (time.Duration, bool) { return time.Millisecond, true }
	}
	for index, node := range n.Coordinators {
		node.Crash()
		node.Endpoint.Address = netip.AddrPortFrom(addresses[node.Name+".test"][1], node.Endpoint.Address.Port())
		node.Start()
		if isMoveDuringCut || index == len(n.Coordinators)-1 {
			n.Run(15 * time.Second)
		}
	}
	n.WaitUntilReady()
}

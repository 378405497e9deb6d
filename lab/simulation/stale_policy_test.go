package simulation_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
)

// useGatesBelowASplit lets the network step although a split hides many of its servers.
func useGatesBelowASplit(p *config.Parameters) { p.PreferNewGate, p.NewOnlyGate = 0.1, 0.2 }

func (n *network) expectNoExposure(provider *simulation.Node) {
	n.t.Helper()
	if counts := n.countExposures(func() {
		// Servers go on repairing the v1 records that they had before.
		content, observe := n.newContents(1)[0], n.Observe
		n.Observe = func(from, to identity.Endpoint, message wire.Message, encoded []byte) {
			if from.Address == provider.Endpoint.Address || bytes.Contains(encoded, content[2:]) {
				observe(from, to, message, encoded)
			}
		}
		if _, err := provider.Provide(content); err != nil {
			n.t.Fatal(err)
		}
	}); len(counts) > 0 {
		n.t.Errorf("messages of %s with a multihash: %v", provider.Name, counts)
	}
}

func TestProviderBeyondASplitHidesIDsOnceTheStatusSaysNewOnly(t *testing.T) {
	for name, serverCount := range map[string]int{"two servers": 2, "a write quorum": 16} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 30, 30, useGatesBelowASplit)
			n.AddPeer(config.RoleClient, newVersion)
			n.store(n.newClient, 1)
			n.Run(5 * time.Second)
			n.Partition(append(n.getServers()[:serverCount], n.newClient))
			n.execute(policy.CommandResume)
			n.waitForReportedPhase(migration.NewOnly)
			n.expectNoExposure(n.newClient)
			n.newClient.Crash()
			n.newClient.Start()
			n.expectNoExposure(n.newClient)
		})
	}
}

func TestRaisedHeartbeatIntervalRevivesNoPolicyCheck(t *testing.T) {
	n := newNetwork(t, 12, 12, useGatesBelowASplit)
	n.AddPeer(config.RoleClient, newVersion)
	n.store(n.newClient, 1)
	n.Partition([]*simulation.Node{n.newClient})
	n.execute(policy.CommandResume)
	n.waitForReportedPhase(migration.NewOnly)
	if err := n.Configure(config.Change{Parameters: []config.Parameter{{Key: "heartbeat_interval", Value: "2m"}, {Key: "probe_interval", Value: "30s"}}}); err != nil {
		t.Fatal(err)
	}
	n.Run(5 * time.Second)
	update, router := n.Coordinators[0].Coordinator.GetConfiguration().NewUpdate(0), n.newClient.Peer.Router
	if router.Directory.Configuration.Absorb(&update); router.Network.HeartbeatInterval != 2*time.Minute { // as "network show" does
		t.Fatalf("the provider has heartbeat_interval %v, expected that of the revision", router.Network.HeartbeatInterval)
	}
	n.expectNoExposure(n.newClient)
}

func TestPolicyThatAnotherNetworkSavedIsIgnored(t *testing.T) {
	n := newNetwork(t, 10, 10, func(p *config.Parameters) { p.PreferNewGate = 0.1 })
	for range 2 {
		n.execute(policy.CommandResume)
		n.waitForPhase("prefer-new")
		n.execute(policy.CommandStepBack)
		n.waitForPhase("serve-both")
	}
	n.Run(5 * time.Second)

	parameters := config.NewDevelopmentParameters(recordLifetime)
	parameters.StartNewOnly = true
	other := &network{Cluster: simulation.NewCluster(2, parameters, 3), t: t}
	crash(other.Coordinators...)
	other.Config.ID[0]++ // all clusters start with the same id
	start(other.Coordinators...)
	for range 9 {
		other.AddPeer(config.RoleServer, newVersion)
	}
	provider := other.AddPeer(config.RoleClient, newVersion)
	other.waitUntilReady()
	provider.Crash()
	provider.Disk.State = n.newClient.Disk.State.Clone()
	provider.Start()
	other.Run(10 * time.Second)
	other.expectNoExposure(provider)
}

func TestSavedPolicyOutlastsANetworkFileWithMoreCoordinators(t *testing.T) {
	n := newNetwork(t, 10, 10)
	n.moveToNewOnly()
	n.oldClient.Crash()
	n.Run(5 * time.Second)
	expected := n.newClient.Peer.GetStatus().Policy.Sequence
	n.newClient.Crash()
	n.addCoordinators(n.NewCoordinator(), n.NewCoordinator())
	n.newClient.NetworkFile = n.getLiveNetwork()
	n.Partition([]*simulation.Node{n.newClient})
	n.newClient.Start()
	if sequence := n.newClient.Peer.GetStatus().Policy.Sequence; sequence != expected {
		t.Errorf("the restarted peer has policy %d, expected %d", sequence, expected)
	}
}

func TestOldReadersAreServedUntilProvidersHaveStoppedWritingV1(t *testing.T) {
	n := newNetwork(t, 30, 30, useGatesBelowASplit, func(p *config.Parameters) { p.WriteGrace = time.Minute })
	n.waitForPhase("prefer-new")
	n.Partition(n.getServers()[:3])
	n.execute(policy.CommandResume)
	n.waitForStatus("stopped v1 writes", time.Minute, func(s migration.Status) bool { return s.OldWrites != nil })
	contents := n.store(n.newClient, 1)
	for n.expectOutcome(n.oldClient, contents[0], lookup.Found, lookup.VersionRefused).Outcome == lookup.Found && n.Elapsed() < 5*time.Minute {
		n.Run(time.Second)
	}
	n.waitForStatus("new-only within a lease of the first refusal", n.Config.MembershipLease+2*n.Config.ReadingInterval, func(s migration.Status) bool { return s.Phase == migration.NewOnly })
}

func TestProviderThatCannotVerifyThePolicyHidesIDs(t *testing.T) {
	n := newNetwork(t, 22, 22)
	n.moveToNewOnly()
	n.oldClient.Crash()
	for _, server := range n.getServers() {
		server.Host.SetHandler(requestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			server.Peer.HandleRequest(caller, request, func(message wire.Message) {
				switch reply := message.(type) {
				case *wire.QueryReply:
					reply.Context.Policy = nil
				case *wire.StoreReply:
					reply.Context.Policy = nil
				case *wire.HeartbeatReply:
					reply.Context.Policy = nil
				}
				send(message)
			})
		}))
	}
	n.expectNoExposure(n.AddPeer(config.RoleClient, newVersion))
}

func TestProviderBesideARestartedServerHidesIDs(t *testing.T) {
	n := newNetwork(t, 22, 22)
	site := []*simulation.Node{n.getServers()[0], n.newClient}
	n.stop(site...)
	n.moveToNewOnly()
	n.oldClient.Crash()
	n.Partition(site)
	start(site...)
	router := n.newClient.Peer.Router
	router.SendQuery(site[0].Endpoint, router.NewQuery(oldVersion, keyspace.Position{}), func(*routing.Reply, error) {})
	n.expectNoExposure(n.newClient)
}

func TestProviderThatStartsWithoutCoordinatorsStoresForTheWriteGrace(t *testing.T) {
	n := newNetwork(t, 22, 22, func(p *config.Parameters) { p.WriteGrace = 2 * time.Minute })
	n.Run(n.Config.RefreshInterval)
	crash(append(slices.Clone(n.Coordinators), n.newClient)...)
	n.Run(time.Minute)
	n.newClient.Start()
	n.store(n.newClient, 1)
	n.store(n.getServers()[0], 1)
	n.Run(n.Config.WriteGrace)
	n.expectNoExposure(n.newClient)
}

func TestRenewalOutlastsTheWriteGraceWithoutCoordinators(t *testing.T) {
	n := newNetwork(t, 22, 0, useShortLifetime)
	contents := n.store(n.newClient, 3)
	crash(n.Coordinators...)
	n.Run(n.Config.WriteGrace + 3*n.Config.RecordLifetime)
	n.expectFound(contents, n.newClient)
}

func TestCutOffProviderIsStoredOnlyWithEveryKeyspaceThatTheStatusRequires(t *testing.T) {
	for name, added := range map[string]keyspace.Version{"prefer-new": newVersion, "resumed v1 writes": oldVersion, "a further step back": oldVersion} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 40, 40, useGatesBelowASplit, func(p *config.Parameters) { p.WriteGrace = time.Minute })
			n.AddPeer(config.RoleClient, newVersion)
			provider, commands := n.oldClient, []policy.CommandKind{policy.CommandResume}
			if added == oldVersion {
				n.moveToNewOnly()
				provider, commands = n.newClient, []policy.CommandKind{policy.CommandStepBack, policy.CommandResumeOldWrites}
			}
			content := n.newContents(1)[0]
			n.store(provider, 1)
			n.Partition(append(n.getReplicas(oldVersion+newVersion-added, content)[:16], provider))
			for _, command := range commands {
				n.execute(command)
			}
			if name == "a further step back" {
				n.Run(3 * n.Config.MembershipLease)
				n.execute(policy.CommandStepBack)
			}
			if !n.WaitUntil(5*time.Minute, func() bool {
				status, err := n.GetStatus()
				return err == nil && (status.InstalledPolicy.Required.Contains(added) || n.getMigrationStatus().Keyspaces[added-1].Required)
			}) {
				t.Fatalf("keyspace %d is not required:\n%s", added, n.getMigrationStatus().Format())
			}
			results, err := provider.Provide(content)
			if err != nil || slices.ContainsFunc(results, func(r announce.Result) bool { return r.IsStored }) {
				t.Errorf("the announce returned %+v (error %v) with %d holders in keyspace %d, expected UNCONFIRMED", results, err, len(n.GetHolders(added, content)), added)
			}
		})
	}
}

func TestLeaderWithTheOldSoftwareReportsNoPolicyBeforeItIsEnforced(t *testing.T) {
	n := newNetwork(t, 40, 40, useGatesBelowASplit, func(p *config.Parameters) { p.WriteGrace = 30 * time.Second })
	n.AddPeer(config.RoleClient, newVersion)
	content := n.newContents(1)[0]
	n.store(n.oldClient, 1)
	replicas := n.getReplicas(oldVersion, content)
	n.Partition(append(slices.Clone(replicas[:16]), n.oldClient))
	n.execute(policy.CommandResume)
	if !n.WaitUntil(time.Minute, func() bool { return replicas[16].Peer.Router.Directory.GetPolicy().Required.Contains(newVersion) }) {
		t.Fatal("no policy requires v2")
	}
	for _, coordinator := range n.Coordinators {
		coordinator.Crash()
		coordinator.Version = oldVersion
		coordinator.Start()
	}
	if !n.WaitUntil(5*time.Minute, func() bool {
		status, err := n.GetStatus()
		return err == nil && status.InstalledPolicy.Required.Contains(newVersion)
	}) {
		t.Fatal("no status requires v2")
	}
	if results, err := n.oldClient.Provide(content); err != nil || results[0].IsStored {
		t.Errorf("the announce returned %+v (error %v), expected UNCONFIRMED", results, err)
	}
}

// The split keeps the policy that resumes v1 writes from being enforced, and so from the status.
func TestKeyspaceStaysRequiredWhileTheStatusNamesIt(t *testing.T) {
	n := newNetwork(t, 16, 16, useGatesBelowASplit, func(p *config.Parameters) { p.WriteGrace = time.Minute })
	n.moveToNewOnly()
	n.execute(policy.CommandStepBack)
	n.execute(policy.CommandStepBack)
	n.Run(6 * n.Config.MembershipLease)
	n.Partition(n.getServers()[:3])
	n.execute(policy.CommandResumeOldWrites)
	n.Run(6 * n.Config.MembershipLease)
	status, err := n.GetStatus()
	getFollowed := func() keyspace.Versions { return n.newClient.Peer.Router.Directory.GetPolicy().Required }
	if err != nil || !getFollowed().Contains(oldVersion) || !getFollowed().ContainsAll(status.InstalledPolicy.Required) {
		t.Fatalf("a provider requires keyspaces %v, and the status is %+v (error %v); expected v1 and those of the status", getFollowed().List(), status, err)
	}
	if !n.WaitUntil(2*time.Minute, func() bool { return !getFollowed().Contains(newVersion) }) {
		t.Error("serve-both still requires v2")
	}
}

package migration_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestProviderBeyondASplitHidesIDsOnceTheStatusSaysNewOnly(t *testing.T) {
	for name, serverCount := range map[string]int{"two servers": 2, "a write quorum": 16} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 30, 30, simtest.UseGatesBelowASplit)
			n.AddPeer(config.RoleClient, simtest.NewVersion)
			n.Store(n.NewClient, 1)
			n.Run(routing.GetRejoinBound(&n.Config.Parameters) + 5*time.Second) // the census's warm-up
			waiveProvider(n, n.NewClient.Key)                                   // the near side may have no write quorum for its record
			n.Partition(append(n.GetServers()[:serverCount], n.NewClient))
			n.MustExecute(policy.CommandResume)
			n.WaitForReportedPhase(migration.NewOnly)
			n.ExpectNoExposure(n.NewClient)
			n.NewClient.Crash()
			n.NewClient.Start()
			n.ExpectNoExposure(n.NewClient)
		})
	}
}

func TestRaisedHeartbeatIntervalRevivesNoPolicyCheck(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 12, simtest.UseGatesBelowASplit)
	n.AddPeer(config.RoleClient, simtest.NewVersion)
	n.Store(n.NewClient, 1)
	n.Partition([]*simulation.Node{n.NewClient})
	n.MustExecute(policy.CommandResume)
	n.WaitForReportedPhase(migration.NewOnly)
	if err := n.Configure(config.Change{Parameters: []config.Parameter{{Key: "heartbeat_interval", Value: "2m"}, {Key: "probe_interval", Value: "30s"}}}); err != nil {
		t.Fatal(err)
	}
	n.Run(5 * time.Second)
	update, router := n.Coordinators[0].Coordinator.GetConfiguration().NewUpdate(0), n.NewClient.Peer.Router
	if router.Directory.Configuration.Absorb(&update); router.Network.HeartbeatInterval != 2*time.Minute { // as "network show" does
		t.Fatalf("the provider has heartbeat_interval %v, expected that of the revision", router.Network.HeartbeatInterval)
	}
	n.ExpectNoExposure(n.NewClient)
}

func TestPolicyThatAnotherNetworkSavedIsIgnored(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 10, func(p *config.Parameters) { p.PreferNewGate = 0.1 })
	for range 2 {
		n.MustExecute(policy.CommandResume)
		n.WaitForPhase("prefer-new")
		n.MustExecute(policy.CommandStepBack)
		n.WaitForPhase("serve-both")
	}
	n.Run(5 * time.Second)

	parameters := config.NewDevelopmentParameters(simtest.RecordLifetime)
	parameters.StartNewOnly = true
	other := &simtest.Network{Cluster: simulation.NewCluster(2, parameters, 3), T: t}
	simtest.Crash(other.Coordinators...)
	other.Config.ID[0]++ // all clusters start with the same id
	simtest.Start(other.Coordinators...)
	for range 9 {
		other.AddPeer(config.RoleServer, simtest.NewVersion)
	}
	provider := other.AddPeer(config.RoleClient, simtest.NewVersion)
	other.WaitUntilReady()
	provider.Crash()
	provider.Disk.State = n.NewClient.Disk.State.Clone()
	provider.Start()
	other.Run(10 * time.Second)
	other.ExpectNoExposure(provider)
}

func TestSavedPolicyOutlastsANetworkFileWithMoreCoordinators(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 10)
	n.MoveToNewOnly()
	n.OldClient.Crash()
	n.Run(5 * time.Second)
	expected := n.NewClient.Peer.GetStatus().Policy.Sequence
	n.NewClient.Crash()
	n.AddCoordinators(n.NewCoordinator(), n.NewCoordinator())
	n.NewClient.NetworkFile = n.GetLiveNetwork()
	n.Partition([]*simulation.Node{n.NewClient})
	n.NewClient.Start()
	if sequence := n.NewClient.Peer.GetStatus().Policy.Sequence; sequence != expected {
		t.Errorf("the restarted peer has policy %d, expected %d", sequence, expected)
	}
}

func TestOldReadersAreServedUntilProvidersHaveStoppedWritingV1(t *testing.T) {
	n := simtest.NewNetwork(t, 30, 30, simtest.UseGatesBelowASplit, func(p *config.Parameters) { p.WriteGrace = time.Minute })
	n.WaitForPhase("prefer-new")
	n.Partition(n.GetServers()[:3])
	n.MustExecute(policy.CommandResume)
	n.WaitForStatus("stopped v1 writes", time.Minute, func(s migration.Status) bool { return s.OldWrites != nil })
	contents := n.Store(n.NewClient, 1)
	for n.ExpectOutcome(n.OldClient, contents[0], lookup.Found, lookup.VersionRefused).Outcome == lookup.Found && n.Elapsed() < 5*time.Minute {
		n.Run(time.Second)
	}
	n.WaitForStatus("new-only within a lease of the first refusal", n.Config.MembershipLease+2*n.Config.ReadingInterval, func(s migration.Status) bool { return s.Phase == migration.NewOnly })
}

func TestProviderThatCannotVerifyThePolicyHidesIDs(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 22)
	n.MoveToNewOnly()
	n.OldClient.Crash()
	for _, server := range n.GetServers() {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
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
	n.ExpectNoExposure(n.AddPeer(config.RoleClient, simtest.NewVersion))
}

func TestProviderBesideARestartedServerHidesIDs(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 22)
	site := []*simulation.Node{n.GetServers()[0], n.NewClient}
	n.Stop(site...)
	n.MoveToNewOnly()
	n.OldClient.Crash()
	n.Partition(site)
	simtest.Start(site...)
	router := n.NewClient.Peer.Router
	router.SendQuery(site[0].Endpoint, router.NewQuery(simtest.OldVersion, keyspace.Position{}), func(*routing.Reply, error) {})
	n.ExpectNoExposure(n.NewClient)
}

func TestProviderThatStartsWithoutCoordinatorsStoresForTheWriteGrace(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 22, func(p *config.Parameters) { p.WriteGrace = 2 * time.Minute })
	n.Run(n.Config.RefreshInterval)
	simtest.Crash(append(slices.Clone(n.Coordinators), n.NewClient)...)
	n.Run(time.Minute)
	n.NewClient.Start()
	n.Store(n.NewClient, 1)
	n.Store(n.GetServers()[0], 1)
	n.Run(n.Config.WriteGrace)
	n.ExpectNoExposure(n.NewClient)
}

func TestRenewalOutlastsTheWriteGraceWithoutCoordinators(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 0, simtest.UseShortLifetime)
	contents := n.Store(n.NewClient, 3)
	simtest.Crash(n.Coordinators...)
	n.Run(n.Config.WriteGrace + 3*n.Config.RecordLifetime)
	n.ExpectFound(contents, n.NewClient)
}

func TestCutOffProviderIsStoredOnlyWithEveryKeyspaceThatTheStatusRequires(t *testing.T) {
	for name, added := range map[string]keyspace.Version{"prefer-new": simtest.NewVersion, "resumed v1 writes": simtest.OldVersion, "a further step back": simtest.OldVersion} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 40, 40, simtest.UseGatesBelowASplit, func(p *config.Parameters) { p.WriteGrace = time.Minute })
			n.AddPeer(config.RoleClient, simtest.NewVersion)
			provider, commands := n.OldClient, []policy.CommandKind{policy.CommandResume}
			if added == simtest.OldVersion {
				n.MoveToNewOnly()
				provider, commands = n.NewClient, []policy.CommandKind{policy.CommandStepBack, policy.CommandResumeOldWrites}
			}
			content := n.NewContents(1)[0]
			n.Store(provider, 1)
			n.Partition(append(n.GetReplicas(simtest.OldVersion+simtest.NewVersion-added, content)[:16], provider))
			for _, command := range commands {
				n.MustExecute(command)
			}
			if name == "a further step back" {
				n.Run(3 * n.Config.MembershipLease)
				n.MustExecute(policy.CommandStepBack)
			}
			if !n.WaitUntil(5*time.Minute, func() bool {
				status, err := n.GetStatus()
				return err == nil && (status.InstalledPolicy.Required.Contains(added) || n.GetMigrationStatus().Keyspaces[added-1].Required)
			}) {
				t.Fatalf("keyspace %d is not required:\n%s", added, n.GetMigrationStatus().Format())
			}
			results, err := provider.Provide(content)
			if err != nil || slices.ContainsFunc(results, func(r announce.Result) bool { return r.IsStored }) {
				t.Errorf("the announce returned %+v (error %v) with %d holders in keyspace %d, expected UNCONFIRMED", results, err, len(n.GetHolders(added, content)), added)
			}
		})
	}
}

func TestLeaderWithTheOldSoftwareReportsNoPolicyBeforeItIsEnforced(t *testing.T) {
	n := simtest.NewNetwork(t, 40, 40, simtest.UseGatesBelowASplit, func(p *config.Parameters) { p.WriteGrace = 30 * time.Second })
	n.AddPeer(config.RoleClient, simtest.NewVersion)
	content := n.NewContents(1)[0]
	n.Store(n.OldClient, 1)
	replicas := n.GetReplicas(simtest.OldVersion, content)
	n.Partition(append(slices.Clone(replicas[:16]), n.OldClient))
	n.MustExecute(policy.CommandResume)
	if !n.WaitUntil(time.Minute, func() bool {
		return replicas[16].Peer.Router.Directory.GetPolicy().Required.Contains(simtest.NewVersion)
	}) {
		t.Fatal("no policy requires v2")
	}
	for _, coordinator := range n.Coordinators {
		coordinator.Crash()
		coordinator.Version = simtest.OldVersion
		coordinator.Start()
	}
	if !n.WaitUntil(5*time.Minute, func() bool {
		status, err := n.GetStatus()
		return err == nil && status.InstalledPolicy.Required.Contains(simtest.NewVersion)
	}) {
		t.Fatal("no status requires v2")
	}
	if results, err := n.OldClient.Provide(content); err != nil || results[0].IsStored {
		t.Errorf("the announce returned %+v (error %v), expected UNCONFIRMED", results, err)
	}
}

// The split keeps the policy that resumes v1 writes from being enforced, and so from the status.
func TestKeyspaceStaysRequiredWhileTheStatusNamesIt(t *testing.T) {
	n := simtest.NewNetwork(t, 16, 16, simtest.UseGatesBelowASplit, func(p *config.Parameters) { p.WriteGrace = time.Minute })
	n.MoveToNewOnly()
	n.MustExecute(policy.CommandStepBack)
	n.MustExecute(policy.CommandStepBack)
	n.Run(6 * n.Config.MembershipLease)
	n.Partition(n.GetServers()[:3])
	n.MustExecute(policy.CommandResumeOldWrites)
	n.Run(6 * n.Config.MembershipLease)
	status, err := n.GetStatus()
	getFollowed := func() keyspace.Versions { return n.NewClient.Peer.Router.Directory.GetPolicy().Required }
	if err != nil || !getFollowed().Contains(simtest.OldVersion) || !getFollowed().ContainsAll(status.InstalledPolicy.Required) {
		t.Fatalf("a provider requires keyspaces %v, and the status is %+v (error %v); expected v1 and those of the status", getFollowed().List(), status, err)
	}
	if !n.WaitUntil(2*time.Minute, func() bool { return !getFollowed().Contains(simtest.NewVersion) }) {
		t.Error("serve-both still requires v2")
	}
}

// stepBackWithoutV2 cuts off all of v2 and NewClient, so a step back follows the resumed v1 writes without waiting for their enforcement.
func stepBackWithoutV2(t *testing.T) (n *simtest.Network, content []byte) {
	t.Helper()
	n = simtest.NewNetwork(t, 20, 20, simtest.UseGatesBelowASplit, func(p *config.Parameters) { p.WriteGrace = 2 * time.Minute })
	n.MoveToNewOnly()
	n.MustExecute(policy.CommandStepBack)
	for range 20 {
		n.AddPeer(config.RoleServer, simtest.OldVersion)
	}
	n.Run(6 * n.Config.MembershipLease)
	n.Store(n.NewClient, 1)
	content = n.NewContents(1)[0]
	n.Partition(append(n.GetReplicas(simtest.NewVersion, content), n.NewClient))
	n.MustExecute(policy.CommandResumeOldWrites)
	n.MustExecute(policy.CommandStepBack)
	n.Run(6 * n.Config.MembershipLease)
	return n, content
}

func TestStatusRequiresNoKeyspaceThatAStepBackHasDropped(t *testing.T) {
	n, _ := stepBackWithoutV2(t)
	followed := n.OldClient.Peer.Router.Directory.GetPolicy().Required
	if followed.Contains(simtest.NewVersion) {
		t.Fatalf("a provider on the coordinators' side requires keyspaces %v, expected v1 alone", followed.List())
	}
	status, err := n.GetStatus()
	if err != nil {
		t.Fatal(err)
	}
	if required := status.InstalledPolicy.Required &^ status.Unenforced; !followed.ContainsAll(required) {
		t.Errorf("the status requires keyspaces %v, but a provider is confirmed with %v", required.List(), followed.List())
	}
}

func TestStatusNeverRequiresMoreThanAProviderDuringSteps(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 12)
	n.OldClient.Crash()
	runUntilFollowed := func(expected keyspace.Versions) {
		t.Helper()
		for start := n.Elapsed(); n.NewClient.Peer.Router.Directory.GetPolicy().Required != expected; n.Run(10 * time.Millisecond) {
			if n.Elapsed()-start > time.Hour {
				t.Fatalf("the provider does not come to require the keyspaces %v", expected.List())
			}
		}
		status, err := n.GetStatus()
		if err != nil || !expected.ContainsAll(status.InstalledPolicy.Required&^status.Unenforced) {
			t.Errorf("a provider requires the keyspaces %v, and the status is %+v (error %v)", expected.List(), status.InstalledPolicy, err)
		}
		for _, described := range n.GetMigrationStatus().Keyspaces {
			if described.Required && !expected.Contains(keyspace.Version(described.Version)) {
				t.Errorf("a provider requires the keyspaces %v, and the migration status requires v%d", expected.List(), described.Version)
			}
		}
	}
	n.MustExecute(policy.CommandResume)
	n.WaitForReportedPhase(migration.PreferNew)
	n.MustExecute(policy.CommandStepBack)
	runUntilFollowed(keyspace.NewVersions(simtest.OldVersion))
	n.MustExecute(policy.CommandResume)
	runUntilFollowed(keyspace.NewVersions(simtest.NewVersion))
}

func TestStatusRequiresNoKeyspaceThatAProviderBesideLostServersSkips(t *testing.T) {
	for name, software := range map[string]keyspace.Version{"new leader": simtest.NewVersion, "old leader": simtest.OldVersion} {
		t.Run(name, func(t *testing.T) {
			n, content := stepBackWithoutV2(t)
			for _, coordinator := range n.Coordinators {
				coordinator.Crash()
				coordinator.Version = software
				coordinator.Start()
			}
			isOldRequired := func() bool {
				status, err := n.GetStatus()
				return err == nil && (status.InstalledPolicy.Required &^ status.Unenforced).Contains(simtest.OldVersion)
			}
			isRequiredEarly := n.WaitUntil(6*n.Config.MembershipLease, isOldRequired)
			if results, err := n.NewClient.Provide(content); err != nil || !results[0].IsStored || len(n.GetHolders(simtest.OldVersion, content)) > 0 {
				t.Fatalf("the announce returned %+v (error %v), expected STORED in v2 alone", results, err)
			}
			if isRequiredEarly {
				t.Error("the status required v1 before an announce was STORED in v2 alone")
			}
			if !n.WaitUntil(5*time.Minute, isOldRequired) {
				t.Error("no status requires v1 after the write grace")
			}
		})
	}
}

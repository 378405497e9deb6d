package migration_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestNoMessageHasTheMultihashOnceNewKeyspaceIsComplete(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 22, simtest.UseShortLifetime)
	// These new clients use the network in serve-both and miss every later policy.
	var earlyContents [][]byte
	var stoppedClient *simulation.Node
	if counts := n.CountExposures(func() { earlyContents, stoppedClient = n.StoreAndExit(simtest.NewVersion, 1) }); len(counts) == 0 {
		t.Fatal("the observer did not see the multihash of an announce in serve-both")
	}
	disconnectedClient := n.AddPeer(config.RoleClient, simtest.NewVersion)
	n.ExpectAbsent(n.NewContents(1), disconnectedClient)
	n.Partition([]*simulation.Node{disconnectedClient})

	n.MoveToNewOnly()
	if !n.WaitUntil(2*n.Config.GetHorizon(), func() bool {
		status, err := n.GetStatus()
		return err == nil && status.InstalledPolicy.Complete == keyspace.NewVersions(simtest.NewVersion)
	}) {
		t.Fatal("the new keyspace did not become complete")
	}

	checkNoExposure := func(situation string, action func()) {
		if counts := n.CountExposures(action); len(counts) > 0 {
			t.Errorf("%s: messages with a multihash: %v", situation, counts)
		}
	}
	checkNoExposure("a client announces as soon as it is reconnected", func() {
		n.Heal()
		n.Store(disconnectedClient, 1)
	})
	checkNoExposure("a client announces, and renews its catalog, as soon as it restarts", func() {
		stoppedClient.Start()
		n.Store(stoppedClient, 1)
		n.Run(n.Config.ReannounceInterval)
		n.ExpectFound(earlyContents, stoppedClient, n.NewClient)
	})
	checkNoExposure("a client announces or looks up as soon as it first starts", func() {
		n.Store(n.AddPeer(config.RoleClient, simtest.NewVersion), 1)
		n.ExpectAbsent(n.NewContents(1), n.AddPeer(config.RoleClient, simtest.NewVersion))
	})
	checkNoExposure("servers join, leave and crash", func() {
		contents := n.Store(n.NewClient, 5)
		n.AddPeer(config.RoleServer, simtest.NewVersion)
		n.Stop(n.GetServers()[0])
		simtest.Crash(n.GetServers()[1])
		n.Run(n.Config.RecordLifetime)
		n.ExpectFound(contents, n.NewClient, n.NewClient)
	})
}

// Production heartbeats are rarer than lease renewals, so idle clients learn a policy late.
func TestIdleProvidersHideIDsOnceAnyStatusSaysNewOnly(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 22, func(p *config.Parameters) { p.HeartbeatInterval, p.ProbeInterval = 20*time.Second, 10*time.Second })
	n.OldClient.Crash()
	var providers []*simulation.Node
	for range 20 {
		providers = append(providers, n.AddPeer(config.RoleClient, simtest.NewVersion))
		n.Store(providers[len(providers)-1], 1)
		n.Run(time.Second)
	}
	n.MustExecute(policy.CommandResume)
	n.Run(n.Config.WriteGrace)
	// This provider misses every heartbeat from the last one in prefer-new on.
	cutOff := providers[0]
	waitForLastPolicyWithV1(n)
	n.Partition([]*simulation.Node{cutOff})
	n.WaitForReportedPhase(migration.NewOnly)
	n.Heal()
	if counts := n.CountExposures(func() {
		for _, provider := range providers {
			n.Store(provider, 1)
		}
	}); len(counts) > 0 {
		t.Errorf("messages with a multihash: %v", counts)
	}
}

// A server keeps its lease for a while without learning that v1 writes have stopped.
func TestProviderOfALaggingServerHidesIDsOnceTheStatusSaysNewOnly(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 22)
	n.OldClient.Crash()
	n.MustExecute(policy.CommandResume)
	writesOld := func(server *simulation.Node) bool {
		return server.Peer.Router.Directory.GetPolicy().Required.Contains(simtest.OldVersion)
	}
	servers := n.GetServers()
	if !n.RunUntil(time.Minute, func() bool {
		return slices.ContainsFunc(servers, func(server *simulation.Node) bool { return !writesOld(server) })
	}) {
		t.Fatal("v1 writes did not stop")
	}
	index := slices.IndexFunc(servers, writesOld)
	if index < 0 || !writesOld(n.NewClient) {
		t.Fatal("expected a server and the provider to lag")
	}
	n.Partition([]*simulation.Node{servers[index], n.NewClient})
	router := n.NewClient.Peer.Router
	n.WaitForStatus("new-only", time.Minute, func(s migration.Status) bool {
		router.SendQuery(servers[index].Endpoint, router.NewQuery(simtest.OldVersion, keyspace.Position{}), func(*routing.Reply, error) {})
		return s.Phase == migration.NewOnly
	})
	// The provider now reaches every server but that one.
	n.Partition(servers[index : index+1])
	if counts := n.CountExposures(func() { n.Store(n.NewClient, 1) }); len(counts) > 0 {
		t.Errorf("messages with a multihash: %v", counts)
	}
}

func TestNetworkThatStartsInNewOnlyNeverSeesAMultihash(t *testing.T) {
	t.Parallel()
	parameters := config.NewDevelopmentParameters(simtest.RecordLifetime)
	parameters.StartNewOnly = true
	n := &simtest.Network{Cluster: simulation.NewCluster(1, parameters, 3), T: t}
	if counts := n.CountExposures(func() {
		// The servers start more slowly than the governor would step back.
		for range 10 {
			n.AddPeer(config.RoleServer, simtest.NewVersion)
			n.Run(2 * time.Second)
		}
		provider := n.AddPeer(config.RoleClient, simtest.NewVersion)
		n.ExpectFound(n.Store(provider, 5), provider, provider)
		n.ExpectAbsent(n.NewContents(5), provider)
	}); len(counts) > 0 {
		t.Errorf("messages with a multihash: %v", counts)
	}
	only := keyspace.NewVersions(simtest.NewVersion)
	status, err := n.GetStatus()
	if err != nil {
		t.Fatal(err)
	}
	if p := status.InstalledPolicy; p.Sequence != 1 || p.Required != only || p.Complete != only || p.Populated != only {
		t.Errorf("the installed policy is %+v, expected the first, with v2 alone", p)
	}

	// One old client in two causes a step back, and is served through bridges.
	provider := n.AddPeer(config.RoleClient, simtest.NewVersion)
	contents, oldReader := n.Store(provider, 5), n.AddPeer(config.RoleClient, simtest.OldVersion)
	n.WaitForReportedPhase(migration.PreferNew)
	n.ExpectFound(contents, provider, oldReader)
	n.ExpectAbsent(n.NewContents(5), oldReader)
}

func TestV1WritesResumeOnlyOnCommand(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 22, simtest.UseShortLifetime)
	n.MoveToNewOnly()
	n.OldClient.Crash()
	var contents [][]byte
	if counts := n.CountExposures(func() {
		contents = n.Store(n.NewClient, 5)
		n.MustExecute(policy.CommandStepBack)
		n.MustExecute(policy.CommandStepBack)
		n.WaitForReportedPhase(migration.ServeBoth)
		contents = append(contents, n.Store(n.NewClient, 5)...)
		n.Run(2 * n.Config.GetHorizon())
	}); len(counts) > 0 {
		t.Errorf("messages with a multihash: %v", counts)
	}
	n.OldClient.Start()
	n.ExpectFound(contents, n.NewClient)
	n.ExpectAbsent(n.NewContents(5))

	n.MustExecute(policy.CommandResumeOldWrites)
	for deadline := n.Elapsed() + n.Config.GetHorizon() + 5*n.Config.MembershipLease; n.Elapsed() < deadline; n.Run(2 * time.Second) {
		n.ExpectFound(contents, n.NewClient)
	}
	n.ExpectHolders(simtest.OldVersion, contents)
	n.Run(n.Config.GetHorizon() + n.Config.GetLeaseBound())
	n.RunAll(n.GetServers(), (*simulation.Node).Downgrade)
	n.WaitUntilReady()
	n.ExpectFound(contents, n.NewClient)
}

// waitForLastPolicyWithV1 returns the first policy of the step to new-only, once a server has it.
func waitForLastPolicyWithV1(n *simtest.Network) *policy.Policy {
	n.T.Helper()
	directory := n.GetServers()[0].Peer.Router.Directory
	if !n.RunUntil(10*time.Minute, func() bool { return !directory.GetPolicy().Complete.Contains(simtest.OldVersion) }) {
		n.T.Fatal("the step to new-only did not begin")
	}
	return directory.GetPolicy()
}

// A small Store asks for no reservation, and is repeated for as long as its server is busy.
func TestRetriedWriteHidesIDsOnceTheProviderKnowsNewOnly(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 22)
	n.OldClient.Crash()
	n.MustExecute(policy.CommandResume)
	waitForLastPolicyWithV1(n)
	for _, server := range n.GetServers() {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			if store, isStore := request.(*wire.Store); isStore && store.Context.Keyspace == simtest.OldVersion {
				send(wire.NewFailure(wire.FailureBusy, "the server is overloaded"))
			} else {
				server.Peer.HandleRequest(caller, request, send)
			}
		}))
	}
	if counts := n.CountExposures(func() { n.NewClient.Peer.Provide(n.NewContents(1), time.Minute, func([]announce.Result, error) {}) }); len(counts) == 0 {
		t.Fatal("the provider did not start to write v1")
	}
	n.WaitForReportedPhase(migration.NewOnly)
	if counts := n.CountExposures(func() { n.Run(10 * time.Second) }); len(counts) > 0 {
		t.Errorf("messages with a multihash: %v", counts)
	}
}

// The write begins under a valid policy check, and is retried for longer than that lasts.
func TestWriteRetriedAcrossASplitHidesIDsOnceTheStatusSaysNewOnly(t *testing.T) {
	for name, knowsStep := range map[string]bool{"before the step": false, "during the step": true} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 22, 22, func(p *config.Parameters) { p.HeartbeatInterval, p.ProbeInterval = 20*time.Second, 10*time.Second })
			n.OldClient.Crash()
			n.MustExecute(policy.CommandResume)
			n.Run(n.Config.WriteGrace)
			provider := n.NewClient.Peer
			if last := waitForLastPolicyWithV1(n); knowsStep {
				provider.Router.Directory.AddPolicy(last)
			}
			hasWritten := false
			n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
				if intent, isIntent := message.(*wire.Intent); isIntent && intent.Context.Keyspace == simtest.OldVersion && !hasWritten {
					hasWritten = true
					n.Partition([]*simulation.Node{n.NewClient})
				}
			}
			provider.Provide(n.NewContents(1), 5*time.Minute, func([]announce.Result, error) {})
			n.WaitForReportedPhase(migration.NewOnly)
			if complete := provider.GetStatus().Policy.Complete; !hasWritten || complete.Contains(simtest.OldVersion) == knowsStep {
				t.Fatalf("hasWritten is %t with the complete keyspaces %v, expected true and v1 only before the step", hasWritten, complete.List())
			}
			// The split could heal before any of these messages.
			if counts := n.CountExposures(func() { n.Run(10 * time.Second) }); len(counts) > 0 {
				t.Errorf("messages with a multihash: %v", counts)
			}
		})
	}
}

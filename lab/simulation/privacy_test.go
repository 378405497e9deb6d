package simulation_test

import (
	"bytes"
	"fmt"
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
)

// countExposures runs action and counts, by type, the messages that contain the
// digest of any content from newContents.
func (n *network) countExposures(action func()) map[string]int {
	counts := map[string]int{}
	var contents [][]byte
	n.Observe = func(_, _ identity.Endpoint, message wire.Message, encoded []byte) {
		for len(contents) < n.contentCount {
			contents = append(contents, simulation.NewContent(len(contents)+1))
		}
		if slices.ContainsFunc(contents, func(content []byte) bool { return bytes.Contains(encoded, content[2:]) }) {
			counts[fmt.Sprintf("%T", message)]++
		}
	}
	action()
	n.Run(time.Second)
	n.Observe = nil
	return counts
}

func TestNoMessageHasTheMultihashOnceNewKeyspaceIsComplete(t *testing.T) {
	n := newNetwork(t, 22, 22, useShortLifetime)
	// These new clients use the network in serve-both and miss every later policy.
	var earlyContents [][]byte
	var stoppedClient *simulation.Node
	if counts := n.countExposures(func() { earlyContents, stoppedClient = n.storeAndExit(newVersion, 1) }); len(counts) == 0 {
		t.Fatal("the observer did not see the multihash of an announce in serve-both")
	}
	disconnectedClient := n.AddPeer(config.RoleClient, newVersion)
	n.expectAbsent(n.newContents(1), disconnectedClient)
	n.Partition([]*simulation.Node{disconnectedClient})

	n.moveToNewOnly()
	if !n.WaitUntil(2*n.Config.GetHorizon(), func() bool {
		status, err := n.GetStatus()
		return err == nil && status.InstalledPolicy.Complete == keyspace.NewVersions(newVersion)
	}) {
		t.Fatal("the new keyspace did not become complete")
	}

	checkNoExposure := func(situation string, action func()) {
		if counts := n.countExposures(action); len(counts) > 0 {
			t.Errorf("%s: messages with a multihash: %v", situation, counts)
		}
	}
	checkNoExposure("a client announces as soon as it is reconnected", func() {
		n.Heal()
		n.store(disconnectedClient, 1)
	})
	checkNoExposure("a client announces, and renews its catalog, as soon as it restarts", func() {
		stoppedClient.Start()
		n.store(stoppedClient, 1)
		n.Run(n.Config.ReannounceInterval)
		n.expectFound(earlyContents, stoppedClient, n.newClient)
	})
	checkNoExposure("a client announces or looks up as soon as it first starts", func() {
		n.store(n.AddPeer(config.RoleClient, newVersion), 1)
		n.expectAbsent(n.newContents(1), n.AddPeer(config.RoleClient, newVersion))
	})
	checkNoExposure("servers join, leave and crash", func() {
		contents := n.store(n.newClient, 5)
		n.AddPeer(config.RoleServer, newVersion)
		n.stop(n.getServers()[0])
		crash(n.getServers()[1])
		n.Run(n.Config.RecordLifetime)
		n.expectFound(contents, n.newClient, n.newClient)
	})
}

// Production heartbeats are rarer than lease renewals, so idle clients learn a policy late.
func TestIdleProvidersHideIDsOnceAnyStatusSaysNewOnly(t *testing.T) {
	n := newNetwork(t, 22, 22, func(p *config.Parameters) { p.HeartbeatInterval, p.ProbeInterval = 20*time.Second, 10*time.Second })
	n.oldClient.Crash()
	var providers []*simulation.Node
	for range 20 {
		providers = append(providers, n.AddPeer(config.RoleClient, newVersion))
		n.store(providers[len(providers)-1], 1)
		n.Run(time.Second)
	}
	n.execute(policy.CommandResume)
	n.Run(n.Config.WriteGrace)
	// This provider misses every heartbeat from the last one in prefer-new on.
	cutOff := providers[0]
	n.waitForLastPolicyWithV1()
	n.Partition([]*simulation.Node{cutOff})
	n.waitForReportedPhase(migration.NewOnly)
	n.Heal()
	if counts := n.countExposures(func() {
		for _, provider := range providers {
			n.store(provider, 1)
		}
	}); len(counts) > 0 {
		t.Errorf("messages with a multihash: %v", counts)
	}
}

// A server keeps its lease for a while without learning that v1 writes have stopped.
func TestProviderOfALaggingServerHidesIDsOnceTheStatusSaysNewOnly(t *testing.T) {
	n := newNetwork(t, 22, 22)
	n.oldClient.Crash()
	n.execute(policy.CommandResume)
	writesOld := func(server *simulation.Node) bool {
		return server.Peer.Router.Directory.GetPolicy().Required.Contains(oldVersion)
	}
	servers := n.getServers()
	if !n.RunUntil(time.Minute, func() bool {
		return slices.ContainsFunc(servers, func(server *simulation.Node) bool { return !writesOld(server) })
	}) {
		t.Fatal("v1 writes did not stop")
	}
	index := slices.IndexFunc(servers, writesOld)
	if index < 0 || !writesOld(n.newClient) {
		t.Fatal("expected a server and the provider to lag")
	}
	n.Partition([]*simulation.Node{servers[index], n.newClient})
	router := n.newClient.Peer.Router
	n.waitForStatus("new-only", time.Minute, func(s migration.Status) bool {
		router.SendQuery(servers[index].Endpoint, router.NewQuery(oldVersion, keyspace.Position{}), func(*routing.Reply, error) {})
		return s.Phase == migration.NewOnly
	})
	// The provider now reaches every server but that one.
	n.Partition(servers[index : index+1])
	if counts := n.countExposures(func() { n.store(n.newClient, 1) }); len(counts) > 0 {
		t.Errorf("messages with a multihash: %v", counts)
	}
}

func TestNetworkThatStartsInNewOnlyNeverSeesAMultihash(t *testing.T) {
	t.Parallel()
	parameters := config.NewDevelopmentParameters(recordLifetime)
	parameters.StartNewOnly = true
	n := &network{Cluster: simulation.NewCluster(1, parameters, 3), t: t}
	if counts := n.countExposures(func() {
		// The servers start more slowly than the governor would step back.
		for range 10 {
			n.AddPeer(config.RoleServer, newVersion)
			n.Run(2 * time.Second)
		}
		provider := n.AddPeer(config.RoleClient, newVersion)
		n.expectFound(n.store(provider, 5), provider, provider)
		n.expectAbsent(n.newContents(5), provider)
	}); len(counts) > 0 {
		t.Errorf("messages with a multihash: %v", counts)
	}
	only := keyspace.NewVersions(newVersion)
	status, err := n.GetStatus()
	if err != nil {
		t.Fatal(err)
	}
	if p := status.InstalledPolicy; p.Sequence != 1 || p.Required != only || p.Complete != only || p.Populated != only {
		t.Errorf("the installed policy is %+v, expected the first, with v2 alone", p)
	}

	// One old client in two causes a step back, and is served through bridges.
	provider := n.AddPeer(config.RoleClient, newVersion)
	contents, oldReader := n.store(provider, 5), n.AddPeer(config.RoleClient, oldVersion)
	n.waitForReportedPhase(migration.PreferNew)
	n.expectFound(contents, provider, oldReader)
	n.expectAbsent(n.newContents(5), oldReader)
}

func TestV1WritesResumeOnlyOnCommand(t *testing.T) {
	n := newNetwork(t, 22, 22, useShortLifetime)
	n.moveToNewOnly()
	n.oldClient.Crash()
	var contents [][]byte
	if counts := n.countExposures(func() {
		contents = n.store(n.newClient, 5)
		n.execute(policy.CommandStepBack)
		n.execute(policy.CommandStepBack)
		n.waitForReportedPhase(migration.ServeBoth)
		contents = append(contents, n.store(n.newClient, 5)...)
		n.Run(2 * n.Config.GetHorizon())
	}); len(counts) > 0 {
		t.Errorf("messages with a multihash: %v", counts)
	}
	n.oldClient.Start()
	n.expectFound(contents, n.newClient)
	n.expectAbsent(n.newContents(5))

	n.execute(policy.CommandResumeOldWrites)
	for deadline := n.Elapsed() + n.Config.GetHorizon() + 5*n.Config.MembershipLease; n.Elapsed() < deadline; n.Run(2 * time.Second) {
		n.expectFound(contents, n.newClient)
	}
	n.expectHolders(oldVersion, contents)
	n.Run(n.Config.GetHorizon() + n.Config.GetLeaseBound())
	n.runAll(n.getServers(), (*simulation.Node).Downgrade)
	n.waitUntilReady()
	n.expectFound(contents, n.newClient)
}

// waitForLastPolicyWithV1 returns the first policy of the step to new-only, once a server has it.
func (n *network) waitForLastPolicyWithV1() *policy.Policy {
	n.t.Helper()
	directory := n.getServers()[0].Peer.Router.Directory
	if !n.RunUntil(10*time.Minute, func() bool { return !directory.GetPolicy().Complete.Contains(oldVersion) }) {
		n.t.Fatal("the step to new-only did not begin")
	}
	return directory.GetPolicy()
}

// A small Store asks for no reservation, and is repeated for as long as its server is busy.
func TestRetriedWriteHidesIDsOnceTheProviderKnowsNewOnly(t *testing.T) {
	n := newNetwork(t, 22, 22)
	n.oldClient.Crash()
	n.execute(policy.CommandResume)
	n.waitForLastPolicyWithV1()
	for _, server := range n.getServers() {
		server.Host.SetHandler(requestHandlerFunc(func(caller host.Caller, request wire.Message, send func(wire.Message)) {
			if store, isStore := request.(*wire.Store); isStore && store.Context.Keyspace == oldVersion {
				send(wire.NewFailure(wire.FailureBusy, "the server is overloaded"))
			} else {
				server.Peer.HandleRequest(caller, request, send)
			}
		}))
	}
	if counts := n.countExposures(func() { n.newClient.Peer.Provide(n.newContents(1), time.Minute, func([]announce.Result, error) {}) }); len(counts) == 0 {
		t.Fatal("the provider did not start to write v1")
	}
	n.waitForReportedPhase(migration.NewOnly)
	if counts := n.countExposures(func() { n.Run(10 * time.Second) }); len(counts) > 0 {
		t.Errorf("messages with a multihash: %v", counts)
	}
}

// The write begins under a valid policy check, and is retried for longer than that lasts.
func TestWriteRetriedAcrossASplitHidesIDsOnceTheStatusSaysNewOnly(t *testing.T) {
	for name, knowsStep := range map[string]bool{"before the step": false, "during the step": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 22, 22, func(p *config.Parameters) { p.HeartbeatInterval, p.ProbeInterval = 20*time.Second, 10*time.Second })
			n.oldClient.Crash()
			n.execute(policy.CommandResume)
			n.Run(n.Config.WriteGrace)
			provider := n.newClient.Peer
			if last := n.waitForLastPolicyWithV1(); knowsStep {
				provider.Router.Directory.AddPolicy(last)
			}
			hasWritten := false
			n.Observe = func(_, _ identity.Endpoint, message wire.Message, _ []byte) {
				if store, isStore := message.(*wire.Store); isStore && store.Context.Keyspace == oldVersion && !hasWritten {
					hasWritten = true
					n.Partition([]*simulation.Node{n.newClient})
				}
			}
			provider.Provide(n.newContents(1), 5*time.Minute, func([]announce.Result, error) {})
			n.waitForReportedPhase(migration.NewOnly)
			if complete := provider.GetStatus().Policy.Complete; !hasWritten || complete.Contains(oldVersion) == knowsStep {
				t.Fatalf("hasWritten is %t with the complete keyspaces %v, expected true and v1 only before the step", hasWritten, complete.List())
			}
			// The split could heal before any of these messages.
			if counts := n.countExposures(func() { n.Run(10 * time.Second) }); len(counts) > 0 {
				t.Errorf("messages with a multihash: %v", counts)
			}
		})
	}
}

package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/lab/simulation"
)

func TestStartingReaderReadsNoV1OnceThatIsNotWritten(t *testing.T) {
	n := newNetwork(t, 22, 22, useShortLifetime)
	site := []*simulation.Node{n.getServers()[0], n.newClient}
	n.stop(site...)
	n.moveToNewOnly()
	n.oldClient.Crash()
	reader := n.AddPeer(config.RoleClient, newVersion)
	if !n.WaitUntil(3*n.Config.GetHorizon(), func() bool { return reader.Peer.GetStatus().Policy.Complete == keyspace.NewVersions(newVersion) }) {
		t.Fatal("v2 did not become complete")
	}
	reader = n.AddPeer(config.RoleClient, newVersion)
	if count := n.countReads(reader, oldVersion, func() { n.expectAbsent(n.newContents(1), reader) }); count > 0 {
		t.Errorf("a new client made %d reads in v1, expected none", count)
	}

	n.Partition(site)
	start(site...)
	router := n.newClient.Peer.Router
	router.SendQuery(site[0].Endpoint, router.NewQuery(oldVersion, keyspace.Position{}), func(*routing.Reply, error) {})
	router.AfterFunc(200*time.Millisecond, n.Heal)
	if count := n.countReads(n.newClient, oldVersion, func() { n.expectAbsent(n.newContents(1), n.newClient) }); count > 0 {
		t.Errorf("a client beside a restarted server made %d reads in v1, expected none", count)
	}
}

func TestLookupThatIsPausedAcrossNewOnlySendsNothingMoreInV1(t *testing.T) {
	n := newNetwork(t, 10, 10, useShortLifetime, useGatesBelowASplit)
	reader := n.AddPeer(config.RoleClient, newVersion)
	n.waitUntilReady()
	n.expectAbsent(n.newContents(1), reader)
	n.Partition([]*simulation.Node{reader})
	var outcome lookup.Outcome
	if n.countReads(reader, oldVersion, func() {
		reader.Peer.Find(n.newContents(1)[0], lookup.Options{Timeout: time.Hour}, func(result lookup.Result) { outcome = result.Outcome })
		n.Run(time.Second)
	}) == 0 {
		t.Fatal("the lookup did not read v1 before the step")
	}
	reader.Host.Pause()
	n.moveToNewOnly()
	n.oldClient.Crash()
	n.waitUntilComplete(keyspace.NewVersions(newVersion))
	n.Heal()
	if count := n.countReads(reader, oldVersion, func() { reader.Host.Resume(); n.Run(20 * time.Second) }); count > 0 || outcome != lookup.NotFound {
		t.Errorf("the lookup made %d reads in v1 and has the outcome %v, expected none and %v", count, outcome, lookup.NotFound)
	}
}

func TestHoldDoesNotKeepV2FromBecomingComplete(t *testing.T) {
	n := newNetwork(t, 28, 28, useShortLifetime, func(p *config.Parameters) { p.AwaitComplete = true })
	n.oldClient.Crash()
	contents := n.store(n.newClient, 50)
	crash(n.getServers()[:11]...)
	n.Run(3 * n.Config.MembershipLease)
	n.execute(policy.CommandResume)
	if !n.WaitUntil(5*n.Config.GetHorizon(), func() bool { return n.getMigrationStatus().Phase == migration.NewOnly }) {
		t.Fatalf("the network has not reached new-only:\n%s", n.getMigrationStatus().Format())
	}
	n.expectFound(contents, n.newClient, n.newClient)
}

func TestAddedFinderFollowsThePolicyOfItsPeer(t *testing.T) {
	n := newNetwork(t, 22, 22, useShortLifetime, func(p *config.Parameters) { p.ProbeInterval = time.Minute })
	n.moveToNewOnly()
	n.oldClient.Crash()
	key := virtual.NewKey(9000)
	added := &simulation.Node{Endpoint: virtual.NewEndpoint(key, 9000)}
	finder := n.newClient.Peer.NewFinderFactory()(n.AddHost(added.Endpoint), n.Config.Clone(), key.ID())
	find := func() {
		simulation.Await(n.Cluster, func(done func(lookup.Result)) { finder.Find(n.newContents(1)[0], lookup.Options{}, done) })
	}
	if n.countReads(added, oldVersion, find) == 0 {
		t.Fatal("the finder did not read v1 while v2 was incomplete")
	}
	// No server tells the finder of the next policy.
	n.Link = func(_, to identity.Endpoint) (time.Duration, bool) { return time.Millisecond, to != added.Endpoint }
	n.waitUntilComplete(keyspace.NewVersions(newVersion))
	if count := n.countReads(added, oldVersion, find); count > 0 || finder.Router.Directory.GetPolicy().Sequence != n.newClient.Peer.GetStatus().Policy.Sequence {
		t.Errorf("the finder made %d reads in v1 under policy %d, expected none under that of its peer", count, finder.Router.Directory.GetPolicy().Sequence)
	}
}

func TestNewReaderFindsV1RecordsLongAfterTheCoordinatorsCrash(t *testing.T) {
	n := newNetwork(t, 22, 0)
	contents := n.store(n.oldClient, 3)
	crash(n.Coordinators...)
	n.Run(2 * n.Config.WriteGrace)
	n.expectFound(contents, n.oldClient, n.newClient)
}

func TestCutOffOldReaderIsNotRefusedAfterAStepBack(t *testing.T) {
	n := newNetwork(t, 22, 22)
	n.moveToNewOnly()
	content := n.store(n.newClient, 1)[0]
	n.expectOutcome(n.oldClient, content, lookup.VersionRefused)
	n.Partition(append(n.getServers(), n.oldClient))
	n.execute(policy.CommandStepBack)
	n.Run(3 * n.Config.MembershipLease)
	n.expectOutcome(n.oldClient, content, lookup.Unavailable, lookup.Found)
}

func TestRefusedOldReaderSendsNoMultihash(t *testing.T) {
	n := newNetwork(t, 22, 22)
	contents := n.store(n.newClient, 1)
	n.moveToNewOnly()
	n.expectOutcome(n.oldClient, n.newContents(1)[0], lookup.VersionRefused)
	if counts := n.countExposures(func() { n.expectOutcome(n.oldClient, contents[0], lookup.VersionRefused) }); len(counts) > 0 {
		t.Errorf("messages with a multihash: %v", counts)
	}
	n.Partition([]*simulation.Node{n.oldClient})
	n.execute(policy.CommandStepBack)
	n.Run(2 * n.Config.MembershipLease)
	n.Heal()
	n.expectFound(contents, n.newClient, n.oldClient)
}

func TestNewReaderFindsARecordThatOnlyV1HasWhileThatIsWritten(t *testing.T) {
	n := newNetwork(t, 22, 20, useShortLifetime)
	n.oldClient.Crash()
	n.waitForPhase("prefer-new")
	n.waitUntilComplete(keyspace.NewVersions(oldVersion, newVersion))
	contents := n.newContents(3)
	n.writeOnlyV1(virtual.NewKey(9000), contents)
	for _, content := range contents {
		n.expectOutcome(n.newClient, content, lookup.Found)
	}
	n.expectAbsent(n.newContents(3), n.newClient)
}

func TestRecordThatOnlyV1HasIsFoundUntilItsExpiryAcrossNewOnly(t *testing.T) {
	n := newNetwork(t, 22, 22, func(p *config.Parameters) {
		p.RecordLifetime, p.ReannounceInterval, p.AwaitComplete = time.Minute, 25*time.Second, true
	})
	n.oldClient.Crash()
	n.waitForPhase("prefer-new")
	n.waitUntilComplete(keyspace.NewVersions(oldVersion, newVersion))
	contents, expiry := n.newContents(1), n.Elapsed()+n.Config.RecordLifetime
	n.writeOnlyV1(virtual.NewKey(9000), contents)
	n.execute(policy.CommandResume)
	for ; n.Elapsed() < expiry-time.Second; n.Run(time.Second) {
		n.expectOutcome(n.newClient, contents[0], lookup.Found)
	}
	if !n.WaitUntil(n.Config.GetHorizon(), func() bool { return n.newClient.Peer.GetStatus().Policy.MinReadVersion == newVersion }) {
		t.Fatalf("old readers are still served:\n%s", n.getMigrationStatus().Format())
	}
	if count := n.countReads(n.newClient, oldVersion, func() { n.expectAbsent(slices.Concat(contents, n.newContents(1)), n.newClient) }); count > 0 {
		t.Errorf("the reader made %d reads in v1 in new-only, expected none", count)
	}
}

package migration_test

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
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestStartingReaderReadsNoV1OnceThatIsNotWritten(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 22, simtest.UseShortLifetime)
	site := []*simulation.Node{n.GetServers()[0], n.NewClient}
	n.Stop(site...)
	n.MoveToNewOnly()
	n.OldClient.Crash()
	reader := n.AddPeer(config.RoleClient, simtest.NewVersion)
	if !n.WaitUntil(3*n.Config.GetHorizon(), func() bool {
		return reader.Peer.GetStatus().Policy.Complete == keyspace.NewVersions(simtest.NewVersion)
	}) {
		t.Fatal("v2 did not become complete")
	}
	reader = n.AddPeer(config.RoleClient, simtest.NewVersion)
	if count := countReads(n, reader, simtest.OldVersion, func() { n.ExpectAbsent(n.NewContents(1), reader) }); count > 0 {
		t.Errorf("a new client made %d reads in v1, expected none", count)
	}

	n.Partition(site)
	simtest.Start(site...)
	router := n.NewClient.Peer.Router
	router.SendQuery(site[0].Endpoint, router.NewQuery(simtest.OldVersion, keyspace.Position{}), func(*routing.Reply, error) {})
	router.AfterFunc(200*time.Millisecond, n.Heal)
	if count := countReads(n, n.NewClient, simtest.OldVersion, func() { n.ExpectAbsent(n.NewContents(1), n.NewClient) }); count > 0 {
		t.Errorf("a client beside a restarted server made %d reads in v1, expected none", count)
	}
}

func TestLookupThatIsPausedAcrossNewOnlySendsNothingMoreInV1(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 10, simtest.UseShortLifetime, simtest.UseGatesBelowASplit)
	reader := n.AddPeer(config.RoleClient, simtest.NewVersion)
	n.WaitUntilReady()
	n.ExpectAbsent(n.NewContents(1), reader)
	n.Partition([]*simulation.Node{reader})
	var outcome lookup.Outcome
	if countReads(n, reader, simtest.OldVersion, func() {
		reader.Peer.Find(n.NewContents(1)[0], lookup.Options{Timeout: time.Hour}, func(result lookup.Result) { outcome = result.Outcome })
		n.Run(time.Second)
	}) == 0 {
		t.Fatal("the lookup did not read v1 before the step")
	}
	reader.Host.Pause()
	n.MoveToNewOnly()
	n.OldClient.Crash()
	n.WaitUntilComplete(keyspace.NewVersions(simtest.NewVersion))
	n.Run(n.Config.MembershipLease) // until then, some servers rightly name the policy under which v1 is still read
	n.Heal()
	if count := countReads(n, reader, simtest.OldVersion, func() { reader.Host.Resume(); n.Run(20 * time.Second) }); count > 0 || outcome != lookup.NotFound {
		t.Errorf("the lookup made %d reads in v1 and has the outcome %v, expected none and %v", count, outcome, lookup.NotFound)
	}
}

func TestHoldDoesNotKeepV2FromBecomingComplete(t *testing.T) {
	n := simtest.NewNetwork(t, 28, 28, simtest.UseShortLifetime, func(p *config.Parameters) { p.AwaitComplete = true })
	n.OldClient.Crash()
	contents := n.Store(n.NewClient, 50)
	simtest.Crash(n.GetServers()[:11]...)
	n.Run(3 * n.Config.MembershipLease)
	n.MustExecute(policy.CommandResume)
	if !n.WaitUntil(5*n.Config.GetHorizon(), func() bool { return n.GetMigrationStatus().Phase == migration.NewOnly }) {
		t.Fatalf("the network has not reached new-only:\n%s", n.GetMigrationStatus().Format())
	}
	n.ExpectFound(contents, n.NewClient, n.NewClient)
}

func TestAddedFinderFollowsThePolicyOfItsPeer(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 22, simtest.UseShortLifetime, func(p *config.Parameters) { p.ProbeInterval = time.Minute })
	n.Run(routing.GetRejoinBound(&n.Config.Parameters)) // the census's warm-up grows with ProbeInterval
	n.MoveToNewOnly()
	n.OldClient.Crash()
	key := virtual.NewKey(9000)
	added := &simulation.Node{Endpoint: virtual.NewEndpoint(key, 9000)}
	finder := n.NewClient.Peer.NewFinderFactory()(n.AddHost(added.Endpoint), n.Config.Clone(), key.ID())
	find := func() {
		simulation.Await(n.Cluster, func(done func(lookup.Result)) { finder.Find(n.NewContents(1)[0], lookup.Options{}, done) })
	}
	if countReads(n, added, simtest.OldVersion, find) == 0 {
		t.Fatal("the finder did not read v1 while v2 was incomplete")
	}
	// No server tells the finder of the next policy.
	n.Link = func(_, to identity.Endpoint) (time.Duration, bool) { return time.Millisecond, to != added.Endpoint }
	n.WaitUntilComplete(keyspace.NewVersions(simtest.NewVersion))
	if count := countReads(n, added, simtest.OldVersion, find); count > 0 || finder.Router.Directory.GetPolicy().Sequence != n.NewClient.Peer.GetStatus().Policy.Sequence {
		t.Errorf("the finder made %d reads in v1 under policy %d, expected none under that of its peer", count, finder.Router.Directory.GetPolicy().Sequence)
	}
}

func TestNewReaderFindsV1RecordsLongAfterTheCoordinatorsCrash(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 0)
	contents := n.Store(n.OldClient, 3)
	simtest.Crash(n.Coordinators...)
	n.Run(2 * n.Config.WriteGrace)
	n.ExpectFound(contents, n.OldClient, n.NewClient)
}

func TestCutOffOldReaderIsNotRefusedAfterAStepBack(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 22)
	n.MoveToNewOnly()
	content := n.Store(n.NewClient, 1)[0]
	n.ExpectOutcome(n.OldClient, content, lookup.VersionRefused)
	n.Partition(append(n.GetServers(), n.OldClient))
	n.MustExecute(policy.CommandStepBack)
	n.Run(3 * n.Config.MembershipLease)
	n.ExpectOutcome(n.OldClient, content, lookup.Unavailable, lookup.Found)
}

func TestRefusedOldReaderSendsNoMultihash(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 22)
	contents := n.Store(n.NewClient, 1)
	n.MoveToNewOnly()
	n.ExpectOutcome(n.OldClient, n.NewContents(1)[0], lookup.VersionRefused)
	if counts := n.CountExposures(func() { n.ExpectOutcome(n.OldClient, contents[0], lookup.VersionRefused) }); len(counts) > 0 {
		t.Errorf("messages with a multihash: %v", counts)
	}
	n.Partition([]*simulation.Node{n.OldClient})
	n.MustExecute(policy.CommandStepBack)
	n.Run(2 * n.Config.MembershipLease)
	n.Heal()
	n.ExpectFound(contents, n.NewClient, n.OldClient)
}

func TestNewReaderFindsARecordThatOnlyV1HasWhileThatIsWritten(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 20, simtest.UseShortLifetime)
	n.OldClient.Crash()
	n.WaitForPhase("prefer-new")
	n.WaitUntilComplete(keyspace.NewVersions(simtest.OldVersion, simtest.NewVersion))
	contents := n.NewContents(3)
	writeOnlyV1(n, virtual.NewKey(9000), contents)
	for _, content := range contents {
		n.ExpectOutcome(n.NewClient, content, lookup.Found)
	}
	n.ExpectAbsent(n.NewContents(3), n.NewClient)
}

func TestRecordThatOnlyV1HasIsFoundUntilItsExpiryAcrossNewOnly(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 22, func(p *config.Parameters) {
		p.RecordLifetime, p.ReannounceInterval, p.AwaitComplete = time.Minute, 25*time.Second, true
	})
	n.OldClient.Crash()
	n.WaitForPhase("prefer-new")
	n.WaitUntilComplete(keyspace.NewVersions(simtest.OldVersion, simtest.NewVersion))
	contents, expiry := n.NewContents(1), n.Elapsed()+n.Config.RecordLifetime
	writeOnlyV1(n, virtual.NewKey(9000), contents)
	n.MustExecute(policy.CommandResume)
	for ; n.Elapsed() < expiry-time.Second; n.Run(time.Second) {
		n.ExpectOutcome(n.NewClient, contents[0], lookup.Found)
	}
	if !n.WaitUntil(n.Config.GetHorizon(), func() bool { return n.NewClient.Peer.GetStatus().Policy.MinReadVersion == simtest.NewVersion }) {
		t.Fatalf("old readers are still served:\n%s", n.GetMigrationStatus().Format())
	}
	if count := countReads(n, n.NewClient, simtest.OldVersion, func() { n.ExpectAbsent(slices.Concat(contents, n.NewContents(1)), n.NewClient) }); count > 0 {
		t.Errorf("the reader made %d reads in v1 in new-only, expected none", count)
	}
}

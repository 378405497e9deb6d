package recovery_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// suspectThreeHolders plants a record on the 3 farthest replicas, and cuts those off until they are suspects.
func suspectThreeHolders(n *simtest.Network) (content []byte, holders []*simulation.Node, provider *simulation.Node) {
	n.Run(2 * n.Config.MembershipLease) // past the first repair round
	content = n.NewContents(1)[0]
	holders = n.GetReplicas(simtest.OldVersion, content)[17:]
	provider = n.Plant(content, holders)
	n.Partition(holders)
	n.Run(3 * n.Config.MembershipLease)
	n.ExpectOutcome(n.OldClient, content, lookup.Unavailable)
	return content, holders, provider
}

func TestHoldOutlastsJoins(t *testing.T) {
	for name, joinCount := range map[string]int{"one join": 1, "joins that replace all replicas and split the region": 45} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 24, 0, simtest.DisableTimedRepair)
			content, holders, provider := suspectThreeHolders(n)
			n.AddClosestServers(content, joinCount)
			n.Partition(holders)
			expectNeverMissing(n, content, 40*time.Second)
			n.Heal()
			n.Run(10 * n.Config.MembershipLease)
			n.ExpectFound([][]byte{content}, provider, n.OldClient)
			n.ExpectAbsent(n.NewContents(20), n.OldClient)
		})
	}
}

// The joiners displace holders that are cut off but still listed.
func TestHoldIncludesHoldersDisplacedBeforeTheirRemoval(t *testing.T) {
	for name, test := range map[string]struct{ serverCount, joinCount int }{
		"one join": {24, 1}, "joins that displace all holders": {24, 3}, "joins that split the region": {24, 45}, "no successors": {20, 1},
	} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, test.serverCount, 0, simtest.DisableTimedRepair)
			n.Run(2 * n.Config.MembershipLease) // past the first repair round
			content := n.NewContents(1)[0]
			holders := n.GetReplicas(simtest.OldVersion, content)[17:]
			provider := n.Plant(content, holders)
			n.Partition(holders)
			n.AddClosestServers(content, test.joinCount)
			n.Partition(holders)
			expectNeverMissing(n, content, 3*n.Config.MembershipLease)
			n.ExpectOutcome(n.OldClient, content, lookup.Unavailable)
			expectNeverMissing(n, content, 15*time.Second)
			n.Heal()
			n.Run(10 * n.Config.MembershipLease)
			n.ExpectFound([][]byte{content}, provider, n.OldClient)
			n.ExpectAbsent(n.NewContents(20), n.OldClient)
		})
	}
}

func TestHoldOutlastsABriefReturnAndRestarts(t *testing.T) {
	n := simtest.NewNetwork(t, 24, 0, simtest.DisableTimedRepair)
	content, holders, provider := suspectThreeHolders(n)
	others := slices.DeleteFunc(n.GetServers(), func(server *simulation.Node) bool { return slices.Contains(holders, server) })
	simtest.Crash(holders[1:]...)
	n.CutFromPeers(holders[0])
	waitForMemberCount(n, others[0], len(others)+1)
	expectNeverMissing(n, content, 15*time.Second)
	n.Partition(holders)
	waitForMemberCount(n, others[0], len(others))
	expectNeverMissing(n, content, 15*time.Second)
	simtest.Crash(others...)
	simtest.Start(others...)
	expectNeverMissing(n, content, 15*time.Second)

	n.Heal() // the others pull from the one holder that returns, and need the other two no more
	n.Run(5 * n.Config.MembershipLease)
	n.ExpectAbsent(n.NewContents(20), n.OldClient)
	n.CutFromPeers(holders[0])
	n.ExpectFound([][]byte{content}, provider, n.OldClient)
}

// Each holder is listed again without a link to any peer, and then expires alone.
func TestHoldOutlastsReturnsThatReachOnlyTheCoordinators(t *testing.T) {
	for name, isSimultaneous := range map[string]bool{"one at a time": false, "all at once": true} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, 24, 0, simtest.DisableTimedRepair)
			content, holders, provider := suspectThreeHolders(n)
			observer, memberCount := n.GetReplicas(simtest.OldVersion, content)[0], len(n.GetServers())-len(holders)
			linkToCoordinators := func(linked []*simulation.Node) {
				n.CutFromPeers(holders...)
				link := n.Link
				n.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
					delay, isUp := link(from, to)
					isCutOff := func(endpoint identity.Endpoint) bool {
						return slices.ContainsFunc(holders, func(holder *simulation.Node) bool {
							return holder.Endpoint == endpoint && !slices.Contains(linked, holder)
						})
					}
					return delay, isUp && !isCutOff(from) && !isCutOff(to)
				}
				waitForMemberCount(n, observer, memberCount+len(linked))
				expectNeverMissing(n, content, 4*n.Config.MembershipLease)
			}
			for index := range holders {
				if isSimultaneous {
					linkToCoordinators(holders[index:])
				} else {
					linkToCoordinators(holders[index : index+1])
				}
			}
			linkToCoordinators(nil)
			n.Heal()
			n.Run(10 * n.Config.MembershipLease)
			n.ExpectFound([][]byte{content}, provider, n.OldClient)

			for _, holder := range holders { // they have spread their records, so their crashes are churn
				simtest.Crash(holder)
				n.Run(4 * n.Config.MembershipLease)
			}
			n.ExpectAbsent(n.NewContents(20), n.OldClient)
		})
	}
}

func TestHoldOutlastsTheReturnOfASuspectWithAnEmptyDisk(t *testing.T) {
	n := simtest.NewNetwork(t, 24, 0, simtest.DisableTimedRepair)
	content, holders, _ := suspectThreeHolders(n)
	holders[0].Crash()
	holders[0].WipeDisk()
	n.Partition(holders[1:])
	holders[0].Start()
	n.Run(5 * n.Config.MembershipLease)
	if result := n.OldClient.Find(content); result.Outcome != lookup.Unavailable || !strings.Contains(result.Reason, "held by a suspected split") {
		t.Errorf("the lookup ended %s (%s), expected %s because of a hold", result.Outcome, result.Reason, lookup.Unavailable)
	}
	n.Heal()
	n.Run(5 * n.Config.MembershipLease)
	n.ExpectOutcome(n.OldClient, content, lookup.Found)
	n.ExpectAbsent(n.NewContents(20), n.OldClient)
}

func TestTwoHoldersAreHeldIfTheThirdIsWipedBeforeItsRemoval(t *testing.T) {
	for name, serverCount := range map[string]int{"no successors": 12, "successors": 24} {
		t.Run(name, func(t *testing.T) {
			n := simtest.NewNetwork(t, serverCount, 0, simtest.DisableTimedRepair)
			n.Run(2 * n.Config.MembershipLease) // past the first repair round
			content := n.NewContents(1)[0]
			holders := n.GetReplicas(simtest.OldVersion, content)[:3]
			n.Plant(content, holders)
			n.Partition(holders[1:])
			holders[0].Crash()
			holders[0].WipeDisk()
			holders[0].Start()
			expectNeverMissing(n, content, 8*n.Config.MembershipLease)
		})
	}
}

func TestRecordFromBeforeAStaggeredSplitIsNeverMissing(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, 2 * time.Second, 3 * time.Second, 5 * time.Second, 8 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			n := simtest.NewNetwork(t, 24, 0, simtest.UseProductionLeases, simtest.DisableTimedRepair)
			n.Run(2 * n.Config.MembershipLease) // past the first repair round
			content := n.NewContents(1)[0]
			holders := n.GetReplicas(simtest.OldVersion, content)[:3]
			n.Plant(content, holders)
			for index := range holders {
				n.Partition(holders[:index+1])
				n.Run(delay)
			}
			expectNeverMissing(n, content, 3*n.Config.MembershipLease)
			if delay >= 5*time.Second { // each loss follows the spread for the previous one, so nothing is held
				n.ExpectOutcome(n.OldClient, content, lookup.Found)
				n.ExpectAbsent(n.NewContents(20), n.OldClient)
			}
		})
	}
}

func TestOnlyACoordinatorCanRequestASpread(t *testing.T) {
	n := simtest.NewNetwork(t, 8, 0)
	err := simulation.Await(n.Cluster, func(done func(error)) {
		host.Call(n.OldClient.Peer.Router, n.GetServers()[0].Endpoint, &wire.Spread{Keyspace: simtest.OldVersion}, time.Second, func(_ *wire.SpreadReply, err error) { done(err) })
	})
	if failure, isFailure := errors.AsType[*wire.Failure](err); !isFailure || failure.Reason != wire.FailureForbidden {
		t.Errorf("a client's request ended with %v, expected FailureForbidden", err)
	}
}

func TestDeclaredCrashEndsAHoldAfterJoins(t *testing.T) {
	n := simtest.NewNetwork(t, 24, 0, simtest.DisableTimedRepair)
	content, holders, _ := suspectThreeHolders(n)
	simtest.Crash(holders...)
	n.Heal()
	n.AddClosestServers(content, 45)
	expectNeverMissing(n, content, 15*time.Second)
	n.MustExecute(policy.CommandDeclareCrashed)
	n.Run(3 * n.Config.MembershipLease)
	n.ExpectAbsent(append(n.NewContents(20), content), n.OldClient)
}

func TestFullServersEndAHoldOnceOthersHavePulled(t *testing.T) {
	n := simtest.NewNetwork(t, 20, 0, simtest.DisableTimedRepair)
	servers := n.GetServers()
	for _, server := range servers[:4] {
		limitEntries(server, 10)
	}
	n.Run(time.Second)
	n.WaitUntilReady()
	for range 4 {
		n.Store(n.NewClient, 5)
	}
	simtest.Crash(servers[17:]...)
	n.Run(3 * n.Config.MembershipLease)
	servers[17].Start()
	n.Run(5 * n.Config.MembershipLease)
	n.CutFromPeers(servers[10])
	n.ExpectAbsent(n.NewContents(5), n.OldClient)
}

func TestRecordOnThreeHoldersIsHeldInASplitLongerThanTheWriteGrace(t *testing.T) {
	const lifetime = time.Minute
	n := simtest.NewNetwork(t, 24, 0, func(p *config.Parameters) { p.RecordLifetime, p.ReannounceInterval = lifetime, lifetime/3 })
	content := n.NewContents(1)[0]
	holders := n.GetReplicas(simtest.OldVersion, content)[:3]
	n.Partition(holders)
	n.PlantUntil(content, holders, n.Now().Add(lifetime))
	expectNeverMissing(n, content, lifetime)
	n.Run(n.Config.GetHorizon() - lifetime + 3*n.Config.MembershipLease)
	n.ExpectOutcome(n.OldClient, content, lookup.NotFound)
}

// refuseRequestedSpreads leaves servers only the spread that follows a removal.
func refuseRequestedSpreads(servers []*simulation.Node) {
	for _, server := range servers {
		server.Host.SetHandler(simtest.RequestHandlerFunc(func(caller host.Caller, message wire.Message, send func(wire.Message)) {
			if _, isSpread := message.(*wire.Spread); isSpread {
				send(wire.NewFailure(wire.FailureUnsupported, "this server does not serve %T", message))
			} else {
				server.Peer.HandleRequest(caller, message, send)
			}
		}))
	}
}

func expectKnownThinRecordMiss(n *simtest.Network, content []byte) {
	n.T.Helper()
	if count := len(n.GetHolders(simtest.OldVersion, content)); count < quorum.MinHolderCount {
		n.T.Fatalf("the record has %d holders, expected at least %d", count, quorum.MinHolderCount)
	}
	result := n.OldClient.Find(content)
	knownbug.ExpectFailure(n.T, 3, func(t testing.TB) {
		if result.Outcome == lookup.NotFound {
			t.Errorf("the lookup ended %s, expected %s or %s", result.Outcome, lookup.Found, lookup.Unavailable)
		}
	})
}

// The first holder has the only copy when it is cut off, and repair makes two more beyond the split.
func TestRecordThatSpreadsAmongCutOffServersIsNotMissing(t *testing.T) {
	n := simtest.NewNetwork(t, 24, 0)
	content := n.NewContents(1)[0]
	holders := n.GetReplicas(simtest.OldVersion, content)[:3]
	n.Plant(content, holders[:1])
	for index := range holders {
		n.Partition(holders[:index+1])
		n.Run(5 * n.Config.MembershipLease)
	}
	n.Run(n.Config.RepairInterval)
	expectKnownThinRecordMiss(n, content)
}

func TestRecordWrittenLateInASplitLongerThanTheHorizonIsNotMissing(t *testing.T) {
	n := simtest.NewNetwork(t, 40, 0, func(p *config.Parameters) { p.RecordLifetime, p.ReannounceInterval = time.Minute, 20*time.Second })
	content := n.NewContents(1)[0]
	holders := n.GetReplicas(simtest.OldVersion, content)
	n.Partition(holders)
	if _, err := holders[0].Provide(content); err != nil {
		t.Fatal(err)
	}
	n.Run(n.Config.GetHorizon() + 5*n.Config.MembershipLease)
	n.ExpectOutcome(holders[0], content, lookup.Found)
	expectNeverMissing(n, content, n.Config.GetHorizon())
}

// The holders cannot tell the split from an outage of the other servers, but stop renewing in time for the end of the hold.
func TestRecordRenewedOnThreeSuspectsBeyondTheHorizonIsNotMissing(t *testing.T) {
	n := simtest.NewNetwork(t, 24, 0, simtest.ShortenRecordLifetime)
	content, provider := n.Store(n.NewClient, 1)[0], n.NewClient
	n.Partition(append(n.GetReplicas(simtest.OldVersion, content)[:3], provider))
	for end := n.Elapsed() + 2*n.Config.GetHorizon(); n.Elapsed() < end; n.Run(time.Second) {
		if result := n.OldClient.Find(content); result.Outcome == lookup.NotFound && n.NewClient.Find(content).Outcome == lookup.Found {
			t.Fatalf("the record is %s at %v, but %s beyond the split", result.Outcome, n.Elapsed(), lookup.Found)
		}
	}
	n.ExpectOutcome(n.OldClient, content, lookup.NotFound)
}

func TestHoldOutlastsTheEndOfARetainedWriteGrace(t *testing.T) {
	n := simtest.NewNetwork(t, 12, 0, simtest.ShortenRecordLifetime)
	n.MustConfigure(simtest.NewChange(t, "write_grace=1s"))
	retentionEnd := time.UnixMilli(n.GetLiveNetwork().RetainedExpiry)
	n.Run(retentionEnd.Sub(n.Now()) - 15*time.Second)
	content := n.NewContents(1)[0]
	holders := n.GetReplicas(simtest.OldVersion, content)[:3]
	n.Partition(holders)
	n.PlantUntil(content, holders, n.Now().Add(n.Config.RecordLifetime))
	expectNeverMissing(n, content, n.Config.RecordLifetime-5*time.Second)
	if expiry := n.GetLiveNetwork().RetainedExpiry; expiry != 0 {
		t.Errorf("RetainedExpiry is %d, expected the end of the retention during the hold", expiry)
	}
}

// With 12 members and 6 suspects, v2 needs 13 acknowledgements.
func TestNoStepRequiresAKeyspaceWhoseSuspectsPreventConfirmation(t *testing.T) {
	n := simtest.NewNetwork(t, 22, 18, func(p *config.Parameters) { p.StartHeld, p.PreferNewGate = true, 0.4 })
	n.Run(2 * n.Config.MembershipLease)
	upgraded := slices.DeleteFunc(n.GetServers(), func(server *simulation.Node) bool { return server.Peer.GetHolder(simtest.NewVersion) == nil })
	simtest.Crash(upgraded[:6]...)
	n.Run(4 * n.Config.MembershipLease)
	n.MustExecute(policy.CommandResume)
	n.Run(4 * n.Config.WriteGrace)
	n.Store(n.NewClient, 1)
	n.DeclareCrashed()
	n.WaitForReportedPhase(migration.PreferNew)
	n.Store(n.NewClient, 1)
}

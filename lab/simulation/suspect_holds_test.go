package simulation_test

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
)

// suspectThreeHolders plants a record on the 3 farthest replicas, and cuts those off until they are suspects.
func (n *network) suspectThreeHolders() (content []byte, holders []*simulation.Node, provider *simulation.Node) {
	n.Run(2 * n.Config.MembershipLease) // past the first repair round
	content = n.newContents(1)[0]
	holders = n.getReplicas(oldVersion, content)[17:]
	provider = n.plant(content, holders)
	n.Partition(holders)
	n.Run(3 * n.Config.MembershipLease)
	n.expectOutcome(n.oldClient, content, lookup.Unavailable)
	return content, holders, provider
}

func TestHoldOutlastsJoins(t *testing.T) {
	for name, joinCount := range map[string]int{"one join": 1, "joins that replace all replicas and split the region": 45} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 24, 0, disableTimedRepair)
			content, holders, provider := n.suspectThreeHolders()
			n.addClosestServers(content, joinCount)
			n.Partition(holders)
			n.expectNeverMissing(content, 40*time.Second)
			n.Heal()
			n.Run(10 * n.Config.MembershipLease)
			n.expectFound([][]byte{content}, provider, n.oldClient)
			n.expectAbsent(n.newContents(20), n.oldClient)
		})
	}
}

// The joiners displace holders that are cut off but still listed.
func TestHoldIncludesHoldersDisplacedBeforeTheirRemoval(t *testing.T) {
	for name, test := range map[string]struct{ serverCount, joinCount int }{
		"one join": {24, 1}, "joins that displace all holders": {24, 3}, "joins that split the region": {24, 45}, "no successors": {20, 1},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, test.serverCount, 0, disableTimedRepair)
			n.Run(2 * n.Config.MembershipLease) // past the first repair round
			content := n.newContents(1)[0]
			holders := n.getReplicas(oldVersion, content)[17:]
			provider := n.plant(content, holders)
			n.Partition(holders)
			n.addClosestServers(content, test.joinCount)
			n.Partition(holders)
			n.expectNeverMissing(content, 3*n.Config.MembershipLease)
			n.expectOutcome(n.oldClient, content, lookup.Unavailable)
			n.expectNeverMissing(content, 15*time.Second)
			n.Heal()
			n.Run(10 * n.Config.MembershipLease)
			n.expectFound([][]byte{content}, provider, n.oldClient)
			n.expectAbsent(n.newContents(20), n.oldClient)
		})
	}
}

func TestHoldOutlastsABriefReturnAndRestarts(t *testing.T) {
	n := newNetwork(t, 24, 0, disableTimedRepair)
	content, holders, provider := n.suspectThreeHolders()
	others := slices.DeleteFunc(n.getServers(), func(server *simulation.Node) bool { return slices.Contains(holders, server) })
	crash(holders[1:]...)
	n.cutFromPeers(holders[0])
	n.waitForMemberCount(others[0], len(others)+1)
	n.expectNeverMissing(content, 15*time.Second)
	n.Partition(holders)
	n.waitForMemberCount(others[0], len(others))
	n.expectNeverMissing(content, 15*time.Second)
	crash(others...)
	start(others...)
	n.expectNeverMissing(content, 15*time.Second)

	n.Heal() // the others pull from the one holder that returns, and need the other two no more
	n.Run(5 * n.Config.MembershipLease)
	n.expectAbsent(n.newContents(20), n.oldClient)
	n.cutFromPeers(holders[0])
	n.expectFound([][]byte{content}, provider, n.oldClient)
}

// Each holder is listed again without a link to any peer, and then expires alone.
func TestHoldOutlastsReturnsThatReachOnlyTheCoordinators(t *testing.T) {
	for name, isSimultaneous := range map[string]bool{"one at a time": false, "all at once": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 24, 0, disableTimedRepair)
			content, holders, provider := n.suspectThreeHolders()
			observer, memberCount := n.getReplicas(oldVersion, content)[0], len(n.getServers())-len(holders)
			linkToCoordinators := func(linked []*simulation.Node) {
				n.cutFromPeers(holders...)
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
				n.waitForMemberCount(observer, memberCount+len(linked))
				n.expectNeverMissing(content, 4*n.Config.MembershipLease)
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
			n.expectFound([][]byte{content}, provider, n.oldClient)

			for _, holder := range holders { // they have spread their records, so their crashes are churn
				crash(holder)
				n.Run(4 * n.Config.MembershipLease)
			}
			n.expectAbsent(n.newContents(20), n.oldClient)
		})
	}
}

func TestHoldOutlastsTheReturnOfASuspectWithAnEmptyDisk(t *testing.T) {
	n := newNetwork(t, 24, 0, disableTimedRepair)
	content, holders, _ := n.suspectThreeHolders()
	holders[0].Crash()
	holders[0].WipeDisk()
	n.Partition(holders[1:])
	holders[0].Start()
	n.Run(5 * n.Config.MembershipLease)
	if result := n.oldClient.Find(content); result.Outcome != lookup.Unavailable || !strings.Contains(result.Reason, "held by a suspected split") {
		t.Errorf("the lookup ended %s (%s), expected %s because of a hold", result.Outcome, result.Reason, lookup.Unavailable)
	}
	n.Heal()
	n.Run(5 * n.Config.MembershipLease)
	n.expectOutcome(n.oldClient, content, lookup.Found)
	n.expectAbsent(n.newContents(20), n.oldClient)
}

func TestTwoHoldersAreHeldIfTheThirdIsWipedBeforeItsRemoval(t *testing.T) {
	for name, serverCount := range map[string]int{"no successors": 12, "successors": 24} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, serverCount, 0, disableTimedRepair)
			n.Run(2 * n.Config.MembershipLease) // past the first repair round
			content := n.newContents(1)[0]
			holders := n.getReplicas(oldVersion, content)[:3]
			n.plant(content, holders)
			n.Partition(holders[1:])
			holders[0].Crash()
			holders[0].WipeDisk()
			holders[0].Start()
			n.expectNeverMissing(content, 8*n.Config.MembershipLease)
		})
	}
}

func TestRecordFromBeforeAStaggeredSplitIsNeverMissing(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, 2 * time.Second, 3 * time.Second, 5 * time.Second, 8 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			n := newNetwork(t, 24, 0, useProductionLeases, disableTimedRepair)
			n.Run(2 * n.Config.MembershipLease) // past the first repair round
			content := n.newContents(1)[0]
			holders := n.getReplicas(oldVersion, content)[:3]
			n.plant(content, holders)
			for index := range holders {
				n.Partition(holders[:index+1])
				n.Run(delay)
			}
			n.expectNeverMissing(content, 3*n.Config.MembershipLease)
			if delay >= 5*time.Second { // each loss follows the spread for the previous one, so nothing is held
				n.expectOutcome(n.oldClient, content, lookup.Found)
				n.expectAbsent(n.newContents(20), n.oldClient)
			}
		})
	}
}

func TestOnlyACoordinatorCanRequestASpread(t *testing.T) {
	n := newNetwork(t, 8, 0)
	err := simulation.Await(n.Cluster, func(done func(error)) {
		host.Call(n.oldClient.Peer.Router, n.getServers()[0].Endpoint, &wire.Spread{Keyspace: oldVersion}, time.Second, func(_ *wire.Empty, err error) { done(err) })
	})
	if failure, isFailure := errors.AsType[*wire.Failure](err); !isFailure || failure.Reason != wire.FailureForbidden {
		t.Errorf("a client's request ended with %v, expected FailureForbidden", err)
	}
}

func TestDeclaredCrashEndsAHoldAfterJoins(t *testing.T) {
	n := newNetwork(t, 24, 0, disableTimedRepair)
	content, holders, _ := n.suspectThreeHolders()
	crash(holders...)
	n.Heal()
	n.addClosestServers(content, 45)
	n.expectNeverMissing(content, 15*time.Second)
	n.execute(policy.CommandDeclareCrashed)
	n.Run(3 * n.Config.MembershipLease)
	n.expectAbsent(append(n.newContents(20), content), n.oldClient)
}

func TestFullServersEndAHoldOnceOthersHavePulled(t *testing.T) {
	n := newNetwork(t, 20, 0, disableTimedRepair)
	servers := n.getServers()
	for _, server := range servers[:4] {
		n.limitEntries(server, 10)
	}
	n.Run(time.Second)
	n.waitUntilReady()
	for range 4 {
		n.store(n.newClient, 5)
	}
	crash(servers[17:]...)
	n.Run(3 * n.Config.MembershipLease)
	servers[17].Start()
	n.Run(5 * n.Config.MembershipLease)
	n.cutFromPeers(servers[10])
	n.expectAbsent(n.newContents(5), n.oldClient)
}

// declareCrashed ends all holds, and runs until the servers have the new views.
func (n *network) declareCrashed() {
	n.execute(policy.CommandDeclareCrashed)
	n.Run(n.Config.MembershipLease)
}

func TestRecordOnThreeHoldersIsHeldInASplitLongerThanTheWriteGrace(t *testing.T) {
	const lifetime = time.Minute
	n := newNetwork(t, 24, 0, func(p *config.Parameters) { p.RecordLifetime, p.ReannounceInterval = lifetime, lifetime/3 })
	content := n.newContents(1)[0]
	holders := n.getReplicas(oldVersion, content)[:3]
	n.Partition(holders)
	n.plantUntil(content, holders, n.Now().Add(lifetime))
	n.expectNeverMissing(content, lifetime)
	n.Run(n.Config.GetHorizon() - lifetime + 3*n.Config.MembershipLease)
	n.expectOutcome(n.oldClient, content, lookup.NotFound)
}

// refuseRequestedSpreads leaves servers only the spread that follows a removal.
func refuseRequestedSpreads(servers []*simulation.Node) {
	for _, server := range servers {
		server.Host.SetHandler(requestHandlerFunc(func(caller host.Caller, message wire.Message, send func(wire.Message)) {
			if _, isSpread := message.(*wire.Spread); isSpread {
				send(wire.NewFailure(wire.FailureUnsupported, "this server does not serve %T", message))
			} else {
				server.Peer.HandleRequest(caller, message, send)
			}
		}))
	}
}

func (n *network) expectKnownThinRecordMiss(content []byte) {
	n.t.Helper()
	if count := len(n.GetHolders(oldVersion, content)); count < quorum.MinHolderCount {
		n.t.Fatalf("the record has %d holders, expected at least %d", count, quorum.MinHolderCount)
	}
	result := n.oldClient.Find(content)
	knownbug.ExpectFailure(n.t, 3, func(t testing.TB) {
		if result.Outcome == lookup.NotFound {
			t.Errorf("the lookup ended %s, expected %s or %s", result.Outcome, lookup.Found, lookup.Unavailable)
		}
	})
}

// The first holder has the only copy when it is cut off, and repair makes two more beyond the split.
func TestRecordThatSpreadsAmongCutOffServersIsNotMissing(t *testing.T) {
	n := newNetwork(t, 24, 0)
	content := n.newContents(1)[0]
	holders := n.getReplicas(oldVersion, content)[:3]
	n.plant(content, holders[:1])
	for index := range holders {
		n.Partition(holders[:index+1])
		n.Run(5 * n.Config.MembershipLease)
	}
	n.Run(n.Config.RepairInterval)
	n.expectKnownThinRecordMiss(content)
}

func TestRecordWrittenLateInASplitLongerThanTheHorizonIsNotMissing(t *testing.T) {
	n := newNetwork(t, 40, 0, func(p *config.Parameters) { p.RecordLifetime, p.ReannounceInterval = time.Minute, 20*time.Second })
	content := n.newContents(1)[0]
	holders := n.getReplicas(oldVersion, content)
	n.Partition(holders)
	if _, err := holders[0].Provide(content); err != nil {
		t.Fatal(err)
	}
	n.Run(n.Config.GetHorizon() + 5*n.Config.MembershipLease)
	n.expectOutcome(holders[0], content, lookup.Found)
	n.expectNeverMissing(content, n.Config.GetHorizon())
}

// The holders cannot tell the split from an outage of the other servers, but stop renewing in time for the end of the hold.
func TestRecordRenewedOnThreeSuspectsBeyondTheHorizonIsNotMissing(t *testing.T) {
	n := newNetwork(t, 24, 0, shortenRecordLifetime)
	content, provider := n.store(n.newClient, 1)[0], n.newClient
	n.Partition(append(n.getReplicas(oldVersion, content)[:3], provider))
	for end := n.Elapsed() + 2*n.Config.GetHorizon(); n.Elapsed() < end; n.Run(time.Second) {
		if result := n.oldClient.Find(content); result.Outcome == lookup.NotFound && n.newClient.Find(content).Outcome == lookup.Found {
			t.Fatalf("the record is %s at %v, but %s beyond the split", result.Outcome, n.Elapsed(), lookup.Found)
		}
	}
	n.expectOutcome(n.oldClient, content, lookup.NotFound)
}

func TestHoldOutlastsTheEndOfARetainedWriteGrace(t *testing.T) {
	n := newNetwork(t, 12, 0, shortenRecordLifetime)
	n.configure(newChange(t, "write_grace=1s"))
	retentionEnd := time.UnixMilli(n.getLiveNetwork().RetainedExpiry)
	n.Run(retentionEnd.Sub(n.Now()) - 15*time.Second)
	content := n.newContents(1)[0]
	holders := n.getReplicas(oldVersion, content)[:3]
	n.Partition(holders)
	n.plantUntil(content, holders, n.Now().Add(n.Config.RecordLifetime))
	n.expectNeverMissing(content, n.Config.RecordLifetime-5*time.Second)
	if expiry := n.getLiveNetwork().RetainedExpiry; expiry != 0 {
		t.Errorf("RetainedExpiry is %d, expected the end of the retention during the hold", expiry)
	}
}

// With 12 members and 6 suspects, v2 needs 13 acknowledgements.
func TestNoStepRequiresAKeyspaceWhoseSuspectsPreventConfirmation(t *testing.T) {
	n := newNetwork(t, 22, 18, func(p *config.Parameters) { p.StartHeld, p.PreferNewGate = true, 0.4 })
	n.Run(2 * n.Config.MembershipLease)
	upgraded := slices.DeleteFunc(n.getServers(), func(server *simulation.Node) bool { return server.Peer.GetHolder(newVersion) == nil })
	crash(upgraded[:6]...)
	n.Run(4 * n.Config.MembershipLease)
	n.execute(policy.CommandResume)
	n.Run(4 * n.Config.WriteGrace)
	n.store(n.newClient, 1)
	n.declareCrashed()
	n.waitForReportedPhase(migration.PreferNew)
	n.store(n.newClient, 1)
}

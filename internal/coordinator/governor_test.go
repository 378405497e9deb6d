package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
)

// eagerGovernor proposes a policy in every epoch, installed or not, and appends
// a byte to its state with each. CommandHold stops it.
type eagerGovernor struct {
	sequenceStep uint64
	observed     []policy.Server
}

func (g *eagerGovernor) Advance(state []byte, observation *policy.Observation) ([]byte, *policy.Policy, error) {
	g.observed = slices.Clone(observation.Servers)
	if slices.Contains(state, 'h') {
		return state, nil, nil
	}
	next := *observation.Policy
	next.Sequence += g.sequenceStep
	return append(state, 'p'), &next, nil
}

func (*eagerGovernor) Execute(state []byte, _ *policy.Observation, command *policy.Command) ([]byte, error) {
	if command.Kind != policy.CommandHold {
		return nil, errors.New("only a hold is possible")
	}
	return append(state, 'h'), nil
}

func (*eagerGovernor) Describe(state []byte, _ *policy.Observation) ([]byte, error) {
	return fmt.Appendf(nil, "%q", state), nil
}

func newGovernedCluster(t *testing.T, governor policy.Governor) *cluster {
	c := newStoppedCluster(t, 1, 3)
	c.governor = governor
	c.startAll()
	c.addServers(10)
	return c
}

func TestPolicyFollowsInstalledPredecessorAtomically(t *testing.T) {
	c := newGovernedCluster(t, &eagerGovernor{sequenceStep: 1})
	c.world.AfterFunc(5*time.Second, func() { c.crash(c.getLeaderIndex()) })
	c.world.RunUntil(15*time.Second, func() bool {
		r := c.getRoster()
		if sequence := r.GetPolicy().Sequence; uint64(len(r.GetGovernorState())) != sequence {
			t.Fatalf("policy %d was committed with state %q", sequence, r.GetGovernorState())
		}
		for _, s := range c.servers {
			if installed := r.GetInstalledPolicy().Sequence; s.isLeased() && s.policy.Sequence < installed {
				t.Fatalf("policy %d is installed while a lease has policy %d", installed, s.policy.Sequence)
			}
		}
		return false
	})
	assertNoError(t, c.execute(c.newCommand(policy.CommandHold, keyspace.Prefix{})))
	assertFailure(t, c.execute(c.newCommand(policy.CommandStepBack, keyspace.Prefix{})), wire.FailureRefused)
	c.world.Run(2 * c.network.MembershipLease)
	status, err := callLeader[*wire.NetworkStatus](c.operator, &wire.GetStatus{})
	assertNoError(t, err)
	c.verifyPolicy(&status.InstalledPolicy)
	if status.InstalledPolicy.Sequence != 5 || string(status.Governor) != `"ppppph"` || status.CommandSequence != 2 {
		t.Fatalf("got policy %d, description %s and command %d", status.InstalledPolicy.Sequence, status.Governor, status.CommandSequence)
	}
}

func TestSkippedPolicySequenceIsDiscarded(t *testing.T) {
	r := newGovernedCluster(t, &eagerGovernor{sequenceStep: 2}).getRoster()
	if r.GetPolicy().Sequence != 0 || len(r.GetGovernorState()) != 0 {
		t.Fatalf("got policy %d and state %q", r.GetPolicy().Sequence, r.GetGovernorState())
	}
}

func TestObservationDescribesMembersAndSuspects(t *testing.T) {
	governor := &eagerGovernor{sequenceStep: 1}
	c := newGovernedCluster(t, governor)
	c.upgrade(c.servers[:5])
	c.servers[4].report = census.Report{{Version: 2, Clients: 1500}}
	c.setIsolated(c.servers[:4], true)
	c.world.Run(2 * c.network.MembershipLease)
	if len(governor.observed) != 10 || !slices.IsSortedFunc(governor.observed, func(a, b policy.Server) int { return a.Endpoint.ID.Position().Compare(b.Endpoint.ID.Position()) }) {
		t.Fatalf("observed %d servers, expected 10 in order of position", len(governor.observed))
	}
	for i, expected := range map[int]policy.Server{
		0: {Suspected: 3, Software: 2},
		4: {Listed: 3, Software: 2, HasReport: true, Report: c.servers[4].report},
		5: {Listed: 1, Software: 1, HasReport: true},
	} {
		expected.Endpoint = c.servers[i].endpoint
		got := governor.observed[slices.IndexFunc(governor.observed, func(s policy.Server) bool { return s.Endpoint == expected.Endpoint })]
		if expected.Silence = got.Silence; fmt.Sprint(got) != fmt.Sprint(expected) || got.HasReport != (got.Silence <= c.network.RenewInterval) {
			t.Errorf("observed server %d as %+v, expected %+v", i, got, expected)
		}
	}
}

func TestObservationOmitsSuspectsAfterTheWriteGrace(t *testing.T) {
	governor := &eagerGovernor{sequenceStep: 1}
	c := newGovernedCluster(t, governor)
	c.world.Run(c.network.MembershipLease)
	c.setIsolated(c.servers[:4], true)
	c.waitForMemberCount(1, 6)
	c.world.Run(c.network.EpochInterval)
	c.assertNever(c.network.WriteGrace-time.Second, "omitted suspect", func() bool { return len(governor.observed) != 10 })
	c.world.Run(3 * time.Second)
	if c.assertCounts(1, 6, 4); len(governor.observed) != 6 {
		t.Errorf("the governor observes %d servers, expected the 6 members", len(governor.observed))
	}
}

func TestExecuteVerifiesCommands(t *testing.T) {
	c := newCluster(t, 3, 0)
	request := c.newCommand(policy.CommandWaive, keyspace.Prefix{})
	altered, foreign, simultaneous := *request, *request, c.newCommand(policy.CommandDeclareCrashed, keyspace.Prefix{})
	altered.Command.Kind = policy.CommandDeclareCrashed
	foreign.Command.Sign(c.network.ID, virtual.NewKey(firstServerKeyIndex))
	assertFailure(t, c.execute(&altered), wire.FailureInvalid)
	assertFailure(t, c.execute(&foreign), wire.FailureForbidden)
	assertNoError(t, c.execute(request))
	waivers := c.getRoster().GetWaivers(keyspace.Prefix{})
	assertNoError(t, c.execute(request))
	if r := c.getRoster(); r.GetCommandSequence() != 1 || !slices.Equal(r.GetWaivers(keyspace.Prefix{}), waivers) {
		t.Errorf("after a replay the sequence is %d and the waivers are %v, expected 1 and %v", r.GetCommandSequence(), r.GetWaivers(keyspace.Prefix{}), waivers)
	}
	assertFailure(t, c.execute(simultaneous), wire.FailureRefused)
	assertFailure(t, c.execute(c.newCommand(policy.CommandHold, keyspace.Prefix{})), wire.FailureUnsupported)
}

func TestRetryOfACommittedCommandSucceedsAtAnyLeader(t *testing.T) {
	c := newCluster(t, 3, 0)
	request := c.newCommand(policy.CommandWaive, keyspace.Prefix{})
	assertNoError(t, c.execute(request))
	assertNoError(t, c.execute(c.newCommand(policy.CommandDeclareCrashed, keyspace.Prefix{})))
	for index := range 3 { // in the end, every coordinator knows the command only from a snapshot
		c.crash(index)
		c.wipe(index)
		c.start(index)
		c.waitUntilReady()
		assertNoError(t, c.execute(request))
	}
	if sequence := c.getRoster().GetCommandSequence(); sequence != 2 {
		t.Errorf("the command sequence is %d, expected 2", sequence)
	}
}

func TestWaiverReachesOverlappingRegions(t *testing.T) {
	c := newCluster(t, 3, 60)
	prefix := keyspace.NewPrefix(c.servers[0].endpoint.ID.Position(), 10)
	assertNoError(t, c.execute(c.newCommand(policy.CommandWaive, prefix)))
	waivedEpoch := c.getRoster().GetEpoch()
	c.world.Run(2 * c.network.RenewInterval)
	for _, s := range c.servers {
		var expected []policy.Waiver
		if s.view.Prefix.Overlaps(prefix) {
			expected = append(expected, policy.Waiver{Prefix: prefix, Epoch: waivedEpoch})
		}
		if !slices.Equal(s.grant.Waivers, expected) || s.grant.Horizon != 0 {
			t.Fatalf("region %s has waivers %v and horizon %d, expected %v and 0", s.view.Prefix, s.grant.Waivers, s.grant.Horizon, expected)
		}
	}
}

// refusingGovernor refuses every command with err, unless that is nil.
type refusingGovernor struct {
	eagerGovernor
	err error
}

func (g *refusingGovernor) Execute(state []byte, _ *policy.Observation, _ *policy.Command) ([]byte, error) {
	return state, g.err
}

func TestRefusedCommandCannotBeReplayedOnceItWouldBeAccepted(t *testing.T) {
	governor := &refusingGovernor{eagerGovernor{sequenceStep: 1}, errors.New("the phase is new-only")}
	c := newGovernedCluster(t, governor)
	refused := c.newCommand(policy.CommandResumeOldWrites, keyspace.Prefix{})
	assertFailure(t, c.execute(refused), wire.FailureRefused)
	governor.err = nil
	c.crash(c.getLeaderIndex())
	c.waitUntil(time.Minute, "a leader", c.hasLeader)
	assertFailure(t, c.execute(refused), wire.FailureRefused)
	assertNoError(t, c.execute(c.newCommand(policy.CommandResumeOldWrites, keyspace.Prefix{})))
}

func TestDowngradedServerIsObservedAsOldWhileV2StillListsIt(t *testing.T) {
	governor := &eagerGovernor{sequenceStep: 1}
	c := newGovernedCluster(t, governor)
	server := c.servers[0]
	c.upgrade(c.servers[:1])
	server.software = keyspace.BaseVersion
	assertNoError(t, server.renew())
	c.world.Run(2 * c.network.EpochInterval)
	observed := governor.observed[slices.IndexFunc(governor.observed, func(s policy.Server) bool { return s.Endpoint == server.endpoint })]
	if observed.Software != keyspace.BaseVersion || !observed.Listed.Contains(2) {
		t.Errorf("observed %+v, expected software version 1 and a listing in keyspace 2", observed)
	}
}

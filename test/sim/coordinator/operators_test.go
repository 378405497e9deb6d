package coordinator_test

import (
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/admission"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/coordinator"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// startSignedCommand signs command with the sequence that follows the last committed one by sequenceOffset.
func startSignedCommand(n *simtest.Network, key identity.Key, command policy.Command, sequenceOffset uint64) (start func(done func(error))) {
	n.T.Helper()
	status, err := n.GetStatus()
	if err != nil {
		n.T.Fatal(err)
	}
	command.Sequence = status.CommandSequence + sequenceOffset
	command.Sign(n.Config.ID, key)
	return func(done func(error)) {
		client := membership.NewClient(n.NewClient.Host, &n.Config.Coordinators)
		membership.CallCoordinator(client, &wire.Execute{Command: command}, time.Minute, func(_ *wire.Empty, err error) { done(err) })
	}
}

// expectCommandResult expects success if refusal is empty.
func expectCommandResult(n *simtest.Network, key identity.Key, command policy.Command, refusal string) {
	n.T.Helper()
	if err := simulation.Await(n.Cluster, startSignedCommand(n, key, command, 1)); (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
		n.T.Errorf("%s ends with the error %v, expected %q", command.Kind, err, refusal)
	}
	n.Run(5 * time.Second)
}

func newRoleCommand(role config.KeyRole, keys ...identity.PeerID) policy.Command {
	return policy.Command{Kind: policy.CommandConfigure, Change: config.NewRoleChange(role, keys...)}
}

func TestOnCallKeySignsOnlyDeclarationsOfCrashes(t *testing.T) {
	n, onCall := newCoordinatedNetwork(t, 3), virtual.NewKey(-1)
	n.MustConfigure(*config.NewRoleChange(config.KeyRoleOnCall, onCall.ID()))
	selection := &policy.Selection{Servers: []identity.PeerID{n.GetServers()[0].Key.ID()}}
	n.GetServers()[0].Crash()
	n.Run(time.Minute)
	for kind := policy.CommandKind(1); kind < 32; kind++ {
		command, refusal := policy.Command{Kind: kind}, "on-call key"
		switch {
		case kind == policy.CommandConfigure:
			command = newRoleCommand(config.KeyRoleOperator, onCall.ID())
		case kind == policy.CommandRevoke:
			command.Revocation = &admission.Revocation{Servers: selection.Servers, Time: n.Now().UnixMilli()}
		case kind.HasSelection():
			command.Selection = selection
		}
		if kind == policy.CommandDeclareCrashed || kind == policy.CommandDeclareServersCrashed {
			refusal = ""
		}
		expectCommandResult(n, onCall, command, refusal)
	}
	if status, err := n.GetStatus(); err != nil || status.CommandSequence != 3 {
		t.Errorf("the status is %+v with error %v, expected that only 3 commands have used a sequence number", status, err)
	}
}

func TestRemovedOperatorStaysRemovedAlthoughEveryFileListsIt(t *testing.T) {
	n, successor := newCoordinatedNetwork(t, 3), virtual.NewKey(-1)
	founder := n.Config.Operators[0]
	if err := n.Configure(*config.NewRoleChange(config.KeyRoleNone, founder)); err == nil || !strings.Contains(err.Error(), "its own role") {
		t.Errorf("the only operator's removal of itself ends with %v", err)
	}
	n.MustConfigure(*config.NewRoleChange(config.KeyRoleOperator, successor.ID()))
	for range 2 {
		expectCommandResult(n, successor, newRoleCommand(config.KeyRoleNone, founder), "")
	}
	simtest.Crash(n.Coordinators...)
	simtest.Start(n.Coordinators...)
	n.WaitForCoordinators()
	simtest.RestartWiped(n.Coordinators[0])
	n.WaitForCoordinators()
	if err := n.Execute(policy.CommandHold); err == nil || !strings.Contains(err.Error(), "has removed it") {
		t.Errorf("a command of the removed operator ends with %v", err)
	}
	expectCommandResult(n, successor, policy.Command{Kind: policy.CommandHold}, "")
}

// A thief can sign commands for later sequence numbers, of which each epoch runs one.
func TestQueuedCommandsOfARemovedKeyAreRefused(t *testing.T) {
	n, stolen, successor := newCoordinatedNetwork(t, 1), virtual.NewKey(-1), virtual.NewKey(-2)
	n.MustConfigure(*config.NewRoleChange(config.KeyRoleOperator, stolen.ID(), successor.ID()))
	const queuedCount = 12
	starts := []func(func(error)){startSignedCommand(n, successor, newRoleCommand(config.KeyRoleNone, stolen.ID()), 1)}
	for offset := range uint64(queuedCount) {
		starts = append(starts, startSignedCommand(n, stolen, policy.Command{Kind: policy.CommandHold}, 2+offset))
	}
	results := make([]error, len(starts))
	for index, start := range starts {
		start(func(err error) { results[index] = err })
		n.Run(10 * time.Millisecond)
	}
	if n.Run(time.Minute); results[0] != nil || results[queuedCount] == nil || !strings.Contains(results[queuedCount].Error(), "has removed it") {
		t.Errorf("the results are %v, expected the removal to succeed and the last command to be refused", results)
	}
}

func TestKeyInTheCoordinatorsFilesRecoversFromAStolenKey(t *testing.T) {
	n, stolen, recovery := newCoordinatedNetwork(t, 3), virtual.NewKey(-1), virtual.NewKey(-2)
	n.MustConfigure(*config.NewRoleChange(config.KeyRoleOperator, stolen.ID()))
	expectCommandResult(n, stolen, newRoleCommand(config.KeyRoleNone, n.Config.Operators[0]), "")
	for _, node := range n.Coordinators {
		node.Crash()
		node.NetworkFile = n.Config.Clone()
		node.NetworkFile.Operators = []identity.PeerID{recovery.ID()}
		node.Start()
		n.WaitForCoordinators()
	}
	expectCommandResult(n, recovery, newRoleCommand(config.KeyRoleNone, stolen.ID()), "")
	expectCommandResult(n, stolen, policy.Command{Kind: policy.CommandHold}, "has removed it")
}

func TestRepeatedOrManyAdditionsOfOperatorsLeaveRoomForCoordinators(t *testing.T) {
	n := newCoordinatedNetwork(t, 3)
	addOperator := func(index int) error {
		defer n.Run(2 * time.Second)
		return n.Configure(*config.NewRoleChange(config.KeyRoleOperator, virtual.NewKey(-1-index).ID()))
	}
	for range 5 {
		if err := addOperator(0); err != nil {
			t.Fatal(err)
		}
	}
	if count := len(n.Coordinators[0].Coordinator.GetConfiguration().GetChain().GetRevisions()); count != 2 {
		t.Errorf("after 5 additions of one key, peers need %d revisions, expected 2", count)
	}
	for index := 1; addOperator(index) == nil; index++ {
		if index > config.MaxRevisionCount/2 {
			t.Fatalf("%d operators were added", index)
		}
	}
	n.MustConfigure(*config.NewRoleChange(config.KeyRoleNone, virtual.NewKey(-1).ID()))
	n.MustConfigure(simtest.NewAddition(n.NewCoordinator()))
}

// The client was offline since before the operator was added, and most coordinators get new keys.
func TestOfflinePeerFollowsARebuildByAnAddedOperator(t *testing.T) {
	n, successor := newCoordinatedNetwork(t, 3), virtual.NewKey(-1)
	n.OldClient.Crash()
	n.MustConfigure(*config.NewRoleChange(config.KeyRoleOperator, successor.ID()))
	expectCommandResult(n, successor, newRoleCommand(config.KeyRoleNone, n.Config.Operators[0]), "")
	simtest.Crash(n.Coordinators[1:]...)
	n.Run(3 * n.Config.MembershipLease)
	request := coordinator.RebuildRequest{Replacements: []config.Replacement{newReplacement(n.Coordinators[1], n.NewCoordinator()), newReplacement(n.Coordinators[2], n.NewCoordinator())}}
	revision, err := planRebuild(n, n.Coordinators[0], request)
	if err != nil {
		t.Fatal(err)
	}
	if err := runRebuild(n, n.Coordinators[0], revision); err == nil {
		t.Fatal("the removed operator has authorized a rebuild")
	}
	revision.Authorize(n.Config.ID, successor)
	if err := runRebuild(n, n.Coordinators[0], revision); err != nil {
		t.Fatal(err)
	}
	for _, server := range n.GetServers() { // until then it passes on the earlier revision, which has the operator too
		if !n.WaitUntil(time.Minute, func() bool { return server.Peer.Router.Network.RebuildEpoch != 0 }) {
			t.Fatalf("%s has not followed the rebuild", server.Name)
		}
	}
	n.OldClient.Start()
	if !n.WaitUntil(time.Minute, func() bool { return n.OldClient.Peer.Router.Network.RebuildEpoch == revision.RebuildEpoch }) {
		t.Errorf("the client has the configuration %+v", n.OldClient.Peer.GetStatus().Configuration)
	}
}

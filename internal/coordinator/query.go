package coordinator

import (
	"slices"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/roster"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// seedCount is enough to find a live server after a third of them have crashed.
const seedCount = 8

func checkKeyspace(version keyspace.Version) *wire.Failure {
	if version < keyspace.BaseVersion || version > keyspace.MaxVersion {
		return wire.NewFailure(wire.FailureUnsupported, "keyspace %d is outside %d..%d", version, keyspace.BaseVersion, keyspace.MaxVersion)
	}
	return nil
}

func (c *Coordinator) getSeeds(request *wire.GetSeeds) wire.Message {
	if failure := checkKeyspace(request.Keyspace); failure != nil {
		return failure
	}
	membership := c.roster.GetMembership(request.Keyspace)
	seeds := &wire.Seeds{Servers: membership.SampleMembers(c.host.Random(), request.Prefix, seedCount)}
	if count := membership.GetFormerMemberCount(); count > 0 && len(seeds.Servers) < wire.DelegateCount {
		seeds.FormerCount = new(wire.FormerMemberCount(count))
	}
	return seeds
}

func (c *Coordinator) getHistory(request *wire.GetHistory) wire.Message {
	if failure := checkKeyspace(request.Keyspace); failure != nil {
		return failure
	}
	if !c.node.IsVerified() || request.Epoch > c.roster.GetEpoch() {
		return wire.NewFailure(wire.FailureBusy, "coordinator %d has not caught up with epoch %d", c.index, request.Epoch)
	}
	membership := c.roster.GetMembership(request.Keyspace)
	if floor := c.roster.GetFloor(); request.Epoch < floor {
		if small, exists := membership.FindSmallView(request.Epoch); exists { // only key filters need it, since its records have expired
			return &wire.History{View: small.View, LastEpoch: small.LastEpoch, Listed: make([]bool, len(small.View.Members)), CurrentEpoch: c.roster.GetEpoch()}
		}
		return wire.NewFailure(wire.FailureRefused, "epoch %d has been pruned; the history starts at epoch %d", request.Epoch, floor)
	}
	history := &wire.History{View: *membership.FindView(request.Position, request.Epoch), LastEpoch: c.roster.GetEpoch()}
	if end := membership.FindViewEnd(request.Position, request.Epoch); end != 0 {
		history.LastEpoch = end - 1
	}
	for i := range history.View.Members {
		member := &history.View.Members[i]
		server := membership.FindServer(member.Endpoint.ID)
		member.Endpoint = server.GetEndpoint()
		history.Listed = append(history.Listed, server.IsListedWith(member.Incarnation))
		if member.Position() == request.Position {
			history.Counter = new(wire.DiskCounter(server.GetCounter(member.Incarnation)))
		}
	}
	history.SuspectBits, history.CurrentEpoch = c.newSuspectBits(membership, history), c.roster.GetEpoch()
	var displaced wire.PossibleHolders
	for _, former := range membership.ListDisplaced(&history.View, c.roster.GetHorizon(), history.LastEpoch) {
		displaced = append(displaced, wire.PossibleHolder{Endpoint: former.Server.GetEndpoint(), Keys: former.Keys, LastEpoch: history.View.Epoch - 1})
	}
	history.Displaced = displaced.GetExtension()
	return history
}

// newSuspectBits returns wire.History.SuspectBits. A new disk that has left stands for the one that it replaced.
func (c *Coordinator) newSuspectBits(membership *roster.Membership, history *wire.History) []byte {
	var cutoffs []view.Epoch
	for _, member := range history.View.Members {
		if server := membership.FindServer(member.Endpoint.ID); server.IsSuspect() {
			reportedEpoch, _ := server.GetReportedView()
			cutoffs = append(cutoffs, reportedEpoch, server.GetRemovalEpoch().Subtract(roster.GetExpiryWindow(&c.network.Parameters)))
		}
	}
	isLost := make([]bool, len(history.View.Members))
	for i, member := range history.View.Members {
		if server := membership.FindServer(member.Endpoint.ID); len(cutoffs) > 0 && !history.Listed[i] {
			isLost[i] = server.IsSuspect() || server.IsMember() || server.FindReplacedDisk(slices.Min(cutoffs)) != 0
		}
	}
	return wire.PackBits(isLost)
}

func (l *leader) reportStatus(reply func(wire.Message)) {
	description, err := l.describeGovernor()
	if err != nil {
		reply(wire.NewFailure(wire.FailureInternal, "describe the governor's state: %v", err))
		return
	}
	status := &wire.NetworkStatus{Epoch: l.roster.GetEpoch(), CommandSequence: l.roster.GetCommandSequence(), Governor: description, Remedy: l.getRemedy()}
	for _, membership := range l.roster.GetMemberships() {
		counts := wire.KeyspaceStatus{Keyspace: membership.GetVersion(), MemberCount: membership.GetMemberCount(), SuspectCount: membership.GetSuspectCount()}
		if counts.Keyspace == keyspace.BaseVersion || counts.MemberCount+counts.SuspectCount > 0 {
			status.Keyspaces = append(status.Keyspaces, counts)
		}
	}
	sequence, unenforced := l.roster.GetInstalledPolicy().Sequence, l.getUnenforcedKeyspaces()
	if unenforced != 0 && (l.governor != nil || l.roster.AddsRequiredKeyspace()) {
		sequence = l.roster.GetPolicy().Sequence - 1
	}
	unenforced |= ^l.roster.GetPolicy().Required // providers follow the latest policy before it is installed
	installed := l.certify(subject{isPolicy: true, policySequence: sequence}, status.Epoch)
	replyWhenCertified([]*certification{installed}, reply, func() wire.Message {
		status.InstalledPolicy, status.Unenforced = *installed.policy, unenforced&installed.policy.Required
		return status
	})
}

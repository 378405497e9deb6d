package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/roster"
	"github.com/wayfern/wayfern/internal/wire"
)

// proposalLeaseCount is the lease bounds within which a proposed revision takes effect, or lapses.
const proposalLeaseCount = 4

// GetConfiguration must be called as a callback of the host.
func (c *Coordinator) GetConfiguration() *membership.Configuration { return c.configuration }

// applyRevision follows a change of the live configuration.
func (c *Coordinator) applyRevision() {
	latest := c.configuration.GetChain().GetRevisions().GetLatest()
	c.network.Parameters = latest.Retained.Widen(c.network.Parameters)
	clear(c.signer.cache) // a certificate may have a replaced key
	if c.node != nil {
		c.node.ApplyRevision(len(c.network.Coordinators), c.network.RenewInterval, c.network.RebuildEpoch)
	}
	c.saveRevisions()
	if c.isReplaced() {
		c.logger.Error("this coordinator has been replaced or removed; stop it", "revision", latest.Sequence)
	}
	if c.onRevision != nil {
		c.onRevision()
	}
}

func (c *Coordinator) isReplaced() bool { return c.findCoordinator(c.key.ID()) != c.index }

// pollRevisions lets a coordinator that has missed a replacement recognize the new
// one, which may be the leader, and tells a replaced one so. That one polls on, since a later
// revision may list it again.
func (c *Coordinator) pollRevisions() {
	c.host.AfterFunc(c.network.RenewInterval, c.pollRevisions)
	c.forgetWitnesses()
	c.saveRevisions()
	for _, index := range c.listPolledCoordinators() {
		host.Call(c.host, c.network.Coordinators[index], &wire.GetUpdate{Sequence: c.configuration.GetSequence()}, c.network.RenewInterval, func(update *wire.Update, err error) {
			if err == nil {
				c.configuration.Absorb(update)
			}
		})
	}
}

// attachRevisions adds to a grant the revisions that its server lacks.
func (c *Coordinator) attachRevisions(request *wire.Renew, reply func(wire.Message)) func(wire.Message) {
	return func(message wire.Message) {
		if grant, isGrant := message.(*wire.Grant); isGrant && request.RevisionSequence < grant.Update.Sequence {
			grant.Update.Revisions = c.configuration.NewUpdate(request.RevisionSequence).Revisions
		}
		reply(message)
	}
}

func (l *leader) getProposalTimeout() time.Duration {
	return proposalLeaseCount * l.network.GetLeaseBound()
}

// findProposal returns the proposed revision, unless there is none or it has lapsed.
func (l *leader) findProposal() *config.Revision {
	proposal, epoch := l.roster.GetProposal()
	if proposal == nil || l.roster.GetEpoch().Since(epoch) >= l.getProposalTimeout()/2 {
		return nil
	}
	// Epochs stand still without a leader, while servers go on accepting records.
	now, _ := l.getAgreedTime()
	if latest := l.roster.GetRevisions().GetLatest(); latest != nil && proposal.Retained.Expiry > latest.Retained.Expiry &&
		now.Add(l.configuration.GetChain().GetNetwork().GetHorizon()).UnixMilli() > proposal.Retained.Expiry {
		return nil
	}
	return proposal
}

// proposeChange returns the step that starts an operator's change.
func (l *leader) proposeChange(change *config.Change) (*roster.Reconfiguration, error) {
	revisions := l.roster.GetRevisions()
	if len(revisions) == 0 || l.findProposal() != nil {
		return nil, errors.New("the coordinators are still signing the previous revision; try again in a few seconds")
	}
	now, isAgreed := l.getAgreedTime()
	next, err := change.Apply(revisions.GetLatest(), l.configuration.GetChain().GetFile(), now, l.getProposalTimeout())
	if err != nil {
		return nil, err
	}
	if !isAgreed && next.Retained != (config.Retention{}) && len(change.Parameters) > 0 {
		return nil, errors.New("the change needs a majority of coordinators whose clocks agree within clock_tolerance; check their clocks, and try again in a few seconds")
	}
	if next.ChangesKeys && len(revisions) >= config.MaxRevisionCount-1 {
		return nil, fmt.Errorf("the network has changed its coordinators' keys or added operators %d times, which is the limit", len(revisions))
	}
	if next.ChangesKeys && len(revisions) >= config.MaxRevisionCount/2 && slices.Equal(next.Coordinators, revisions.GetLatest().Coordinators) {
		return nil, fmt.Errorf("the network has changed keys %d times, and the remaining changes are kept for its coordinators; list the operator in their network files", len(revisions))
	}
	// A retired coordinator stops voting at once, so the others must be a quorum of Raft too.
	voterCount, quorum := l.node.CountResponsiveVoters(func(index int) bool {
		return (l.isAtListedAddress(index) || l.isMovePending(index)) && l.canEndorse(next, index)
	})
	if requiredCount := max(quorum, l.countRequiredEndorsements(next)); voterCount < requiredCount {
		return nil, fmt.Errorf(`the change needs %d running coordinators that keep their keys, and %d are ready; see "membership list"`, requiredCount, voterCount)
	}
	// A moved coordinator may never answer at its new address. Smaller networks have no quorum without it.
	current := revisions.GetLatest().Coordinators
	voterCount, _ = l.node.CountResponsiveVoters(func(index int) bool {
		return l.isAtListedAddress(index) && index < min(len(current), len(next.Coordinators)) && current[index] == next.Coordinators[index]
	})
	if voterCount < quorum && quorum < len(current) {
		return nil, fmt.Errorf(`the change needs %d running coordinators that keep their addresses, and %d are ready; see "membership list"`, quorum, voterCount)
	}
	return &roster.Reconfiguration{Proposal: next}, nil
}

// limitGroup has Raft drop the coordinators that the proposed revision removes or replaces. They
// stop voting when it takes effect, and must by then no longer count towards the quorum.
func (l *leader) limitGroup() {
	count, retiredIndex := identity.MaxCommitteeSize, -1
	if proposal := l.findProposal(); proposal != nil {
		count = len(proposal.Coordinators)
		for index := range min(count, len(l.network.Coordinators)) {
			if !l.canEndorse(proposal, index) && count%2 == 0 { // an odd group keeps its quorum without one member
				retiredIndex = index
			}
		}
	}
	l.node.LimitGroup(count)
	l.node.RetireMember(retiredIndex)
}

// canEndorse reports whether the coordinator with index keeps its key in revision, which may be nil.
func (c *Coordinator) canEndorse(revision *config.Revision, index int) bool {
	return revision == nil || index < len(revision.Coordinators) && c.findCoordinator(revision.Coordinators[index].Endpoint.ID) == index
}

// countRequiredEndorsements returns a majority of the present coordinators that is also one of those of revision, which may be nil.
func (c *Coordinator) countRequiredEndorsements(revision *config.Revision) int {
	count := len(c.network.Coordinators)
	if revision != nil {
		count = max(count, len(revision.Coordinators))
	}
	return identity.GetMajority(count)
}

// advanceRevisions returns the next step that needs no operator, or nil.
func (l *leader) advanceRevisions() *roster.Reconfiguration {
	latest := l.roster.GetRevisions().GetLatest()
	switch {
	case l.findProposal() != nil:
		if signed := l.certifyProposal(); signed.isCertified && !l.node.HasRemovedMember() {
			return &roster.Reconfiguration{Certificate: slices.Clone(*signed.certificate)}
		}
	case latest == nil:
		return &roster.Reconfiguration{Proposal: config.NewFirstRevision(l.configuration.GetChain().GetFile())}
	case latest.IsRebuild(): // a majority's certificate also convinces the peers whose files lack the operator
		return &roster.Reconfiguration{Proposal: latest.NewSuccessor()}
	case l.host.Uptime() < l.holdEnd+roster.GetExpiryWindow(&l.network.Parameters): // members without the revision may be about to become suspects
	case latest.Retained != config.Retention{} && l.roster.GetHorizon() > l.roster.GetRevisionEpoch() && !l.roster.HasSuspectWithoutRevision(l.getReports()):
		next := latest.NewSuccessor()
		next.Retained = config.Retention{}
		return &roster.Reconfiguration{Proposal: next}
	}
	return nil
}

// certifyProposal starts to certify the proposed revision, unless that has been done.
func (l *leader) certifyProposal() *certification {
	_, epoch := l.roster.GetProposal()
	return l.certify(subject{proposalEpoch: epoch}, epoch)
}

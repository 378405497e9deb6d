package coordinator

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

// RebuildRequest is what an operator asks of the coordinator that rebuilds the others.
type RebuildRequest struct {
	Replacements []config.Replacement `json:"replacements"`
	// IgnoresSilentServers asserts that no lost coordinator runs among the servers that do not answer.
	IgnoresSilentServers bool `json:"ignores_silent_servers"`
}

// RebuildPlan is a rebuild that awaits an operator's signature.
type RebuildPlan struct {
	Request  RebuildRequest
	Revision *config.Revision
	Survey   RebuildSurvey
	// baseSequence is that of the revision that Revision follows.
	baseSequence uint64
}

// PlanRebuild changes no replicated state. Only the latest plan of this process can run, and only
// once, so a refused signature cannot be replayed. Errors are of type *wire.Failure.
func (c *Coordinator) PlanRebuild(request RebuildRequest, done func(*RebuildPlan, error)) {
	c.surveyNetwork(func(survey RebuildSurvey) {
		if failure := c.checkRebuild(&survey, &request); failure != nil {
			done(nil, failure)
			return
		}
		// Epochs count milliseconds, so those of an earlier history stay far below this one.
		chain := c.configuration.GetChain()
		epoch := max(uint64(max(c.host.Now().UnixMicro(), 0)), uint64(c.roster.GetEpoch()), survey.Policy.Sequence, c.configuration.GetSequence()) + 1
		revision, err := chain.GetRevisions().GetLatest().NewRebuild(chain.GetFile(), epoch, request.Replacements)
		switch {
		case err != nil:
			done(nil, wire.NewFailure(wire.FailureInvalid, "%v", err))
		case revision.Coordinators[c.index].Endpoint.ID != c.key.ID():
			done(nil, wire.NewFailure(wire.FailureInvalid, "coordinator %s runs the rebuild, so it must keep its key", c.key.ID()))
		default:
			c.rebuildPlan = &RebuildPlan{Request: request, Revision: revision, Survey: survey, baseSequence: c.configuration.GetSequence()}
			done(c.rebuildPlan, nil)
		}
	})
}

// Rebuild starts the history of the latest plan, whose revision an operator has authorized. A repeated call has no effect.
func (c *Coordinator) Rebuild(authorized *config.Revision, done func(error)) {
	plan := c.rebuildPlan
	switch err := authorized.CheckAuthorization(c.network); {
	case err != nil:
		done(wire.NewFailure(wire.FailureForbidden, "%v", err))
		return
	case authorized.IsRebuild() && authorized.RebuildEpoch == c.network.RebuildEpoch:
		done(nil)
		return
	case plan == nil || !bytes.Equal(plan.Revision.NewPreimage(c.network.ID), authorized.NewPreimage(c.network.ID)):
		done(wire.NewFailure(wire.FailureRefused, "revision %d is not the latest plan of this coordinator; repeat the command", authorized.Sequence))
		return
	}
	c.rebuildPlan = nil
	c.fetchLastViews(func(views lastViews) { c.runRebuild(plan, authorized, views, done) })
}

func (c *Coordinator) runRebuild(plan *RebuildPlan, authorized *config.Revision, views lastViews, done func(error)) {
	c.surveyNetwork(func(survey RebuildSurvey) { // the operator may have taken long to confirm
		failure := cmp.Or(c.checkRebuild(&survey, &plan.Request), c.checkLastViews(views))
		if failure == nil && c.configuration.GetSequence() != plan.baseSequence {
			failure = wire.NewFailure(wire.FailureRefused, "the plan follows revision %d, but revision %d is in force; repeat the command", plan.baseSequence, c.configuration.GetSequence())
		}
		if failure != nil {
			done(failure)
			return
		}
		signed := *authorized
		signed.Certificate = identity.Certificate{{Index: c.index, Signature: c.key.Sign(signed.NewPreimage(c.network.ID))}}
		snapshot, err := c.roster.EncodeRebuild(c.configuration.GetChain().GetRevisions().Extend(&signed), survey.Policy, views.listMembers())
		if err != nil {
			done(wire.NewFailure(wire.FailureInternal, "encode the rebuilt roster: %v", err))
			return
		}
		c.logger.Warn("rebuilding the coordinators", "rebuild_epoch", signed.RebuildEpoch, "operator", signed.Authorization.Operator, "last_epoch", c.roster.GetEpoch())
		c.node.Rebuild(signed.RebuildEpoch, snapshot, done)
	})
}

// checkRebuild refuses while the old group may be working, or while the present rules are unknown.
func (c *Coordinator) checkRebuild(s *RebuildSurvey, request *RebuildRequest) *wire.Failure {
	switch count := len(c.network.Coordinators); {
	case c.isReplaced():
		return wire.NewFailure(wire.FailureRefused, "revision %d has replaced or removed this coordinator; use one that it lists", c.configuration.GetSequence())
	case s.ReadyCoordinatorCount >= identity.GetMajority(count):
		return wire.NewFailure(wire.FailureRefused, "%d of %d coordinators are ready, so the network needs no rebuild", s.ReadyCoordinatorCount, count)
	case s.AnsweredCount == 0 || c.configuration.GetSequence() == 0:
		return wire.NewFailure(wire.FailureRefused, "no server has named the latest policy and revision; start the servers, and repeat the command")
	case s.leasedCount >= s.getObjectionQuorum():
		return wire.NewFailure(wire.FailureRefused, "%d servers hold a lease, so a leader has run within the last %s; stop it, or repair the link to it", s.leasedCount, c.network.MembershipLease)
	case s.laterPolicyCount >= s.getObjectionQuorum():
		return wire.NewFailure(wire.FailureRefused, "%d servers have a policy after %d that this coordinator cannot verify; use a coordinator that has its disk", s.laterPolicyCount, s.Policy.Sequence)
	case request.IgnoresSilentServers:
	case s.ListedCount == 0:
		return wire.NewFailure(wire.FailureRefused, "this coordinator lists no server, so it cannot count the silent ones; use one that has its disk, or make sure that no lost coordinator runs and pass --ignore-silent-servers")
	case 3*s.SilentCount >= s.ListedCount: // the old leader removes servers while a third of them renew
		return wire.NewFailure(wire.FailureRefused, "%d of %d sampled servers are silent, and may be beyond a split with the lost coordinators; make sure that none of those runs, and pass --ignore-silent-servers", s.SilentCount, s.ListedCount)
	}
	return nil
}

// listPolledCoordinators returns the indexes that may have a revision which this coordinator lacks. One
// that has been rebuilt without this group no longer calls it.
func (c *Coordinator) listPolledCoordinators() (indexes []int) {
	for index := range c.network.Coordinators {
		indexes = append(indexes, index)
	}
	return slices.DeleteFunc(indexes, func(index int) bool {
		return index == c.index || c.isReady() && (c.leader == nil || c.node.IsResponsive(index))
	})
}

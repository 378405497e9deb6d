package coordinator

import (
	"maps"
	"slices"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxSurveyedCount bounds both the sample of the members and the other servers that a survey asks.
const maxSurveyedCount = 256

// RebuildSurvey is what the coordinators and the servers say before a rebuild. This coordinator's disk may be stale.
type RebuildSurvey struct {
	ReadyCoordinatorCount int
	// ListedCount is the sampled members of this coordinator's roster, of which SilentCount did not answer.
	ListedCount, SilentCount int
	// AnsweredCount also has the unlisted servers that have tried to renew here.
	AnsweredCount int
	// Policy is the latest that this coordinator has applied or a server has shown.
	Policy policy.Policy
	// witnessCount is the listed servers that answered, or all if none is listed. leasedCount and laterPolicyCount are among them.
	witnessCount, leasedCount, laterPolicyCount int
}

func (s *RebuildSurvey) getObjectionQuorum() int {
	return min(minObjectionCount, identity.GetMajority(s.witnessCount))
}

// surveyNetwork also adopts the latest revision that a server has.
func (c *Coordinator) surveyNetwork(done func(RebuildSurvey)) {
	var survey RebuildSurvey
	servers := c.roster.GetMembership(keyspace.BaseVersion).SampleMembers(c.host.Random(), keyspace.Prefix{}, maxSurveyedCount)
	survey.ListedCount = len(servers)
	for _, id := range slices.SortedFunc(maps.Keys(c.witnesses.addresses), identity.PeerID.Compare) {
		caller := identity.Endpoint{ID: id, Address: c.witnesses.addresses[id]}
		if index := slices.IndexFunc(servers, func(listed identity.Endpoint) bool { return listed.ID == id }); index >= 0 {
			servers[index] = caller
		} else {
			servers = append(servers, caller)
		}
	}
	replies, committee := make([]*wire.QueryReply, len(servers)), slices.Clone(c.network.Coordinators)
	callCount := len(servers) + len(committee)
	host.ForEach(callCount, callCount, func(index int, finish func()) {
		if index < len(servers) {
			query := &wire.Query{Context: wire.Context{Keyspace: keyspace.BaseVersion, Update: wire.Update{Sequence: c.configuration.GetSequence()}}}
			host.Call(c.host, servers[index], query, c.network.RequestTimeout, func(reply *wire.QueryReply, err error) {
				if err == nil {
					replies[index] = reply
					c.configuration.Absorb(&reply.Context.Update)
				}
				finish()
			})
			return
		}
		count := func(health *wire.Health, err error) {
			if err == nil && health.IsReady {
				survey.ReadyCoordinatorCount++
			}
			finish()
		}
		if other := committee[index-len(servers)]; other.ID == c.key.ID() {
			count(&wire.Health{IsReady: c.isReady()}, nil)
		} else {
			host.Call(c.host, other, &wire.GetHealth{}, c.network.RequestTimeout, count)
		}
	}, func() {
		c.countReplies(&survey, replies)
		done(survey)
	})
}

// countReplies takes the replies of the sampled members and then those of other servers, with nil for a silent one.
func (c *Coordinator) countReplies(survey *RebuildSurvey, replies []*wire.QueryReply) {
	isSilent := func(reply *wire.QueryReply) bool { return reply == nil }
	witnesses := slices.DeleteFunc(slices.Clone(replies[:survey.ListedCount]), isSilent)
	replies = slices.DeleteFunc(replies, isSilent)
	survey.SilentCount, survey.AnsweredCount, survey.Policy = survey.ListedCount-len(witnesses), len(replies), c.roster.GetPolicy()
	for _, reply := range replies {
		if shown := reply.Context.Policy; shown != nil && shown.Sequence > survey.Policy.Sequence && c.isPolicyCertified(shown) {
			survey.Policy = *shown
		}
	}
	if len(witnesses) == 0 {
		witnesses = replies
	}
	for _, reply := range witnesses {
		if survey.witnessCount++; reply.IsLeased {
			survey.leasedCount++
		}
		if reply.Context.PolicySequence > survey.Policy.Sequence {
			survey.laterPolicyCount++
		}
	}
}

// isPolicyCertified accepts the certificate of any known history, since the last rebuild may have signed nothing.
func (c *Coordinator) isPolicyCertified(p *policy.Policy) bool {
	return slices.ContainsFunc(slices.Concat(c.configuration.GetChain().GetRevisions(), config.Revisions{{}}), func(revision *config.Revision) bool {
		return c.network.Coordinators.Verify(p.NewPreimage(config.ComputeHistoryID(c.network.ID, revision.RebuildEpoch)), p.Certificate) == nil
	})
}

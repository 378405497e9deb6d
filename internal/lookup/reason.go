package lookup

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup/proof"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/routing"
)

const connectionRemedy = "check this peer's connection, and that the addresses in its network file are current"

// describeOutcome explains why the lookup ended with outcome.
func (l *lookup) describeOutcome(outcome Outcome) string {
	switch count := len(l.collector.records); {
	case outcome == Unavailable:
		return l.describeUnavailable()
	case outcome == VersionRefused:
		return fmt.Sprintf("the network serves only lookups of version %d or later, and this software is version %d: upgrade it (signed policy %d)",
			l.getPolicy().MinReadVersion, l.getVersion(), l.getPolicy().Sequence)
	case outcome == NotFound:
		return "no record verified, and an absence quorum answered" + l.describeSearches(true)
	case count >= l.options.Limit:
		return fmt.Sprintf("the verified providers reached the limit of %d", count)
	case l.isProven(proof.Exhaustive):
		return "a record verified, and an absence quorum has no other" + l.describeSearches(true)
	case l.secondStage == stageShed:
		return "a record verified, and overload kept this peer from asking all replicas for others"
	}
	return "a record verified, and the wait for slow replicas ended" + l.describeSearches(false)
}

// describeSearches describes the searches that have, or lack, an exhaustive proof.
func (l *lookup) describeSearches(isExhaustive bool) (text string) {
	for version, s := range l.searches {
		if s != nil && (s.getProof() == proof.Exhaustive) == isExhaustive {
			description := s.describe()
			if strings.HasSuffix(text, ": "+description) {
				description = "the same"
			}
			text += fmt.Sprintf("; keyspace %d: %s", version, description)
		}
	}
	return text
}

func (l *lookup) describeUnavailable() string {
	switch {
	case l.shedReason != "" && !l.hasReply && l.Router.IsCutOff():
		return "no server answers this peer: " + connectionRemedy
	case l.shedReason != "":
		return l.shedReason
	case !l.hasReply && l.cancelPolicyWait != nil && l.Router.IsConnected():
		return "servers answer, but this peer cannot verify their policy: " + connectionRemedy
	case !l.hasReply && l.Router.IsConnected(): // it has asked only a few servers near the key
		return fmt.Sprintf("no server answered within %v: the key's replicas may have stopped, so retry in %v. If that fails too, %s",
			(l.queueTime + l.options.Timeout).Round(time.Millisecond), l.Router.Network.MembershipLease, connectionRemedy)
	case !l.hasReply:
		return fmt.Sprintf("no server answered within %v: %s", (l.queueTime + l.options.Timeout).Round(time.Millisecond), connectionRemedy)
	case l.isRefused():
		return fmt.Sprintf("the last known policy serves only version %d or later, so upgrade this software; no server with a membership lease answered to confirm that it is current", l.getPolicy().MinReadVersion)
	case !l.isClockTrusted():
		return fmt.Sprintf("the local clock differs from that of most servers by more than %v: set the clock", l.Router.Network.ClockTolerance)
	}
	return fmt.Sprintf("no provider was found, and absence could not be proven within %v", (l.queueTime+l.options.Timeout).Round(time.Millisecond)) + l.describeSearches(false)
}

// describeReply says why a reply is not authoritative, or returns "".
func (s *directSearch) describeReply(from identity.Endpoint, reply *routing.Reply, page *record.Page, isMissing, isUsable bool) string {
	v := s.router.Directory.FindView(s.scheme.Version(), s.position)
	isReplica := v != nil && slices.ContainsFunc(v.SelectReplicas(s.position), func(index int) bool { return v.Members[index].Endpoint == from })
	switch {
	case !reply.Versions.Contains(s.scheme.Version()):
		return "the server does not speak this keyspace"
	case reply.IsRefused || s.lookup.isRefused():
		return "the policy refuses the reader's version"
	case !reply.IsCountable:
		return "the reply is under a policy that is not certified"
	case !isUsable:
		return "the local clock is not confirmed, so expiries cannot be judged"
	case reply.Context.ViewEpoch == 0:
		return "the server is outside the key's region"
	case v != nil && reply.Context.ViewEpoch < v.Epoch:
		return "the server has an older view"
	case reply.Context.PolicySequence < s.router.Directory.GetPolicy().Sequence:
		return "the server has an older policy"
	case isMissing:
		return "the reply has the digest of an unseen page, which is fetched next"
	case page == nil && reply.IsTruncated:
		return "the reply is truncated"
	case page != nil && page.HasMore:
		return "the server has more claims than one page"
	case reply.Authoritative.Contains(s.position):
		return ""
	case !isReplica && reply.Standing != nil:
		return "the server is an earlier replica of the key"
	case !isReplica:
		return "the server is not a replica of the key"
	case !reply.IsLeased:
		return "the server holds no membership lease"
	}
	if reply.Standing != nil && reply.Standing.Conditional.Contains(s.position) {
		return "the replica has not copied the key yet, and counts once the earlier replicas have answered"
	}
	return "a suspected split holds the key, or the replica is restarting or repairing"
}

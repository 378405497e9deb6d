package checker

import "github.com/wayfern/wayfern/lab/history"

// judgePrivacyProbe checks promise 6.
func (c *checker) judgePrivacyProbe(at history.Time, probe *history.PrivacyProbe) {
	switch probe.Site {
	case history.SiteV2Message, history.SiteV2Store:
	case history.SiteNewPeerMessage:
		if !c.migration.viewPolicies(newInstant(at).widen(c.header.RecorderUncertainty)).surelyPrivate {
			return
		}
	default:
		c.report.addProblem("the privacy probe at %v has the unknown site %q", at, probe.Site)
		return
	}
	c.report.countChecks(promisePrivacy, probe.Inspected)
	for _, id := range probe.Leaked {
		c.report.addViolation(RuleMultihashLeaked, "the multihash of content %d was in a %s of peer %d at %v", id, probe.Site, probe.Peer, at)
	}
}

package checker

import (
	"fmt"
	"slices"

	"github.com/wayfern/wayfern/lab/history"
)

// judgePrivacyProbe checks promise 6.
func (c *checker) judgePrivacyProbe(at history.Time, probe *history.PrivacyProbe) {
	span := newInstant(at).widen(c.header.RecorderUncertainty)
	leaked := probe.Leaked
	switch probe.Site {
	case history.SiteV2Message, history.SiteV2Store:
	case history.SiteNewPeerMessage:
		if !c.migration.viewPolicies(span).surelyPrivate {
			if leaked = slices.DeleteFunc(slices.Clone(leaked), func(id history.Content) bool { return !c.isHidden(id, span) }); len(leaked) == 0 {
				return
			}
		}
	default:
		c.report.addProblem("the privacy probe at %v has the unknown site %q", at, probe.Site)
		return
	}
	c.report.countChecks(promisePrivacy, probe.Inspected)
	for _, id := range leaked {
		example := fmt.Sprintf("the multihash of content %d was in a %s of peer %d at %v", id, probe.Site, probe.Peer, at)
		if probe.Site == history.SiteNewPeerMessage && !c.isHiding(span) && c.isStalePolicyCase(probe.Peer, span, (*policy).permitsMultihash) {
			c.report.StalePolicyCases.addExample("%s", example)
		} else {
			c.report.addViolation(RuleMultihashLeaked, "%s", example)
		}
	}
}

package checker

import (
	"slices"

	"github.com/wayfern/wayfern/lab/history"
)

// judgeProviders checks promise 2 for everything that a lookup delivered.
func (c *checker) judgeProviders(call lookup, readerTime interval) {
	if call.Outcome == history.Found && len(call.Providers) == 0 {
		c.report.addViolation(RuleEmptyFound, "%v", call)
	}
	c.report.countChecks(promiseAuthentic, len(call.Providers)+len(call.StreamedOnly))
	for index, returned := range slices.Concat(call.Providers, call.StreamedOnly) {
		if rule, violated := c.findForgery(call, readerTime, returned, index >= len(call.Providers)); violated {
			c.report.addViolation(rule, "%v, with provider %d, expiry %v and addresses %v",
				call, returned.Provider, returned.Expiry, returned.Addresses)
		}
	}
}

func (c *checker) findForgery(call lookup, readerTime interval, returned history.ProviderRecord, isStreamedOnly bool) (Rule, bool) {
	claimed := c.providers.records[recordKey{returned.Provider, call.Content}]
	if claimed == nil {
		return RuleForgedProvider, true
	}
	deadline, announced := claimed.findSigningDeadline(call.span.end)
	isForgedAddress := func(address string) bool {
		first, known := claimed.provider.addresses[address]
		return !known || first > call.span.end
	}
	switch {
	case !announced:
		return RuleForgedProvider, true
	case returned.Expiry < readerTime.start:
		return RuleExpiredRecord, true
	case !c.canHaveSigned(claimed.provider, returned.Expiry, call.span.end):
		return RuleUnsignedExpiry, true
	case deadline < call.span.end && !c.canHaveSigned(claimed.provider, returned.Expiry, deadline):
		return RuleOutlivedWithdrawal, true
	case !isStreamedOnly && c.mustHideRecord(claimed, call):
		return RuleWithdrawnRecord, true
	case isStreamedOnly && c.mustHideStreamedRecord(claimed, call):
		return RuleWithdrawnStreamed, true
	case slices.ContainsFunc(returned.Addresses, isForgedAddress):
		return RuleForgedAddress, true
	}
	return "", false
}

// canHaveSigned reports whether signer can have signed expiry by deadline.
func (c *checker) canHaveSigned(signer *provider, expiry, deadline history.Time) bool {
	if c.header.SignedLeasesRecorded {
		signed, known := signer.expiries[expiry]
		return known && signed <= deadline
	}
	return expiry <= c.getLatestExpiry(signer, deadline)
}

// getLatestExpiry bounds the expiries that signer can have signed by deadline.
func (c *checker) getLatestExpiry(signer *provider, deadline history.Time) history.Time {
	if c.header.SignedLeasesRecorded {
		return signer.getLatestSignedExpiry(deadline)
	}
	// A stopped provider signs nothing. Its stop is recorded before it exits,
	// so allow one membership lease for a graceful exit.
	if sessions := c.peers.getSessionsFrom(signer.peer, deadline); len(sessions) > 0 {
		deadline = min(deadline, sessions[0].end+c.header.MembershipLease)
	}
	return deadline + c.header.RecordLifetime + c.getClockTolerance(signer.peer, interval{farPast, deadline})
}

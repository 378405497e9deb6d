package checker

import (
	"slices"

	"github.com/wayfern/wayfern/lab/history"
)

// isComplete reports whether the answer claims to have every live provider.
func (l lookup) isComplete() bool {
	return l.Outcome == history.NotFound || l.Outcome == history.Found && !l.IsPartial
}

func (l lookup) hasProvider(peer history.Peer) bool {
	return slices.ContainsFunc(l.Providers, func(returned history.ProviderRecord) bool { return returned.Provider == peer })
}

// judgeCompleteness checks that a complete answer has every provider that is owed,
// with its present addresses. It expects an answer that violates no other rule.
func (c *checker) judgeCompleteness(call lookup, readerTime interval) {
	asked := c.providers.contents[call.Content]
	if asked == nil || !call.isComplete() {
		return
	}
	if call.Outcome == history.Found {
		if owed, _ := c.findOwedRecord(call, readerTime); owed != nil {
			c.report.addViolation(RuleOmittedProvider, "%v, without provider %d, whose record was stored at %v until %v",
				call, owed.provider.peer, owed.storedAt, owed.storedExpiry)
		}
	}
	for _, returned := range call.Providers {
		c.judgeAddresses(call, readerTime, returned)
	}
	for _, provided := range asked.records {
		if provided.storedExpiry > readerTime.end || !c.isRenewalOwed(provided, call.span) {
			continue
		}
		c.report.countChecks(promiseStored, 1)
		if !call.hasProvider(provided.provider.peer) && c.classifyLoss(provided, call.Reader, call.span) == holdersAvailable {
			c.report.addViolation(RuleLapsedRecord, "%v, without the running provider %d, whose record was stored until %v",
				call, provided.provider.peer, provided.storedExpiry)
		}
	}
}

// isRenewalOwed reports whether the provider still provides a record that was confirmed,
// and has run outside faults during span and for the renewal delay before it.
func (c *checker) isRenewalOwed(provided *record, span interval) bool {
	if c.header.RenewalDelay == 0 || provided.renewableSince == farFuture || provided.isWithdrawnDuring(span) {
		return false
	}
	span.start -= c.header.RenewalDelay
	run := c.peers.findSession(provided.provider.peer, span.start)
	return run != nil && run.end > span.end && !c.faults.disturbance.overlaps(span)
}

// judgeAddresses reports addresses that the provider had replaced before a write that
// was confirmed, or before a renewal that is owed.
func (c *checker) judgeAddresses(call lookup, readerTime interval, returned history.ProviderRecord) {
	provided, since := c.providers.records[recordKey{returned.Provider, call.Content}], farPast
	if provided.confirmedExpiry > readerTime.end {
		since = provided.confirmationStart
	}
	if c.isRenewalOwed(provided, call.span) {
		since = max(since, call.span.start-c.header.RenewalDelay)
	}
	sessions := c.peers.getSessionsFrom(returned.Provider, since)
	hasReturnedAddresses := func(run session) bool {
		return run.start <= call.span.end && slices.Equal(run.addresses, returned.Addresses)
	}
	if len(sessions) > 0 && !slices.ContainsFunc(sessions, hasReturnedAddresses) && c.classifyLoss(provided, call.Reader, call.span) != holdersDestroyed {
		c.report.addViolation(RuleOutdatedAddress, "%v, with the addresses %v of provider %d, which has had %v since %v",
			call, returned.Addresses, returned.Provider, sessions[0].addresses, sessions[0].start)
	}
}

package checker

import (
	"fmt"
	"time"

	"github.com/wayfern/wayfern/lab/history"
)

type lookup struct {
	*history.Lookup
	ended history.Time
	span  interval // the call, widened by the recorder uncertainty
}

func newLookup(event *history.Event, uncertainty time.Duration) lookup {
	return lookup{event.Lookup, event.Time, interval{event.Lookup.Scheduled, event.Time}.widen(uncertainty)}
}

func (l lookup) String() string {
	return fmt.Sprintf("v%d reader %d got %s for content %d during [%v, %v]",
		l.Version, l.Reader, l.Outcome, l.Content, l.Scheduled, l.ended)
}

func (l lookup) isValid() bool {
	switch l.Outcome {
	case history.Found, history.NotFound, history.Unavailable, history.VersionRefused, history.Aborted:
		return bothKeyspaces.contains(l.Version) && l.Scheduled <= l.ended &&
			(l.FirstProvider == 0 || newInstant(l.FirstProvider).overlaps(interval{l.Scheduled, l.ended}))
	}
	return false
}

// expectation is what the history requires of one lookup.
type expectation int

const (
	expectAnyAnswer expectation = iota // it overlaps an announce, an expiry or a phase step
	expectFound
	expectNotFound
	expectRefusal
)

// getClockTolerance returns how far peer's clock can be from the recorder's
// during span. A peer with a faulty clock must stay within ε of its responders,
// which are within ε themselves, or give no answer.
func (c *checker) getClockTolerance(peer history.Peer, span interval) time.Duration {
	if c.faults.hasClockSkew(peer, span) {
		return 2 * c.header.ClockTolerance
	}
	return c.header.ClockTolerance
}

func (c *checker) judgeLookup(call lookup) {
	if !call.isValid() {
		c.report.addProblem("invalid lookup: %v, first provider at %v", call, call.FirstProvider)
		return
	}
	// readerTime holds every value that the reader's clock can have shown.
	readerTime := call.span.widen(c.getClockTolerance(call.Reader, call.span))
	policies := c.migration.viewPolicies(call.span)
	expected := c.getExpectation(call, readerTime, policies)
	violationsBefore := c.report.ViolationCount
	c.judgeProviders(call, readerTime)
	isStale := c.judgeRefusal(call, policies)
	excuse := holdersAvailable
	if expected == expectFound && call.Outcome != history.Aborted {
		excuse = c.judgeStoredLookup(call, readerTime, policies)
	}
	if c.report.ViolationCount == violationsBefore {
		c.judgeCompleteness(call, readerTime)
	}
	wrong := c.report.ViolationCount > violationsBefore
	if wrong {
		c.report.WrongAnswerCount++
	}
	if call.Outcome == history.Aborted {
		c.report.AbortedLookupCount++
		return
	}
	// A hold withholds only absence, so it excuses no miss of a record with an available holder.
	isFindable := expected == expectFound && excuse == holdersAvailable
	insideFault := c.faults.disturbance.overlaps(call.span) || !isFindable && c.isHeldAfterFault(call)
	c.updateStreak(call, isFindable && call.Outcome == history.Unavailable && !insideFault)
	if call.IsFinal {
		return
	}
	c.report.LookupCount++
	succeeded := !wrong && !isStale && excuse == holdersAvailable && call.Outcome != history.Unavailable
	c.addLatency(call, expected, succeeded, insideFault)
	if excuse != holdersDestroyed {
		c.countLookup(call, expected, succeeded, insideFault)
	}
}

func (c *checker) getExpectation(call lookup, readerTime interval, policies policyView) expectation {
	if call.Version == history.V1 {
		if policies.surelyNewOnly {
			return expectRefusal
		}
		if policies.maybeNewOnly && call.Outcome == history.VersionRefused {
			return expectAnyAnswer
		}
	}
	asked := c.providers.contents[call.Content]
	if asked == nil {
		return expectNotFound
	}
	if asked.isStoredThrough(call, readerTime) {
		return expectFound
	}
	for _, candidate := range asked.records {
		deadline, announced := candidate.findSigningDeadline(call.span.end)
		if announced && c.getLatestExpiry(candidate.provider, deadline) >= readerTime.start {
			return expectAnyAnswer
		}
	}
	return expectNotFound
}

// judgeRefusal checks promise 4, and reports whether call is a stale-policy case.
func (c *checker) judgeRefusal(call lookup, policies policyView) (isStale bool) {
	mustRefuse := call.Version == history.V1 && policies.surelyNewOnly
	mayRefuse := call.Version == history.V1 && policies.maybeNewOnly
	if mustRefuse || call.Outcome == history.VersionRefused {
		c.report.countChecks(promiseRefusal, 1)
	}
	var rule Rule
	switch {
	case call.Outcome == history.VersionRefused && !mayRefuse:
		rule = RuleWrongRefusal
	case call.Outcome == history.NotFound && mustRefuse:
		// Absence needs leased servers, which have the installed policy.
		rule = RuleSilentEmptyAnswer
	case call.Outcome == history.Found && mustRefuse:
		rule = RuleOldReaderServed
		isStale = c.isStalePolicyCase(call.Reader, call.span, (*policy).servesOldReaders)
	default:
		return false
	}
	if isStale {
		c.report.StalePolicyCases.addExample("%v", call)
	} else {
		c.report.addViolation(rule, "%v (during a split: %t)", call, c.faults.splits.overlaps(call.span))
	}
	return isStale
}

// judgeStoredLookup judges a lookup of stored content. If the state of the
// holders excuses a miss, it returns that state.
func (c *checker) judgeStoredLookup(call lookup, readerTime interval, policies policyView) availability {
	inSplit := c.faults.splits.overlaps(call.span)
	c.report.countChecks(promiseStored, 1)
	if inSplit {
		c.report.countChecks(promiseSplits, 1)
	}
	if call.Outcome != history.NotFound && call.Outcome != history.Unavailable {
		return holdersAvailable
	}
	owed, excuse := c.findOwedRecord(call, readerTime)
	if call.Outcome == history.Unavailable {
		return excuse
	}
	if owed == nil {
		if excuse == holdersCutOff {
			c.report.StatedExceptions.addExample("%v", call)
		}
		return excuse
	}
	rule := RuleStoredMissing
	switch {
	case inSplit:
		rule = RuleMissingInSplit
	case c.migration.hasStepBack(interval{owed.storedAt, call.span.end}):
		rule = RuleMissingAfterStepBack
	case call.Version == history.V1 && policies.maybeNewOnly:
		rule = RuleSilentEmptyAnswer
	}
	c.report.addViolation(rule, "%v, but provider %d's record was stored at %v until %v (confirmed: %t)",
		call, owed.provider.peer, owed.storedAt, owed.storedExpiry, owed.confirmedExpiry > readerTime.end)
	return holdersAvailable
}

// findOwedRecord returns a stored record whose absence from the answer has no
// excuse. If there is none, it returns the best state among the excused records.
func (c *checker) findOwedRecord(call lookup, readerTime interval) (*record, availability) {
	best := holdersDestroyed
	for _, stored := range c.providers.contents[call.Content].records {
		if !stored.isStoredThrough(call, readerTime) || call.hasProvider(stored.provider.peer) {
			continue
		}
		state := c.classifyLoss(stored, call.Reader, call.span)
		confirmed := stored.confirmedExpiry > readerTime.end
		forbidsAbsence := state == holdersSuspected || state == holdersDestroyed && c.isLostOnlyToDowngrades(stored, call.Reader, call.span)
		if state == holdersAvailable || state != holdersDestroyed && confirmed || forbidsAbsence && call.Outcome == history.NotFound {
			return stored, holdersAvailable
		}
		if state == holdersDestroyed {
			c.reportUncoveredLoss(stored, call.ended)
		}
		best = min(best, state)
	}
	return nil, best
}

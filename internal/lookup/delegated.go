package lookup

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup/proof"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/wire"
)

// delegatedHedgeFactor allows for the walk and the read that a delegate makes.
const delegatedHedgeFactor = 4

// maxDelegationPause is the longest wait between two rounds of bridges.
const maxDelegationPause = 8 * time.Second

// delegatedSearch has servers of a later version read their keyspace. Their
// records are verified like any others; only absence rests on their word.
type delegatedSearch struct {
	lookup     *lookup
	version    keyspace.Version
	delegation *routing.Delegation
	// answers are those of the present delegation, one for each delegate.
	answers []proof.Answer
	// reason is the latest that a delegate gave for having no quorum.
	reason string
	// partialCount is the replies of bridges that had no quorum.
	partialCount int
	// timeout is that of the next call, and timeoutCount the calls that have exceeded it.
	timeout      time.Duration
	timeoutCount int
	// cancels end the calls with an extended timeout, which must not go on disclosing the multihash.
	cancels []func()
	// lacksTimestamp means that a call was not sent, for lack of a policy timestamp.
	lacksTimestamp bool
}

func startDelegatedSearch(l *lookup, version keyspace.Version) *delegatedSearch {
	s := &delegatedSearch{lookup: l, version: version, timeout: l.getBridgeTimeout()}
	s.start()
	return s
}

func (s *delegatedSearch) start() {
	l, router := s.lookup, s.lookup.Router
	var delegation *routing.Delegation
	try := func(delegate identity.Endpoint, report func(isSuccess bool)) {
		if !l.canReadOtherKeyspaces() {
			s.lacksTimestamp = true
			l.preferenceTimer.Schedule(0)
			return
		}
		read := wire.Read{ReaderVersion: l.getVersion()}
		if !l.isRefused() {
			read.Multihash = l.multihash
		}
		// The policy is always attached, since a delegate may not know of a step back yet.
		request := &wire.DelegatedRead{Context: router.Directory.NewContext(s.version, nil, &wire.Context{}), Read: read, Priority: l.getPriority()}
		if l.options.Limit > record.MaxPageSize {
			request.PageCount = new(wire.PageCount(min((l.options.Limit-1)/record.MaxPageSize+1, wire.MaxDelegatedPageCount)))
		}
		sendTime := router.Uptime()
		l.recordRequest(request, TracedRequest{Server: delegate, Keyspace: s.version, HopCount: 1, IsDelegated: true})
		timeout := s.timeout
		cancel := host.Call(router, delegate, request, timeout, func(reply *wire.DelegatedReadReply, err error) {
			traced := l.traceReply(request, err)
			if err != nil || l.isDone {
				if l.recordFailure(delegate, err); wire.GetBusyFailure(err) != nil {
					s.recordPartialAnswer()
				} else if errors.Is(err, host.ErrTimeout) && timeout == s.timeout {
					s.recordTimeout()
				}
				l.evaluate()
				report(false)
				return
			}
			isCountable := router.Directory.Absorb(&reply.Context)
			isExhaustive := s.addPages(reply, traced) && isCountable && reply.IsExhaustive && !l.isRefused()
			if traced != nil {
				if traced.IsAuthoritative = isExhaustive; !isExhaustive {
					traced.Reason = "the bridge has no absence quorum under the reader's policy"
				}
			}
			if isExhaustive {
				s.settlePages(reply)
			}
			if isExhaustive && delegation == s.delegation {
				s.answers = append(s.answers, proof.Answer{SendTime: sendTime, PolicySequence: reply.Context.PolicySequence, Keyspace: s.version})
			}
			if !isExhaustive {
				s.reason = cmp.Or(reply.Reason, s.reason)
				s.recordPartialAnswer()
			}
			l.evaluate()
			report(isExhaustive)
		})
		if timeout > l.getBridgeTimeout() && request.Read.Multihash != nil {
			s.cancels = append(s.cancels, cancel)
		}
	}
	delegation = router.StartDelegation(s.version, l.Schemes[0].Locate(l.multihash), delegatedHedgeFactor*router.GetHedgeDelay(), try)
	s.delegation, s.answers = delegation, nil
}

func (l *lookup) getBridgeTimeout() time.Duration { return 2 * l.Router.Network.RequestTimeout }

// recordTimeout extends the timeout once a round of bridges has exceeded it. Each sends the
// whole list, so a pause leaves a slow link to the pages of the replicas.
func (s *delegatedSearch) recordTimeout() {
	l := s.lookup
	if s.timeoutCount++; s.timeoutCount == wire.DelegateCount && l.hasLongTimeout {
		s.timeout, s.timeoutCount = min(pageTimeoutFactor*s.timeout, maxPageTimeoutFactor*l.getBridgeTimeout()), 0
		s.delegation.Pause(min(s.timeout/2, (l.options.Timeout-l.getAge())/4))
	}
}

// addPages is lookup.addPage for all pages of reply.
func (s *delegatedSearch) addPages(reply *wire.DelegatedReadReply, traced *TracedRequest) bool {
	isUsable := s.lookup.addPage(&reply.Page, 1, traced)
	if reply.MorePages != nil {
		for _, page := range *reply.MorePages {
			isUsable = s.lookup.addPage(page, 1, traced) && isUsable
		}
	}
	return isUsable
}

// settlePages takes an exhaustive reply, whose claims the bridge has settled.
func (s *delegatedSearch) settlePages(reply *wire.DelegatedReadReply) {
	pages := wire.Pages{&reply.Page}
	if reply.MorePages != nil {
		pages = append(pages, *reply.MorePages...)
	}
	for _, page := range pages {
		for i := range page.Claims {
			s.lookup.markSettled(page.Claims[i].ClaimID)
		}
	}
}

// recordPartialAnswer backs off after each round of bridges without a quorum. Each of
// them has read all replicas, and the next ones would read the same.
func (s *delegatedSearch) recordPartialAnswer() {
	switch s.partialCount++; {
	case len(s.answers) > 0:
	case s.partialCount < wire.DelegateCount: // the others of its round are about to answer
		s.delegation.Pause(s.lookup.Router.GetHedgeDelay())
	default:
		s.delegation.Pause(s.getRoundPause())
	}
}

// getRoundPause returns the wait for the next round. Bridges read on after the lookup's
// timeout, so no round starts with less time left than a lookup needs in order to start.
func (s *delegatedSearch) getRoundPause() time.Duration {
	pause, timeout := flow.GetBackoff(maxRetryDelay, maxDelegationPause, s.partialCount-wire.DelegateCount), s.lookup.options.Timeout
	if s.lookup.getAge()+pause > s.lookup.getStartDeadline() {
		return timeout
	}
	return pause
}

func (s *delegatedSearch) getProof() proof.Level {
	return proof.JudgeBridges(s.answers, &s.lookup.freshness)
}

// retry starts over if an answer no longer counts. Otherwise the delegation
// retries by itself.
func (s *delegatedSearch) retry(int) {
	if !s.lookup.freshness.AreCurrent(s.answers) || len(s.cancels) > 0 && s.lookup.isRefused() {
		s.stop()
		s.start()
	}
}

func (s *delegatedSearch) pause(delay time.Duration) { s.delegation.Pause(delay) }

func (s *delegatedSearch) isSuspended() bool { return s.lacksTimestamp }

func (s *delegatedSearch) stop() {
	s.delegation.Stop()
	for _, cancel := range s.cancels {
		cancel()
	}
	s.cancels = nil
}

func (s *delegatedSearch) describe() string {
	text := fmt.Sprintf("%d upgraded servers proved absence there, and %d are needed", len(s.answers), wire.DelegateCount)
	switch {
	case s.getProof() == proof.Exhaustive:
		return text
	case s.reason != "": // quoted, since it is another peer's text
		return fmt.Sprintf("%s. One reports %q", text, s.reason)
	}
	return text + ". The others did not answer in time: retry, or upgrade this software to read that keyspace directly"
}

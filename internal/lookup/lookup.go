// Package lookup finds the providers of a multihash, or proves that there are none.
package lookup

import (
	"cmp"
	"fmt"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// refusalQuorum is the leased servers that must agree with a refusing policy
	// for it to be reported at once.
	refusalQuorum = 3
	// minClockCount keeps one server with the reader's own skew from vouching for it.
	minClockCount = 3
	// maxRetryDelay bounds the wait between attempts to complete a quorum.
	maxRetryDelay = time.Second
)

// proof is how much of a keyspace's stored records a search has seen.
type proof uint8

const (
	proofNone proof = iota
	// proofAdequate ends a lookup that has a provider: F+1 authoritative answers,
	// which include every confirmed record, or a quorum of replies of any kind.
	proofAdequate
	// proofExhaustive is an absence quorum, which includes every record on 3 holders.
	proofExhaustive
)

// answer is a server's authoritative and complete reply.
type answer struct {
	// sendTime is when its first request was sent.
	sendTime       time.Duration
	policySequence uint64
}

// search is a lookup's work in one keyspace.
type search interface {
	getProof() proof
	// retry asks again where an answer is missing.
	retry(attempt int)
	stop()
	// describe says what the proof lacks.
	describe() string
}

// Finder starts the lookups of one peer.
type Finder struct {
	Router *routing.Router
	// Schemes is the keyspaces spoken here, in ascending order.
	Schemes []record.Scheme
}

func (f *Finder) getVersion() keyspace.Version { return f.Schemes[len(f.Schemes)-1].Version() }

// Find looks up multihash as the policy prescribes.
func (f *Finder) Find(multihash []byte, options Options, done func(Result)) (cancel func()) {
	l := f.newLookup(multihash, options, f.Router.Directory.GetPolicy)
	l.done = func(result Result, _ []record.Record) { done(result) }
	return l.start()
}

// FindIn looks in one keyspace only, and reports whether the page is exhaustive.
func (f *Finder) FindIn(version keyspace.Version, multihash []byte, timeout time.Duration, done func(page *record.Page, isExhaustive bool)) {
	only := keyspace.NewVersions(version)
	fixed := &policy.Policy{Complete: only, Populated: only, Required: only}
	l := f.newLookup(multihash, Options{Timeout: timeout, Limit: record.MaxPageSize}, func() *policy.Policy { return fixed })
	l.done = func(result Result, records []record.Record) {
		if expired := l.collector.lastExpired; len(records) == 0 && expired.Lease != nil {
			records = append(records, expired) // see isCurrent
		}
		done(record.NewPage(records, false), result.Outcome != Unavailable && l.isProven(proofExhaustive))
	}
	l.start()
}

// lookup combines the searches of one multihash into an outcome.
type lookup struct {
	*Finder
	multihash []byte
	options   Options
	getPolicy func() *policy.Policy
	done      func(Result, []record.Record)

	searches     [keyspace.MaxVersion + 1]search
	collector    *collector
	hasReply     bool
	refusers     map[identity.PeerID]bool
	emittedCount int
	requestCount int

	timer     *host.Timer
	attempt   int
	startTime time.Duration
	// answerTime is when the first provider or refusal arrived, or 0.
	answerTime time.Duration
	isDone     bool
}

func (f *Finder) newLookup(multihash []byte, options Options, getPolicy func() *policy.Policy) *lookup {
	options.Timeout, options.Limit = cmp.Or(options.Timeout, DefaultTimeout), cmp.Or(options.Limit, DefaultLimit)
	return &lookup{
		Finder:    f,
		multihash: multihash,
		options:   options,
		getPolicy: getPolicy,
		collector: newCollector(f.Router.Network.ID, multihash),
		refusers:  map[identity.PeerID]bool{},
		startTime: f.Router.Uptime(),
	}
}

func (l *lookup) start() (cancel func()) {
	l.timer = host.NewTimer(l.Router, l.handleTimer)
	l.timer.Schedule(min(l.Router.GetHedgeDelay(), l.options.Timeout))
	l.startSearches()
	return l.stop
}

func (l *lookup) stop() {
	l.isDone = true
	l.timer.Stop()
	for _, s := range l.searches {
		if s != nil {
			s.stop()
		}
	}
}

func (l *lookup) isRefused() bool { return l.getPolicy().MinReadVersion > l.getVersion() }

// startSearches starts in the reader's own keyspace. If writes need that
// keyspace, the others wait for a hedge delay or its proof of absence.
func (l *lookup) startSearches() {
	p, own := l.getPolicy(), l.getVersion()
	versions := p.GetReadKeyspaces(own)
	isPreferred := p.Required.Contains(own) && l.attempt == 0 && (l.searches[own] == nil || l.searches[own].getProof() == proofNone)
	if isPreferred || l.isRefused() {
		versions = keyspace.NewVersions(own)
	}
	for _, version := range versions.List() {
		switch {
		case l.searches[version] != nil:
		case version <= own:
			l.searches[version] = startDirectSearch(l, l.Schemes[version-keyspace.BaseVersion])
		default:
			l.searches[version] = startDelegatedSearch(l, version)
		}
	}
}

func (l *lookup) handleTimer() {
	l.attempt++
	if l.evaluate(); l.isDone {
		return
	}
	remaining := l.startTime + l.options.Timeout - l.Router.Uptime()
	delay := l.Router.GetHedgeDelay()
	l.timer.Schedule(min(remaining, delay<<min(l.attempt-1, 5), max(delay, maxRetryDelay)))
	for _, s := range l.searches {
		if s != nil && s.getProof() != proofExhaustive {
			s.retry(l.attempt)
		}
	}
}

// isClockTrusted reports whether the local clock, which judges expiry, is within
// ε of the servers' median. Only a tiny network leaves it with too few servers.
func (l *lookup) isClockTrusted() bool {
	networkTime, serverCount := l.Router.GetNetworkTime()
	return (serverCount >= minClockCount || l.attempt >= walkAttempt) &&
		networkTime.Sub(l.Router.Now()).Abs() <= l.Router.Network.ClockTolerance
}

// addPage returns false if it cannot judge the expiries of page. The reply must
// then count for nothing, since the clock may be corrected during the lookup.
func (l *lookup) addPage(page *record.Page) bool {
	if len(page.Claims) > 0 && !l.isClockTrusted() {
		return false
	}
	if !l.isRefused() {
		l.collector.addPage(page, l.Router.Now(), l.options.Limit)
	}
	return true
}

// isCurrent reports whether an answer still counts. It must be under the newest
// policy. And a renewal can move a record between keyspaces: it arrives in one
// after that answered, and expires in the other before that answers. So answers
// of several keyspaces must be younger than the last expiry that was seen, and
// than ε, for which holders still show an expired record.
func (l *lookup) isCurrent(a answer) bool {
	if a.policySequence != l.Router.Directory.GetPolicy().Sequence {
		return false
	}
	p, age := l.getPolicy(), l.Router.Uptime()-a.sendTime
	if p.Complete != 0 || l.emittedCount > 0 {
		return true
	}
	expired := l.collector.lastExpired.Lease
	return age <= l.Router.Network.ClockTolerance && (expired == nil || l.Router.Now().Sub(expired.GetExpiryTime()) >= age)
}

func (l *lookup) newRead() *wire.Read {
	read := &wire.Read{ReaderVersion: l.getVersion()}
	if read.ReaderVersion == keyspace.BaseVersion {
		read.Multihash = l.multihash
	}
	return read
}

func (l *lookup) isProven(minProof proof) bool {
	var proven keyspace.Versions
	for version := keyspace.BaseVersion; version <= keyspace.MaxVersion; version++ {
		if s := l.searches[version]; s != nil && s.getProof() >= minProof {
			proven |= keyspace.NewVersions(version)
		}
	}
	return l.getPolicy().ProvesAbsence(proven)
}

// isRefusalConfirmed reports whether the network has had the chance to announce
// a step back. While no server has a lease, as with every coordinator down, a
// quorum of the key's replicas stands in for leased servers.
func (l *lookup) isRefusalConfirmed(isLate bool) bool {
	if len(l.refusers) >= refusalQuorum {
		return true
	}
	own := l.searches[l.getVersion()]
	return isLate && (len(l.refusers) > 0 || own != nil && own.getProof() >= proofAdequate)
}

// evaluate runs after every reply and timer, and ends the lookup when it can.
func (l *lookup) evaluate() {
	if l.isDone {
		return
	}
	now, records := l.Router.Uptime(), l.collector.records
	isFound := len(records) > 0 && l.isClockTrusted()
	isRefused := l.emittedCount == 0 && l.isRefused()
	if l.answerTime == 0 && (isFound || isRefused && l.hasReply) {
		l.answerTime = now
	}
	for ; isFound && !isRefused && l.emittedCount < len(records); l.emittedCount++ {
		if l.options.OnProvider != nil {
			l.options.OnProvider(newProvider(records[l.emittedCount]))
		}
	}
	// After the first answer, silent servers are awaited briefly if every
	// confirmed record is in, and for half a request timeout otherwise.
	isExpired := now >= l.startTime+l.options.Timeout
	isLate := isExpired || l.answerTime != 0 && now >= l.answerTime+l.Router.Network.RequestTimeout/2
	isHedged := l.answerTime != 0 && now >= l.answerTime+l.Router.GetHedgeDelay()
	switch {
	case isRefused:
		if l.isRefusalConfirmed(isLate) {
			l.finish(VersionRefused, fmt.Sprintf("the network serves only lookups of version %d or later, and this software is version %d: upgrade it (signed policy %d)",
				l.getPolicy().MinReadVersion, l.getVersion(), l.getPolicy().Sequence))
		}
	case l.emittedCount > 0:
		if isLate || len(records) >= l.options.Limit || l.isProven(proofExhaustive) || isHedged && l.isProven(proofAdequate) {
			l.finish(Found, "")
		}
	case !l.isClockTrusted():
		isExpired = isExpired || l.attempt > walkAttempt
	case l.isProven(proofExhaustive):
		l.finish(NotFound, "")
	}
	if !l.isDone && isExpired {
		l.finish(Unavailable, l.describe())
	}
	if !l.isDone {
		l.startSearches()
	}
}

func (l *lookup) describe() string {
	switch {
	case !l.hasReply:
		return fmt.Sprintf("no server answered within %v", l.options.Timeout)
	case l.isRefused():
		return fmt.Sprintf("the last known policy serves only version %d or later, so upgrade this software; too few servers answered to confirm that it is current", l.getPolicy().MinReadVersion)
	case !l.isClockTrusted():
		return fmt.Sprintf("the local clock differs from that of most servers by more than %v", l.Router.Network.ClockTolerance)
	}
	reason := fmt.Sprintf("no provider was found, and absence could not be proven within %v", l.options.Timeout)
	for _, version := range l.getPolicy().GetReadKeyspaces(l.getVersion()).List() {
		if s := l.searches[version]; s != nil && s.getProof() != proofExhaustive {
			reason += fmt.Sprintf("; keyspace %d: %s", version, s.describe())
		}
	}
	return reason
}

func (l *lookup) finish(outcome Outcome, reason string) {
	l.stop()
	var records []record.Record
	if outcome == Found && !l.isClockTrusted() {
		outcome, reason = Unavailable, l.describe()
	}
	if outcome == Found {
		if records = l.collector.getUnexpired(l.Router.Now()); len(records) == 0 {
			outcome, reason = Unavailable, "every record expired during the lookup"
		}
	}
	result := Result{Outcome: outcome, Reason: reason, RequestCount: l.requestCount}
	for _, r := range records {
		result.Providers = append(result.Providers, newProvider(r))
	}
	l.done(result, records)
}

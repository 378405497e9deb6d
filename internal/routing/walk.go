package routing

import (
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// concurrency is Kademlia's alpha: the requests in flight while approaching the target.
	concurrency = 3
	// maxWalkRequestCount ends a walk that faulty servers keep feeding.
	maxWalkRequestCount = 400
	// prefixExtension is the bits added when a prefix cannot rank clustered servers.
	prefixExtension = 4
)

// WalkOptions describes a walk.
type WalkOptions struct {
	Version keyspace.Version
	Target  keyspace.Position
	// WaitsForSlow makes the walk wait for a reply or a timeout from each of
	// the closest servers, instead of passing over those slower than the hedge delay.
	WaitsForSlow bool
	// Approaches makes the walk first head for the nearest replica, in the least
	// time, for a caller that stops it there. If it is not stopped, it becomes exact.
	Approaches bool
	// IsSerial makes the approach send a request only when all others are overdue, and keeps
	// an exact walk from asking all the closest servers at once.
	IsSerial bool
	// WaitsForSeed makes the walk of a peer that has just started wait for its first contact.
	WaitsForSeed bool
	// IsUpkeep means that no caller waits for the walk, so congestion delays its queries.
	IsUpkeep bool
	// OnSend may add to each query before it is sent.
	OnSend func(identity.Endpoint, *Query)
	// OnReply gets each reply, or the error, even after the walk has ended.
	OnReply func(identity.Endpoint, *Query, *Reply, error)
	// OnDone runs in a later callback, unless the walk is stopped first.
	OnDone func(WalkResult)
}

type candidateState uint8

const (
	stateNew candidateState = iota
	stateWaiting
	stateSlow
	stateReplied
	// stateExcluded is a server that failed or does not speak the keyspace.
	stateExcluded
)

type candidate struct {
	endpoint identity.Endpoint
	position keyspace.Position
	state    candidateState
	hopCount int
}

// Walk is an iterative search for the servers closest to a target.
type Walk struct {
	router  *Router
	options WalkOptions
	// candidates is in ascending order of distance.
	candidates      []*candidate
	known           map[identity.Endpoint]*candidate
	minPrefixLength int
	waitingCount    int
	requestCount    int
	isStopped       bool
	// fallbacks are asked when the live contacts lead nowhere.
	hasUsedFallbacks bool
	// approach is nil once the walk is exact.
	approach *approach
}

// StartWalk starts a walk from the routing table.
func (r *Router) StartWalk(options WalkOptions) *Walk {
	w := &Walk{router: r, options: options, known: map[identity.Endpoint]*candidate{}}
	if options.WaitsForSeed && r.replyTime == 0 {
		r.parkedWalks = append(slices.DeleteFunc(r.parkedWalks, func(parked *Walk) bool { return parked.isStopped }), w)
	} else {
		r.AfterFunc(0, w.start)
	}
	return w
}

func (w *Walk) start() {
	version := w.options.Version
	if serverCount := w.router.getServerCount(w.router.getSpace(version)); w.options.Approaches && serverCount > 0 {
		w.approach = &approach{serverCount: serverCount}
		w.addEntries(version, approachCandidateCount, (*entry).isResponsive)
		// Any near server is better than none.
		for _, e := range w.router.getSpace(version).table.findFastest(RaceWidth) {
			w.add(e.contact.Endpoint, 1)
		}
	} else {
		w.addEntries(version, keyspace.ReplicaCount, (*entry).isLive)
	}
	w.advance()
}

// Stop sends no more queries.
func (w *Walk) Stop() { w.isStopped = true }

// IsRunning reports whether the walk has neither ended nor been stopped.
func (w *Walk) IsRunning() bool { return !w.isStopped }

// GetHopCount returns the length of the referral chain to a server that the walk asks.
func (w *Walk) GetHopCount(server identity.Endpoint) int { return w.known[server].hopCount }

func (w *Walk) addEntries(version keyspace.Version, count int, matches func(*entry) bool) {
	for _, e := range w.router.getSpace(version).table.findClosest(w.options.Target, count, matches) {
		w.add(e.contact.Endpoint, 1)
	}
}

func (w *Walk) add(endpoint identity.Endpoint, hopCount int) {
	if w.known[endpoint] != nil || endpoint.ID == w.router.config.Self.Endpoint.ID {
		return
	}
	added := &candidate{endpoint: endpoint, position: endpoint.ID.Position(), hopCount: hopCount}
	w.known[endpoint] = added
	index, _ := slices.BinarySearchFunc(w.candidates, added, func(a, b *candidate) int {
		return w.options.Target.CompareDistance(&a.position, &b.position)
	})
	w.candidates = slices.Insert(w.candidates, index, added)
}

// advance queries the closest candidates, and ends the walk once they have all replied.
func (w *Walk) advance() {
	if w.isStopped {
		return
	}
	if w.approach != nil {
		if w.advanceApproach() {
			return
		}
		w.endApproach()
	}
	isSerial := w.options.Approaches && (w.router.Limiter.HasSaturatedServers() || w.router.Limiter.IsCongested())
	limit, viableCount, repliedCount, slowCount := concurrency, 0, 0, 0
	for _, c := range w.candidates {
		if viableCount == keyspace.ReplicaCount {
			break
		}
		switch {
		case c.state == stateSlow:
			slowCount++
			continue
		case c.state == stateExcluded, c.state == stateNew && w.requestCount >= maxWalkRequestCount:
			continue
		case c.state == stateReplied:
			if repliedCount++; viableCount == 0 && !w.options.IsSerial {
				limit = keyspace.ReplicaCount // the closest server knows nobody closer
			}
		case c.state == stateNew && w.waitingCount < limit+slowCount && (!isSerial || w.waitingCount == 0):
			w.send(c)
		}
		viableCount++
	}
	switch {
	case repliedCount < viableCount:
	case repliedCount == 0 && !w.hasUsedFallbacks:
		// Any server keeps contacts of the keyspaces that it does not speak.
		w.hasUsedFallbacks = true
		w.addEntries(w.options.Version, keyspace.ReplicaCount, func(e *entry) bool { return !e.isLive() })
		w.addEntries(w.options.Version, wire.MaxContactCount, (*entry).isLive)
		w.addEntries(keyspace.BaseVersion, concurrency, (*entry).isLive)
		w.advance()
	case slowCount == 0 || repliedCount > 0 && !w.options.WaitsForSlow:
		w.finish()
	}
}

func (w *Walk) send(c *candidate) {
	w.setState(c, stateWaiting)
	w.requestCount++
	if !w.options.IsUpkeep {
		w.sendQuery(c)
		return
	}
	w.router.submitUpkeep(func() {
		if !w.isStopped {
			w.sendQuery(c)
		}
	})
}

func (w *Walk) sendQuery(c *candidate) {
	r, options := w.router, &w.options
	query := r.NewQuery(options.Version, options.Target)
	query.Prefix = keyspace.NewPrefix(options.Target, max(query.Prefix.Len(), w.minPrefixLength))
	// The servers near the target name the same contacts, so one list of prekeys is enough.
	query.NeedsContacts, query.NeedsContactPrekeys = true, w.approach != nil || c == w.candidates[0]
	hedgeDelay := r.GetHedgeDelay()
	if w.approach != nil {
		query.Selection, hedgeDelay = wire.SelectNextHops, w.approach.getOverdueDelay(r, c.endpoint)
	} else if r.NeedsHandshake(c.endpoint) {
		hedgeDelay = max(hedgeDelay, r.GetOverdueDelay(c.endpoint))
	}
	if options.OnSend != nil {
		options.OnSend(c.endpoint, query)
	}
	if w.approach != nil && query.Read == nil {
		r.shortenPrefix(query)
	}
	cancelHedge := r.AfterFunc(hedgeDelay, func() {
		w.setState(c, stateSlow)
		w.advance()
	})
	r.SendQuery(c.endpoint, query, func(reply *Reply, err error) {
		cancelHedge()
		w.setState(c, stateExcluded)
		if reply != nil {
			w.handleReply(c, reply)
		}
		if w.approach != nil {
			w.recordApproachReply(c, c.state == stateReplied)
		}
		if options.OnReply != nil {
			options.OnReply(c.endpoint, query, reply, err)
		}
		w.advance()
	})
}

func (w *Walk) setState(c *candidate, state candidateState) {
	if c.state == stateWaiting {
		w.waitingCount--
	}
	if c.state = state; state == stateWaiting {
		w.waitingCount++
	}
}

func (w *Walk) handleReply(c *candidate, reply *Reply) {
	prefix := reply.Query.Prefix
	for _, contact := range reply.Contacts {
		w.add(contact.Endpoint, c.hopCount+1)
	}
	switch {
	case !reply.Versions.Contains(w.options.Version):
	case reply.Query.Selection == wire.SelectNextHops && w.approach == nil:
		c.state = stateNew // a late reply to the approach
	case len(reply.Contacts) == wire.MaxContactCount && prefix.Len() < maxSuggestedPrefixLength:
		w.minPrefixLength = max(w.minPrefixLength, prefix.Len()+prefixExtension)
		c.state = stateNew
	default:
		c.state = stateReplied
	}
}

func (w *Walk) finish() {
	w.isStopped = true
	result := WalkResult{RequestCount: w.requestCount}
	for _, c := range w.candidates {
		if c.state == stateReplied && len(result.Closest) < keyspace.ReplicaCount {
			if result.Closest = append(result.Closest, c.endpoint); len(result.Closest) == 1 {
				result.HopCount = c.hopCount
			}
		}
	}
	if w.options.OnDone != nil {
		w.options.OnDone(result)
	}
}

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
	// OnSend may add to each query before it is sent.
	OnSend func(identity.Endpoint, *wire.Query)
	// OnReply gets each reply, or nil for a failure, even after the walk has ended.
	OnReply func(identity.Endpoint, *Reply)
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
}

// StartWalk starts a walk from the routing table.
func (r *Router) StartWalk(options WalkOptions) *Walk {
	w := &Walk{router: r, options: options, known: map[identity.Endpoint]*candidate{}}
	w.addEntries(options.Version, keyspace.ReplicaCount, true)
	r.AfterFunc(0, w.advance)
	return w
}

// Stop sends no more queries.
func (w *Walk) Stop() { w.isStopped = true }

// IsRunning reports whether the walk has neither ended nor been stopped.
func (w *Walk) IsRunning() bool { return !w.isStopped }

// GetHopCount returns the length of the referral chain to a server that the walk asks.
func (w *Walk) GetHopCount(server identity.Endpoint) int { return w.known[server].hopCount }

func (w *Walk) addEntries(version keyspace.Version, count int, isLive bool) {
	for _, e := range w.router.getSpace(version).table.findClosest(w.options.Target, count, isLive) {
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
			if repliedCount++; viableCount == 0 {
				limit = keyspace.ReplicaCount // the closest server knows nobody closer
			}
		case c.state == stateNew && w.waitingCount < limit+slowCount:
			w.send(c)
		}
		viableCount++
	}
	switch {
	case repliedCount < viableCount:
	case repliedCount == 0 && !w.hasUsedFallbacks:
		// Any server keeps contacts of the keyspaces that it does not speak.
		w.hasUsedFallbacks = true
		w.addEntries(w.options.Version, keyspace.ReplicaCount, false)
		w.addEntries(w.options.Version, wire.MaxContactCount, true)
		w.addEntries(keyspace.BaseVersion, concurrency, true)
		w.advance()
	case slowCount == 0 || repliedCount > 0 && !w.options.WaitsForSlow:
		w.finish()
	}
}

func (w *Walk) send(c *candidate) {
	r, options := w.router, &w.options
	query := r.NewQuery(options.Version, options.Target)
	query.Prefix = keyspace.NewPrefix(options.Target, max(query.Prefix.Len(), w.minPrefixLength))
	query.NeedsContacts = true
	if options.OnSend != nil {
		options.OnSend(c.endpoint, query)
	}
	w.setState(c, stateWaiting)
	w.requestCount++
	cancelHedge := r.AfterFunc(r.GetHedgeDelay(), func() {
		w.setState(c, stateSlow)
		w.advance()
	})
	r.SendQuery(c.endpoint, query, func(reply *Reply) {
		cancelHedge()
		w.setState(c, stateExcluded)
		if reply != nil {
			w.handleReply(c, query.Prefix, reply)
		}
		if options.OnReply != nil {
			options.OnReply(c.endpoint, reply)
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

func (w *Walk) handleReply(c *candidate, prefix keyspace.Prefix, reply *Reply) {
	for _, contact := range reply.Contacts {
		w.add(contact.Endpoint, c.hopCount+1)
	}
	switch {
	case !reply.Versions.Contains(w.options.Version):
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

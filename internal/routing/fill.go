package routing

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// A client fills its table in 8 segments of 8 buckets.
	segmentBitCount = 3
	segmentCount    = 1 << segmentBitCount
	// maxFillPassCount lets the contacts of one pass serve as nearer sources of the next.
	maxFillPassCount = 3
	fillConcurrency  = 4
	// minPrekeyProbeCount is the probes whose handshakes cost more than a reply with prekeys.
	minPrekeyProbeCount = 3
	// loadedBucketSize is enough for walks to make progress, at the cost of a few more hops.
	loadedBucketSize = 4
)

// segment is how a client last filled one part of its table.
type segment struct {
	// sourceCost is as findSource returns it, or 0 if the segment is due.
	sourceCost  time.Duration
	serverCount int
}

// findSource returns the entry that best knows the servers under prefix that are
// near this peer, or nil. That is a near server, preferably one that has a bucket
// for no more than prefix.
func (r *Router) findSource(s *space, prefix keyspace.Prefix) (source *entry, minCost time.Duration) {
	parent := keyspace.NewPrefix(prefix.First(), prefix.Len()-1)
	var minScore time.Duration
	for e := range s.table.listEntries() {
		if e.failureCount > 0 || e.isReferral && s.refresh.hasSilentReferral {
			continue
		}
		cost := e.roundTrip + time.Millisecond
		if !parent.Contains(e.position) {
			cost += cost/2 + 3*minRoundTripGain
		}
		// The jitter keeps all peers of one site from copying one table.
		if score := host.Jitter(r, cost); source == nil || score < minScore {
			source, minCost, minScore = e, cost, score
		}
	}
	return source, minCost
}

// askNearest asks source for its fastest contacts under prefix.
func (r *Router) askNearest(s *space, source *entry, prefix keyspace.Prefix, maxRoundTrip time.Duration, needsPrekeys bool, done func(*Reply)) {
	query := &Query{Query: wire.Query{Context: r.Directory.NewContext(s.version, nil, nil), Prefix: prefix, NeedsContacts: true, Selection: wire.SelectNearest}}
	if query.NeedsContactPrekeys = needsPrekeys; maxRoundTrip > 0 {
		query.MaxRoundTrip = wire.NewRoundTrip(maxRoundTrip)
	}
	r.submitUpkeep(func() { r.SendQuery(source.contact.Endpoint, query, func(reply *Reply, _ error) { done(reply) }) })
}

// fetchSources asks a client's fastest contact for near servers in every segment, each of
// which knows that segment better than it does.
func (r *Router) fetchSources(s *space, done func(*Reply)) {
	fastest := s.table.findFastest(1)
	if len(fastest) == 0 {
		done(nil)
		return
	}
	r.askNearest(s, fastest[0], keyspace.Prefix{}, 0, true, done)
}

// fill improves the table in up to passCount passes, for as long as they make progress.
func (r *Router) fill(s *space, passCount int, done func()) {
	count, fillPart, hasProgress := segmentCount, r.fillSegment, false
	if r.isServer() {
		count, fillPart = s.table.getNeighborhoodDepth()+1, r.fillBucket
		if v := r.findOwnView(s.version); v != nil {
			count = min(count, v.Prefix.Len()) // SyncNeighbors fills the others
		}
	}
	host.ForEach(count, fillConcurrency, func(index int, finish func()) {
		fillPart(s, index, func(isImproved bool) {
			hasProgress = hasProgress || isImproved
			finish()
		})
	}, func() {
		if !hasProgress || passCount == 1 {
			done()
			return
		}
		r.AfterFunc(r.GetHedgeDelay(), func() { r.fill(s, passCount-1, done) })
	})
}

// isFilledByBase reports whether s is a client's, and has so many of the base keyspace's servers
// that the referrals of that fill both tables. Its first segment still samples the sizes of s.
func (r *Router) isFilledByBase(s *space) bool {
	return !r.isServer() && s.version != keyspace.BaseVersion && len(s.serverCounts) > 0 && 2*r.getServerCount(s) >= r.getServerCount(r.getSpace(keyspace.BaseVersion))
}

// fillSegment asks for a client's referrals if the segment is due, there is a much
// nearer source than last time, or the network has doubled. SendQuery stores them.
func (r *Router) fillSegment(s *space, index int, done func(isImproved bool)) {
	prefix := keyspace.NewPrefix(keyspace.Position{byte(index << (8 - segmentBitCount))}, segmentBitCount)
	last := &s.refresh.segments[index]
	if index > 0 && r.isFilledByBase(s) || r.isUnderLoad() && !r.isSmall(s) { // maintainClient catches up
		done(false)
		return
	}
	source, cost := r.findSource(s, prefix)
	if source == nil || last.sourceCost != 0 && !isFaster(cost+cost/4, last.sourceCost) && r.getServerCount(s) <= 2*last.serverCount {
		done(false)
		return
	}
	*last = segment{cost, r.getServerCount(s)}
	r.askNearest(s, source, prefix, 0, true, func(reply *Reply) {
		if reply == nil {
			last.sourceCost = 0
			s.refresh.hasSilentReferral = s.refresh.hasSilentReferral || source.isReferral
		} else {
			last.serverCount = max(last.serverCount, reply.ServerCount)
		}
		done(reply != nil || source.isReferral)
	})
}

// fillBucket probes the contacts of a source for which a server's bucket has room,
// or that should be much faster than its slowest entries. It skips a full bucket
// whose last fill gained nothing, until the network has grown by half. A server that has restarted
// under load, as many do at once, fills only loadedBucketSize slots until the load has ended.
func (r *Router) fillBucket(s *space, index int, done func(isImproved bool)) {
	if count, isSettled := s.refresh.settledCounts[index]; isSettled && 2*r.getServerCount(s) <= 3*count && countLive(s.table.getBucket(index)) >= keyspace.ReplicaCount {
		done(false)
		return
	}
	// Each probe is made for one of these: a free or dead slot, or a live entry.
	freeSlotCount := max(s.table.getCapacity(index)-countLive(s.table.getBucket(index)), 0)
	slots := make([]time.Duration, freeSlotCount)
	for i := range slots {
		slots[i] = r.Network.RequestTimeout
	}
	for _, e := range s.table.getBucket(index) {
		if e.isLive() {
			slots = append(slots, e.roundTrip)
		}
	}
	slices.Sort(slots)
	slices.Reverse(slots)
	if r.isResuming && r.isUnderLoad() {
		s.refresh.isDeferred = true
		if slots = slots[:max(loadedBucketSize-countLive(s.table.getBucket(index)), 0)]; len(slots) == 0 {
			done(false)
			return
		}
	}
	prefix := s.table.getBucketPrefix(index)
	source, _ := r.findSource(s, prefix)
	if source == nil || !isFaster(source.roundTrip*3/2, slots[0]) {
		done(false)
		return
	}
	r.askNearest(s, source, prefix, slots[0]*3/4, freeSlotCount >= minPrekeyProbeCount, func(reply *Reply) {
		probeCount := 0
		for i := 0; reply != nil && i < len(reply.Contacts) && probeCount < len(slots); i++ {
			referral := &reply.Contacts[i]
			roundTrip, _ := r.latencies.interpretHint(referral.Endpoint, source.roundTrip, referral.RoundTrip)
			if e := s.table.entries[referral.Endpoint.ID]; e != nil {
				if isFaster(roundTrip, e.roundTrip) {
					r.probe(e.contact.Endpoint) // its measurement was inflated
				}
			} else if isFaster(roundTrip, slots[probeCount]) && r.probe(referral.Endpoint) {
				probeCount++
			}
		}
		if reply != nil && probeCount == 0 && !s.refresh.isDeferred {
			s.refresh.settledCounts[index] = r.getServerCount(s)
		}
		done(probeCount > 0)
	})
}

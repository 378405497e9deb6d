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
		if e.failureCount > 0 {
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
func (r *Router) askNearest(s *space, source *entry, prefix keyspace.Prefix, maxRoundTrip time.Duration, done func(*Reply)) {
	query := &Query{Query: wire.Query{Context: r.Directory.NewContext(s.version, nil, nil), Prefix: prefix, NeedsContacts: true, Selection: wire.SelectNearest}}
	query.NeedsContactPrekeys = !r.isServer() // a server probes few of them, and is in no hurry
	if maxRoundTrip > 0 {
		query.MaxRoundTrip = wire.NewRoundTrip(maxRoundTrip)
	}
	r.submitUpkeep(func() { r.SendQuery(source.contact.Endpoint, query, func(reply *Reply, _ error) { done(reply) }) })
}

// fill improves the table in up to passCount passes, for as long as they make progress.
func (r *Router) fill(s *space, passCount int, done func()) {
	count, concurrency, fillPart, hasProgress := segmentCount, fillConcurrency, r.fillSegment, false
	if !r.isServer() && s.version != keyspace.BaseVersion && len(s.serverCounts) == 0 { // the first reply may show that it isFilledByBase
		concurrency = 1
	}
	if r.isServer() {
		count, fillPart = s.table.getNeighborhoodDepth()+1, r.fillBucket
		if v := r.findOwnView(s.version); v != nil {
			count = min(count, v.Prefix.Len()) // SyncNeighbors fills the others
		}
	}
	host.ForEach(count, concurrency, func(index int, finish func()) {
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
	return !r.isServer() && s.version != keyspace.BaseVersion && len(s.serverCounts) > 0 && 3*r.getServerCount(s) >= 2*r.getServerCount(r.getSpace(keyspace.BaseVersion))
}

// fillSegment asks for a client's referrals if the segment is due, there is a much
// nearer source than last time, or the network has grown. SendQuery stores them.
func (r *Router) fillSegment(s *space, index int, done func(isImproved bool)) {
	prefix := keyspace.NewPrefix(keyspace.Position{byte(index << (8 - segmentBitCount))}, segmentBitCount)
	last := &s.refresh.segments[index]
	if index > 0 && r.isFilledByBase(s) {
		done(false)
		return
	}
	source, cost := r.findSource(s, prefix)
	if source == nil || last.sourceCost != 0 && !isFaster(cost+cost/4, last.sourceCost) && 2*r.getServerCount(s) <= 3*last.serverCount {
		done(false)
		return
	}
	*last = segment{cost, r.getServerCount(s)}
	r.askNearest(s, source, prefix, 0, func(reply *Reply) {
		if reply == nil {
			last.sourceCost = 0
		} else {
			last.serverCount = max(last.serverCount, reply.ServerCount)
		}
		done(reply != nil)
	})
}

// fillBucket probes the contacts of a source for which a server's bucket has room,
// or that should be much faster than its slowest entries. It skips a full bucket
// whose last fill gained nothing, until the network has grown by half.
func (r *Router) fillBucket(s *space, index int, done func(isImproved bool)) {
	if count, isSettled := s.refresh.settledCounts[index]; isSettled && 2*r.getServerCount(s) <= 3*count && countLive(s.table.getBucket(index)) >= keyspace.ReplicaCount {
		done(false)
		return
	}
	// Each probe is made for one of these: a free or dead slot, or a live entry.
	slots := make([]time.Duration, s.table.getCapacity(index)-min(countLive(s.table.getBucket(index)), s.table.getCapacity(index)))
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
	prefix := s.table.getBucketPrefix(index)
	source, _ := r.findSource(s, prefix)
	if source == nil || !isFaster(source.roundTrip*3/2, slots[0]) {
		done(false)
		return
	}
	r.askNearest(s, source, prefix, slots[0]*3/4, func(reply *Reply) {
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
		if reply != nil && probeCount == 0 {
			s.refresh.settledCounts[index] = r.getServerCount(s)
		}
		done(probeCount > 0)
	})
}

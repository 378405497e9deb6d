package routing

import (
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	siteCount       = 4
	localRoundTrip  = 20 * time.Millisecond
	remoteRoundTrip = 200 * time.Millisecond
)

// linkSites spreads peers over siteCount sites, by their id.
func linkSites(from, to identity.Endpoint) (time.Duration, bool) {
	if from.ID[0]%siteCount == to.ID[0]%siteCount {
		return localRoundTrip / 2, true
	}
	return remoteRoundTrip / 2, true
}

// approachReplica returns the time and the requests until a replica of target has replied.
func (p *testPeer) approachReplica(target keyspace.Position) (elapsed time.Duration, requestCount int) {
	n := p.network
	replicas, start := n.findTrueClosest(oldVersion, target), n.Elapsed()
	var walk *Walk
	walk = p.StartWalk(WalkOptions{Version: oldVersion, Target: target, Approaches: true, OnReply: func(from identity.Endpoint, _ *Query, reply *Reply, _ error) {
		if reply != nil && slices.Contains(replicas, from) {
			walk.Stop()
		}
	}})
	if n.RunUntil(time.Minute, func() bool { return !walk.IsRunning() }); walk.IsRunning() {
		n.t.Fatalf("the walk to %s reached no replica", target)
	}
	return n.Elapsed() - start, walk.requestCount
}

func TestApproachStaysAtTheReadersSite(t *testing.T) {
	const walkCount = 200
	n := newLinkedNetwork(t, 400, 1000, linkSites)
	slowCount, requestCount := 0, 0
	for range 10 {
		client := n.addClient()
		for range walkCount / 10 {
			elapsed, count := client.approachReplica(keyspace.NewRandomPosition(n.Random(), keyspace.Prefix{}))
			if requestCount += count; elapsed >= remoteRoundTrip {
				slowCount++
			}
		}
	}
	// 3 in 1,000 replica sets have no server at a given site. By XOR order alone, the 3 first requests would all be remote in 4 of 10 walks.
	if slowCount > walkCount/25 || requestCount > 3*walkCount {
		t.Errorf("%d of %d walks took a remote round trip, in %d requests; expected at most %d in %d", slowCount, walkCount, requestCount, walkCount/25, 3*walkCount)
	}
}

func TestInventedReferralsNeitherFillATableNorStopAWalk(t *testing.T) {
	n := newTestNetwork(t, 100, 1000)
	for _, server := range n.servers[:30] {
		server.edit = func(reply *wire.QueryReply) {
			for i := range reply.Contacts {
				reply.Contacts[i].Endpoint, reply.Contacts[i].RoundTrip = n.newEndpoint(keyspace.Prefix{}), 1
			}
		}
	}
	n.config.Bootstrap = append(n.config.Bootstrap, n.servers[99].endpoint)
	client := n.addClient()
	for range 50 {
		if elapsed, _ := client.approachReplica(keyspace.NewRandomPosition(n.Random(), keyspace.Prefix{})); elapsed >= n.config.RequestTimeout {
			t.Errorf("a walk took %v, expected less than one request timeout", elapsed)
		}
	}
	for _, endpoint := range client.GetLiveContacts(oldVersion, keyspace.Prefix{}) {
		if !slices.ContainsFunc(n.servers, func(p *testPeer) bool { return p.endpoint == endpoint }) {
			t.Errorf("the invented server %s is a live contact", endpoint)
		}
	}
	for index, bucket := range client.getSpace(oldVersion).table.buckets {
		if count := len(slices.DeleteFunc(slices.Clone(bucket), (*entry).isAnswered)); count > maxReferralCount || len(bucket) > clientBucketSize {
			t.Errorf("bucket %d has %d entries and %d referrals, expected at most %d and %d", index, len(bucket), count, clientBucketSize, maxReferralCount)
		}
	}
}

func TestEstimatePrefersPlausibleMeasurementsToHints(t *testing.T) {
	l, server := newLatencies(3*time.Second), identity.Endpoint{ID: identity.PeerID{1}}
	if l.addHint(server, 200*time.Millisecond, wire.NewRoundTrip(200*time.Millisecond)); len(l.current) > 0 {
		t.Error("a far responder's hint about a server far from it was stored")
	}
	l.addSample(server, 40*time.Millisecond)
	if estimate := l.addSample(server, 200*time.Millisecond); estimate != 60*time.Millisecond {
		t.Errorf("one slow reply made the estimate %v, expected 60ms", estimate)
	}
	l.addSample(server, 50*time.Millisecond)
	if estimate := l.addHint(server, 20*time.Millisecond, 20); estimate != 50*time.Millisecond {
		t.Errorf("the estimate is %v after a hint that permits 40ms, expected the last sample of 50ms", estimate)
	}
	if estimate := l.addHint(server, 3*time.Millisecond, 4); estimate != 5*time.Millisecond {
		t.Errorf("the estimate is %v after a hint that permits only 7ms, expected 5ms", estimate)
	}
	l.addSample(server, 50*time.Millisecond)
	if estimate := l.addHint(server, 3*time.Millisecond, 4); estimate != 50*time.Millisecond {
		t.Errorf("the estimate is %v after a second sample and the same hint, expected 50ms", estimate)
	}
	server.ID[0]++
	l.addFailure(server, true)
	if estimate := l.addHint(server, 3*time.Millisecond, 4); estimate != l.timeout {
		t.Errorf("the estimate is %v after a timeout and a hint, expected %v", estimate, l.timeout)
	}
}

func TestUnknownServerIsEstimatedFromOtherUnknownOnes(t *testing.T) {
	r := &Router{latencies: newLatencies(3 * time.Second)}
	for index := range 30 {
		r.latencies.addSample(identity.Endpoint{ID: identity.PeerID{1, byte(index)}}, remoteRoundTrip)
	}
	for range 100 {
		r.latencies.addSample(identity.Endpoint{ID: identity.PeerID{2}}, localRoundTrip)
	}
	if estimate, isKnown := r.EstimateRoundTrip(identity.Endpoint{ID: identity.PeerID{3}}); isKnown || estimate < remoteRoundTrip*3/4 {
		t.Errorf("the estimate is %v (known: %t) after many samples of one near server, expected about %v", estimate, isKnown, remoteRoundTrip)
	}
}

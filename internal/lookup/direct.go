package lookup

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/lookup/proof"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/view"
)

const (
	// walkAttempt is the attempt in which a walk looks beyond the replica set.
	walkAttempt = 3
	// wideAttempt is the attempt from which every keyspace is read in full.
	wideAttempt = 2
)

// directSearch reads a keyspace that the reader speaks. It approaches the key until
// it has the view of its region, reads the nearest replicas, and then the others
// if the lookup needs them.
type directSearch struct {
	lookup   *lookup
	router   *routing.Router
	scheme   record.Scheme
	position keyspace.Position
	// isReading is false while the search only fetches the view.
	isReading bool
	// isStopped means that replies still in flight are ignored.
	isStopped bool

	view *view.View
	// viewHopCount is that of the server that supplied view, or 0 if it was cached.
	viewHopCount int
	// viewSources have announced a view without sending it.
	viewSources []viewSource
	prekeyFetch prekeyFetch
	// replicas is in ascending order of round trip.
	replicas []*server
	// servers includes replicas, and has the indexes of tracker.
	servers []*server
	tracker proof.Tracker
	walk    *routing.Walk
	// reads races the reads of pages, and viewRequests those that ask for the view.
	reads, viewRequests routing.Race
	timer               *host.Timer
	// fetchCount is the servers that are isFetching.
	fetchCount int
	// deferredReplies wait for one of those fetches.
	deferredReplies []deferredReply
	// hasAuthority means that some server has replied with authority.
	hasAuthority bool
	// hasAskedAll means that every replica of view has been asked.
	hasAskedAll bool
	// needsWalk means that a pause has stopped the walk to the view.
	needsWalk bool
	// hasWidened means that a walk has looked beyond the replica set.
	hasWidened bool
	// isLocating means that the walk of locateSource is running.
	isLocating bool
	// nextIndex is where in replicas the next round of queries starts.
	nextIndex int
}

type viewSource struct {
	endpoint identity.Endpoint
	epoch    view.Epoch
}

func newDirectSearch(l *lookup, scheme record.Scheme) *directSearch {
	s := &directSearch{lookup: l, router: l.Router, scheme: scheme, position: scheme.Locate(l.multihash)}
	s.tracker = proof.Tracker{Keyspace: scheme.Version(), Position: s.position, Rules: s.router.Network.GetQuorums(), Freshness: &l.freshness, NewServer: s.appendServer}
	s.timer = host.NewTimer(s.router, s.handleTimer)
	// A near server may know a near replica among those of unknown round trip.
	if s.updateView(); len(s.replicas) == 0 || s.router.IsOutgrown(s.view) || s.needsExploration() {
		s.startWalk(true)
	}
	return s
}

func (s *directSearch) startReading() {
	s.isReading = true
	s.advance()
}

func (s *directSearch) stopWalk() {
	if s.walk != nil {
		s.walk.Stop()
	}
}

func (s *directSearch) pause(delay time.Duration) {
	s.stopWalk()
	s.timer.Stop()
	s.timer.Schedule(delay)
	s.needsWalk = s.view == nil
	for _, state := range s.replicas { // the lookup can outlast a refusal by every replica
		if state.readState == readEnded && state.received == nil {
			state.readState = readUnsent
		}
	}
	s.hasAskedAll = false
}

func (s *directSearch) stop() {
	s.isStopped = true
	s.stopWalk()
	s.timer.Stop()
}

func (s *directSearch) getServer(endpoint identity.Endpoint) *server {
	index := s.tracker.AddServer(endpoint)
	return s.servers[index]
}

// appendServer is proof.Tracker.NewServer.
func (s *directSearch) appendServer() *proof.Server {
	state := &server{hopCount: s.viewHopCount + 1}
	s.servers = append(s.servers, state)
	return &state.Server
}

func (s *directSearch) hasAnswered(state *server) bool { return s.tracker.HasAnswered(&state.Server) }

func (s *directSearch) startWalk(approaches bool) {
	s.walk = s.router.StartWalk(routing.WalkOptions{
		Version:      s.scheme.Version(),
		Target:       s.position,
		Approaches:   approaches,
		WaitsForSeed: true,
		OnSend: func(to identity.Endpoint, query *routing.Query) {
			if !approaches && s.lookup.hasReply {
				s.lookup.chargeWalk()
			}
			state := s.getServer(to)
			state.hopCount = s.walk.GetHopCount(to)
			mayBeInRegion := s.walk.MayBeInRegion(to)
			if s.isReading && (mayBeInRegion || s.lookup.isRefused()) && !state.isFetching && !state.isPaging {
				query.Read = s.lookup.newRead()
			}
			s.prepareWalkQuery(to, query, mayBeInRegion)
		},
		OnReply: func(from identity.Endpoint, query *routing.Query, reply *routing.Reply, err error) {
			s.handleReply(from, query, reply, err, nil)
		},
		OnDone: func(result routing.WalkResult) {
			if len(result.Closest) == 0 && s.lookup.getPolicy().Populated.Contains(s.scheme.Version()) {
				s.router.Reseed(s.scheme.Version())
			}
		},
	})
}

// updateView switches to the newest known view.
func (s *directSearch) updateView() {
	v := s.router.Directory.FindView(s.scheme.Version(), s.position)
	if v == nil || s.view != nil && v.Epoch <= s.view.Epoch {
		return
	}
	s.stopWalk()
	endpoints := s.router.SortReplicas(v, s.position)
	s.view, s.replicas, s.hasAskedAll, s.nextIndex = v, make([]*server, len(endpoints)), false, 0
	s.servers = slices.Grow(s.servers, len(endpoints))
	s.tracker.SetView(v, endpoints)
	for i, endpoint := range endpoints {
		s.replicas[i] = s.getServer(endpoint)
	}
}

// hasReplicaReply reports whether the nearest replicas have had their chance to end the lookup.
func (s *directSearch) hasReplicaReply() bool {
	if s.hasAuthority {
		return true
	}
	repliedCount, _ := s.tracker.CountReplicas()
	return repliedCount >= routing.RaceWidth
}

func (s *directSearch) getProof() proof.Level { return s.tracker.GetLevel(s.isFetching()) }

// canProve reports whether an absence quorum in this keyspace counts.
func (s *directSearch) canProve() bool {
	policy := s.lookup.getPolicy()
	return policy.Complete == 0 || policy.Complete.Contains(s.scheme.Version()) || s.lookup.isRefused() ||
		s.lookup.getEarlierKeyspaces().Contains(s.scheme.Version()) && s.lookup.lacksConfirmedRecord()
}

func (s *directSearch) retry(attempt int) {
	if !s.isReading || s.lookup.isPaused() {
		return
	}
	s.updateView()
	if s.advance(); s.lookup.awaitsRepeat {
		return
	}
	// A keyspace that cannot prove absence is read in full only if the one that can has stalled.
	if !s.canProve() && (s.getProof() == proof.Adequate || !s.lookup.isStalled()) {
		return
	}
	isRestricted := s.lookup.isRestricted()
	if !s.canProve() && isRestricted {
		return
	}
	if !s.canProve() && !s.hasAskedAll && (s.view != nil || s.hasAuthority) { // so far it has had only its first reads
		s.askReplicas(true)
		return
	}
	repliedCount, _ := s.tracker.CountReplicas()
	repliedCount += s.fetchCount + len(s.deferredReplies) // a walk would read their pages again
	if !isRestricted {
		s.repeatReads(attempt)
	}
	// The cached view may be stale, or a record may be on servers that are not members. But while
	// no server at all replies, a walk would only add to what delays them.
	isLost := repliedCount == 0 && (s.view == nil && !s.hasAuthority || attempt >= wideAttempt && (s.view == nil || s.router.HasReplySince(s.lookup.startTime)))
	isWidening := !isRestricted && attempt >= walkAttempt && !s.hasWidened && 2*repliedCount <= len(s.replicas) && s.lookup.canWiden() && !s.lookup.isLinkSlow()
	if (s.walk == nil || !s.walk.IsRunning()) && (isLost || isWidening) && !s.lookup.isProbing() && s.lookup.canWalk(isLost) {
		s.hasWidened = isWidening || s.hasWidened
		s.startWalk(false)
	}
}

// repeatReads asks the replicas and sources again whose answers are missing.
func (s *directSearch) repeatReads(attempt int) {
	if !s.lookup.isProbing() {
		s.askReplicas(true)
	}
	if !s.lookup.mayBeQueued() {
		s.retrySources()
	}
	s.askFilters(attempt >= wideAttempt && !s.lookup.mayBeQueued()) // at the first retry, the slowest replies are mostly about to arrive
	s.pollReplica()
}

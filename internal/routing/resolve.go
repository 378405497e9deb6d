package routing

import (
	"cmp"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// Resolve passes the cached view of position to done, possibly before it
// returns. Without one it acts as Revalidate.
func (r *Router) Resolve(version keyspace.Version, position keyspace.Position, done func(*view.View, []identity.Endpoint)) {
	r.resolve(version, position, false, done)
}

// ResolveSerially is Resolve for a caller that needs many views. It asks one server
// at a time, which can take longer but fetches each view once.
func (r *Router) ResolveSerially(version keyspace.Version, position keyspace.Position, done func(*view.View, []identity.Endpoint)) {
	r.resolve(version, position, true, done)
}

func (r *Router) resolve(version keyspace.Version, position keyspace.Position, isSerial bool, done func(*view.View, []identity.Endpoint)) {
	if v := r.Directory.FindView(version, position); v != nil {
		done(v, nil)
		return
	}
	r.walkToView(WalkOptions{Version: version, Target: position, IsSerial: isSerial}, done)
}

// Revalidate walks to position until a server has a newer view than the cached
// one. done gets the newest view, which may be nil, and the closest live
// servers if the walk ran to its end.
func (r *Router) Revalidate(version keyspace.Version, position keyspace.Position, done func(*view.View, []identity.Endpoint)) {
	r.walkToView(WalkOptions{Version: version, Target: position}, done)
}

func (r *Router) walkToView(options WalkOptions, done func(*view.View, []identity.Endpoint)) *Walk {
	version, position, onReply := options.Version, options.Target, options.OnReply
	cached := r.Directory.FindView(version, position)
	var walk *Walk
	options.Approaches = cached == nil
	options.OnSend = func(to identity.Endpoint, query *Query) { query.NeedsView = walk.MayBeInRegion(to) }
	options.OnReply = func(from identity.Endpoint, query *Query, reply *Reply, err error) {
		if v := r.Directory.FindView(version, position); v != cached && walk.IsRunning() {
			walk.Stop()
			done(v, nil)
		} else if onReply != nil {
			onReply(from, query, reply, err)
		}
	}
	options.OnDone = func(result WalkResult) {
		if len(result.Closest) == 0 {
			r.Reseed(version)
		}
		done(r.Directory.FindView(version, position), result.Closest)
	}
	walk = r.StartWalk(options)
	return walk
}

// IsOutgrown reports whether the keyspace has grown so much since v that its region has probably split.
func (r *Router) IsOutgrown(v *view.View) bool {
	s := r.getSpace(v.Keyspace)
	return len(s.serverCounts) > 0 && r.getServerCount(s) > 2*v.EstimateServerCount()
}

// SortReplicas returns the replica set of position in v, nearest first. Those of
// about equal round trip come in random order, which spreads a popular key's load.
func (r *Router) SortReplicas(v *view.View, position keyspace.Position) []identity.Endpoint {
	indexes, scores := v.SelectReplicas(position), make([]time.Duration, len(v.Members))
	now := r.Uptime()
	for _, index := range indexes {
		roundTrip, _ := r.EstimateRoundTrip(v.Members[index].Endpoint)
		scores[index] = r.unanswered.boundRoundTrip(v.Members[index].Endpoint, roundTrip, now) + time.Duration(r.Random().Int64N(int64(minRoundTripGain/2)))
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(scores[a], scores[b]) })
	replicas := make([]identity.Endpoint, len(indexes))
	for i, index := range indexes {
		replicas[i] = v.Members[index].Endpoint
	}
	return replicas
}

// RankServers returns the replica set of position in v, which may be nil,
// followed by the others of closest. Servers that stopped answering come last.
func (r *Router) RankServers(version keyspace.Version, position keyspace.Position, v *view.View, closest []identity.Endpoint) []identity.Endpoint {
	var replicas []identity.Endpoint
	if v != nil {
		for _, index := range v.SelectReplicas(position) {
			replicas = append(replicas, v.Members[index].Endpoint)
		}
	}
	return r.moveDeadLast(version, replicas, closest)
}

func (r *Router) moveDeadLast(version keyspace.Version, replicas, closest []identity.Endpoint) []identity.Endpoint {
	var live, dead []identity.Endpoint
	for _, endpoint := range replicas {
		if r.IsDead(version, endpoint) {
			dead = append(dead, endpoint)
		} else {
			live = append(live, endpoint)
		}
	}
	for _, endpoint := range closest {
		if !slices.Contains(live, endpoint) {
			live = append(live, endpoint)
		}
	}
	return append(live, dead...)
}

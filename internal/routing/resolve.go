package routing

import (
	"cmp"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// Resolve passes the cached view of position to done, possibly before it
// returns. Without one it acts as Revalidate.
func (r *Router) Resolve(version keyspace.Version, position keyspace.Position, done func(*view.View, []identity.Endpoint)) {
	if v := r.Directory.FindView(version, position); v != nil {
		done(v, nil)
		return
	}
	r.Revalidate(version, position, done)
}

// Revalidate walks to position until a server has a newer view than the cached
// one. done gets the newest view, which may be nil, and the closest live
// servers if the walk ran to its end.
func (r *Router) Revalidate(version keyspace.Version, position keyspace.Position, done func(*view.View, []identity.Endpoint)) {
	cached := r.Directory.FindView(version, position)
	var walk *Walk
	walk = r.StartWalk(WalkOptions{
		Version:    version,
		Target:     position,
		Approaches: cached == nil,
		OnSend:     func(to identity.Endpoint, query *wire.Query) { query.NeedsView = walk.MayBeInRegion(to) },
		OnReply: func(identity.Endpoint, *wire.Query, *Reply) {
			if v := r.Directory.FindView(version, position); v != cached && walk.IsRunning() {
				walk.Stop()
				done(v, nil)
			}
		},
		OnDone: func(result WalkResult) {
			if len(result.Closest) == 0 {
				r.Reseed(version)
			}
			done(r.Directory.FindView(version, position), result.Closest)
		},
	})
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
	for _, index := range indexes {
		roundTrip, _ := r.EstimateRoundTrip(v.Members[index].Endpoint)
		scores[index] = roundTrip + time.Duration(r.Random().Int64N(int64(minRoundTripGain/2)))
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

// Delegation has the responsive replicas of a key, nearest first, each do a task,
// until wire.DelegateCount of them have succeeded or it is stopped.
type Delegation struct {
	router   *Router
	version  keyspace.Version
	position keyspace.Position
	// try asks one server and reports whether it succeeded.
	try        func(identity.Endpoint, func(isSuccess bool))
	hedgeDelay time.Duration
	timer      *host.Timer

	queue []identity.Endpoint
	// claimed has the servers that are working or have succeeded.
	claimed      map[identity.PeerID]bool
	successCount int
	// hedgeCount is the number of additional servers asked because others are slow.
	hedgeCount  int
	isResolving bool
	isStopped   bool
}

// StartDelegation starts a Delegation. One more server is asked after each hedgeDelay.
func (r *Router) StartDelegation(version keyspace.Version, position keyspace.Position, hedgeDelay time.Duration, try func(identity.Endpoint, func(isSuccess bool))) *Delegation {
	d := &Delegation{router: r, version: version, position: position, try: try, hedgeDelay: hedgeDelay, claimed: map[identity.PeerID]bool{}, isResolving: true}
	d.timer = host.NewTimer(r, d.hedge)
	r.AfterFunc(0, func() { r.Resolve(version, position, d.enqueue) })
	return d
}

// Stop asks no more servers.
func (d *Delegation) Stop() {
	d.isStopped = true
	d.timer.Stop()
}

func (d *Delegation) enqueue(v *view.View, closest []identity.Endpoint) {
	var replicas []identity.Endpoint
	if v != nil {
		replicas = d.router.SortReplicas(v, d.position)
	}
	d.isResolving, d.queue = false, d.router.moveDeadLast(d.version, replicas, closest)
	d.advance()
}

func (d *Delegation) hedge() {
	d.hedgeCount = min(d.hedgeCount+1, 2*wire.DelegateCount)
	if !d.isResolving && (len(d.queue) == 0 || d.hedgeCount == wire.DelegateCount) {
		d.isResolving = true
		d.router.Revalidate(d.version, d.position, d.enqueue)
	}
	d.advance()
}

func (d *Delegation) advance() {
	if d.isStopped || d.successCount >= wire.DelegateCount {
		d.Stop()
		return
	}
	d.timer.Schedule(d.hedgeDelay)
	for len(d.queue) > 0 && len(d.claimed) < wire.DelegateCount+d.hedgeCount {
		endpoint := d.queue[0]
		if d.queue = d.queue[1:]; d.claimed[endpoint.ID] {
			continue
		}
		d.claimed[endpoint.ID] = true
		d.try(endpoint, func(isSuccess bool) {
			if isSuccess {
				d.successCount++
			} else {
				delete(d.claimed, endpoint.ID)
			}
			d.advance()
		})
	}
}

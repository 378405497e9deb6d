package routing

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// Delegation has the responsive replicas of a key, nearest first, and then other listed servers, each do a task,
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
	hedgeCount int
	// SpareCount is the additional servers asked from the start. It may be set
	// until the callback that started the Delegation returns.
	SpareCount int
	// GetIdleTime, if not nil, returns how long no task has been waiting to be sent. No server
	// is slow until that reaches a hedge delay. It may be set like SpareCount.
	GetIdleTime func() time.Duration
	// IsRandom asks the replicas in random order. It may be set like SpareCount.
	IsRandom bool
	// resumeTime is the end of a Pause.
	resumeTime  time.Duration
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

// Pause asks no more servers for delay, and hedges later from then on.
func (d *Delegation) Pause(delay time.Duration) {
	d.resumeTime, d.hedgeCount, d.hedgeDelay = d.router.Uptime()+delay, 0, max(d.hedgeDelay, delay/2)
	d.advance()
}

func (d *Delegation) enqueue(v *view.View, closest []identity.Endpoint) {
	var replicas []identity.Endpoint
	if v != nil {
		replicas = d.router.SortReplicas(v, d.position)
	}
	if d.IsRandom {
		d.router.Random().Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	}
	if len(closest) > 0 { // the others have just failed to answer the walk
		answered := slices.DeleteFunc(slices.Clone(replicas), func(e identity.Endpoint) bool { return !slices.Contains(closest, e) })
		replicas, closest = answered, slices.Concat(slices.DeleteFunc(slices.Clone(closest), d.isUnlisted), replicas)
	}
	d.isResolving, d.queue = false, d.router.moveDeadLast(d.version, replicas, closest)
	d.advance()
}

// isUnlisted reports whether no certified view shows that the coordinators have admitted server. Anyone
// can answer a walk, and a delegate is trusted with a multihash and with its word.
func (d *Delegation) isUnlisted(server identity.Endpoint) bool {
	v := d.router.Directory.FindView(d.version, server.ID.Position())
	return v == nil || v.FindMember(server.ID) == nil
}

func (d *Delegation) hedge() {
	if d.GetIdleTime != nil {
		if remaining := d.hedgeDelay - d.GetIdleTime(); remaining > 0 {
			d.timer.Schedule(remaining)
			return
		}
	}
	if d.resumeTime == 0 {
		d.hedgeCount = min(d.hedgeCount+1, 2*wire.DelegateCount)
	}
	d.resumeTime = 0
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
	if remaining := d.resumeTime - d.router.Uptime(); remaining > 0 {
		d.timer.Stop()
		d.timer.Schedule(remaining)
		return
	}
	d.timer.Schedule(d.hedgeDelay)
	for len(d.queue) > 0 && len(d.claimed) < wire.DelegateCount+d.SpareCount+d.hedgeCount {
		endpoint := d.queue[0]
		if d.queue = d.queue[1:]; d.claimed[endpoint.ID] {
			continue
		}
		d.claimed[endpoint.ID] = true
		sendTime := d.router.Uptime()
		d.try(endpoint, func(isSuccess bool) {
			if !isSuccess {
				delete(d.claimed, endpoint.ID)
			} else if d.successCount++; d.successCount == wire.DelegateCount-1 && !d.isStopped {
				// The others have shown how long the task takes, so the last one is late sooner.
				d.timer.Schedule(max((d.router.Uptime()-sendTime)/2, minHedgeDelay))
			}
			d.advance()
		})
	}
}

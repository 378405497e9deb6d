package completeness

import (
	"cmp"
	"slices"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// walkConcurrency and presenceConcurrency bound the requests of one sample in flight.
	walkConcurrency     = 16
	presenceConcurrency = 64
)

// presenceCheck looks for keys in v2. It asks one replica of each key at a time, until one
// has it or F+1 have been asked, of which one has every confirmed record.
type presenceCheck struct {
	router *routing.Router
	keys   []wire.ProviderKey
	views  []*view.View
	asked  [][]identity.Endpoint
	isHeld []bool
	// isUnanswered marks the keys for which some replica gave no answer under a view of their region.
	isUnanswered []bool
	// isFinal marks the keys that need no second check.
	isFinal []bool
}

// checkPresence passes to done whether some replica has each of keys. One that cannot
// be reached has none, which can delay the mark but never hasten it.
func checkPresence(router *routing.Router, keys []wire.ProviderKey, done func(isHeld []bool)) {
	p := &presenceCheck{router: router, keys: keys, views: make([]*view.View, len(keys)), asked: make([][]identity.Endpoint, len(keys)), isHeld: make([]bool, len(keys))}
	p.isUnanswered, p.isFinal = make([]bool, len(keys)), make([]bool, len(keys))
	p.checkKeys(func() { p.revalidateViews(func() { p.checkKeys(func() { done(p.isHeld) }) }) })
}

// checkKeys asks up to F+1 further replicas for each key that is not final.
func (p *presenceCheck) checkKeys(done func()) {
	host.ForEach(len(p.keys), walkConcurrency, func(index int, finish func()) {
		if p.isFinal[index] {
			finish()
			return
		}
		p.router.ResolveSerially(newVersion, p.keys[index].Position, func(v *view.View, _ []identity.Endpoint) {
			p.views[index] = v
			finish()
		})
	}, func() { p.checkMissing(p.router.Network.GetQuorums().GetSourceQuorum(), done) })
}

// revalidateViews makes final all keys but the missing ones whose cached view may have been outdated. Only
// a reply from the key's region replaces that view, and the asked replicas may all have left the region.
func (p *presenceCheck) revalidateViews(done func()) {
	isRevalidated := map[*view.View]bool{}
	var indexes []int
	for index, v := range p.views {
		p.isFinal[index] = p.isHeld[index] || !p.isUnanswered[index]
		if !p.isFinal[index] && !isRevalidated[v] {
			isRevalidated[v], indexes = true, append(indexes, index)
		}
	}
	host.ForEach(len(indexes), walkConcurrency, func(number int, finish func()) {
		p.router.Revalidate(newVersion, p.keys[indexes[number]].Position, func(*view.View, []identity.Endpoint) { finish() })
	}, done)
}

// checkMissing makes up to passCount passes over the keys that no replica has shown.
func (p *presenceCheck) checkMissing(passCount int, done func()) {
	var servers []identity.Endpoint
	indexes := map[identity.Endpoint][]int{}
	for index := 0; index < len(p.keys) && passCount > 0; index++ {
		if server, exists := p.selectReplica(index); exists {
			if indexes[server] = append(indexes[server], index); len(indexes[server]) == 1 {
				servers = append(servers, server)
			}
		}
	}
	if len(servers) == 0 {
		done()
		return
	}
	host.ForEach(len(servers), presenceConcurrency, func(number int, finish func()) {
		p.askServer(servers[number], indexes[servers[number]], finish)
	}, func() { p.checkMissing(passCount-1, done) })
}

// selectReplica returns the next replica to ask for a missing key, from the newest view
// that replies have brought.
func (p *presenceCheck) selectReplica(index int) (server identity.Endpoint, exists bool) {
	if p.isHeld[index] || p.isFinal[index] {
		return server, false
	}
	position := p.keys[index].Position
	p.views[index] = cmp.Or(p.router.Directory.FindView(newVersion, position), p.views[index])
	for _, replica := range p.router.RankServers(newVersion, position, p.views[index], nil) {
		if !slices.Contains(p.asked[index], replica) {
			p.asked[index] = append(p.asked[index], replica)
			return replica, true
		}
	}
	return server, false
}

func (p *presenceCheck) askServer(server identity.Endpoint, indexes []int, done func()) {
	request := &wire.Presence{Context: p.router.Directory.NewContext(newVersion, p.views[indexes[0]], nil)}
	for _, index := range indexes {
		request.Keys = append(request.Keys, p.keys[index])
	}
	host.Call(p.router, server, request, p.router.Network.RequestTimeout, func(reply *wire.PresenceReply, err error) {
		isAnswered := err == nil && p.router.Directory.Absorb(&reply.Context) && len(reply.IsHeld) == len(indexes)
		for i, index := range indexes {
			p.isHeld[index] = isAnswered && reply.IsHeld[i]
			if !isAnswered || p.router.Directory.FindView(newVersion, p.keys[index].Position) == nil {
				p.isUnanswered[index] = true
			}
		}
		done()
	})
}

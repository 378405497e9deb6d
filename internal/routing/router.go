// Package routing is Kademlia for any keyspace: routing tables, their upkeep
// and the iterative walk.
package routing

import (
	"errors"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// defaultPrefixLength applies until a server suggests another.
	defaultPrefixLength = 8
	// maxSuggestedPrefixLength is 8 keys out of 2^51, and hides 208 bits.
	maxSuggestedPrefixLength = 48
	// minHedgeDelay keeps scheduling noise from causing extra requests.
	minHedgeDelay = 50 * time.Millisecond
	// initialRoundTrip is a typical wide-area round trip.
	initialRoundTrip = 100 * time.Millisecond
	// evictionFailureCount ends the probing of a contact, once others answer.
	evictionFailureCount = 5
)

// Config is what a Router is made of.
type Config struct {
	Host      host.Host
	Network   *config.Network
	Directory *membership.Directory
	Client    *membership.Client
	// Self has no address on a client.
	Self identity.Contact
	// SavedContacts are servers that answered before the last restart.
	SavedContacts []identity.Endpoint
}

// space is a router's state for one keyspace.
type space struct {
	version     keyspace.Version
	table       *table
	suggestions samples[int]
	refresh     refresh
}

// Router owns a peer's routing tables. It is a host.Host whose calls keep the
// tables' liveness up to date.
type Router struct {
	host.Host
	// Network and Directory are those of Config.
	Network   *config.Network
	Directory *membership.Directory
	// OnNeighborChange runs when a server's neighbour appears or dies.
	OnNeighborChange func(keyspace.Version)
	// OnRefresh runs after each refresh.
	OnRefresh func()

	config   Config
	position keyspace.Position
	// spaces has every keyspace seen in a contact, spoken here or not.
	spaces  []*space
	probing map[identity.Endpoint]bool
	// roundTrip and deviation are smoothed over all servers.
	roundTrip, deviation time.Duration
	replyTime            time.Duration
	// clockOrigins are servers' wall clocks when this peer's uptime was 0, in Unix milliseconds.
	clockOrigins samples[int64]
}

// NewRouter returns a router and schedules its bootstrap.
func NewRouter(routerConfig Config) *Router {
	r := &Router{
		Host:             routerConfig.Host,
		Network:          routerConfig.Network,
		Directory:        routerConfig.Directory,
		OnNeighborChange: func(keyspace.Version) {},
		OnRefresh:        func() {},
		config:           routerConfig,
		position:         routerConfig.Self.Endpoint.ID.Position(),
		probing:          map[identity.Endpoint]bool{},
		roundTrip:        initialRoundTrip,
	}
	r.AfterFunc(0, r.maintain)
	return r
}

// GetSelf returns the peer's own contact.
func (r *Router) GetSelf() identity.Contact { return r.config.Self }

func (r *Router) isServer() bool { return r.config.Self.Endpoint.Address.IsValid() }

func (r *Router) getSpace(version keyspace.Version) *space {
	for _, s := range r.spaces {
		if s.version == version {
			return s
		}
	}
	s := &space{version: version, table: newTable(r.position, r.isServer())}
	s.refresh.timer = host.NewTimer(r.Host, func() { r.startRefresh(s) })
	r.spaces = append(r.spaces, s)
	return s
}

// Call implements host.Host.
func (r *Router) Call(to identity.Endpoint, request wire.Message, timeout time.Duration, done func(wire.Message, error)) (cancel func()) {
	sendTime := r.Uptime()
	return r.Host.Call(to, request, timeout, func(reply wire.Message, err error) {
		if errors.Is(err, host.ErrTimeout) {
			r.recordFailure(to, sendTime)
		}
		done(reply, err)
	})
}

// Reply is a server's answer to a query.
type Reply struct {
	*wire.QueryReply
	// Query is what was asked.
	Query     *wire.Query
	RoundTrip time.Duration
	// IsCountable means that the reply is for the keyspace asked, under a known policy.
	IsCountable bool
}

// NewQuery returns a query that reveals only the usual prefix of target.
func (r *Router) NewQuery(version keyspace.Version, target keyspace.Position) *wire.Query {
	length := defaultPrefixLength
	if suggestions := r.getSpace(version).suggestions; len(suggestions) > 0 {
		length = suggestions.getMedian()
	}
	return &wire.Query{
		Context: r.Directory.NewContext(version, r.Directory.FindView(version, target), nil),
		Prefix:  keyspace.NewPrefix(target, length),
	}
}

// SendQuery sends query, learns from the reply, and passes it on. The reply is
// nil if the call failed.
func (r *Router) SendQuery(to identity.Endpoint, query *wire.Query, done func(*Reply)) {
	if r.isServer() && query.Read == nil {
		query.Sender = &r.config.Self
	}
	sendTime := r.Uptime()
	host.Call(r, to, query, r.Network.RequestTimeout, func(message *wire.QueryReply, err error) {
		if err != nil {
			done(nil)
			return
		}
		reply := &Reply{QueryReply: message, Query: query, RoundTrip: r.Uptime() - sendTime}
		r.recordSuccess(identity.Contact{Endpoint: to, Versions: message.Versions}, reply.RoundTrip)
		reply.IsCountable = r.Directory.Absorb(&message.Context) && message.Context.Keyspace == query.Context.Keyspace
		if s := r.getSpace(query.Context.Keyspace); message.PrefixLength > 0 {
			s.suggestions.add(to.ID, min(message.PrefixLength, maxSuggestedPrefixLength))
		}
		r.recordClock(reply, to.ID)
		done(reply)
	})
}

// GetHedgeDelay returns the wait after which few replies still arrive.
func (r *Router) GetHedgeDelay() time.Duration {
	return min(max(r.roundTrip+3*r.deviation, minHedgeDelay), r.Network.RequestTimeout/2)
}

func (r *Router) recordSuccess(contact identity.Contact, roundTrip time.Duration) {
	id := contact.Endpoint.ID
	if id == r.config.Self.Endpoint.ID {
		return
	}
	r.replyTime = r.Uptime()
	r.deviation += ((roundTrip - r.roundTrip).Abs() - r.deviation) / 8
	r.roundTrip += (roundTrip - r.roundTrip) / 8
	for _, version := range contact.Versions.List() {
		r.getSpace(version)
	}
	for _, s := range r.spaces {
		switch e := s.table.entries[id]; {
		case !contact.Versions.Contains(s.version):
			if e != nil {
				s.table.remove(e)
				r.notifyChange(s, e)
			}
		case e != nil:
			wasLive := e.isLive()
			e.contact, e.checkTime, e.failureCount = contact, r.Uptime(), 0
			if e.roundTrip += (roundTrip - e.roundTrip) / 4; !wasLive {
				r.notifyChange(s, e)
			}
		default:
			if e = (&entry{contact: contact, position: id.Position(), roundTrip: roundTrip, checkTime: r.Uptime()}); s.table.add(e) {
				r.notifyChange(s, e)
			}
		}
	}
}

func (r *Router) recordFailure(endpoint identity.Endpoint, sendTime time.Duration) {
	for _, s := range r.spaces {
		// Calls that overlap in time count as one failure.
		e := s.table.entries[endpoint.ID]
		if e == nil || e.contact.Endpoint != endpoint || e.checkTime > sendTime {
			continue
		}
		e.checkTime = r.Uptime()
		switch e.failureCount++; {
		case e.isLive():
			r.probe(endpoint)
		case e.failureCount == deadFailureCount:
			r.notifyChange(s, e)
		case e.failureCount >= evictionFailureCount && r.replyTime > sendTime:
			s.table.remove(e)
		}
	}
}

func (r *Router) notifyChange(s *space, changed *entry) {
	if s.refresh.isWaitingForSeed && changed.isLive() {
		s.refresh.timer.Schedule(0)
	}
	if r.isServer() && r.GetNeighborhood(s.version).Contains(changed.position) {
		r.OnNeighborChange(s.version)
	}
}

// GetNeighborhood returns a server's longest prefix with a replica set's worth
// of live contacts.
func (r *Router) GetNeighborhood(version keyspace.Version) keyspace.Prefix {
	return keyspace.NewPrefix(r.position, r.getSpace(version).table.getNeighborhoodDepth())
}

// GetLiveContacts returns the live contacts under prefix.
func (r *Router) GetLiveContacts(version keyspace.Version, prefix keyspace.Prefix) (endpoints []identity.Endpoint) {
	for _, bucket := range r.getSpace(version).table.buckets {
		for _, e := range bucket {
			if e.isLive() && prefix.Contains(e.position) {
				endpoints = append(endpoints, e.contact.Endpoint)
			}
		}
	}
	return endpoints
}

// HasContact reports whether the routing table of version has id.
func (r *Router) HasContact(version keyspace.Version, id identity.PeerID) bool {
	return r.getSpace(version).table.entries[id] != nil
}

// IsDead reports whether the endpoint has stopped answering.
func (r *Router) IsDead(version keyspace.Version, endpoint identity.Endpoint) bool {
	e := r.getSpace(version).table.entries[endpoint.ID]
	return e != nil && e.contact.Endpoint == endpoint && !e.isLive()
}

// FindContacts answers a query: the ReplicaCount live contacts closest to
// prefix, and those that prefix is too short to rank against the last of them.
func (r *Router) FindContacts(version keyspace.Version, prefix keyspace.Prefix) []identity.Contact {
	closest := r.getSpace(version).table.findClosest(prefix.First(), wire.MaxContactCount, true)
	contacts := make([]identity.Contact, 0, len(closest))
	for i, e := range closest {
		if i >= keyspace.ReplicaCount && e.position.CountCommonBits(&closest[i-1].position) < prefix.Len() {
			break
		}
		contacts = append(contacts, e.contact)
	}
	return contacts
}

package coordinator

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// Only the roster says which servers were admitted without a certificate, or with one of a former
// operator. A survivor whose disk is stale or empty learns that from the certified views that the servers have.
const (
	// viewSourceBits gives each region of 60,000 servers about 8 sources.
	viewSourceBits = 14
	// maxViewRequestCount is the requests for views that run at once.
	maxViewRequestCount = 1024
)

// getViewSourceIndex returns the key of id in witnesses.viewSources.
func getViewSourceIndex(id identity.PeerID) uint16 {
	position := id.Position()
	return binary.BigEndian.Uint16(position[:]) >> (16 - viewSourceBits)
}

// lastViews has the newest certified view of each prefix that a server has shown.
type lastViews map[keyspace.Prefix]*view.View

// fetchLastViews asks no server unless certificates are required.
func (c *Coordinator) fetchLastViews(done func(lastViews)) {
	views, sources := lastViews{}, c.witnesses.viewSources
	if !c.network.RequireCertificates {
		sources = nil
	}
	var servers []identity.Endpoint
	for _, index := range slices.Sorted(maps.Keys(sources)) {
		servers = append(servers, sources[index])
	}
	host.ForEach(len(servers), maxViewRequestCount, func(index int, finish func()) {
		query := &wire.Query{Context: wire.Context{Keyspace: keyspace.BaseVersion, Update: wire.Update{Sequence: c.configuration.GetSequence()}}, NeedsView: true}
		host.Call(c.host, servers[index], query, c.network.RequestTimeout, func(reply *wire.QueryReply, err error) {
			if err == nil && reply.Context.View != nil {
				c.addLastView(views, reply.Context.View)
			}
			finish()
		})
	}, func() { done(views) })
}

func (c *Coordinator) addLastView(views lastViews, v *view.View) {
	if known := views[v.Prefix]; v.Keyspace == keyspace.BaseVersion && (known == nil || known.Epoch < v.Epoch) &&
		c.network.Coordinators.Verify(v.NewPreimage(c.network.GetHistoryID()), v.Certificate) == nil {
		views[v.Prefix] = v
	}
}

// findNewest returns the newest view that contains position, or nil. The views of a region before and after a split overlap.
func (views lastViews) findNewest(position keyspace.Position) (newest *view.View) {
	for length := range 2 * viewSourceBits {
		if v := views[keyspace.NewPrefix(position, length)]; v != nil && (newest == nil || newest.Epoch < v.Epoch) {
			newest = v
		}
	}
	return newest
}

// listMembers omits a server that only an outdated view lists, since it may have been revoked. The result is in no order.
func (views lastViews) listMembers() (members []identity.Endpoint) {
	for _, v := range views {
		for index := range v.Members {
			if member := &v.Members[index]; views.findNewest(member.Position()) == v {
				members = append(members, member.Endpoint)
			}
		}
	}
	return members
}

// coversAllKeys reports whether every position has a view.
func (views lastViews) coversAllKeys() bool {
	for position, hasNext := (keyspace.Position{}), true; hasNext; {
		v := views.findNewest(position)
		if v == nil {
			return false
		}
		position, hasNext = v.Prefix.Successor()
	}
	return true
}

// checkLastViews refuses a rebuild while running servers may not have called this process yet.
func (c *Coordinator) checkLastViews(views lastViews) *wire.Failure {
	if c.network.RequireCertificates && c.host.Uptime()-c.witnesses.startTime < c.network.MembershipLease && !views.coversAllKeys() {
		return wire.NewFailure(wire.FailureRefused, "the servers of some regions have not called this coordinator since its start, and could lose their admission; repeat the command in %s", c.network.MembershipLease)
	}
	return nil
}

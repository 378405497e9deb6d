package replay

import (
	"log/slog"
	"net/netip"
	"sync"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/eventloop"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/world"
)

// counts is what the servers of a worker have seen since its last report.
type counts struct {
	GrantCount int
	// LapseCount counts the grants that arrived after the previous lease had ended.
	LapseCount           int
	TotalDelay, MaxDelay time.Duration
}

func (c *counts) add(other counts) {
	c.GrantCount, c.LapseCount = c.GrantCount+other.GrantCount, c.LapseCount+other.LapseCount
	c.TotalDelay, c.MaxDelay = c.TotalDelay+other.TotalDelay, max(c.MaxDelay, other.MaxDelay)
}

// server is the membership side of an upgraded server, with its own key and socket.
type server struct {
	*eventloop.Loop
	network    *config.Network
	loadFactor float64
	members    []*membership.Member

	mutex     sync.Mutex
	counts    counts
	leaseEnds [world.NewVersion + 1]time.Time
}

func startServer(network *config.Network, key identity.Key, loadFactor float64) (*server, error) {
	loop, err := eventloop.Open(eventloop.Config{Key: key, Network: network.ID, Listen: netip.AddrPortFrom(drawLoopbackAddress(), 0)})
	if err != nil {
		return nil, err
	}
	s := &server{Loop: loop, network: network, loadFactor: loadFactor}
	loop.Post(func() {
		directory, client := membership.NewDirectory(network), membership.NewClient(s, network.Coordinators)
		for version := keyspace.BaseVersion; version <= world.NewVersion; version++ {
			// An empty state always loads.
			member, _ := membership.NewMember(membership.Config{
				Host: s, Network: network, Directory: directory, Client: client, Self: identity.Endpoint{ID: key.ID(), Address: loop.Address()},
				Keyspace: version, Software: world.NewVersion, State: memory.NewState(), Logger: slog.New(slog.DiscardHandler),
			})
			s.members = append(s.members, member)
		}
		loop.SetHandler(s)
	})
	return s, nil
}

// HandleRequest answers the health queries of the server itself and of the leader.
func (*server) HandleRequest(_ host.Caller, request wire.Message, reply func(wire.Message)) {
	if query, isQuery := request.(*wire.Query); isQuery {
		reply(&wire.QueryReply{Context: wire.Context{Keyspace: query.Context.Keyspace}})
	} else {
		reply(wire.NewFailure(wire.FailureUnsupported, "a replayed server does not serve %T", request))
	}
}

// Call counts the grants. The load factor shortens the time between renewals, but no timeout.
func (s *server) Call(to identity.Endpoint, request wire.Message, timeout time.Duration, done func(wire.Message, error)) (cancel func()) {
	sendTime := time.Now()
	return s.Loop.Call(to, request, time.Duration(s.loadFactor*float64(timeout)), func(reply wire.Message, err error) {
		if grant, isGrant := reply.(*wire.Grant); isGrant {
			renewal := request.(*wire.Renew)
			if s.recordGrant(renewal.Disk.Keyspace, sendTime); grant.Companion != nil {
				s.recordGrant(renewal.Companion.Disk.Keyspace, sendTime)
			}
		}
		done(reply, err)
	})
}

func (s *server) recordGrant(version keyspace.Version, sendTime time.Time) {
	for _, member := range s.members {
		member.RecordRead() // as on a server with readers, which needs no query of its own
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delay := time.Since(sendTime)
	granted := counts{GrantCount: 1, TotalDelay: delay, MaxDelay: delay}
	if end := s.leaseEnds[version]; !end.IsZero() && time.Now().After(end) {
		granted.LapseCount = 1
	}
	s.counts.add(granted)
	s.leaseEnds[version] = sendTime.Add(s.network.MembershipLease)
}

// takeCounts also reports whether the server has both leases.
func (s *server) takeCounts(now time.Time) (taken counts, isLeased bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	taken, s.counts = s.counts, counts{}
	if isLeased = now.Before(s.leaseEnds[world.OldVersion]) && now.Before(s.leaseEnds[world.NewVersion]); isLeased {
		return taken, true
	}
	// A lease that is never renewed again must count too, and only once.
	for version, end := range s.leaseEnds {
		if !end.IsZero() && now.After(end) {
			taken.LapseCount, s.leaseEnds[version] = taken.LapseCount+1, time.Time{}
		}
	}
	return taken, false
}

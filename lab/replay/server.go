package replay

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/eventloop"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/wire"
	"github.com/wayfern/wayfern/lab/world"
)

// counts is what the servers of a worker have seen since its last report.
type counts struct {
	GrantCount int
	// TimeoutCount counts the calls of leased servers that no coordinator answered.
	TimeoutCount int
	// LapseCount counts the grants that arrived after the previous lease had ended.
	LapseCount int
	TotalDelay time.Duration
	// MaxLeaseAge is the age of the oldest lease when its renewal was granted.
	MaxLeaseAge time.Duration
}

func (c *counts) add(other counts) {
	c.GrantCount, c.LapseCount = c.GrantCount+other.GrantCount, c.LapseCount+other.LapseCount
	c.TimeoutCount += other.TimeoutCount
	c.TotalDelay, c.MaxLeaseAge = c.TotalDelay+other.TotalDelay, max(c.MaxLeaseAge, other.MaxLeaseAge)
}

// censusReport is that of a server with 30 clients, half of them upgraded.
var censusReport = census.Report{
	{Version: world.OldVersion, Clients: 15 * census.ClientWeight, Lookups: 1000},
	{Version: world.NewVersion, Clients: 15 * census.ClientWeight, Lookups: 1000},
}

// server sends the renewals of an upgraded server from its own key and sockets.
// It shares the product's schedule and choice of a coordinator. It verifies no
// view and has no disk, which would cost several times the coordinators' work.
type server struct {
	*eventloop.Loop
	network    *config.Network
	loadFactor float64

	// Only the loop uses these fields.
	client *membership.Client
	// leases has the next request of each keyspace.
	leases           [world.NewVersion]wire.CompanionRenewal
	revisionSequence uint64
	policySequence   uint64
	grantTime        time.Time

	mutex     sync.Mutex
	counts    counts
	leaseEnds [world.NewVersion + 1]time.Time
}

func startServer(network *config.Network, key identity.Key, loadFactor float64) (*server, error) {
	loop, err := eventloop.Open(eventloop.Config{Key: key, Network: network.ID, Listen: netip.AddrPortFrom(drawLoopbackAddress(), 0)})
	if err != nil {
		return nil, err
	}
	s := &server{Loop: loop, network: network, loadFactor: loadFactor, grantTime: time.Now()}
	loop.SetHandler(s)
	loop.Post(func() {
		s.client = membership.NewClient(s, &network.Coordinators)
		for index := range s.leases {
			s.leases[index].Disk = wire.Disk{Keyspace: keyspace.BaseVersion + keyspace.Version(index), Incarnation: s.Random().Uint64()}
		}
		// A worker starts its servers in bursts.
		s.AfterFunc(rand.N(reportInterval), func() { s.renewLeases(false) })
	})
	return s, nil
}

// renewLeases sends one request for both keyspaces if isJoint, and else one for
// each, as a server does at its start and after a failure.
func (s *server) renewLeases(isJoint bool) {
	requests := []*wire.Renew{s.newRenew(s.leases[0]), s.newRenew(s.leases[1])}
	if requests[0].Report = censusReport; isJoint {
		requests[0].Companion, requests = new(s.leases[1]), requests[:1]
	}
	sendTime, grantCount := time.Now(), 0
	host.ForEach(len(requests), len(requests), func(index int, finish func()) {
		// The load factor shortens the time between renewals, but no timeout.
		membership.CallCoordinator(s.client, requests[index], s.network.RenewInterval, func(grant *wire.Grant, _ error) {
			for ; grant != nil; grant, index = grant.Companion, index+1 {
				s.acceptGrant(&s.leases[index], grant, sendTime)
				grantCount++
			}
			finish()
		})
	}, func() {
		isGranted := grantCount == len(s.leases)
		delay := time.Duration(float64(membership.DrawRenewalPeriod(s, s.network.RenewInterval))/s.loadFactor) - time.Since(sendTime)
		if !isGranted {
			delay = membership.DrawRetryDelay(s, s.network.RenewInterval, time.Since(s.grantTime) >= s.network.MembershipLease)
		}
		s.AfterFunc(delay, func() { s.renewLeases(isGranted) })
	})
}

func (s *server) newRenew(lease wire.CompanionRenewal) *wire.Renew {
	return &wire.Renew{Disk: lease.Disk, Address: s.Address(), Software: world.NewVersion, ViewEpoch: lease.ViewEpoch, PolicySequence: s.policySequence, RevisionSequence: s.revisionSequence}
}

func (s *server) acceptGrant(lease *wire.CompanionRenewal, grant *wire.Grant, sendTime time.Time) {
	lease.Disk.Counter++
	if grant.View != nil {
		lease.ViewEpoch = grant.View.Epoch
	}
	if grant.Policy != nil {
		s.policySequence = grant.Policy.Sequence
	}
	s.grantTime, s.revisionSequence = time.Now(), grant.Update.Sequence
	s.recordGrant(lease.Disk.Keyspace, sendTime)
}

// HandleRequest answers the health queries of the coordinators.
func (*server) HandleRequest(_ host.Caller, request wire.Message, reply func(wire.Message)) {
	if query, isQuery := request.(*wire.Query); isQuery {
		reply(&wire.QueryReply{Context: wire.Context{Keyspace: query.Context.Keyspace}})
	} else {
		reply(wire.NewFailure(wire.FailureUnsupported, "a replayed server does not serve %T", request))
	}
}

// Call counts timeouts.
func (s *server) Call(to identity.Endpoint, request wire.Message, options host.CallOptions, done func(wire.Message, error)) (cancel func()) {
	return s.Loop.Call(to, request, options, func(reply wire.Message, err error) {
		if errors.Is(err, host.ErrTimeout) && s.leases[0].Disk.Counter > 0 {
			s.mutex.Lock()
			s.counts.TimeoutCount++
			s.mutex.Unlock()
		}
		done(reply, err)
	})
}

func (s *server) recordGrant(version keyspace.Version, sendTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	granted := counts{GrantCount: 1, TotalDelay: time.Since(sendTime)}
	if end := s.leaseEnds[version]; !end.IsZero() {
		if granted.MaxLeaseAge = s.network.MembershipLease + time.Since(end); granted.MaxLeaseAge > s.network.MembershipLease {
			granted.LapseCount = 1
		}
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

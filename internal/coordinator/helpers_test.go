package coordinator

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/admission"
	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/roster"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	operatorKeyIndex    = 50
	firstServerKeyIndex = 100
)

// cluster is coordinators and minimal servers in virtual time.
type cluster struct {
	t        testing.TB
	world    *virtual.Network
	network  *config.Network
	governor policy.Governor

	hosts        []*virtual.Host
	storages     []Storage
	coordinators []*Coordinator
	servers      []*testServer
	// isolated is the peers on the far side of a partition.
	isolated map[identity.PeerID]bool
	// verified is the views whose certificates were checked.
	verified map[view.ID]bool
	operator *testServer
}

// newStoppedCluster returns a cluster whose coordinators have not been started.
func newStoppedCluster(t testing.TB, seed uint64, count int) *cluster {
	c := &cluster{
		t:            t,
		world:        virtual.NewNetwork(seed),
		network:      &config.Network{Parameters: config.NewDevelopmentParameters(time.Minute)},
		hosts:        make([]*virtual.Host, count),
		coordinators: make([]*Coordinator, count),
		isolated:     map[identity.PeerID]bool{},
		verified:     map[view.ID]bool{},
	}
	for i := range count {
		c.network.Coordinators = append(c.network.Coordinators, virtual.NewEndpoint(virtual.NewKey(i), i))
		c.storages = append(c.storages, NewMemoryStorage())
	}
	c.world.Link = func(from, to identity.Endpoint) (time.Duration, bool) {
		return time.Millisecond + time.Duration(c.world.Random().Int64N(int64(4*time.Millisecond))), c.isolated[from.ID] == c.isolated[to.ID]
	}
	c.network.MixedAddressFamilies = true // the routable addresses of the tests are IPv6
	c.operator = c.newPeer(operatorKeyIndex)
	c.network.Operators = []identity.PeerID{c.operator.endpoint.ID}
	return c
}

// newCluster returns ready coordinators and serverCount leased servers.
func newCluster(t testing.TB, coordinatorCount, serverCount int) *cluster {
	c := newStoppedCluster(t, 1, coordinatorCount)
	c.startAll()
	c.addServers(serverCount)
	return c
}

func (c *cluster) startAll() {
	c.t.Helper()
	for i := range c.hosts {
		c.start(i)
	}
	c.waitUntilReady()
}

// start starts or restarts a coordinator on its storage.
func (c *cluster) start(index int) {
	c.t.Helper()
	c.startWith(index, false)
}

func (c *cluster) startWith(index int, hasLostHistory bool) {
	c.t.Helper()
	h := c.world.AddHost(c.network.Coordinators[index])
	coordinator, err := New(h, Config{Network: c.network, Key: virtual.NewKey(index), Storage: c.storages[index], HasLostHistory: hasLostHistory, Governor: c.governor})
	if err != nil {
		c.t.Fatal(err)
	}
	h.SetHandler(coordinator)
	c.hosts[index], c.coordinators[index] = h, coordinator
}

func (c *cluster) crash(index int) {
	c.hosts[index].Crash()
	c.coordinators[index] = nil
}

func (c *cluster) wipe(index int) {
	c.storages[index] = NewMemoryStorage()
	c.start(index)
}

func (c *cluster) copyStorage(index int) Storage {
	copied, err := CopyToMemory(c.storages[index])
	if err != nil {
		c.t.Fatal(err)
	}
	return copied
}

func (c *cluster) waitUntil(timeout time.Duration, description string, condition func() bool) {
	c.t.Helper()
	if !c.world.RunUntil(timeout, condition) {
		c.t.Fatalf("expected %s within %v", description, timeout)
	}
}

func (c *cluster) assertNever(duration time.Duration, description string, condition func() bool) {
	c.t.Helper()
	if start := c.world.Elapsed(); c.world.RunUntil(duration, condition) {
		c.t.Fatalf("unexpected %s after %v", description, c.world.Elapsed()-start)
	}
}

// waitUntilReady waits for a leader and for every running coordinator to vote.
func (c *cluster) waitUntilReady() {
	c.t.Helper()
	c.waitUntil(2*c.network.RenewInterval, "ready coordinators", c.isReady)
}

func (c *cluster) isReady() bool {
	return c.hasLeader() && !slices.ContainsFunc(c.coordinators, func(other *Coordinator) bool { return other != nil && !other.GetStatus().IsReady })
}

func (c *cluster) getLeaderIndex() int {
	return slices.IndexFunc(c.coordinators, func(other *Coordinator) bool { return other != nil && other.leader != nil })
}

func (c *cluster) hasLeader() bool { return c.getLeaderIndex() >= 0 }

func (c *cluster) getFollowerIndex(offset int) int {
	return (c.getLeaderIndex() + offset) % len(c.hosts)
}

// getRoster returns the newest roster of any running coordinator.
func (c *cluster) getRoster() *roster.Roster {
	var newest *roster.Roster
	for _, coordinator := range c.coordinators {
		if coordinator != nil && (newest == nil || coordinator.roster.GetEpoch() > newest.GetEpoch()) {
			newest = coordinator.roster
		}
	}
	return newest
}

func (c *cluster) getBase() *roster.Membership {
	return c.getRoster().GetMembership(keyspace.BaseVersion)
}

func (c *cluster) assertCounts(version keyspace.Version, memberCount, suspectCount int) {
	c.t.Helper()
	if m := c.getRoster().GetMembership(version); m.GetMemberCount() != memberCount || m.GetSuspectCount() != suspectCount {
		c.t.Fatalf("keyspace %d has %d members and %d suspects, expected %d and %d", version, m.GetMemberCount(), m.GetSuspectCount(), memberCount, suspectCount)
	}
}

func (c *cluster) setIsolated(servers []*testServer, isIsolated bool) {
	for _, s := range servers {
		c.isolated[s.endpoint.ID] = isIsolated
	}
}

// testServer renews in one keyspace, and checks every grant.
type testServer struct {
	// software, if above the keyspace of disk, is the version that renewals report.
	software keyspace.Version
	cluster  *cluster
	host     *virtual.Host
	client   *membership.Client
	endpoint identity.Endpoint
	disk     wire.Disk
	report   census.Report
	// certificate is sent in every renewal.
	certificate *admission.Certificate

	isStopped  bool
	view       *view.View
	policy     *policy.Policy
	grant      *wire.Grant
	grantCount int
	leaseEnd   time.Duration
}

func (c *cluster) newPeer(keyIndex int) *testServer {
	endpoint := virtual.NewEndpoint(virtual.NewKey(keyIndex), keyIndex)
	h := c.world.AddHost(endpoint)
	return &testServer{
		cluster: c, host: h, client: membership.NewClient(h, &c.network.Coordinators), endpoint: endpoint,
		disk: wire.Disk{Keyspace: keyspace.BaseVersion, Incarnation: 1}, view: &view.View{}, policy: policy.NewGenesis(),
	}
}

// newServer returns a server that does not renew by itself.
func (c *cluster) newServer() *testServer {
	s := c.newPeer(firstServerKeyIndex + len(c.servers))
	c.servers = append(c.servers, s)
	return s
}

func (c *cluster) addServers(count int) []*testServer {
	c.t.Helper()
	servers := make([]*testServer, count)
	for i := range servers {
		servers[i] = c.newServer()
	}
	c.startServers(servers)
	return servers
}

// upgrade returns the same peers as leased members of keyspace 2.
func (c *cluster) upgrade(servers []*testServer) []*testServer {
	c.t.Helper()
	var upgraded []*testServer
	for _, s := range servers {
		s.software = 2
		upgraded = append(upgraded, &testServer{
			cluster: c, host: s.host, client: s.client, endpoint: s.endpoint,
			disk: wire.Disk{Keyspace: 2, Incarnation: 2}, view: &view.View{}, policy: policy.NewGenesis(),
		})
	}
	c.startServers(upgraded)
	return upgraded
}

func (c *cluster) startServers(servers []*testServer) {
	c.t.Helper()
	for _, s := range servers {
		s.host.AfterFunc(time.Duration(c.world.Random().Int64N(int64(c.network.RenewInterval))), s.renewForever)
	}
	c.world.Run(c.network.RenewInterval)
	c.waitUntilLeased(servers)
}

func (c *cluster) waitUntilLeased(servers []*testServer) {
	c.t.Helper()
	for _, s := range servers {
		c.waitUntil(c.network.MembershipLease, "a lease", s.isLeased)
	}
}

func stopServers(servers []*testServer) {
	for _, s := range servers {
		s.isStopped = true
	}
}

func (s *testServer) isLeased() bool { return s.cluster.world.Elapsed() < s.leaseEnd }

func (s *testServer) getListing() *roster.Server {
	return s.cluster.getRoster().GetMembership(s.disk.Keyspace).FindServer(s.endpoint.ID)
}

func (s *testServer) newRenew() *wire.Renew {
	return &wire.Renew{Disk: s.disk, Address: s.endpoint.Address, Software: max(s.software, s.disk.Keyspace), ViewEpoch: s.view.Epoch, PolicySequence: s.policy.Sequence, Report: s.report, Certificate: s.certificate}
}

func (s *testServer) renewForever() {
	if s.isStopped {
		return
	}
	interval, sendTime := s.cluster.network.RenewInterval, s.cluster.world.Elapsed()
	membership.CallCoordinator(s.client, s.newRenew(), interval, func(grant *wire.Grant, err error) {
		delay := interval / 5
		if err == nil {
			s.acceptGrant(grant, sendTime)
			delay = host.Jitter(s.host, interval*4/5) - (s.cluster.world.Elapsed() - sendTime)
		} else if _, isFailure := err.(*wire.Failure); isFailure { //nolint:errorlint // a wrapped failure is FailureBusy
			s.cluster.t.Errorf("renewal of a healthy server failed: %v", err)
		}
		s.host.AfterFunc(max(0, delay), s.renewForever)
	})
}

func (s *testServer) acceptGrant(grant *wire.Grant, sendTime time.Duration) {
	c := s.cluster
	if grant.View != nil {
		c.verifyView(grant.View)
		s.view = grant.View
	}
	if grant.Policy != nil {
		c.verifyPolicy(grant.Policy)
		s.policy = grant.Policy
	}
	if self := s.view.FindMember(s.endpoint.ID); self == nil || self.Endpoint != s.endpoint || self.Incarnation != s.disk.Incarnation || s.view.Epoch > grant.Epoch {
		c.t.Errorf("view of epoch %d in a grant of epoch %d lists the caller as %v", s.view.Epoch, grant.Epoch, self)
	}
	if s.grant != nil && grant.Epoch < s.grant.Epoch {
		c.t.Errorf("a grant of epoch %d followed one of epoch %d", grant.Epoch, s.grant.Epoch)
	}
	s.grant, s.leaseEnd = grant, sendTime+c.network.MembershipLease
	s.grantCount++
	s.disk.Counter++
}

func (c *cluster) verifyView(v *view.View) {
	if c.verified[v.ID] {
		return
	}
	c.verified[v.ID] = true
	if err := c.network.Coordinators.Verify(v.NewPreimage(c.network.ID), v.Certificate); err != nil {
		c.t.Errorf("view %v: %v", v.ID, err)
	}
}

func (c *cluster) verifyPolicy(p *policy.Policy) {
	if err := c.network.Coordinators.Verify(p.NewPreimage(c.network.ID), p.Certificate); err != nil {
		c.t.Errorf("policy %d: %v", p.Sequence, err)
	}
}

// callLeader runs the world until the request has ended.
func callLeader[R wire.Message](s *testServer, request wire.Message) (reply R, err error) {
	isDone := false
	membership.CallCoordinator(s.client, request, s.cluster.network.RenewInterval, func(r R, e error) { reply, err, isDone = r, e, true })
	s.cluster.waitUntil(time.Minute, "the end of the call", func() bool { return isDone })
	return reply, err
}

// callOne is callLeader for the coordinator with index.
func callOne[R wire.Message](s *testServer, index int, request wire.Message) (reply R, err error) {
	isDone := false
	host.Call(s.host, s.cluster.network.Coordinators[index], request, 5*time.Second, func(r R, e error) { reply, err, isDone = r, e, true })
	s.cluster.waitUntil(time.Minute, "the end of the call", func() bool { return isDone })
	return reply, err
}

func (s *testServer) renew() error {
	sendTime := s.cluster.world.Elapsed()
	grant, err := callLeader[*wire.Grant](s, s.newRenew())
	if err == nil {
		s.acceptGrant(grant, sendTime)
	}
	return err
}

func (s *testServer) leave(isPermanent bool) (*wire.LeaveReply, error) {
	s.isStopped, s.leaseEnd = true, 0
	s.cluster.world.Run(s.cluster.network.EpochInterval) // ends the renewal in progress
	return callLeader[*wire.LeaveReply](s, &wire.Leave{Disk: s.disk, IsPermanent: isPermanent})
}

func (c *cluster) newCommand(kind policy.CommandKind, prefix keyspace.Prefix) *wire.Execute {
	command := policy.Command{Kind: kind, Prefix: prefix, Sequence: c.getRoster().GetCommandSequence() + 1}
	command.Sign(c.network.ID, virtual.NewKey(operatorKeyIndex))
	return &wire.Execute{Command: command}
}

func (c *cluster) execute(request *wire.Execute) error {
	_, err := callLeader[*wire.Empty](c.operator, request)
	return err
}

func assertNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func assertFailure(t testing.TB, err error, expected wire.FailureCode) {
	t.Helper()
	if failure, isFailure := errors.AsType[*wire.Failure](err); !isFailure || failure.Reason != expected {
		t.Fatalf("got error %v, expected failure code %d", err, expected)
	}
}

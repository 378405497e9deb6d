package coordinator

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/admission"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
)

// moveToRoutableAddress returns s, whose simulated address is now in a range for documentation.
func (s *testServer) moveToRoutableAddress() *testServer {
	index := slices.Index(s.cluster.servers, s)
	s.endpoint.Address = netip.AddrPortFrom(netip.AddrFrom16([16]byte{0x20, 1, 0xd, 0xb8, byte(index >> 8), byte(index), 15: 1}), s.endpoint.Address.Port())
	s.changeAddress()
	return s
}

func (s *testServer) newTerms(owner string) admission.Terms {
	s.cluster.world.Run(time.Millisecond) // to follow any revocation
	return admission.Terms{Server: s.endpoint.ID, Owner: owner, IssueTime: s.host.Now().UnixMilli()}
}

func (s *testServer) certify(owner string) *testServer {
	s.certificate = admission.Issue(s.cluster.network.ID, virtual.NewKey(operatorKeyIndex), s.newTerms(owner))
	return s
}

func (c *cluster) newCertifiedServer(owner string) *testServer {
	return c.newServer().moveToRoutableAddress().certify(owner)
}

func (c *cluster) executeSigned(command policy.Command) error {
	command.Sequence = c.getRoster().GetCommandSequence() + 1
	command.Sign(c.network.ID, virtual.NewKey(operatorKeyIndex))
	return c.execute(&wire.Execute{Command: command})
}

func (c *cluster) revoke(owner string, servers ...*testServer) {
	c.t.Helper()
	revocation := &admission.Revocation{Owner: owner, Time: c.operator.host.Now().UnixMilli()}
	for _, s := range servers {
		revocation.Servers = append(revocation.Servers, s.endpoint.ID)
	}
	assertNoError(c.t, c.executeSigned(policy.Command{Kind: policy.CommandRevoke, Revocation: revocation}))
}

// assertRefused checks both keyspaces.
func (s *testServer) assertRefused(reason string) {
	s.cluster.t.Helper()
	for _, version := range []keyspace.Version{2, 1} {
		request := s.newRenew()
		request.Disk.Keyspace, request.Software = version, 2
		_, err := callLeader[*wire.Grant](s, request)
		if assertFailure(s.cluster.t, err, wire.FailureRefused); !strings.Contains(err.Error(), reason) {
			s.cluster.t.Fatalf("keyspace %d refuses with %q, expected %q", version, err, reason)
		}
	}
}

func TestRoutableServerNeedsAValidCertificate(t *testing.T) {
	for _, shardThreshold := range []int{0, 1000} {
		c := newStoppedCluster(t, 1, 3)
		c.network.ShardThreshold = shardThreshold
		c.startAll()
		c.addServers(10)
		s, operatorKey := c.newServer().moveToRoutableAddress(), virtual.NewKey(operatorKeyIndex)
		future := s.newTerms("a")
		future.IssueTime += time.Hour.Milliseconds()
		for reason, certificate := range map[string]*admission.Certificate{
			"needs a certificate":      nil,
			"is not an operator":       admission.Issue(c.network.ID, virtual.NewKey(1), s.newTerms("a")),
			"for another network":      admission.Issue(identity.NetworkID{9}, operatorKey, s.newTerms("a")),
			"certificate is for":       admission.Issue(c.network.ID, operatorKey, c.servers[0].newTerms("a")),
			"the coordinators' clock ": admission.Issue(c.network.ID, operatorKey, future),
		} {
			s.certificate = certificate
			s.assertRefused(reason)
		}
		c.assertCounts(1, 10, 0)
		assertNoError(t, s.certify("a").renew())
		if s.grant.CertificateTime != s.certificate.IssueTime {
			t.Errorf("the grant has the certificate time %d, expected %d", s.grant.CertificateTime, s.certificate.IssueTime)
		}
	}
}

func TestLocalServerNeedsACertificateToMoveToARoutableAddress(t *testing.T) {
	c := newCluster(t, 3, 10)
	s := c.newServer()
	assertNoError(t, s.renew())
	s.moveToRoutableAddress()
	c.world.Run(c.network.MembershipLease * 2 / 3) // it is overdue, so it is no duplicate
	s.assertRefused("needs a certificate")
	c.waitForMemberCount(1, 10)
	s.assertRefused("needs a certificate")
	assertNoError(t, s.certify("a").renew())
}

// dialBackConfirmer is a member that reports every address as reachable.
type dialBackConfirmer = spreadConfirmer

func TestRoutableMemberCannotVouchForALocalAddress(t *testing.T) {
	c := newCluster(t, 1, 0)
	accomplice := c.newCertifiedServer("a")
	c.startServers(c.servers)
	accomplice.host.SetHandler(dialBackConfirmer{})
	s := c.newServer().moveToRoutableAddress()
	s.endpoint.Address = netip.MustParseAddrPort("192.168.0.1:4100")
	s.assertRefused("does not answer at its advertised address")
}

func TestOwnerIsLimitedAlsoInSimultaneousJoins(t *testing.T) {
	c := newCluster(t, 3, 10)
	limit, replyCount := c.network.MaxServersPerOwner, 0
	var servers []*testServer
	for range limit + 3 {
		s := c.newCertifiedServer("a")
		servers = append(servers, s)
		membership.CallCoordinator(s.client, s.newRenew(), c.network.RenewInterval, func(*wire.Grant, error) { replyCount++ })
	}
	c.waitUntil(c.network.MembershipLease, "all replies", func() bool { return replyCount == len(servers) })
	c.assertCounts(1, 10+limit, 0)
	assertNoError(t, c.newCertifiedServer("b").renew())

	s := c.newServer().moveToRoutableAddress()
	terms := s.newTerms("a")
	terms.IsUnlimited = true
	s.certificate = admission.Issue(c.network.ID, virtual.NewKey(operatorKeyIndex), terms)
	assertNoError(t, s.renew())
}

func TestAbsentServersKeepTheirOwnersShareForAHorizon(t *testing.T) {
	c := newCluster(t, 3, 10)
	c.network.MaxServersPerOwner = 2
	absent := []*testServer{c.newCertifiedServer("a"), c.newCertifiedServer("a")}
	for _, s := range absent {
		assertNoError(t, s.renew())
	}
	c.waitForMemberCount(1, 10)
	c.crash(c.getLeaderIndex())
	c.waitUntilReady()
	replacement := c.newCertifiedServer("a")
	replacement.assertRefused("max_servers_per_owner")
	absent[0].certificate = nil
	assertNoError(t, absent[0].renew())
	c.revoke("", absent[1])
	assertNoError(t, replacement.renew())

	later := c.newCertifiedServer("a")
	later.assertRefused("max_servers_per_owner")
	c.world.Run(2*c.network.GetHorizon() + c.network.WriteGrace)
	assertNoError(t, later.renew())
	absent[0].assertRefused("needs a certificate")
}

func TestNoKeyHasMoreReplicasOfOneOwnerThanTheLimit(t *testing.T) {
	c := newCluster(t, 1, 100)
	var owned []*testServer
	for range 60 {
		if s := c.newCertifiedServer("a"); s.renew() == nil {
			owned = append(owned, s)
			s.renewForever()
		}
	}
	var ownedKeys []keyspace.Set
	for _, s := range owned {
		v := c.getBase().FindView(s.endpoint.ID.Position(), c.getRoster().GetEpoch())
		ownedKeys = append(ownedKeys, v.GetKeys(v.FindMember(s.endpoint.ID)))
	}
	if limit := c.network.MaxServersPerOwner; len(owned) < 4*limit || !keyspace.SelectAtLeast(limit+1, ownedKeys).IsEmpty() {
		t.Errorf("%d servers were admitted, expected at least %d, and at most %d for each key", len(owned), 4*limit, limit)
	}
}

func TestRevocationExpelsServersUntilTheyHaveALaterCertificate(t *testing.T) {
	c := newCluster(t, 3, 10)
	local, first, second, other, unused := c.newServer(), c.newCertifiedServer("a"), c.newCertifiedServer("a"), c.newCertifiedServer("b"), c.newCertifiedServer("a")
	for _, s := range []*testServer{local, first, second, other} {
		assertNoError(t, s.renew())
	}
	c.revoke("a", local)
	c.startServers([]*testServer{other})
	c.waitForMemberCount(1, 11)
	c.assertCounts(1, 11, 3) // they may be the last holders of a record

	for index := range c.hosts {
		c.crash(index)
	}
	c.startAll()
	second.certificate = nil
	for _, s := range []*testServer{local, first, second, unused} {
		s.assertRefused("revoked")
	}
	c.world.Run(c.network.ClockTolerance)
	assertNoError(t, first.certify("a").renew())
	future := &admission.Revocation{Owner: "b", Time: c.operator.host.Now().Add(time.Hour).UnixMilli()}
	assertFailure(t, c.executeSigned(policy.Command{Kind: policy.CommandRevoke, Revocation: future}), wire.FailureRefused)
}

func TestRequiringCertificatesLosesNoMember(t *testing.T) {
	c := newStoppedCluster(t, 1, 1)
	c.network.ID, c.network.RequireCertificates = identity.NetworkID{1}, false
	c.startAll()
	for range 10 {
		c.newServer().moveToRoutableAddress()
	}
	members, absent := slices.Clone(c.servers), c.newServer().moveToRoutableAddress()
	c.startServers(members)
	assertNoError(t, absent.renew())
	c.waitForMemberCount(1, 10)

	change := &config.Change{Parameters: []config.Parameter{{Key: "require_certificates", Value: "true"}}}
	assertNoError(t, c.executeSigned(policy.Command{Kind: policy.CommandConfigure, Change: change}))
	c.waitUntil(c.network.MembershipLease, "the revision", func() bool { return c.network.RequireCertificates })
	c.newServer().moveToRoutableAddress().assertRefused("needs a certificate")
	c.upgrade(members)
	members[0].certificate = admission.Issue(c.network.ID, virtual.NewKey(1), members[0].newTerms("a"))
	for _, s := range members[1:] { // beyond the owner's limit
		s.certify("a")
	}
	c.assertNever(3*c.network.MembershipLease, "removal", func() bool { return c.getBase().GetMemberCount() < len(members) })
	absent.disk.Incarnation++
	assertNoError(t, absent.moveToRoutableAddress().renew())

	list := c.listServers(wire.GetServers{States: allStates, Limit: wire.MaxServerCount}).List
	if count := len(slices.DeleteFunc(list, func(s wire.ServerStatus) bool { return s.Owner != "a" })); count != len(members)-1 {
		t.Errorf("%d servers are listed with their owner, expected %d", count, len(members)-1)
	}
}

func TestRevocationCoversACertificateFromAFastClock(t *testing.T) {
	c := newCluster(t, 1, 10)
	s := c.newServer().moveToRoutableAddress()
	terms := s.newTerms("a")
	terms.IssueTime += c.network.ClockTolerance.Milliseconds()
	s.certificate = admission.Issue(c.network.ID, virtual.NewKey(operatorKeyIndex), terms)
	c.revoke("a")
	s.assertRefused("revoked")
}

func TestCertificateOfAServerThatFailsToJoinIsNotRecorded(t *testing.T) {
	c := newCluster(t, 1, 10)
	c.network.MaxServersPerOwner = 1
	unreachable := c.newCertifiedServer("a")
	request := unreachable.newRenew()
	request.Address = netip.AddrPortFrom(request.Address.Addr(), request.Address.Port()+1)
	if _, err := callLeader[*wire.Grant](unreachable, request); err == nil {
		t.Fatal("a server with a wrong address has joined")
	}
	c.world.Run(c.network.MembershipLease)
	assertNoError(t, c.newCertifiedServer("a").renew())
}

func TestServersThatJoinInTheFirstEpochHaveOneAddressFamily(t *testing.T) {
	c := newCluster(t, 3, 0)
	c.network.MixedAddressFamilies, c.network.HostNames = false, map[identity.PeerID]config.HostName{}
	for _, coordinator := range c.network.Coordinators {
		c.network.HostNames[coordinator.ID] = config.HostName{Name: "coordinator.test"}
	}
	for _, s := range []*testServer{c.newServer(), c.newCertifiedServer("a")} {
		membership.CallCoordinator(s.client, s.newRenew(), c.network.RenewInterval, func(*wire.Grant, error) {})
	}
	c.waitUntil(c.network.MembershipLease, "a member", func() bool { return c.getBase().GetMemberCount() > 0 })
	c.assertCounts(1, 1, 0)
}

// A rebuild without a disk leaves such servers: they were listed, and no certificate of theirs is recorded.
func TestRevokedCertificateExpelsAServerThatWasListedWithoutIt(t *testing.T) {
	c := newStoppedCluster(t, 1, 1)
	c.network.ID, c.network.RequireCertificates = identity.NetworkID{1}, false
	c.startAll()
	c.addServers(10)
	revoked, rekeyed := c.newServer().moveToRoutableAddress(), c.newServer().moveToRoutableAddress()
	assertNoError(t, revoked.renew())
	rekeyed.certificate = revoked.certify("a").certificate
	c.revoke("a")
	revoked.assertRefused("revoked")
	assertNoError(t, rekeyed.renew()) // that certificate is another key's
	c.world.Run(c.network.ClockTolerance)
	assertNoError(t, revoked.certify("a").renew())
}

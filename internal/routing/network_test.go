package routing

import (
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	oldVersion = keyspace.BaseVersion
	newVersion = oldVersion + 1
	// joinInterval is the time between the starts of two servers.
	joinInterval = 20 * time.Millisecond
	// settleTime allows the first three refreshes.
	settleTime = 3 * time.Minute
)

// addressKey fills the parameter of virtual.NewEndpoint, of which only the address is used.
var addressKey = virtual.NewKey(0)

// testNetwork is routers in virtual time. Its coordinator never answers, so
// tables are built without seeds or membership views.
type testNetwork struct {
	*virtual.Network
	t             *testing.T
	config        *config.Network
	servers       []*testPeer
	endpointCount int
}

type testPeer struct {
	*Router
	network  *testNetwork
	host     *virtual.Host
	endpoint identity.Endpoint
	// ignores, if not nil, selects the queries that get no reply.
	ignores func(*wire.Query) bool
	// edit, if not nil, changes each reply.
	edit func(*wire.QueryReply)
}

func ignoreAll(*wire.Query) bool { return true }

// newTestNetwork starts serverCount servers, of which every upgradeStride-th is upgraded.
func newTestNetwork(t *testing.T, serverCount, upgradeStride int) *testNetwork {
	return newLinkedNetwork(t, serverCount, upgradeStride, nil)
}

// newLinkedNetwork is newTestNetwork with the delays of link, unless that is nil.
func newLinkedNetwork(t *testing.T, serverCount, upgradeStride int, link func(from, to identity.Endpoint) (time.Duration, bool)) *testNetwork {
	t.Parallel()
	n := &testNetwork{Network: virtual.NewNetwork(1), t: t, config: &config.Network{Parameters: config.NewProductionParameters()}}
	n.Link = link
	n.config.Coordinators = identity.Committee{n.newEndpoint(keyspace.Prefix{})}
	for index := range serverCount {
		version := oldVersion
		if index%upgradeStride == 0 {
			version = newVersion
		}
		n.addServer(version, keyspace.Prefix{})
		n.Run(joinInterval)
	}
	n.Run(settleTime)
	return n
}

// newEndpoint draws keys until one has its node id under prefix.
func (n *testNetwork) newEndpoint(prefix keyspace.Prefix) identity.Endpoint {
	for {
		// Routing verifies no signature, so any 32 bytes serve as a peer id.
		id := identity.PeerID(keyspace.NewRandomPosition(n.Random(), keyspace.Prefix{}))
		if prefix.Contains(id.Position()) {
			n.endpointCount++
			return identity.Endpoint{ID: id, Address: virtual.NewEndpoint(addressKey, n.endpointCount).Address}
		}
	}
}

func (n *testNetwork) addPeer(self identity.Contact, endpoint identity.Endpoint, savedContacts ...identity.Endpoint) *testPeer {
	p := &testPeer{network: n, host: n.AddHost(endpoint), endpoint: endpoint}
	p.Router = NewRouter(Config{
		Host: p.host, Network: n.config, Directory: membership.NewDirectory(n.config), Client: membership.NewClient(p.host, &n.config.Coordinators), Self: self,
		SavedContacts: savedContacts,
	})
	return p
}

func (n *testNetwork) addServer(version keyspace.Version, prefix keyspace.Prefix) *testPeer {
	endpoint := n.newEndpoint(prefix)
	p := n.addPeer(identity.Contact{Endpoint: endpoint, Versions: keyspace.NewVersions(oldVersion, version)}, endpoint)
	p.host.SetHandler(p)
	if n.servers = append(n.servers, p); len(n.servers) <= 2 {
		n.config.Bootstrap = append(n.config.Bootstrap, endpoint)
	}
	return p
}

// addClient returns an upgraded client after its first refresh.
func (n *testNetwork) addClient() *testPeer {
	endpoint := n.newEndpoint(keyspace.Prefix{})
	p := n.addPeer(identity.Contact{Endpoint: identity.Endpoint{ID: endpoint.ID}, Versions: keyspace.NewVersions(oldVersion, newVersion)}, endpoint)
	n.Run(n.config.ProbeInterval)
	return p
}

// HandleRequest is the routing part of a server's handler.
func (p *testPeer) HandleRequest(caller host.Caller, request wire.Message, send func(wire.Message)) {
	query := request.(*wire.Query)
	if p.ignores != nil && p.ignores(query) {
		return
	}
	serverCount := len(p.network.servers)
	reply := &wire.QueryReply{Context: query.Context, PrefixLength: bits.Len(uint(serverCount))}
	if p.AnswerQuery(caller.Address, query, reply); query.Context.Keyspace == oldVersion {
		reply.ServerCount = serverCount
	}
	if p.edit != nil {
		p.edit(reply)
	}
	send(reply)
}

func (p *testPeer) hasLiveContact(other *testPeer) bool {
	return slices.Contains(p.GetLiveContacts(oldVersion, keyspace.Prefix{}), other.endpoint)
}

func (p *testPeer) walk(options WalkOptions) (result WalkResult) {
	p.network.t.Helper()
	isDone := false
	options.OnDone = func(ended WalkResult) { result, isDone = ended, true }
	p.StartWalk(options)
	if !p.network.RunUntil(10*time.Minute, func() bool { return isDone }) {
		p.network.t.Fatalf("the walk to %s did not end", options.Target)
	}
	return result
}

// findTrueClosest returns the closest servers of version that answer.
func (n *testNetwork) findTrueClosest(version keyspace.Version, target keyspace.Position) (closest []identity.Endpoint) {
	servers := slices.DeleteFunc(slices.Clone(n.servers), func(p *testPeer) bool { return p.ignores != nil || !p.GetSelf().Versions.Contains(version) })
	slices.SortFunc(servers, func(a, b *testPeer) int { return target.CompareDistance(&a.position, &b.position) })
	for _, p := range servers[:min(len(servers), keyspace.ReplicaCount)] {
		closest = append(closest, p.endpoint)
	}
	return closest
}

// expectExactWalks walks to count random targets under prefix.
func (n *testNetwork) expectExactWalks(client *testPeer, version keyspace.Version, prefix keyspace.Prefix, count int) {
	n.t.Helper()
	for range count {
		target := keyspace.NewRandomPosition(n.Random(), prefix)
		result, expected := client.walk(WalkOptions{Version: version, Target: target, WaitsForSlow: true}), n.findTrueClosest(version, target)
		if !slices.Equal(result.Closest, expected) {
			missing := slices.DeleteFunc(slices.Clone(expected), func(e identity.Endpoint) bool { return slices.Contains(result.Closest, e) })
			n.t.Fatalf("v%d walk to %s: got %d servers in %d requests, and %d of the true %d are missing", version, target, len(result.Closest), result.RequestCount, len(missing), len(expected))
		}
	}
}

// Package relay routes calls around broken links. A call that gets no reply is
// tried through a third peer, which forwards it sealed, and the route is remembered.
package relay

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxRouteCount holds a quarter of the servers of a network of 60,000.
const maxRouteCount = 1 << 14

// Candidate is a possible relay.
type Candidate struct {
	Endpoint identity.Endpoint
	// Cost is about the round trip to it.
	Cost time.Duration
}

// Topology is what a peer knows about the servers.
type Topology interface {
	// FindListed returns the endpoint under which a current view lists id.
	FindListed(id identity.PeerID) (identity.Endpoint, bool)
	// ListRelays returns servers that know target to be listed, and that it knows
	// to be listed. For a coordinator, those are any listed servers.
	ListRelays(target identity.Endpoint, isCoordinator bool, random *rand.Rand) []Candidate
	// GetSilenceDelay returns the wait after which a prompt reply of target is overdue.
	GetSilenceDelay(target identity.Endpoint) time.Duration
	// IsCongested reports whether most servers answer late or time out, so that silence says nothing about a link.
	IsCongested() bool
	// HasLateReplies is IsCongested, unless timeouts alone cause that.
	HasLateReplies() bool
	// HasOverloadSigns reports whether a saturated server has refused or delayed a query since the last prompt reply.
	HasOverloadSigns() bool
}

// Host is a host.Host whose calls use relays when they must. It also serves the
// requests of other peers' relaying.
type Host struct {
	host.Host
	// Topology may be nil, and then only coordinators are targets and relays.
	Topology Topology

	network *config.Network
	self    identity.PeerID
	// random is seeded by self, so that relaying changes no other draw of the peer.
	random *rand.Rand
	// routes has the targets whose direct link has failed.
	routes *simplelru.LRU[identity.Endpoint, *route]
	// failedHosts is the IP addresses of the relays that failed last, for any target.
	failedHosts []netip.Addr
	// lastCoordinator has given the latest reply of any coordinator, unless it has failed as a relay since.
	lastCoordinator identity.Endpoint
	// needsServerRelay means that the latest reply of any coordinator came only through a server.
	needsServerRelay bool
	// searches has the calls that await a Ping to their target.
	searches map[identity.Endpoint][]*call
	// Calls to coordinators have their own budget and capacity, so that nothing else can cost a lease.
	budget, controlBudget budget
	load, controlLoad     load
	// searchBudget pays for the Pings that their targets have answered directly, and so were merely slow.
	searchBudget flow.Budget
	// queryMargin delays the first relay of a query while direct replies are merely late.
	queryMargin flow.Margin
	// brokenLinkEnd is until when this peer is known to have a broken link.
	brokenLinkEnd time.Duration
}

// NewHost wraps the host of the peer self.
func NewHost(inner host.Host, network *config.Network, self identity.PeerID) *Host {
	routes, _ := simplelru.NewLRU[identity.Endpoint, *route](maxRouteCount, nil) // the size is positive
	return &Host{
		Host: inner, network: network, self: self, random: rand.New(rand.NewPCG(binary.LittleEndian.Uint64(self[:]), 0)), routes: routes, searches: map[identity.Endpoint][]*call{},
		budget: newBudget(network.RequestTimeout, 1), controlBudget: newBudget(network.RenewInterval, maxRelayCount),
		searchBudget: flow.Budget{Rate: 1 / (searchPeriodCount * network.RequestTimeout.Seconds()), Burst: needlessSearchCount, MaxDebt: 1},
	}
}

func (h *Host) isCoordinator(id identity.PeerID) bool {
	_, isFound := h.findCoordinator(id)
	return isFound
}

func (h *Host) findCoordinator(id identity.PeerID) (identity.Endpoint, bool) {
	for _, coordinator := range h.network.Coordinators {
		if coordinator.ID == id {
			return coordinator, true
		}
	}
	return identity.Endpoint{}, false
}

// findListed is Topology.FindListed with the coordinators.
func (h *Host) findListed(id identity.PeerID) (identity.Endpoint, bool) {
	if endpoint, isFound := h.findCoordinator(id); isFound || h.Topology == nil {
		return endpoint, isFound
	}
	return h.Topology.FindListed(id)
}

func (h *Host) isListed(endpoint identity.Endpoint) bool {
	listed, isFound := h.findListed(endpoint.ID)
	return isFound && listed == endpoint
}

// getSilenceDelay assumes an intercontinental round trip to a coordinator.
func (h *Host) getSilenceDelay(target identity.Endpoint) time.Duration {
	if h.Topology == nil || h.isCoordinator(target.ID) {
		return h.network.RenewInterval / 8
	}
	return h.Topology.GetSilenceDelay(target)
}

func (h *Host) getBudget(target identity.Endpoint) *budget {
	if h.isCoordinator(target.ID) {
		return &h.controlBudget
	}
	return &h.budget
}

// selectHost keeps the priority of the running callback, and gives it to leases and consensus.
func (h *Host) selectHost(request wire.Message) host.Host {
	hasPriority := h.SetPriority(false)
	h.SetPriority(hasPriority)
	if class := wire.GetClass(request); hasPriority || class == wire.ClassMembership || class == wire.ClassConsensus {
		return host.Prioritize(h.Host)
	}
	return h.Host
}

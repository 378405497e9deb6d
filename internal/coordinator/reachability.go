package coordinator

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/admission"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	relaying "github.com/wayfern/wayfern/internal/relay"
	"github.com/wayfern/wayfern/internal/wire"
)

// dialerCount is the other peers that dial a server which does not answer the coordinator.
const dialerCount = 3

// dialBack tells done whether the server answers a direct call at its address. A
// member that nobody can reach would count against every quorum of its keys. One
// lost call or one broken link must refuse no server, so after a quarter of the
// timeout other members dial too, and after half of it a second query follows. Other
// coordinators dial last, because this one may reach nobody but them.
func (c *Coordinator) dialBack(endpoint identity.Endpoint, request *wire.Renew, done func(isReachable bool)) {
	query, timeout, direct := request.NewDialBackQuery(endpoint.ID), c.network.RenewInterval*3/4, c.relays.Host
	var cancels []func()
	finish := func(_ wire.Message, err error) {
		for _, cancel := range cancels {
			cancel()
		}
		done(!errors.Is(err, host.ErrTimeout) && !wire.IsOtherProcess(err))
	}
	askDialers := func(dialers []identity.Endpoint) {
		for _, dialer := range dialers {
			cancels = append(cancels, host.Call(direct, dialer, &wire.DialBack{Target: endpoint, Query: *query}, timeout, func(_ *wire.Empty, err error) {
				if err == nil {
					finish(nil, nil)
				}
			}))
		}
	}
	cancels = append(cancels, direct.Call(endpoint, query, host.CallOptions{Timeout: timeout}, finish), direct.AfterFunc(timeout/4, func() { askDialers(c.selectDialers(endpoint)) }),
		direct.AfterFunc(timeout/2, func() {
			cancels = append(cancels, direct.Call(endpoint, query, host.CallOptions{Timeout: timeout / 2}, finish))
		}),
		direct.AfterFunc(timeout*5/8, func() { askDialers(c.selectResponsiveCoordinators()) }))
}

// selectResponsiveCoordinators returns up to dialerCount others that answer this one.
func (c *Coordinator) selectResponsiveCoordinators() (selected []identity.Endpoint) {
	for index, other := range c.network.Coordinators {
		if c.node.IsResponsive(index) && len(selected) < dialerCount {
			selected = append(selected, other)
		}
	}
	return selected
}

// selectDialers returns random members, or other coordinators while there are too few. A local
// address needs no certificate, so no member with a routable address may vouch for one.
func (c *Coordinator) selectDialers(target identity.Endpoint) []identity.Endpoint {
	members := c.roster.GetMembership(keyspace.BaseVersion).SampleMembers(c.host.Random(), keyspace.Prefix{}, dialerCount+1)
	if !admission.IsRoutable(target.Address) {
		members = slices.DeleteFunc(members, func(member identity.Endpoint) bool { return admission.IsRoutable(member.Address) })
	}
	dialers := slices.DeleteFunc(slices.Concat(members, c.network.Coordinators), func(dialer identity.Endpoint) bool {
		return dialer.ID == target.ID || dialer.ID == c.key.ID()
	})
	return dialers[:min(len(dialers), dialerCount)]
}

// topology implements relay.Topology with the roster.
type topology Coordinator

func (t *topology) FindListed(id identity.PeerID) (identity.Endpoint, bool) {
	if server := t.roster.GetMembership(keyspace.BaseVersion).FindServer(id); server.IsMember() {
		return server.GetEndpoint(), true
	}
	return identity.Endpoint{}, false
}

// ListRelays ranks members behind the other coordinators, which have sessions with each other.
func (t *topology) ListRelays(_ identity.Endpoint, _ bool, random *rand.Rand) (candidates []relaying.Candidate) {
	for _, member := range t.roster.GetMembership(keyspace.BaseVersion).SampleMembers(random, keyspace.Prefix{}, dialerCount) {
		candidates = append(candidates, relaying.Candidate{Endpoint: member, Cost: t.network.RenewInterval / 4})
	}
	return candidates
}

func (t *topology) GetSilenceDelay(identity.Endpoint) time.Duration {
	return t.network.RenewInterval / 8
}

// IsCongested implements relay.Topology.
func (*topology) IsCongested() bool { return false }

// HasLateReplies implements relay.Topology.
func (*topology) HasLateReplies() bool { return false }

// HasOverloadSigns implements relay.Topology.
func (*topology) HasOverloadSigns() bool { return false }

// GetTopology returns the relays that this coordinator knows, for use in callbacks of its host.
func (c *Coordinator) GetTopology() relaying.Topology { return (*topology)(c) }

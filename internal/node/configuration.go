package node

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/eventloop"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/relay"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/view"
)

// resolveTimeout bounds one lookup of a host name.
const resolveTimeout = 5 * time.Second

func getRateLimits(network *config.Network) eventloop.RateLimits {
	return eventloop.RateLimits{Peer: network.MaxPeerRequestRate, Subnet: network.MaxSubnetRequestRate}
}

// startResolver returns once each host name in the network file has been tried.
func (p *process) startResolver(isCoordinator bool) error {
	_, err := await(context.Background(), p, func(done func(struct{}, error)) func() {
		p.host = membership.NewResolver(p.hooks.getHost(p.loop), p.live, p.lookupHost, p.logger)
		if isCoordinator {
			p.host.OnAddress = func() { p.loop.PreferCoordinators(p.live.Coordinators) }
		}
		p.host.OnAddress()
		p.relays = relay.NewHost(p.host, p.live, p.endpoint.ID)
		p.coordinators = membership.NewClient(p.relays, &p.live.Coordinators)
		p.host.ResolveAll(func() { done(struct{}{}, nil) })
		return nil
	})
	return err
}

// useRouterForRelays runs on the loop.
func (p *process) useRouterForRelays(router *routing.Router) {
	p.relays.Topology = router
	p.resolveView = func(server identity.PeerID, done func()) {
		router.Resolve(keyspace.BaseVersion, server.Position(), func(*view.View, []identity.Endpoint) { done() })
	}
}

// lookupHost has a goroutine of its own, so that a slow resolver occupies no disk worker.
func (p *process) lookupHost(name string, done func([]netip.Addr, error)) {
	lookup := p.hooks.LookupHost
	if lookup == nil {
		lookup = func(ctx context.Context, name string) ([]netip.Addr, error) {
			return net.DefaultResolver.LookupNetIP(ctx, "ip", name)
		}
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), resolveTimeout)
		defer cancel()
		ips, err := lookup(ctx, name)
		p.loop.Post(func() { done(ips, err) })
	}()
}

// applyRevision runs on the loop after the live configuration has changed.
func (p *process) applyRevision() {
	p.loop.SetRateLimits(getRateLimits(p.live))
	p.host.OnAddress()
	p.host.ResolveAll(func() {})
}

// getCoordinators returns the present coordinators, or those of the file after Close.
func (p *process) getCoordinators() identity.Committee {
	coordinators, err := evaluate(context.Background(), p, func() (identity.Committee, error) { return slices.Clone(p.live.Coordinators), nil })
	if err != nil {
		return p.network.Coordinators
	}
	return coordinators
}

// GetConfiguration returns the network file as the latest revision overrides it.
// It first asks a coordinator for newer revisions, and does without if none answers.
// The operators are those of the coordinators that answer, as signed commands have changed them.
func (p *process) GetConfiguration(ctx context.Context) (*config.Network, error) {
	return await(ctx, p, func(done func(*config.Network, error)) func() {
		p.coordinators.RefreshConfiguration(p.configuration, func() {
			p.coordinators.FetchOperators(p.live, func(operators []identity.PeerID) {
				network := p.configuration.GetChain().GetNetwork().Clone()
				network.Operators = network.Roles.SelectOperators(operators)
				done(network, nil)
			})
		})
		return nil
	})
}

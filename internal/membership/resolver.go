package membership

import (
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/wire"
)

// LookupFunc resolves a host name without blocking, and runs done as a later callback of the host.
type LookupFunc func(name string, done func([]netip.Addr, error))

// Resolver is a host that keeps the addresses of the named coordinators and
// bootstrap servers in a live configuration. It resolves a name again when a call
// to it gets no reply, or a refusal or redirect, as from a former machine that still runs.
type Resolver struct {
	host.Host
	// OnAddress runs after an address has changed.
	OnAddress func()

	live   *config.Network
	lookup LookupFunc
	logger *slog.Logger
	states map[config.HostName]*resolution
	// answers has each named peer's latest, direct or relayed.
	answers map[identity.PeerID]answer
}

// answerLeaseCount is the leases for which an answer shows that its address is right. It exceeds a restart.
const answerLeaseCount = 6

type answer struct {
	address netip.AddrPort
	time    time.Duration
}

type resolution struct {
	isRunning bool
	// nextTime is the earliest time of the next lookup.
	nextTime time.Duration
	// err is that of the last lookup.
	err error
	// ips is the result of the last successful lookup, so that all addresses are still tried during a DNS outage.
	ips []netip.Addr
}

// NewResolver returns a resolver for the names in live, none of which it has resolved.
func NewResolver(h host.Host, live *config.Network, lookup LookupFunc, logger *slog.Logger) *Resolver {
	return &Resolver{Host: h, OnAddress: func() {}, live: live, lookup: lookup, logger: logger, states: map[config.HostName]*resolution{}, answers: map[identity.PeerID]answer{}}
}

// ResolveAll runs done once every name without an address has been tried.
func (r *Resolver) ResolveAll(done func()) {
	endpoints := slices.DeleteFunc(slices.Concat(r.live.Coordinators, r.live.Bootstrap), func(e identity.Endpoint) bool { return e.Address.IsValid() })
	host.ForEach(len(endpoints), len(endpoints), func(index int, finish func()) { r.resolve(endpoints[index], finish) }, done)
}

// Call implements host.Host.
func (r *Resolver) Call(to identity.Endpoint, request wire.Message, options host.CallOptions, done func(wire.Message, error)) (cancel func()) {
	if relayed, isRelayed := request.(*wire.Relay); isRelayed && r.live.HostNames[relayed.Target.ID].Name != "" {
		finish := done
		done = func(reply wire.Message, err error) {
			if err == nil {
				r.answers[relayed.Target.ID] = answer{relayed.Target.Address, r.Uptime()}
			}
			finish(reply, err)
		}
	}
	name, hasName := r.live.HostNames[to.ID]
	switch {
	case !hasName:
		return r.Host.Call(to, request, options, done)
	case !to.Address.IsValid():
		r.resolve(to, func() {})
		return r.AfterFunc(0, func() { done(nil, fmt.Errorf("host name %s has not been resolved", name.Name)) })
	}
	return r.Host.Call(to, request, options, func(reply wire.Message, err error) {
		_, isRefusal := err.(*wire.Failure) //nolint:errorlint // a host does not wrap a reply
		if err == nil || isRefusal {
			r.answers[to.ID] = answer{to.Address, r.Uptime()}
		}
		if _, isRedirect := reply.(*wire.Redirect); isRefusal || isRedirect {
			r.RefreshAddress(to, func() {})
		} else if err != nil {
			r.resolve(to, func() {})
		}
		done(reply, err)
	})
}

// RefreshAddress replaces the address of endpoint if its name no longer has it. Then it runs done, possibly at once.
func (r *Resolver) RefreshAddress(endpoint identity.Endpoint, done func()) {
	r.lookUpName(endpoint, false, done)
}

// resolve replaces the address of failed with the next one of its name, if it has a name.
func (r *Resolver) resolve(failed identity.Endpoint, done func()) { r.lookUpName(failed, true, done) }

func (r *Resolver) lookUpName(endpoint identity.Endpoint, hasFailed bool, done func()) {
	name, hasName := r.live.HostNames[endpoint.ID]
	if hasName && r.states[name] == nil {
		r.states[name] = &resolution{}
	}
	state := r.states[name]
	if !hasName || state.isRunning || r.Uptime() < state.nextTime {
		done()
		return
	}
	state.isRunning = true
	r.lookup(name.Name, func(ips []netip.Addr, err error) {
		defer done()
		if err != nil && state.err == nil {
			r.logger.Warn("cannot resolve a host name of the network", "name", name.Name, "error", err)
		}
		if len(ips) == 0 {
			ips = state.ips
		}
		*state = resolution{nextTime: r.Uptime() + r.live.RenewInterval, err: err, ips: slices.Clone(ips)}
		isKept := !hasFailed && slices.ContainsFunc(ips, func(ip netip.Addr) bool { return ip.Unmap() == endpoint.Address.Addr() })
		if len(ips) > 0 && !isKept && r.live.HostNames[endpoint.ID] == name {
			r.setAddress(endpoint, name, ips)
		}
	})
}

func (r *Resolver) setAddress(failed identity.Endpoint, name config.HostName, ips []netip.Addr) {
	for i := range ips {
		ips[i] = ips[i].Unmap()
	}
	slices.SortFunc(ips, netip.Addr.Compare) // IPv4 first, and the same order in every answer
	failedIndex := slices.Index(ips, failed.Address.Addr())
	if last := r.answers[failed.ID]; failedIndex < 0 || last.address != failed.Address || r.Uptime()-last.time > answerLeaseCount*r.live.MembershipLease {
		r.replaceAddress(failed, name, netip.AddrPortFrom(ips[(failedIndex+1)%len(ips)], name.Port))
		return
	}
	// The peer may be restarting, or reachable through relays, so only an address that answers is better.
	for _, ip := range slices.Delete(ips, failedIndex, failedIndex+1) {
		other := identity.Endpoint{ID: failed.ID, Address: netip.AddrPortFrom(ip, name.Port)}
		r.Host.Call(other, &wire.Ping{}, host.CallOptions{Timeout: r.live.RequestTimeout}, func(_ wire.Message, err error) {
			if _, isRefusal := errors.AsType[*wire.Failure](err); (err == nil || isRefusal) && r.live.HostNames[failed.ID] == name {
				r.replaceAddress(failed, name, other.Address)
			}
		})
	}
}

func (r *Resolver) replaceAddress(failed identity.Endpoint, name config.HostName, next netip.AddrPort) {
	for _, endpoints := range [][]identity.Endpoint{r.live.Coordinators, r.live.Bootstrap} {
		if index := slices.Index(endpoints, failed); index >= 0 && next != failed.Address {
			endpoints[index].Address = next
			r.logger.Info("resolved a host name of the network", "name", name.Name, "address", next)
			r.OnAddress()
		}
	}
}

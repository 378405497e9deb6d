// Package faulty makes a server misbehave, on a virtual or a real host.
//
// A faulty server lies about records, views, policies and the census. It keeps
// to the protocol in acknowledgements and authority, which the promises trust:
// it stores what it acknowledges, and claims no authority over a key whose
// records it withholds.
package faulty

import (
	"sync"
	"sync/atomic"

	"github.com/wayfern/wayfern/internal/census"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

// falseClientWeight is a million clients, in the unit of census.Count.
const falseClientWeight = 1e9

// Injector holds the faults of one server. Wrap the server's host, stores and
// handler with it at each start; the faults outlast a restart. Its methods are
// safe for concurrent use. Without a fault, the wrappers change nothing and
// draw no random number.
type Injector struct {
	network         *config.Network
	isDiskFull      atomic.Bool
	falseReplyCount atomic.Int64

	mutex    sync.Mutex
	behavior Behavior
	host     host.Host
	stores   [keyspace.MaxVersion + 1]store.Records
	contents []content
}

// NewInjector returns an injector without faults.
func NewInjector(network *config.Network) *Injector { return &Injector{network: network} }

// SetBehavior applies to the requests that arrive afterwards.
func (i *Injector) SetBehavior(behavior Behavior) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.behavior = behavior
}

// GetBehavior returns the present behavior.
func (i *Injector) GetBehavior() Behavior {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.behavior
}

// GetFalseReplyCount returns the number of replies withheld or falsified, and
// of false census reports, so that a test can show that a fault was exercised.
func (i *Injector) GetFalseReplyCount() int { return int(i.falseReplyCount.Load()) }

// WrapHost returns the host to give to the peer. It must precede WrapHandler.
func (i *Injector) WrapHost(inner host.Host) host.Host {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.host = inner
	return &censusHost{Host: inner, injector: i}
}

// censusHost falsifies the census report of membership renewals.
type censusHost struct {
	host.Host
	injector *Injector
}

// Call implements host.Host.
func (h *censusHost) Call(to identity.Endpoint, request wire.Message, options host.CallOptions, done func(wire.Message, error)) (cancel func()) {
	if renew, isRenew := request.(*wire.Renew); isRenew && renew.Disk.Keyspace == keyspace.BaseVersion {
		if behavior := h.injector.GetBehavior(); behavior == FalseCensus || behavior == FalseOldCensus {
			count := census.Count{Version: keyspace.BaseVersion, Clients: falseClientWeight, Lookups: falseClientWeight}
			if behavior == FalseCensus {
				count.Version++
			}
			falsified := *renew
			falsified.Report, request = census.Report{count}, &falsified
			h.injector.falseReplyCount.Add(1)
		}
	}
	return h.Host.Call(to, request, options, done)
}

package wayfern

import (
	"context"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multiaddr"

	"github.com/wayfern/wayfern/internal/lookup"
)

// Outcome is how a lookup ended.
type Outcome string

// The four outcomes.
const (
	// Found means that at least one record verified.
	Found Outcome = "found"
	// NotFound means that a quorum of servers proved that no record is stored.
	NotFound Outcome = "not_found"
	// Unavailable means that neither could be shown before the timeout. The
	// content may have providers.
	Unavailable Outcome = "unavailable"
	// VersionRefused means that the network no longer serves this version of
	// the package, which must be upgraded.
	VersionRefused Outcome = "version_refused"
)

// Provider is a peer with a verified, unexpired record.
type Provider struct {
	ID        PeerID
	Addresses []multiaddr.Multiaddr
	ExpiresAt time.Time
}

// FindOptions controls one lookup. The zero value selects the defaults.
type FindOptions struct {
	// Timeout ends the lookup as Unavailable if it has found nothing. The
	// default is 10 seconds. With a longer one, an overloaded peer queues the
	// lookup instead of refusing it.
	Timeout time.Duration
	// Limit ends the lookup at this many providers, at most 10,000. The default
	// is 100.
	Limit int
	// OnProvider, if not nil, gets each provider as soon as it is verified. It
	// runs on the goroutine that called Find, and may block. A later reply can have
	// newer addresses, which only the result has.
	OnProvider func(Provider)
}

// FindResult is the end of a lookup.
type FindResult struct {
	Outcome Outcome
	// Providers is empty unless Outcome is Found.
	Providers []Provider
	// IsPartial marks a Found that ended at the limit, or before a quorum of servers
	// had answered. It may lack stored providers, or their newest addresses.
	IsPartial bool
	// Reason explains Unavailable and VersionRefused to a user.
	Reason string
}

// Find looks up the providers of id. options may be nil. None of the four
// outcomes is an error: Find fails only for an invalid argument, a closed peer,
// the end of ctx, or with [ErrQueueFull].
//
// Concurrent calls take turns as fast as the peer and the servers allow. While calls
// keep arriving faster than that, the excess ends as Unavailable, soon without a wait.
func (p *Peer) Find(ctx context.Context, id cid.Cid, options *FindOptions) (FindResult, error) {
	var lookupOptions lookup.Options
	if options != nil {
		lookupOptions.Timeout, lookupOptions.Limit = options.Timeout, options.Limit
		if options.OnProvider != nil {
			lookupOptions.OnProvider = func(provider lookup.Provider) { options.OnProvider(newProvider(provider)) }
		}
	}
	found, err := p.node.Find(ctx, id.Hash(), lookupOptions)
	return newFindResult(found), err
}

func newFindResult(found lookup.Result) FindResult {
	result := FindResult{Outcome: Outcome(found.Outcome), IsPartial: found.IsPartial, Reason: found.Reason}
	for _, provider := range found.Providers {
		result.Providers = append(result.Providers, newProvider(provider))
	}
	return result
}

func newProvider(found lookup.Provider) Provider {
	provider := Provider{ID: PeerID(found.ID.String()), ExpiresAt: found.Expiry}
	for _, encoded := range found.Addresses {
		provider.Addresses = append(provider.Addresses, multiaddr.Cast(encoded))
	}
	return provider
}

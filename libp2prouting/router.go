// Package libp2prouting adapts a Wayfern peer to the routing interfaces of
// go-libp2p, for Bitswap, boxo's provider system and similar software. Programs
// that do not import it link no libp2p code.
//
// FindProvidersAsync has no error result. It repeats a failed lookup until its context
// ends, so a channel that closes empty before then means that there is no provider.
// Set [Config.OnLookupError] to log the failures.
package libp2prouting

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/routing"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"

	"github.com/wayfern/wayfern"
	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/contentid"
	"github.com/wayfern/wayfern/internal/node"
)

// minStreamSize is the number of keys from which a sweep by key prefix is used.
const minStreamSize = 1000

// lookupRetryDelay is the time between a failed lookup and its repetition.
const lookupRetryDelay = time.Second

// Errors to test for with [errors.Is].
var (
	// ErrUnavailable marks a lookup that proved neither a provider nor absence.
	ErrUnavailable = errors.New("wayfern: unavailable")
	// ErrVersionRefused marks a lookup that needs a newer version of Wayfern.
	ErrVersionRefused = errors.New("wayfern: version refused")
	// ErrUnconfirmed marks an announce with records that too few servers hold.
	// The peer keeps retrying them.
	ErrUnconfirmed = errors.New("wayfern: unconfirmed")
)

// Config has the optional settings of a Router.
type Config struct {
	// GetAddresses, such as the Addrs method of a libp2p host, is called before each
	// announce, and periodically on another goroutine. Its result replaces the
	// addresses in all of the peer's records, as in [wayfern.Peer.FollowProviderAddresses].
	GetAddresses func() []multiaddr.Multiaddr
	// OnLookupError gets each error that FindProvidersAsync cannot return, before
	// the channel closes. It is not called once the lookup's context has ended.
	OnLookupError func(cid.Cid, error)
	// ShouldCloseOnError makes FindProvidersAsync close its channel after one failed lookup,
	// as for absent content. It is for callers whose context never ends.
	ShouldCloseOnError bool
}

// Router implements routing.ContentRouting, routing.PeerRouting, and the
// ProvideManyRouter and ReadyAbleRouter of go-libp2p-routing-helpers. It is safe
// for concurrent use.
type Router struct {
	peer   *wayfern.Peer
	config Config
	// addressRecordVersion is 1 more than the peer's count of address withdrawals
	// before the last announce that stored the record that FindPeer finds, or 0.
	addressRecordVersion atomic.Uint64
}

var (
	_ routing.ContentRouting = (*Router)(nil)
	_ routing.PeerRouting    = (*Router)(nil)
)

// New returns a router for p, which the caller still closes. Records name the id
// of p, so a provider must start p with its libp2p host's key: see [ConvertKey].
func New(p *wayfern.Peer, config Config) *Router {
	if config.GetAddresses != nil {
		p.FollowProviderAddresses(config.GetAddresses)
	}
	return &Router{peer: p, config: config}
}

// ConvertKey returns key as a [wayfern.Config.PrivateKey] with the same peer id.
func ConvertKey(key crypto.PrivKey) (ed25519.PrivateKey, error) {
	if key == nil || key.Type() != crypto.Ed25519 {
		return nil, fmt.Errorf("wayfern: key is a %T, expected an Ed25519 key", key)
	}
	return key.Raw()
}

// Ready reports whether the peer has joined the network.
func (r *Router) Ready() bool { return r.peer.IsReady(context.Background()) }

// Provide is ProvideMany for one CID. It does nothing unless shouldAnnounce is set.
func (r *Router) Provide(ctx context.Context, id cid.Cid, shouldAnnounce bool) error {
	if !shouldAnnounce {
		return nil
	}
	return r.ProvideMany(ctx, []multihash.Multihash{id.Hash()})
}

// ProvideMany announces keys, and returns nil only if every record is stored. The
// peer renews them until [wayfern.Peer.Withdraw], without further calls.
//
// An invalid key costs no other key its announce. It ends in [wayfern.ErrInvalidCID]
// unless it is an identity multihash, which contains its content and needs no provider.
func (r *Router) ProvideMany(ctx context.Context, keys []multihash.Multihash) error {
	if r.config.GetAddresses != nil {
		if err := r.peer.SetProviderAddresses(ctx, r.config.GetAddresses()); err != nil {
			return err
		}
	}
	keys, invalidErr := selectValidKeys(keys)
	recordVersion := r.peer.GetAddressWithdrawalCount() + 1
	if r.addressRecordVersion.Load() != recordVersion {
		keys = append(keys, []byte(convertID(r.peer.ID())))
	}
	unconfirmedCount, err := r.announce(ctx, keys)
	if err == nil && unconfirmedCount > 0 {
		err = fmt.Errorf("%w: %d of %d records", ErrUnconfirmed, unconfirmedCount, len(keys))
	}
	if err == nil {
		r.addressRecordVersion.Store(recordVersion)
	}
	return errors.Join(err, invalidErr)
}

// selectValidKeys returns a new slice, and an error for the first key that it skips
// other than an identity multihash.
func selectValidKeys(keys []multihash.Multihash) (valid []multihash.Multihash, firstErr error) {
	valid = make([]multihash.Multihash, 0, len(keys)+1)
	for index, key := range keys {
		err := contentid.ValidateMultihash(key)
		if err == nil {
			valid = append(valid, key)
		} else if decoded, decodeErr := multihash.Decode(key); firstErr == nil && (decodeErr != nil || decoded.Code != multihash.IDENTITY) {
			firstErr = fmt.Errorf("wayfern: skipped the key at index %d: %w", index, err)
		}
	}
	return valid, firstErr
}

func (r *Router) announce(ctx context.Context, keys []multihash.Multihash) (unconfirmedCount int, err error) {
	if len(keys) >= minStreamSize {
		return r.announceStream(ctx, keys)
	}
	ids := make([]cid.Cid, len(keys))
	for i, key := range keys {
		ids[i] = cid.NewCidV1(cid.Raw, key)
	}
	results, err := r.peer.Provide(ctx, ids...)
	if errors.Is(err, announce.ErrQueueFull) {
		return r.announceStream(ctx, keys)
	}
	for _, result := range results {
		if !result.IsStored {
			unconfirmedCount++
		}
	}
	return unconfirmedCount, err
}

func (r *Router) announceStream(ctx context.Context, keys []multihash.Multihash) (unconfirmedCount int, err error) {
	progress, err := r.peer.ProvideStream(ctx, func(yield func(cid.Cid, error) bool) {
		for _, key := range keys {
			if !yield(cid.NewCidV1(cid.Raw, key), nil) {
				return
			}
		}
	}, nil)
	return progress.UnconfirmedCount, err
}

// FindProvidersAsync sends each provider as soon as it is verified, and at most
// count of them. A count of 0 selects the highest limit, 10,000. A provider whose
// newer addresses arrive later is sent again. The caller must drain the channel or end ctx.
//
// While the network is unavailable or refuses this version, the channel stays open until ctx ends.
func (r *Router) FindProvidersAsync(ctx context.Context, id cid.Cid, count int) <-chan peer.AddrInfo {
	return r.streamProviders(ctx, id, count, r.find)
}

// findFunc is Router.find.
type findFunc func(ctx context.Context, id cid.Cid, options *wayfern.FindOptions) (wayfern.FindResult, error)

func (r *Router) streamProviders(ctx context.Context, id cid.Cid, count int, find findFunc) <-chan peer.AddrInfo {
	if count <= 0 || count > node.MaxLimit {
		count = node.MaxLimit
	}
	providers := make(chan peer.AddrInfo)
	go func() {
		defer close(providers)
		sent := map[wayfern.PeerID][]multiaddr.Multiaddr{}
		hasExpiredRecord := false
		send := func(provider wayfern.Provider) {
			previous, isSent := sent[provider.ID]
			if isSent && slices.EqualFunc(previous, provider.Addresses, multiaddr.Multiaddr.Equal) || !isSent && len(sent) == count {
				return
			}
			addresses := slices.Clone(provider.Addresses) // the receiver may modify its slice
			if sendBeforeExpiry(ctx, providers, provider) {
				sent[provider.ID] = addresses
			} else {
				hasExpiredRecord = true
			}
		}
		for {
			found, err := find(ctx, id, &wayfern.FindOptions{Limit: count, OnProvider: send})
			hasExpiredRecord = false
			for _, provider := range found.Providers {
				send(provider)
			}
			if hasExpiredRecord && ctx.Err() == nil { // it may have been renewed
				continue
			}
			if err != nil && ctx.Err() == nil && r.config.OnLookupError != nil {
				r.config.OnLookupError(id, err)
			}
			isNetworkFailure := errors.Is(err, ErrUnavailable) || errors.Is(err, ErrVersionRefused) || errors.Is(err, wayfern.ErrQueueFull)
			if r.config.ShouldCloseOnError || len(sent) > 0 || !isNetworkFailure {
				return
			}
			select {
			case <-time.After(lookupRetryDelay):
			case <-ctx.Done():
				return
			}
		}
	}()
	return providers
}

// sendBeforeExpiry reports whether the receiver took provider before its record expired and ctx ended.
func sendBeforeExpiry(ctx context.Context, providers chan<- peer.AddrInfo, provider wayfern.Provider) bool {
	remaining := time.Until(provider.ExpiresAt)
	if remaining <= 0 {
		return false
	}
	select {
	case providers <- peer.AddrInfo{ID: convertID(provider.ID), Addrs: provider.Addresses}:
		return true
	case <-time.After(remaining):
	case <-ctx.Done():
	}
	return false
}

// FindPeer returns the addresses of a peer that has announced through a Router or
// through an IPFS node's HTTP provide calls, or else routing.ErrNotFound.
func (r *Router) FindPeer(ctx context.Context, id peer.ID) (peer.AddrInfo, error) {
	if err := id.Validate(); err != nil {
		return peer.AddrInfo{}, err
	}
	found, err := r.find(ctx, cid.NewCidV1(cid.Libp2pKey, []byte(id)), &wayfern.FindOptions{Limit: node.MaxLimit})
	if err != nil {
		return peer.AddrInfo{}, err
	}
	for _, provider := range found.Providers {
		if convertID(provider.ID) == id {
			return peer.AddrInfo{ID: id, Addrs: provider.Addresses}, nil
		}
	}
	if found.IsPartial {
		return peer.AddrInfo{}, fmt.Errorf("%w: the %d records found under this peer id are those of other peers, and the list is partial", ErrUnavailable, len(found.Providers))
	}
	return peer.AddrInfo{}, routing.ErrNotFound
}

// find returns an error for the outcomes that an empty list would misreport.
func (r *Router) find(ctx context.Context, id cid.Cid, options *wayfern.FindOptions) (wayfern.FindResult, error) {
	result, err := r.peer.Find(ctx, id, options)
	switch result.Outcome {
	case wayfern.Unavailable:
		err = fmt.Errorf("%w: %s", ErrUnavailable, result.Reason)
	case wayfern.VersionRefused:
		err = fmt.Errorf("%w: %s", ErrVersionRefused, result.Reason)
	}
	return result, err
}

func convertID(id wayfern.PeerID) peer.ID {
	decoded, _ := peer.Decode(string(id)) // package wayfern returns only valid ids
	return decoded
}

// Package completeness measures the share of v1's records that v2 lacks. The leading
// coordinator picks random ranges of v1, and upgraded servers that hold them look for
// their records in v2. No multihash leaves its holder, and no record that exists only
// in v2 is read. See journal/completeness-sample.md.
package completeness

import (
	"bytes"
	"math"
	"slices"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	oldVersion keyspace.Version = 1
	newVersion keyspace.Version = 2

	// maxSampleLoad and maxPresenceLoad bound the requests that a server works on at once.
	maxSampleLoad   = 4
	maxPresenceLoad = 64
	// maxVisitCount bounds a scan among the records of waived providers.
	maxVisitCount = 32 * wire.MaxSampleCount
)

type handler struct {
	peer                     *peer.Peer
	fallback                 host.Handler
	sampleLoad, presenceLoad int
}

// NewHandler returns a server's handler of samples and presence checks. It passes other
// requests to fallback.
func NewHandler(p *peer.Peer, fallback host.Handler) host.Handler {
	return &handler{peer: p, fallback: fallback}
}

func (h *handler) HandleRequest(caller host.Caller, request wire.Message, send func(wire.Message)) {
	switch request := request.(type) {
	case *wire.Sample:
		h.serveSample(caller, request, send)
	case *wire.Presence:
		h.servePresence(request, send)
	default:
		h.fallback.HandleRequest(caller, request, send)
	}
}

// getRange returns the IDs of the records that key names.
func getRange(key wire.ProviderKey) record.Range {
	first := record.NewID(key.Position, record.ClaimID{Provider: key.Provider})
	last := record.NewID(key.Position, record.ClaimID{Provider: key.Provider, Serial: math.MaxUint64})
	return record.Range{Lower: first[:], Upper: append(last[:], 0)}
}

// getPosition returns the position of the first ID of bounds.
func getPosition(bounds record.Range) (position keyspace.Position) {
	copy(position[:], bounds.Lower)
	return position
}

func (h *handler) servePresence(request *wire.Presence, send func(wire.Message)) {
	router := h.peer.Router
	if router.Directory.Absorb(&request.Context); request.Context.Keyspace != newVersion {
		send(wire.NewFailure(wire.FailureUnsupported, "a presence check is for keyspace %d, not %d", newVersion, request.Context.Keyspace))
		return
	}
	if send = replica.Admit(&h.presenceLoad, 1, maxPresenceLoad, send); send == nil {
		return
	}
	holder, now := h.peer.GetHolder(newVersion), router.Now().UnixMilli()
	reply := &wire.PresenceReply{IsHeld: make([]bool, len(request.Keys))}
	var err error
	router.Offload(func() {
		for i := 0; i < len(request.Keys) && err == nil; i++ {
			err = holder.Records.Scan(getRange(request.Keys[i]), now, func(*record.Record) bool {
				reply.IsHeld[i] = true
				return false
			})
		}
	}, func() {
		if err != nil {
			send(wire.NewFailure(wire.FailureInternal, "the record store of keyspace %d failed", newVersion))
			return
		}
		reply.Context = holder.NewReplyContext(&request.Context, keyspace.Prefix{})
		send(reply)
	})
}

func (h *handler) serveSample(caller host.Caller, request *wire.Sample, send func(wire.Message)) {
	router, holder := h.peer.Router, h.peer.GetHolder(oldVersion)
	if !slices.ContainsFunc(router.Network.Coordinators, func(c identity.Endpoint) bool { return c.ID == caller.ID }) {
		send(wire.NewFailure(wire.FailureForbidden, "only a coordinator may request a sample"))
		return
	}
	if request.Keyspace != newVersion {
		send(wire.NewFailure(wire.FailureUnsupported, "a sample is for keyspace %d, not %d", newVersion, request.Keyspace))
		return
	}
	held := holder.Member.GetSampledKeys(holder.Member.NewSnapshot())
	if !held.Contains(getPosition(request.Bounds)) {
		send(newSampleRefusal())
		return
	}
	if send = replica.Admit(&h.sampleLoad, 1, maxSampleLoad, send); send != nil {
		holder.FindUnreachableKeys(held, func(unreachable keyspace.Set) { h.scanSample(request, held.Subtract(unreachable), send) })
	}
}

func newSampleRefusal() *wire.Failure {
	return wire.NewFailure(wire.FailureRefused, "this server may lack records at the start of the range")
}

// scanSample answers request for those of reachableKeys that the server still holds.
func (h *handler) scanSample(request *wire.Sample, reachableKeys keyspace.Set, send func(wire.Message)) {
	router, holder := h.peer.Router, h.peer.GetHolder(oldVersion)
	bounds, next, isHeld := narrowBounds(request.Bounds, holder.Member.GetSampledKeys(holder.Member.NewSnapshot()).Intersect(reachableKeys))
	if !isHeld || holder.IsFull() {
		send(newSampleRefusal())
		return
	}
	scheme, now := h.peer.GetHolder(newVersion).Scheme, router.Now().UnixMilli()
	var sampled []wire.Miss
	var keys []wire.ProviderKey
	var err error
	router.Offload(func() {
		visitCount := 0
		err = holder.Records.Scan(bounds, now, func(r *record.Record) bool {
			if visitCount++; len(keys) == wire.MaxSampleCount || visitCount > maxVisitCount {
				id := r.ID()
				next = id[:]
				return false
			}
			if provider := r.Entry.Claim.Provider; !slices.Contains(request.WaivedProviders, provider) {
				sampled = append(sampled, wire.Miss{Key: wire.ProviderKey{Position: r.Position, Provider: provider}, Expiry: r.Lease.Expiry})
				keys = append(keys, wire.ProviderKey{Position: scheme.Locate(r.Entry.Key), Provider: provider})
			}
			return true
		})
	}, func() {
		if err != nil {
			send(wire.NewFailure(wire.FailureInternal, "the record store of keyspace %d failed", oldVersion))
			return
		}
		checkPresence(router, keys, func(isHeld []bool) { send(newSampleReply(sampled, isHeld, next)) })
	})
}

// narrowBounds returns the first part of bounds that lies in held, if there is one,
// and the lower bound of the remainder.
func narrowBounds(bounds record.Range, held keyspace.Set) (narrowed record.Range, next []byte, exists bool) {
	for length := range keyspace.BitCount + 1 {
		prefix := keyspace.NewPrefix(getPosition(bounds), length)
		if hasAny, hasAll := held.Classify(prefix); !hasAny {
			break
		} else if hasAll {
			if end := record.NewPrefixRange(prefix).Upper; len(end) > 0 && (len(bounds.Upper) == 0 || bytes.Compare(end, bounds.Upper) < 0) {
				bounds.Upper, next = end, end
			}
			return bounds, next, true
		}
	}
	return bounds, nil, false
}

func newSampleReply(sampled []wire.Miss, isHeld []bool, next []byte) *wire.SampleReply {
	reply := &wire.SampleReply{Next: next}
	for i, miss := range sampled {
		if isHeld[i] {
			reply.PresentCount++
		} else {
			reply.Misses = append(reply.Misses, miss)
		}
	}
	return reply
}

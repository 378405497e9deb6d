// Package convert is the servers' side of the proof that a keyspace is complete. On the leader's
// request, an upgraded holder converts one page of v1's records into v2, or reports the pending
// fills of v1 in one page of v2. No multihash leaves v1. See journal/proven-completeness.md.
package convert

import (
	"slices"

	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	oldVersion keyspace.Version = 1
	newVersion keyspace.Version = 2

	// maxScanLoad and maxPresenceLoad bound the requests that a server works on at once.
	maxScanLoad     = 4
	maxPresenceLoad = 64
	// writeTimeoutFactor is the request timeouts of a write. The first can pass under a cached view whose servers have all left.
	writeTimeoutFactor = 4
)

type handler struct {
	peer     *peer.Peer
	fallback host.Handler
	// throttle paces the writes of all scans.
	throttle               *writer.Throttle
	scanLoad, presenceLoad int
}

// NewHandler returns a server's handler of scans and presence checks. It passes other requests to fallback.
func NewHandler(p *peer.Peer, fallback host.Handler) host.Handler {
	return &handler{peer: p, fallback: fallback, throttle: writer.NewThrottle(p.Router, func() int { return 0 })}
}

func (h *handler) HandleRequest(caller host.Caller, request wire.Message, send func(wire.Message)) {
	switch request := request.(type) {
	case *wire.Scan:
		h.serveScan(caller, request, send)
	case *wire.Presence:
		h.servePresence(request, send)
	default:
		h.fallback.HandleRequest(caller, request, send)
	}
}

func (h *handler) serveScan(caller host.Caller, request *wire.Scan, send func(wire.Message)) {
	router, holder := h.peer.Router, h.peer.GetHolder(request.Keyspace)
	if !slices.ContainsFunc(router.Network.Coordinators, func(c identity.Endpoint) bool { return c.ID == caller.ID }) {
		send(wire.NewFailure(wire.FailureForbidden, "only a coordinator may request a scan"))
		return
	}
	if holder == nil {
		send(wire.NewFailure(wire.FailureUnsupported, "this server does not speak keyspace %d", request.Keyspace))
		return
	}
	if send = replica.Admit(&h.scanLoad, 1, maxScanLoad, send); send == nil {
		return
	}
	readPage(router, holder.Replica, request.Bounds, func(read *page, failure *wire.Failure) {
		if failure != nil {
			send(failure)
			return
		}
		records := slices.DeleteFunc(read.records, func(r record.Record) bool { return slices.Contains(request.WaivedProviders, r.Entry.Claim.Provider) })
		reply := &wire.ScanReply{Next: read.next, CheckedCount: len(records)}
		if request.Keyspace == oldVersion {
			h.convertRecords(records, request.NeedsQuorum, reply, send)
			return
		}
		for _, r := range records {
			if r.Lease.IsFillPending {
				reply.Misses = append(reply.Misses, r.Entry.Claim.Provider)
			}
		}
		send(reply)
	})
}

// convertRecords writes those of records that v2 lacks, as a provider would, and then sends reply.
func (h *handler) convertRecords(records []record.Record, needsQuorum bool, reply *wire.ScanReply, send func(wire.Message)) {
	router, holder := h.peer.Router, h.peer.GetHolder(newVersion)
	credential, network := holder.Member.GetView(), router.Network.ID
	if credential == nil || !holder.Member.IsLeased() {
		send(wire.NewFailure(wire.FailureRefused, "this server is no member of keyspace %d", newVersion))
		return
	}
	writer.RunForRecords(router, len(records), func() {
		for index, r := range records {
			records[index] = record.NewRecord(holder.Scheme, network, r.Entry.Key, r.Entry.Claim, r.Lease)
		}
	}, func() {
		findMissing(router, records, needsQuorum, func(missing []record.Record) {
			// A holder may have invalid claims that their provider has written. They are no records, and v2 would refuse their batches.
			validator := replica.NewValidator(router, holder.Scheme)
			writer.RunForRecords(router, len(missing), func() { missing = validator.RemoveInvalidClaims(missing) }, func() { h.writeMissing(missing, credential, reply, send) })
		})
	})
}

func (h *handler) writeMissing(missing []record.Record, credential *view.View, reply *wire.ScanReply, send func(wire.Message)) {
	router := h.peer.Router
	write := &writer.Write{
		Router: router, Keyspace: newVersion, Records: missing, Credential: credential, Placements: make([]writer.Placement, len(missing)),
		Timeout: writeTimeoutFactor * router.Network.RequestTimeout, Throttle: h.throttle,
		IsEnabled: func() bool { return router.Directory.GetPolicy().Required.Contains(newVersion) },
		IsExpired: func() bool { return false },
		Sign:      func(_ []int, done func()) { done() },
	}
	write.Start(func() {
		for index, placement := range write.Placements {
			if placement.IsConfirmed || placement.IsWithdrawn {
				reply.ConvertedCount++
			} else {
				reply.Misses = append(reply.Misses, missing[index].Entry.Claim.Provider)
			}
		}
		send(reply)
	})
}

func newStoreFailure(version keyspace.Version) *wire.Failure {
	return wire.NewFailure(wire.FailureInternal, "the record store of keyspace %d failed", version)
}

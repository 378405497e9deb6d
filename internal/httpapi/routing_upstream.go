package httpapi

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/upstream"
)

// recordFields is the fields of a record that the gateway sets, in lower case, since Go's decoders ignore case.
var recordFields = []string{"schema", "id", "addrs", "protocol", "protocols", "unverified"}

// maxUnverifiedDelay is how long a stream's unverified providers wait for Wayfern's lookup, so that the routers still help during an outage.
const maxUnverifiedDelay = 2 * time.Second

// unverifiedRecords is what the upstream routers add to a response.
type unverifiedRecords struct {
	// pending has passed the filter, and is encoded once isReleased is set. Clients
	// stop after their first few records, so the signed ones must come first.
	pending    []upstream.Record
	isReleased bool
	// size is the length of the encoded ones.
	size int
	// facts covers the signed records too. It is nil without upstream routers.
	facts map[recordFact]bool
}

// startUpstreamCall asks the upstream routers, if there are any, for target. finish must follow Wayfern's lookup.
func (a *api) startUpstreamCall(r *http.Request, target recordTarget, timeout time.Duration, response *recordResponse) (finish func(), err error) {
	if a.config.Upstreams == nil {
		return func() {}, nil
	}
	response.hasRecord, response.unverified.facts = make(chan struct{}), map[recordFact]bool{}
	if r.URL.Query().Get("timeout") == "" { // the routers have a timeout of their own
		timeout = maxTimeout
	}
	ctx, cancel := context.WithTimeout(r.Context(), timeout)
	call, err := a.config.Upstreams.FindRecords(ctx, r, target.kind, target.id, func(record upstream.Record) bool {
		return (target.kind != upstream.PeersKind || bytes.Equal(record.PeerID, target.id.Hash())) && response.addUnverified(record)
	})
	if err != nil {
		cancel()
		return nil, convertUpstreamError(err)
	}
	releaseTimer := time.AfterFunc(maxUnverifiedDelay, func() {
		if target.kind == upstream.ProvidersKind { // Kubo reads only the first record of a peer
			response.releaseUnverified()
		}
	})
	return func() {
		defer cancel()
		releaseTimer.Stop()
		response.releaseUnverified()
		summary := call.Wait(response.hasRecord)
		response.mutex.Lock()
		defer response.mutex.Unlock()
		if response.limitMaxAge(summary.Lifetime); summary.Err != nil {
			response.upstreamErr = summary.Err
			response.markPartial()
		}
	}, nil
}

// addUnverified reports whether record passes the filter.
func (response *recordResponse) addUnverified(record upstream.Record) bool {
	provider, isIncluded := response.filter.apply(lookup.Provider{Addresses: record.Addresses}, record.Protocols)
	if !isIncluded {
		return false
	}
	record.Addresses = response.filter.removeNonPortableAddresses(provider).Addresses
	response.mutex.Lock()
	defer response.mutex.Unlock()
	response.unverified.pending = append(response.unverified.pending, record)
	if response.noteRecord(); response.unverified.isReleased {
		response.scheduleFlush()
	}
	return true
}

func (response *recordResponse) releaseUnverified() {
	response.mutex.Lock()
	defer response.mutex.Unlock()
	if response.unverified.isReleased = true; len(response.unverified.pending) > 0 {
		response.scheduleFlush()
	}
}

// encodeUnverified omits a record that adds no address or protocol to the earlier ones of its peer.
func (response *recordResponse) encodeUnverified() {
	unverified := &response.unverified
	if !unverified.isReleased {
		return
	}
	for _, record := range unverified.pending {
		if !unverified.rememberFacts(record.PeerID, record.Addresses, record.Protocols) {
			continue
		}
		// The last record of a peer counts, so it must have the signed addresses too.
		signed := response.signedAddresses[string(record.PeerID)]
		record.Addresses = slices.Concat(signed, slices.DeleteFunc(record.Addresses, func(address []byte) bool {
			return slices.ContainsFunc(signed, func(other []byte) bool { return bytes.Equal(address, other) })
		}))
		// Its expiry and its age are unknown. With any lifetime, caches in a loop would renew it from each other.
		response.limitMaxAge(0)
		encoded := encodeUnverifiedRecord(record)
		// Half of the size is kept for the signed records that a stream has yet to get.
		if unverified.size += len(encoded); unverified.size > maxRecordsSize/2 {
			response.markPartial()
		} else {
			response.appendRecord(encoded)
		}
	}
	unverified.pending = nil
}

func encodeUnverifiedRecord(record upstream.Record) []byte {
	fields := map[string]any{}
	for name, value := range record.Fields {
		if !slices.ContainsFunc(recordFields, func(field string) bool { return strings.EqualFold(field, name) }) {
			fields[name] = value
		}
	}
	maps.Copy(fields, map[string]any{"Schema": "peer", "ID": multihash.Multihash(record.PeerID).B58String(), "Addrs": formatAddresses(lookup.Provider{Addresses: record.Addresses}), "Unverified": true})
	if len(record.Protocols) > 0 {
		fields["Protocols"] = record.Protocols
	}
	encoded, _ := json.Marshal(fields) // the raw values have been decoded before
	return encoded
}

// rememberFacts reports whether the peer, an address or a protocol is new in the response.
func (u *unverifiedRecords) rememberFacts(peerID []byte, addresses [][]byte, protocols []string) (hasNewFact bool) {
	if u.facts == nil {
		return false
	}
	remember := func(f recordFact) {
		hasNewFact = hasNewFact || !u.facts[f]
		u.facts[f] = true
	}
	remember(recordFact{peerID: string(peerID)})
	for _, address := range addresses {
		remember(recordFact{peerID: string(peerID), address: string(address)})
	}
	for _, protocol := range protocols {
		remember(recordFact{peerID: string(peerID), protocol: protocol})
	}
	return hasNewFact
}

// recordFact is a peer, and at most one of the other fields.
type recordFact struct{ peerID, address, protocol string }

func convertUpstreamError(err error) error {
	for cause, statusCode := range map[error]int{
		upstream.ErrLoop: http.StatusLoopDetected, upstream.ErrNotServed: http.StatusNotImplemented, upstream.ErrInvalidIPNS: http.StatusBadRequest,
	} {
		if errors.Is(err, cause) {
			return newError(statusCode, "%v", err)
		}
	}
	return newError(http.StatusServiceUnavailable, "unavailable: %v", err)
}

func (a *api) getIPNS(w http.ResponseWriter, r *http.Request) {
	result, err := a.config.Upstreams.GetIPNS(r.Context(), r.Header, r.PathValue("name"))
	if err != nil {
		writeError(w, convertUpstreamError(err))
		return
	}
	if result.Record == nil {
		setCacheHeaders(w, result.Lifetime)
		writeJSON(w, http.StatusNotFound, Error{Message: "no upstream router has a record for this name"})
		return
	}
	if result.IsPartial {
		w.Header().Set(partialHeader, "true")
	}
	writeCacheable(w, upstream.IPNSType, result.Record, min(result.Lifetime, time.Until(result.Expiry)/maxCacheCount))
}

func (a *api) putIPNS(w http.ResponseWriter, r *http.Request) {
	jsonHandler(func(r *http.Request) (any, error) {
		record, err := io.ReadAll(io.LimitReader(r.Body, upstream.MaxIPNSSize+1))
		if err != nil {
			return nil, newError(http.StatusBadRequest, "invalid request body: %v", err)
		}
		if err = a.config.Upstreams.PutIPNS(r.Context(), r.Header, r.PathValue("name"), record); err != nil {
			err = convertUpstreamError(err)
		}
		a.recordIPNSResult(r, err)
		return struct{}{}, err
	}).ServeHTTP(w, r)
}

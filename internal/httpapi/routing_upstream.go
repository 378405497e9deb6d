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

// startUpstreamCall asks the upstream routers, if there are any, for target. finish must follow.
func (a *api) startUpstreamCall(r *http.Request, target recordTarget, timeout time.Duration, response *recordResponse) (finish func(), err error) {
	if a.config.Upstreams == nil {
		return func() {}, nil
	}
	if r.URL.Query().Get("timeout") == "" { // the routers have a timeout of their own
		timeout = maxTimeout
	}
	ctx, cancel := context.WithTimeout(r.Context(), timeout)
	call, err := a.config.Upstreams.FindRecords(ctx, r, target.kind, target.text, func(record upstream.Record) {
		if target.kind != peersKind || bytes.Equal(record.PeerID, target.key) {
			response.addUnverified(record)
		}
	})
	if err != nil {
		cancel()
		return nil, convertUpstreamError(err)
	}
	return func() {
		defer cancel()
		summary := call.Wait(response.hasRecord)
		if response.limitMaxAge(summary.Lifetime); summary.Err != nil {
			response.upstreamErr = summary.Err
			response.markPartial()
		}
	}, nil
}

// addUnverified sends record at once if the response is a stream. A JSON response has the verified records first.
func (response *recordResponse) addUnverified(record upstream.Record) {
	provider, isIncluded := response.filter.apply(lookup.Provider{Addresses: record.Addresses}, record.Protocols)
	if !isIncluded {
		return
	}
	record.Addresses = response.filter.removeNonPortableAddresses(provider).Addresses
	response.mutex.Lock()
	defer response.mutex.Unlock()
	if response.noteRecord(); response.isStream {
		response.writeUnverified(record)
	} else {
		response.deferred = append(response.deferred, record)
	}
}

// writeUnverified omits a record that adds no address or protocol to the earlier ones of its peer.
func (response *recordResponse) writeUnverified(record upstream.Record) {
	if !response.rememberFacts(record.PeerID, record.Addresses, record.Protocols) {
		return
	}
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
	// Half of the size is kept for the verified records that a stream has yet to get.
	if response.unverifiedSize += len(encoded); response.unverifiedSize > maxRecordsSize/2 {
		response.markPartial()
		return
	}
	response.writeRecord(encoded, time.Time{})
}

// rememberFacts reports whether the peer, an address or a protocol is new in the response.
func (response *recordResponse) rememberFacts(peerID []byte, addresses [][]byte, protocols []string) (hasNewFact bool) {
	remember := func(f recordFact) {
		hasNewFact = hasNewFact || !response.facts[f]
		response.facts[f] = true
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
	record, lifetime, err := a.config.Upstreams.GetIPNS(r.Context(), r.Header, r.PathValue("name"))
	if err != nil {
		writeError(w, convertUpstreamError(err))
		return
	}
	if setCacheHeaders(w, lifetime); record == nil {
		writeJSON(w, http.StatusNotFound, Error{Message: "no upstream router has a record for this name"})
		return
	}
	w.Header().Set("Content-Type", upstream.IPNSType)
	extendWriteDeadline(w)
	_, _ = w.Write(record) // fails only if the caller has disconnected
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

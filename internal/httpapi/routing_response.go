package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/upstream"
)

// The cache lifetimes that Delegated Routing V1 suggests, and that of NDJSON.
const (
	foundMaxAge    = 5 * time.Minute
	notFoundMaxAge = upstream.ShortLifetime
	ndjsonMaxAge   = notFoundMaxAge
)

// maxCacheCount is how many caches in a row a response can pass without outliving its records.
// nginx sends no Age, so the cache after it starts the max-age again.
const maxCacheCount = 4

// streamStartDelay is how long the first record waits for the end of its lookup. Only a response
// that is whole before its headers can be cached, and a hot key's lookup ends within this time.
const streamStartDelay = 10 * time.Millisecond

// maxRecordsSize keeps a response below 1 MiB, at which boxo and Kubo end with an error.
const maxRecordsSize = 1<<20 - 1<<10

// partialHeader is "true" for a list that may lack providers or their newest
// addresses, or have a withdrawn one. A stream that has started sends it as a trailer.
const partialHeader = upstream.PartialHeader

// peerRecord is the "peer" schema of Delegated Routing V1.
type peerRecord struct {
	Schema string
	ID     string
	Addrs  []string
}

// recordTarget is the CID or the peer id of a request.
type recordTarget struct {
	kind string
	id   cid.Cid
}

// recordResponse filters records, and writes them as JSON or NDJSON. NDJSON becomes a stream if its sources are slow.
type recordResponse struct {
	writer http.ResponseWriter
	filter recordFilter
	// canStream is false for HTTP/1.0, which has no trailers, and cannot show that a response was cut.
	isNDJSON, canStream bool
	// hasRecord is closed once a record has passed the filter. It is nil without upstream routers.
	hasRecord chan struct{}

	// mutex guards the writer and the following fields.
	mutex sync.Mutex
	// pending is the signed records that have passed the filter, and are not encoded yet.
	pending []lookup.Provider
	// signedAddresses has the addresses of each provider's latest encoded record, by the multihash of its id.
	signedAddresses map[string][][]byte
	unverified      unverifiedRecords
	// records is encoded, and not sent yet.
	records []json.RawMessage
	// recordsSize is the length of all encoded records, with one separator each.
	recordsSize int
	// startTimer starts the stream, and isStarted is set once that has sent its status and first record.
	startTimer            *time.Timer
	isStarted, isFinished bool
	maxAge                time.Duration
	// isPartial is as partialHeader, and hasNoQuorum means that a repeated lookup may find more.
	isPartial, hasNoQuorum bool
	upstreamErr            error
}

func newRecordResponse(w http.ResponseWriter, r *http.Request) *recordResponse {
	response := &recordResponse{
		writer: w, filter: parseFilter(r.URL.Query()), isNDJSON: acceptsNDJSON(r), signedAddresses: map[string][][]byte{}, records: []json.RawMessage{}, maxAge: foundMaxAge,
	}
	if response.isNDJSON {
		response.canStream, response.maxAge = r.ProtoAtLeast(1, 1), ndjsonMaxAge
	}
	return response
}

// newRecordHandler responds with the records that find adds, and those of the upstream routers.
// listName is their field in a JSON response.
func (a *api) newRecordHandler(listName string, parse func(*http.Request) (recordTarget, error), find func(context.Context, []byte, lookup.Options, *recordResponse) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Vary", "Accept")
		response := newRecordResponse(w, r)
		target, targetErr := parse(r)
		timeout, err := parseTimeout(r, lookup.DefaultTimeout)
		var finishUpstreamCall func()
		if err = cmp.Or(err, targetErr); err == nil {
			finishUpstreamCall, err = a.startUpstreamCall(r, target, timeout, response)
		}
		if err == nil {
			err = find(r.Context(), target.id.Hash(), lookup.Options{Timeout: timeout}, response)
			finishUpstreamCall()
		}
		response.finish(listName, err)
	})
}

// add takes a signed record, whose addresses may be newer than those of an earlier one of its provider.
func (response *recordResponse) add(provider lookup.Provider) {
	filtered, isIncluded := response.filter.apply(provider, nil)
	if !isIncluded {
		response.remove(provider.ID)
		return
	}
	response.mutex.Lock()
	defer response.mutex.Unlock()
	response.pending = append(response.pending, response.filter.removeNonPortableAddresses(filtered))
	response.noteRecord()
	response.scheduleFlush()
}

// remove drops the earlier signed records of a provider. A stream that has sent one is partial.
func (response *recordResponse) remove(id identity.PeerID) {
	response.mutex.Lock()
	defer response.mutex.Unlock()
	response.pending = slices.DeleteFunc(response.pending, func(earlier lookup.Provider) bool { return earlier.ID == id })
	if _, isSent := response.signedAddresses[string(id.Multihash())]; isSent {
		response.markPartial()
	}
}

func (response *recordResponse) noteRecord() {
	select {
	case <-response.hasRecord:
	default:
		if response.hasRecord != nil {
			close(response.hasRecord)
		}
	}
}

// scheduleFlush sends new records at once if the stream has started, and otherwise after streamStartDelay.
func (response *recordResponse) scheduleFlush() {
	switch {
	case response.isFinished || !response.canStream:
	case response.isStarted:
		response.flushStream()
	case response.startTimer == nil:
		response.startTimer = time.AfterFunc(streamStartDelay, func() {
			response.mutex.Lock()
			defer response.mutex.Unlock()
			if response.startTimer = nil; !response.isFinished {
				response.flushStream()
			}
		})
	}
}

// flushStream starts the stream with its first record. No cache may keep it, because its later records are unknown.
func (response *recordResponse) flushStream() {
	w := response.writer
	if response.encodePending(); len(response.records) == 0 {
		return
	}
	if !response.isStarted {
		response.isStarted = true
		setCacheHeaders(w, 0)
		w.Header().Set("Content-Type", ndjsonType)
		if !response.isPartial {
			w.Header().Set("Trailer", partialHeader)
		}
	}
	extendWriteDeadline(w)
	// A failed write cancels the context of the request, and so the lookup.
	_, _ = w.Write(joinLines(response.records))
	_ = http.NewResponseController(w).Flush()
	response.records = response.records[:0]
}

func joinLines(records []json.RawMessage) (lines []byte) {
	for _, encoded := range records {
		lines = append(append(lines, encoded...), '\n')
	}
	return lines
}

// encodePending runs just before a write, so that it sees which records have expired while they waited.
func (response *recordResponse) encodePending() {
	for _, provider := range response.pending {
		key := provider.ID.Multihash()
		response.unverified.rememberFacts(key, provider.Addresses, nil)
		lifetime := time.Until(provider.Expiry)
		if response.limitMaxAge(lifetime / maxCacheCount); lifetime <= 0 {
			response.markPartial() // its provider may have renewed it since the lookup
			continue
		}
		encoded, _ := json.Marshal(peerRecord{Schema: "peer", ID: provider.ID.String(), Addrs: formatAddresses(provider)}) // strings always encode
		if response.appendRecord(encoded) {
			response.signedAddresses[string(key)] = provider.Addresses
		}
	}
	response.pending = nil
	response.encodeUnverified()
}

func (response *recordResponse) limitMaxAge(lifetime time.Duration) {
	response.maxAge = min(response.maxAge, lifetime)
}

// appendRecord returns false if the response is full.
func (response *recordResponse) appendRecord(encoded []byte) bool {
	if !response.isNDJSON && len(response.records) == jsonLimit || response.recordsSize+len(encoded) >= maxRecordsSize {
		response.markPartial()
		return false
	}
	response.records, response.recordsSize = append(response.records, encoded), response.recordsSize+len(encoded)+1
	return true
}

// markIfPartial also keeps a list that lacked its quorum out of caches.
func (response *recordResponse) markIfPartial(result lookup.Result, limit int) {
	response.mutex.Lock()
	defer response.mutex.Unlock()
	if result.IsPartial {
		response.markPartial()
		response.hasNoQuorum = len(result.Providers) < limit
	}
}

func (response *recordResponse) markPartial() {
	response.isPartial = true
	response.writer.Header().Set(partialHeader, "true")
}

// finish sends whatever a stream has not. Without a stream, the status is undecided until then. err is that of Wayfern's lookup.
func (response *recordResponse) finish(listName string, err error) {
	response.mutex.Lock()
	defer response.mutex.Unlock()
	w := response.writer
	if response.isFinished = true; response.startTimer != nil {
		response.startTimer.Stop()
	}
	if response.isStarted {
		response.flushStream()
		if extendWriteDeadline(w); err != nil {
			response.markPartial()
		}
		return
	}
	response.encodePending()
	isEmpty := len(response.records) == 0
	if err != nil && !isEmpty {
		response.markPartial()
		response.hasNoQuorum, err = true, nil
	}
	if response.hasNoQuorum {
		response.maxAge = 0
	} else if isEmpty {
		response.limitMaxAge(notFoundMaxAge)
	}
	// Clients take an empty list for absence, whatever its headers say.
	switch {
	case err != nil:
		writeError(w, err)
	case isEmpty && response.upstreamErr != nil:
		writeError(w, convertUpstreamError(response.upstreamErr))
	case isEmpty && response.isPartial && (response.filter.allowsProtocols(nil) || response.unverified.size > 0):
		writeError(w, newError(http.StatusServiceUnavailable, "unavailable: no record matches among those found, but the lookup ended at its limit or before a quorum of servers had answered"))
	case response.isNDJSON:
		writeCacheable(w, ndjsonType, joinLines(response.records), response.maxAge)
	default:
		body, _ := json.Marshal(map[string][]json.RawMessage{listName: response.records}) // the records are valid JSON
		writeCacheable(w, jsonType, append(body, '\n'), response.maxAge)
	}
}

// writeCacheable sends the length of body, without which a proxy that speaks HTTP/1.0 would cache a response that was cut.
func writeCacheable(w http.ResponseWriter, contentType string, body []byte, maxAge time.Duration) {
	setCacheHeaders(w, maxAge)
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	extendWriteDeadline(w)
	_, _ = w.Write(body) // fails only if the caller has disconnected
}

// setCacheHeaders forbids stale responses, which could outlive a record or hide
// an UNAVAILABLE or a refusal.
func setCacheHeaders(w http.ResponseWriter, maxAge time.Duration) {
	w.Header().Set("Cache-Control", fmt.Sprintf("public, max-age=%d, must-revalidate", max(maxAge, 0)/time.Second))
	w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
}

// acceptsNDJSON reports whether Accept names NDJSON, with no lower weight than it gives JSON.
func acceptsNDJSON(r *http.Request) bool {
	weights := map[string]float64{}
	for _, header := range r.Header.Values("Accept") {
		for element := range strings.SplitSeq(header, ",") {
			mediaType, parameters, _ := mime.ParseMediaType(element)
			weight, err := strconv.ParseFloat(parameters["q"], 64)
			if err != nil {
				weight = 1
			}
			weights[mediaType] = weight
		}
	}
	for _, jsonRange := range []string{jsonType, "application/*", "*/*"} { // the most specific one counts
		if weight, exists := weights[jsonRange]; exists {
			return weights[ndjsonType] > 0 && weights[ndjsonType] >= weight
		}
	}
	return weights[ndjsonType] > 0
}

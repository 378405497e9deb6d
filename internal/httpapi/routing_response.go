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

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/upstream"
)

// The cache lifetimes that Delegated Routing V1 suggests. A stream has the
// short one, because its headers precede its later records and any failure.
const (
	foundMaxAge    = 5 * time.Minute
	notFoundMaxAge = upstream.ShortLifetime
	streamMaxAge   = notFoundMaxAge
)

// maxRecordsSize keeps a response below 1 MiB, at which boxo and Kubo end with an error.
const maxRecordsSize = 1<<20 - 1<<10

// partialHeader is "true" for a list that may lack providers or their newest
// addresses. A stream that has started sends it as a trailer.
const partialHeader = upstream.PartialHeader

// peerRecord is the "peer" schema of Delegated Routing V1.
type peerRecord struct {
	Schema string
	ID     string
	Addrs  []string
}

// The kinds of lists, as paths name them.
const (
	providersKind = "providers"
	peersKind     = "peers"
)

// recordTarget is the CID or the peer id of a request.
type recordTarget struct {
	kind, text string
	key        []byte
}

// recordResponse filters records, and writes them as JSON or as an NDJSON stream.
type recordResponse struct {
	writer http.ResponseWriter
	filter recordFilter
	// hasRecord is closed once a record has passed the filter. It is nil without upstream routers.
	hasRecord chan struct{}

	// mutex guards the writer and the following fields, until the upstream routers have ended.
	mutex sync.Mutex
	// isStarted is set once a stream has sent its status and first record.
	isStream, isStarted bool
	// streamedIDs has the providers of a stream's lines.
	streamedIDs []identity.PeerID
	// recordsSize is the length of the encoded records, with one separator each.
	recordsSize, unverifiedSize int
	// records is those of a JSON response, and deferred the unverified ones that follow them.
	records  []json.RawMessage
	deferred []upstream.Record
	// facts is nil without upstream routers.
	facts  map[recordFact]bool
	maxAge time.Duration
	// streamLifetime is the max-age that a stream has sent, and firstExpiry the earliest of its verified records.
	streamLifetime time.Duration
	firstExpiry    time.Time
	// isPartial is as partialHeader, and hasNoQuorum means that a repeated lookup may find more.
	isPartial, hasNoQuorum bool
	upstreamErr            error
}

// newRecordHandler responds with the records that find adds, and those of the upstream routers.
// listName is their field in a JSON response.
func (a *api) newRecordHandler(listName string, parse func(*http.Request) (recordTarget, error), find func(context.Context, []byte, lookup.Options, *recordResponse) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Vary", "Accept")
		response := &recordResponse{
			writer: w, filter: parseFilter(r.URL.Query()), isStream: acceptsNDJSON(r), records: []json.RawMessage{}, maxAge: foundMaxAge,
		}
		if a.config.Upstreams != nil {
			response.hasRecord, response.facts = make(chan struct{}), map[recordFact]bool{}
		}
		target, targetErr := parse(r)
		timeout, err := parseTimeout(r, lookup.DefaultTimeout)
		var finishUpstreamCall func()
		if err = cmp.Or(err, targetErr); err == nil {
			finishUpstreamCall, err = a.startUpstreamCall(r, target, timeout, response)
		}
		if err == nil {
			err = find(r.Context(), target.key, lookup.Options{Timeout: timeout}, response)
			finishUpstreamCall()
		}
		response.finish(listName, err)
	})
}

// add sends provider at once if the response is a stream.
func (response *recordResponse) add(provider lookup.Provider) {
	response.mutex.Lock()
	defer response.mutex.Unlock()
	id := provider.ID
	provider, isIncluded := response.filter.apply(provider, nil)
	if !isIncluded {
		if slices.Contains(response.streamedIDs, id) { // its line has former addresses
			response.markPartial()
		}
		return
	}
	provider = response.filter.removeNonPortableAddresses(provider)
	if response.noteRecord(); response.facts != nil {
		response.rememberFacts(id.Multihash(), provider.Addresses, nil)
	}
	encoded, _ := json.Marshal(peerRecord{Schema: "peer", ID: id.String(), Addrs: formatAddresses(provider)}) // strings always encode
	if response.writeRecord(encoded, provider.Expiry) && response.isStream {
		response.streamedIDs = append(response.streamedIDs, id)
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

func (response *recordResponse) limitMaxAge(lifetime time.Duration) {
	response.maxAge = min(response.maxAge, lifetime)
}

// writeRecord returns false if the response is full. expiry is zero for an unverified record.
func (response *recordResponse) writeRecord(encoded []byte, expiry time.Time) (isWritten bool) {
	if len(response.records) == jsonLimit || response.recordsSize+len(encoded) >= maxRecordsSize {
		response.markPartial()
		return false
	}
	w, lifetime := response.writer, foundMaxAge
	if !expiry.IsZero() {
		lifetime = time.Until(expiry)
	}
	if response.recordsSize += len(encoded) + 1; !response.isStream {
		response.records = append(response.records, encoded)
		response.limitMaxAge(lifetime)
		return true
	}
	if !response.isStarted {
		response.isStarted = true
		// Where records are short-lived, the later ones probably are too.
		response.streamLifetime = min(streamMaxAge, lifetime/16).Truncate(time.Second)
		setCacheHeaders(w, response.streamLifetime)
		w.Header().Set("Content-Type", ndjsonType)
		if w.Header().Get(partialHeader) == "" {
			w.Header().Set("Trailer", partialHeader)
		}
	}
	if !expiry.IsZero() && (response.firstExpiry.IsZero() || expiry.Before(response.firstExpiry)) {
		response.firstExpiry = expiry
	}
	extendWriteDeadline(w)
	// A failed write cancels the context of the request, and so the lookup.
	_, _ = w.Write(append(encoded, '\n'))
	_ = http.NewResponseController(w).Flush()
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

// finish sends whatever add has not. Until then the status is undecided. err is that of Wayfern's lookup.
func (response *recordResponse) finish(listName string, err error) {
	w := response.writer
	for _, record := range response.deferred {
		response.writeUnverified(record)
	}
	if response.isStarted {
		response.finishStream(err)
		return
	}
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
	case isEmpty && response.isPartial && (response.filter.allowsProtocols(nil) || response.unverifiedSize > 0):
		writeError(w, newError(http.StatusServiceUnavailable, "unavailable: no record matches among those found, but the lookup ended at its limit or before a quorum of servers had answered"))
	case response.isStream:
		extendWriteDeadline(w)
		setCacheHeaders(w, response.maxAge)
		w.Header().Set("Content-Type", ndjsonType)
	default:
		setCacheHeaders(w, response.maxAge)
		writeJSON(w, http.StatusOK, map[string][]json.RawMessage{listName: response.records})
	}
}

// finishStream leaves a stream incomplete if a cache could otherwise serve a record after its expiry.
// The caller has all its records by then, and no cache keeps an incomplete response.
func (response *recordResponse) finishStream(err error) {
	if extendWriteDeadline(response.writer); err != nil {
		response.markPartial()
	}
	if response.streamLifetime > 0 && !response.firstExpiry.IsZero() && time.Until(response.firstExpiry) < response.streamLifetime {
		panic(http.ErrAbortHandler)
	}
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

package httpapi

import (
	"encoding/json"
	"fmt"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
)

// The cache lifetimes that Delegated Routing V1 suggests.
const (
	foundMaxAge    = 5 * time.Minute
	notFoundMaxAge = 15 * time.Second
)

// maxRecordsSize keeps a response below 1 MiB, at which boxo and Kubo end with an error.
const maxRecordsSize = 1<<20 - 1<<10

// partialHeader is "true" for a list that may lack providers or their newest
// addresses. A stream that has started sends it as a trailer.
const partialHeader = "Wayfern-Partial"

// peerRecord is the "peer" schema of Delegated Routing V1.
type peerRecord struct {
	Schema string
	ID     string
	Addrs  []string
}

// recordResponse filters records, and writes them as JSON or as an NDJSON stream.
type recordResponse struct {
	writer http.ResponseWriter
	filter recordFilter
	// isStarted is set once a stream has sent its status and first record.
	isStream, isStarted bool
	// streamedIDs has the providers of a stream's lines.
	streamedIDs []identity.PeerID
	// recordsSize is the length of the encoded records, with one separator each.
	recordsSize int
	// records and maxAge are those of a JSON response.
	records []peerRecord
	maxAge  time.Duration
	// isPartial is as partialHeader, and hasNoQuorum means that a repeated lookup may find more.
	isPartial, hasNoQuorum bool
}

// newRecordHandler responds with the records that find adds. listName is their
// field in a JSON response.
func newRecordHandler(listName string, find func(*http.Request, lookup.Options, *recordResponse) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Vary", "Accept")
		response := recordResponse{writer: w, filter: parseFilter(r.URL.Query()), isStream: acceptsNDJSON(r), records: []peerRecord{}, maxAge: foundMaxAge}
		timeout, err := parseTimeout(r, lookup.DefaultTimeout)
		if err == nil {
			err = find(r, lookup.Options{Timeout: timeout}, &response)
		}
		response.finish(listName, err)
	})
}

// add sends provider at once if the response is a stream.
func (response *recordResponse) add(provider lookup.Provider) {
	id := provider.ID
	provider, isIncluded := response.filter.apply(provider)
	if !isIncluded {
		if slices.Contains(response.streamedIDs, id) { // its line has former addresses
			response.markPartial()
		}
		return
	}
	w, record := response.writer, peerRecord{Schema: "peer", ID: provider.ID.String(), Addrs: formatAddresses(response.filter.removeNonPortableAddresses(provider))}
	encoded, _ := json.Marshal(record) // strings always encode
	if len(response.records) == jsonLimit || response.recordsSize+len(encoded) >= maxRecordsSize {
		response.markPartial()
		return
	}
	if response.recordsSize += len(encoded) + 1; !response.isStream {
		response.records = append(response.records, record)
		response.maxAge = min(response.maxAge, time.Until(provider.Expiry))
		return
	}
	response.streamedIDs = append(response.streamedIDs, id)
	if !response.isStarted {
		response.isStarted = true
		// The expiries of later providers are unknown, so no lifetime is safe.
		setCacheHeaders(w, 0)
		w.Header().Set("Content-Type", ndjsonType)
		if w.Header().Get(partialHeader) == "" {
			w.Header().Set("Trailer", partialHeader)
		}
		// Otherwise nginx buffers the stream until it ends.
		w.Header().Set("X-Accel-Buffering", "no")
	}
	extendWriteDeadline(w)
	// A failed write cancels the context of the request, and so the lookup.
	_, _ = w.Write(append(encoded, '\n'))
	_ = http.NewResponseController(w).Flush()
}

// markIfPartial also keeps a list that lacked its quorum out of caches.
func (response *recordResponse) markIfPartial(result lookup.Result, limit int) {
	if result.IsPartial {
		response.markPartial()
		response.hasNoQuorum = len(result.Providers) < limit
	}
}

func (response *recordResponse) markPartial() {
	response.isPartial = true
	response.writer.Header().Set(partialHeader, "true")
}

// finish sends whatever add has not. Until then the status is undecided.
func (response *recordResponse) finish(listName string, err error) {
	w := response.writer
	if response.hasNoQuorum {
		response.maxAge = 0
	} else if len(response.records) == 0 {
		response.maxAge = notFoundMaxAge
	}
	// Clients take an empty list for absence, whatever its headers say.
	if err == nil && response.isPartial && !response.isStarted && len(response.records) == 0 && !response.filter.rejectsAll {
		err = newError(http.StatusServiceUnavailable, "unavailable: no record matches among those found, but the lookup ended at its limit or before a quorum of servers had answered")
	}
	switch {
	case response.isStarted:
		if extendWriteDeadline(w); err != nil {
			response.markPartial()
		}
	case err != nil:
		writeError(w, err)
	case response.isStream:
		extendWriteDeadline(w)
		setCacheHeaders(w, response.maxAge)
		w.Header().Set("Content-Type", ndjsonType)
	default:
		setCacheHeaders(w, response.maxAge)
		writeJSON(w, http.StatusOK, map[string][]peerRecord{listName: response.records})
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

package httpapi

import (
	"encoding/json"
	"fmt"
	"mime"
	"net/http"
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

const routingPath = "/routing/v1/"

// streamLimit is the highest number of providers in an NDJSON response.
const streamLimit = 1000

// peerRecord is the "peer" schema of Delegated Routing V1.
type peerRecord struct {
	Schema string
	ID     identity.PeerID
	Addrs  []string
}

func newPeerRecord(provider lookup.Provider) peerRecord {
	return peerRecord{Schema: "peer", ID: provider.ID, Addrs: formatAddresses(provider)}
}

// newRoutingHandler serves https://specs.ipfs.tech/routing/http-routing-v1/.
func (a *api) newRoutingHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /routing/v1/providers/{cid}", a.requirePeer(http.HandlerFunc(a.getProviders)))
	for _, path := range []string{"providers", "providers/{cid}", "peers/{id}", "ipns/{name}", "dht/closest/peers/{key}"} {
		mux.Handle("/routing/v1/"+path, newErrorHandler(http.StatusNotImplemented, "only GET /routing/v1/providers/{cid} is served"))
	}
	mux.Handle("/", newErrorHandler(http.StatusBadRequest, "unknown path, expected /routing/v1/providers/{cid}"))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Allow-Methods", "GET, OPTIONS")
		if r.Method == http.MethodOptions {
			w.Header().Set("Access-Control-Allow-Headers", "*")
			w.WriteHeader(http.StatusNoContent)
			return
		}
		mux.ServeHTTP(w, r)
	})
}

func (a *api) getProviders(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Vary", "Accept")
	isStream, isStarted := acceptsNDJSON(r), false
	var options lookup.Options
	if isStream {
		options.Limit = streamLimit
		options.OnProvider = func(provider lookup.Provider) {
			if !isStarted {
				isStarted = true
				// The expiries of later providers are unknown, so no lifetime is safe.
				setCacheHeaders(w, 0)
				w.Header().Set("Content-Type", ndjsonType)
			}
			// A failed write cancels the context of the request, and so the lookup.
			_ = json.NewEncoder(w).Encode(newPeerRecord(provider))
			_ = http.NewResponseController(w).Flush()
		}
	}
	result, err := a.lookUp(r, options)
	switch {
	case isStarted:
	case err != nil:
		writeError(w, err)
	case result.Outcome == lookup.VersionRefused:
		writeError(w, newError(http.StatusUpgradeRequired, "version refused, so upgrade this peer: %s", result.Reason))
	case result.Outcome != lookup.Found && result.Outcome != lookup.NotFound:
		writeError(w, newError(http.StatusServiceUnavailable, "unavailable: %s", result.Reason))
	case isStream:
		setCacheHeaders(w, notFoundMaxAge)
		w.Header().Set("Content-Type", ndjsonType)
	default:
		writeProviders(w, result.Providers)
	}
}

func writeProviders(w http.ResponseWriter, providers []lookup.Provider) {
	maxAge := foundMaxAge
	if len(providers) == 0 {
		maxAge = notFoundMaxAge
	}
	records := make([]peerRecord, len(providers))
	for i, provider := range providers {
		records[i] = newPeerRecord(provider)
		maxAge = min(maxAge, time.Until(provider.Expiry))
	}
	setCacheHeaders(w, maxAge)
	writeJSON(w, http.StatusOK, struct{ Providers []peerRecord }{records})
}

// setCacheHeaders forbids stale responses, which could outlive a record or hide
// an UNAVAILABLE or a refusal.
func setCacheHeaders(w http.ResponseWriter, maxAge time.Duration) {
	w.Header().Set("Cache-Control", fmt.Sprintf("public, max-age=%d, must-revalidate", max(maxAge, 0)/time.Second))
	w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
}

func acceptsNDJSON(r *http.Request) bool {
	for _, header := range r.Header.Values("Accept") {
		for element := range strings.SplitSeq(header, ",") {
			if mediaType, parameters, _ := mime.ParseMediaType(element); mediaType == ndjsonType {
				quality, err := strconv.ParseFloat(parameters["q"], 64)
				return err != nil || quality > 0
			}
		}
	}
	return false
}

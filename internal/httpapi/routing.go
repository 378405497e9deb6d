package httpapi

import (
	"bytes"
	"context"
	"net/http"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"

	"github.com/wayfern/wayfern/internal/contentid"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/upstream"
)

const (
	routingPath = "/routing/v1/"
	// jsonLimit is the highest number of records in a JSON response.
	jsonLimit = 100
	// searchLimit is the highest number of providers that one request examines.
	searchLimit = 1000
)

// newRoutingHandler serves https://specs.ipfs.tech/routing/http-routing-v1/.
func (a *api) newRoutingHandler() http.Handler {
	provide := a.requirePeer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		jsonHandler(func(r *http.Request) (any, error) {
			result, err := a.acceptProvideCall(w, r)
			a.recordProvideCall(r, err)
			return result, err
		}).ServeHTTP(w, r)
	}))
	const served = "GET /routing/v1/providers/{cid}, GET /routing/v1/peers/{peer-id} or PUT /routing/v1/providers"
	notServed := newErrorHandler(http.StatusNotImplemented, "this request is not served, expected "+served)
	getIPNS, putIPNS, methods := notServed, a.recordIPNSCall(notServed), "GET, OPTIONS"
	if a.config.Upstreams != nil {
		getIPNS, putIPNS, methods = http.HandlerFunc(a.getIPNS), http.HandlerFunc(a.putIPNS), "GET, PUT, OPTIONS"
	}
	mux := a.newMux([]route{
		{"GET " + routingPath + "providers/{cid}", accessLookup, a.requirePeer(a.newRecordHandler("Providers", parseContentTarget, a.findProviders))},
		{"GET " + routingPath + "peers/{id}", accessLookup, a.requirePeer(a.newRecordHandler("Peers", parsePeerTarget, a.findPeer))},
		{"GET " + routingPath + "ipns/{name}", accessLookup, getIPNS},
		{"PUT " + routingPath + "ipns/{name}", accessLookup, putIPNS},
		{"PUT " + routingPath + "providers", accessSigned, provide},
		{"PUT " + routingPath + "providers/{$}", accessSigned, provide},
	})
	for _, path := range []string{"providers", "providers/{cid}", "peers/{id}", "ipns/{name}", "dht/closest/peers/{key}"} {
		mux.Handle(routingPath+path, notServed)
	}
	mux.Handle("/", newErrorHandler(http.StatusBadRequest, "unknown path, expected "+served))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Access-Control-Allow-Origin", "*")
		header.Set("Access-Control-Allow-Methods", methods)
		header.Set("Access-Control-Expose-Headers", "Retry-After, "+partialHeader)
		if r.Method == http.MethodOptions {
			header.Set("Access-Control-Allow-Headers", "*")
			header.Set("Access-Control-Max-Age", "86400")
			w.WriteHeader(http.StatusNoContent)
			return
		}
		mux.ServeHTTP(w, r)
	})
}

func parseContentTarget(r *http.Request) (recordTarget, error) {
	id, err := contentid.Parse(r.PathValue("cid"))
	return recordTarget{kind: upstream.ProvidersKind, id: id}, err
}

func parsePeerTarget(r *http.Request) (recordTarget, error) {
	key, err := parsePeerKey(r.PathValue("id"))
	return recordTarget{kind: upstream.PeersKind, id: cid.NewCidV1(cid.Libp2pKey, key)}, err
}

// findProviders passes the providers of a multihash to response.
func (a *api) findProviders(ctx context.Context, key []byte, options lookup.Options, response *recordResponse) error {
	options.Limit = jsonLimit
	if response.isNDJSON || response.filter.hasAddressFilter {
		options.Limit = searchLimit
	}
	// A stream repeats a provider at its end if a later reply had newer addresses.
	streamed := map[identity.PeerID][][]byte{}
	if response.canStream {
		options.OnProvider = func(provider lookup.Provider) {
			streamed[provider.ID] = provider.Addresses
			response.add(provider)
		}
	}
	result, err := a.peer.Find(ctx, key, options)
	if err != nil {
		return err
	}
	for _, provider := range result.Providers {
		if addresses, isStreamed := streamed[provider.ID]; !isStreamed || !slices.EqualFunc(addresses, provider.Addresses, bytes.Equal) {
			response.add(provider)
		}
	}
	for _, provider := range result.Providers {
		delete(streamed, provider.ID)
	}
	for id := range streamed { // a later reply had its withdrawal
		response.remove(id)
	}
	response.markIfPartial(result, options.Limit)
	return checkOutcome(result)
}

// findPeer passes the address record of a peer to response. That
// is the peer's own provider record for its peer id, which nobody else can sign.
func (a *api) findPeer(ctx context.Context, key []byte, options lookup.Options, response *recordResponse) error {
	// The lookup runs to its end, because a later reply can have newer addresses.
	options.Limit = searchLimit
	result, err := a.peer.Find(ctx, key, options)
	if err != nil {
		return err
	}
	response.markIfPartial(result, options.Limit)
	for _, provider := range result.Providers {
		if bytes.Equal(provider.ID.Multihash(), key) {
			response.add(provider)
			return nil
		}
	}
	if len(result.Providers) >= searchLimit {
		return newError(http.StatusServiceUnavailable, "unavailable: the first %d records under this peer id are those of other peers", searchLimit)
	}
	return checkOutcome(result)
}

// parsePeerKey returns the multihash of a libp2p peer id of any key type.
func parsePeerKey(text string) (key multihash.Multihash, err error) {
	if key, err = contentid.ParsePeerID(text); err != nil {
		return nil, newError(http.StatusUnprocessableEntity, "%v", err)
	}
	return key, nil
}

// checkOutcome returns an error for the outcomes that an empty list would misreport.
func checkOutcome(result lookup.Result) error {
	switch result.Outcome {
	case lookup.Found, lookup.NotFound:
		return nil
	case lookup.VersionRefused:
		return newError(http.StatusUpgradeRequired, "version refused, so upgrade this peer: %s", result.Reason)
	}
	return newError(http.StatusServiceUnavailable, "unavailable: %s", result.Reason)
}

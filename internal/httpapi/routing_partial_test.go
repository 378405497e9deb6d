package httpapi

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wayfern/wayfern/internal/lookup"
)

func getWithAccept(handler http.Handler, path, accept string) *http.Response {
	request := newLocalRequest(http.MethodGet, path, "")
	request.Header.Set("Accept", accept)
	return serve(handler, request).Result()
}

func TestPartialListWithoutAMatchIsUnavailable(t *testing.T) {
	found := newFinder(lookup.Found, newProvider(time.Hour, "/ip4/127.0.0.1/udp/1"))
	for isPartial, expected := range map[bool]int{false: http.StatusOK, true: http.StatusServiceUnavailable} {
		handler := (&mockPeer{find: func(ctx context.Context, options lookup.Options) lookup.Result {
			result := found.find(ctx, options)
			result.IsPartial = isPartial
			return result
		}}).newHandler()
		for _, path := range []string{providersPath + "?filter-addrs=tcp", routingPath + "peers/" + testEndpoint.ID.String()} {
			for _, accept := range []string{jsonType, ndjsonType} {
				response := getWithAccept(handler, path, accept)
				if _ = response.Body.Close(); response.StatusCode != expected {
					t.Errorf("%s as %s with partial=%t got %d, expected %d", path, accept, isPartial, response.StatusCode, expected)
				}
			}
		}
	}
}

func TestListThatIsCutShortIsMarkedPartial(t *testing.T) {
	var providers []lookup.Provider
	for range jsonLimit + 1 {
		providers = append(providers, newProvider(time.Hour, "/ip4/127.0.0.1/tcp/1"))
	}
	peer := newFinder(lookup.Found, providers...)
	filtered := getWithAccept(peer.newHandler(), providersPath+"?filter-addrs=tcp", jsonType)
	if _ = filtered.Body.Close(); filtered.Header.Get(partialHeader) != "true" {
		t.Errorf("a filtered list of %d providers has the headers %v, expected %s", len(providers), filtered.Header, partialHeader)
	}
	synctest.Test(t, func(t *testing.T) {
		peer := newSlowFinder(time.Second, providers[:1])
		peer.err = context.Canceled
		stream := getWithAccept(peer.newHandler(), providersPath, ndjsonType)
		if _ = stream.Body.Close(); stream.StatusCode != http.StatusOK || stream.Trailer.Get(partialHeader) != "true" {
			t.Errorf("a stream whose lookup failed has status %d and the trailers %v, expected 200 and %s", stream.StatusCode, stream.Trailer, partialHeader)
		}
	})
}

func TestAcceptWeightsSelectTheFormat(t *testing.T) {
	handler := newFinder(lookup.Found, newProvider(time.Hour)).newHandler()
	for accept, expected := range map[string]string{
		"application/json,application/x-ndjson;q=0.1":           jsonType,
		"application/x-ndjson;q=0.5, */*":                       jsonType,
		"application/x-ndjson;q=0":                              jsonType,
		"*/*":                                                   jsonType,
		"application/json, application/x-ndjson":                ndjsonType,
		"application/x-ndjson;q=0.1":                            ndjsonType,
		"*/*,application/json;q=0.2,application/x-ndjson;q=0.5": ndjsonType,
	} {
		response := getWithAccept(handler, providersPath, accept)
		if _ = response.Body.Close(); response.Header.Get("Content-Type") != expected {
			t.Errorf("Accept %q got %s, expected %s", accept, response.Header.Get("Content-Type"), expected)
		}
	}
}

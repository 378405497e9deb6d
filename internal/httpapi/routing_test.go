package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/lookup"
)

func TestRoutingMapsEveryOutcome(t *testing.T) {
	provider := newProvider(time.Hour, "/ip4/127.0.0.1/tcp/4001")
	record := fmt.Sprintf(`{"Schema":"peer","ID":"%s","Addrs":["/ip4/127.0.0.1/tcp/4001"]}`, provider.ID)
	const streamAccept = "application/x-ndjson, application/json"
	refusal := `{"error":"version refused, so upgrade this peer: "}` + "\n"
	for _, test := range []struct {
		peer                     *mockPeer
		accept                   string
		status                   int
		contentType, cache, body string
	}{
		{newFinder(lookup.Found, provider), "", 200, jsonType, "max-age=300,", `{"Providers":[` + record + "]}\n"},
		{newFinder(lookup.Found, provider), ndjsonType + ";q=0, */*", 200, jsonType, "max-age=300,", `{"Providers":[` + record + "]}\n"},
		{newFinder(lookup.Found, provider, provider), streamAccept, 200, ndjsonType, "max-age=0,", record + "\n" + record + "\n"},
		{newFinder(lookup.NotFound), "*/*", 200, jsonType, "max-age=15,", `{"Providers":[]}` + "\n"},
		{newFinder(lookup.NotFound), streamAccept, 200, ndjsonType, "max-age=15,", ""},
		{newFinder(lookup.Unavailable), "", 503, jsonType, "no-store", `{"error":"unavailable: "}` + "\n"},
		{newFinder(lookup.Unavailable), streamAccept, 503, jsonType, "no-store", `{"error":"unavailable: "}` + "\n"},
		{newFinder(lookup.VersionRefused), "", 426, jsonType, "no-store", refusal},
		{newFinder(lookup.VersionRefused), streamAccept, 426, jsonType, "no-store", refusal},
	} {
		request := newLocalRequest(http.MethodGet, providersPath, "")
		request.Header.Set("Accept", test.accept)
		response := serve(test.peer.newHandler(), request)
		header := response.Header()
		if response.Code != test.status || response.Body.String() != test.body || header.Get("Content-Type") != test.contentType ||
			!strings.Contains(header.Get("Cache-Control"), test.cache) || header.Get("Vary") != "Accept" || header.Get("Access-Control-Allow-Origin") != "*" {
			t.Errorf("got %d %v %q, expected %+v", response.Code, header, response.Body, test)
		}
	}
}

func TestRoutingIsNotCachedBeyondTheFirstExpiry(t *testing.T) {
	for lifetime, limit := range map[time.Duration]int{time.Minute: 59, -time.Minute: 0} {
		handler := newFinder(lookup.Found, newProvider(time.Hour), newProvider(lifetime), newProvider(time.Hour)).newHandler()
		cacheControl := serve(handler, newLocalRequest(http.MethodGet, providersPath, "")).Header().Get("Cache-Control")
		var maxAge int
		if _, err := fmt.Sscanf(cacheControl, "public, max-age=%d, must-revalidate", &maxAge); err != nil || maxAge < 0 || maxAge > limit {
			t.Errorf("Cache-Control = %q, expected a max-age from 0 to %d", cacheControl, limit)
		}
	}
}

func TestRoutingFlushesTheFirstProviderAndStopsOnDisconnect(t *testing.T) {
	canceled := make(chan struct{})
	mock := &mockPeer{find: func(ctx context.Context, options lookup.Options) lookup.Result {
		options.OnProvider(newProvider(time.Hour))
		<-ctx.Done()
		close(canceled)
		return lookup.Result{}
	}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, startServer(t, mock.newHandler()).baseURL+providersPath, nil)
	request.Header.Set("Accept", ndjsonType)
	response, err := httpClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if line, err := bufio.NewReader(response.Body).ReadString('\n'); err != nil || !strings.Contains(line, `"Addrs":[]`) {
		t.Errorf("first line = %q, %v, expected a provider while the lookup runs", line, err)
	}
	cancel()
	<-canceled
}

func TestRoutingAnswersOtherRequestsAsSpecified(t *testing.T) {
	handler := newFinder(lookup.NotFound).newHandler()
	for request, expected := range map[string]int{
		"GET /routing/v1/providers/nonsense":  422,
		"GET /routing/v1/providers/bafkqaaa":  422, // an empty digest
		"GET /routing/v1/providers/":          400,
		"GET /routing/v1/unknown":             400,
		"GET " + providersPath + "?timeout=":  200,
		"GET " + providersPath + "?timeout=5": 400,
		"GET /routing/v1/peers/" + testCID:    501,
		"PUT /routing/v1/providers":           501,
		"DELETE " + providersPath:             501,
		"OPTIONS " + providersPath:            204,
	} {
		method, path, _ := strings.Cut(request, " ")
		if response := serve(handler, newLocalRequest(method, path, "")); response.Code != expected {
			t.Errorf("%s = %d, expected %d", request, response.Code, expected)
		}
	}
}

package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wayfern/wayfern/internal/lookup"
)

// newSlowFinder returns a peer whose lookups take delay after each provider, and end with final.
func newSlowFinder(delay time.Duration, providers []lookup.Provider, final ...lookup.Provider) *mockPeer {
	return &mockPeer{find: func(_ context.Context, options lookup.Options) lookup.Result {
		for _, provider := range providers {
			if options.OnProvider != nil {
				options.OnProvider(provider)
			}
			time.Sleep(delay)
		}
		return lookup.Result{Outcome: lookup.Found, Providers: final}
	}}
}

func TestStreamWhoseNewerAddressesFailTheFilterIsPartial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old, current := newProvider(time.Hour, "/ip4/192.0.2.1/tcp/4001"), newProvider(time.Hour, "/ip4/192.0.2.2/udp/4001/quic-v1")
		current.ID = old.ID
		response := requestList(newSlowFinder(time.Second, []lookup.Provider{old}, current).newHandler(), providersPath+"?filter-addrs=tcp", ndjsonType)
		if !response.Flushed || response.Header().Get(partialHeader) != "true" {
			t.Errorf("the stream %q has the headers %v, expected %s", response.Body, response.Header(), partialHeader)
		}
	})
}

func TestNDJSONIsCacheableOnlyIfItsHeadersFollowAllRecords(t *testing.T) {
	for name, test := range map[string]struct {
		delay          time.Duration
		protoMinor     int
		maxAge         int
		expectsAStream bool
	}{
		"fast lookup":           {time.Millisecond, 1, 2, false},
		"slow lookup":           {time.Second / 2, 1, 0, true},
		"slow lookup, HTTP/1.0": {time.Second / 2, 0, 2, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			providers := []lookup.Provider{newProvider(time.Hour), newProvider(10 * time.Second)}
			request := newLocalRequest(http.MethodGet, providersPath, "")
			request.Header.Set("Accept", ndjsonType)
			request.ProtoMinor = test.protoMinor
			response := serve(newSlowFinder(test.delay, providers, providers...).newHandler(), request)
			header := response.Header()
			if strings.Count(response.Body.String(), "\n") != 2 || !strings.Contains(header.Get("Cache-Control"), fmt.Sprintf("max-age=%d,", test.maxAge)) ||
				response.Flushed != test.expectsAStream || (header.Get("Content-Length") == "") != test.expectsAStream {
				t.Errorf("%s: got %v %q, expected both records and %+v", name, header, response.Body, test)
			}
		})
	}
}

func TestRecordThatExpiresWhileItsResponseWaitsIsNeitherSentNorAbsent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expiring := newProvider(time.Second)
		response := requestList(newSlowFinder(2*time.Second, []lookup.Provider{expiring}, expiring).newHandler(), providersPath, jsonType)
		if response.Code != http.StatusServiceUnavailable {
			t.Errorf("got %d %s, expected 503", response.Code, response.Body)
		}
	})
}

func TestProviderThatItsLookupDropsIsNotSentAsComplete(t *testing.T) {
	for delay, expectsAStream := range map[time.Duration]bool{time.Millisecond: false, time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			withdrawn, kept := newProvider(time.Hour), newProvider(time.Hour)
			response := requestList(newSlowFinder(delay, []lookup.Provider{withdrawn, kept}, kept).newHandler(), providersPath, ndjsonType)
			body := response.Body.String()
			if !strings.Contains(body, kept.ID.String()) || strings.Contains(body, withdrawn.ID.String()) != expectsAStream || (response.Header().Get(partialHeader) == "true") != expectsAStream {
				t.Errorf("with a delay of %s, got %v %q, expected %s only in a partial stream", delay, response.Header(), body, withdrawn.ID)
			}
		})
	}
}

package httpapi

import (
	"net/http"
	"strings"
	"testing"
)

func TestUnknownQueryParameterIsRefusedOnEveryRoute(t *testing.T) {
	mock := &mockPeer{}
	handler, patterns := mock.newHandler(), map[string]bool{}
	for _, route := range (&api{process: mock, peer: mock}).getRoutes() {
		method, path, _ := strings.Cut(strings.Replace(route.pattern, "{cid...}", testCID, 1), " ")
		if patterns[route.pattern] = true; !strings.HasPrefix(path, "/api/v1/") {
			continue
		}
		for _, query := range []string{"at-expiry=true", "group=a", "name=a;b", "timeout=1s&timeout=2s", "timeout=soon"} {
			if response := serve(handler, newLocalRequest(method, path+"?"+query, `{"cids": ["`+testCID+`"]}`)); response.Code != http.StatusBadRequest || mock.writeCount.Load() > 0 {
				t.Fatalf("%s %s?%s = %d after %d writes, expected 400 and none", method, path, query, response.Code, mock.writeCount.Load())
			}
		}
	}
	for pattern := range queryParameters {
		if !patterns[pattern] {
			t.Errorf("queryParameters has the pattern %q, which no route has", pattern)
		}
	}
}

func TestNameIsRefusedOutsideAGroupAndTimeoutIsAcceptedEverywhere(t *testing.T) {
	for request, expected := range map[string]int{
		"POST " + withdrawPath + "?name=site":  http.StatusBadRequest,
		"PUT " + providedPath + "?name=site":   http.StatusBadRequest,
		"POST " + withdrawPath + "?timeout=1s": http.StatusOK,
		"GET " + statusPath + "?timeout=1s":    http.StatusOK,
		"GET /healthz?probe=1":                 http.StatusOK,
	} {
		method, path, _ := strings.Cut(request, " ")
		if response := serve((&mockPeer{}).newHandler(), newLocalRequest(method, path, `{"cids": ["`+testCID+`"]}`)); response.Code != expected {
			t.Errorf("%s = %d %s, expected %d", request, response.Code, response.Body, expected)
		}
	}
}

package httpapi

import (
	"net/http"
	"testing"
)

func TestUnknownPathsAreBadRequests(t *testing.T) {
	handler := (&mockPeer{}).newHandler()
	for _, path := range []string{"/routing/v1routing/v1/providers/" + testCID, "/providers/" + testCID, "/api/v1" + providersPath, "/routing/v2/providers/" + testCID} {
		for _, method := range []string{http.MethodGet, http.MethodPut} {
			if response := serve(handler, newLocalRequest(method, path, "")); response.Code != http.StatusBadRequest || response.Header().Get("Cache-Control") != "no-store" {
				t.Errorf("%s %s = %d %v, expected an uncacheable 400", method, path, response.Code, response.Header())
			}
		}
	}
}

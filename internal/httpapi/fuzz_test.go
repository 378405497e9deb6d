package httpapi

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/codec/codectest"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/policy"
)

// FuzzRequest checks that a request either succeeds or is refused as the
// caller's error, and that a refused one reaches no write method.
func FuzzRequest(f *testing.F) {
	paths := []string{providePath, withdrawPath, stopPath, commandPath, prepareDowngradePath, findPath, "/routing/v1/providers/", "/routing/v1/peers/"}
	command, err := json.Marshal(commandRequest{codec.Encode(&policy.Command{Kind: policy.CommandWaive})})
	if err != nil {
		f.Fatal(err)
	}
	for index := range paths {
		for _, body := range []string{`{"cids": ["` + testCID + `"]}`, `{"handoff": true}`, string(command)} {
			f.Add(uint8(index), testCID, "timeout=10s&filter-addrs=tcp,!ip6&filter-protocols=unknown", "application/json;q=0.5, "+ndjsonType, body)
		}
	}
	f.Fuzz(func(t *testing.T, pathIndex uint8, id, query, accept, body string) {
		peer, path := newFinder(lookup.Found, newProvider(time.Hour, "/ip4/127.0.0.1/tcp/1")), paths[int(pathIndex)%len(paths)]
		request := newLocalRequest(http.MethodPost, path, body)
		if strings.HasSuffix(path, "/") {
			request.Method, request.URL.Path = http.MethodGet, path+id
		}
		request.URL.RawQuery = query
		request.Header.Set("Accept", accept)
		statusCode := serve(peer.newHandler(), request).Code
		if statusCode >= http.StatusInternalServerError && statusCode != http.StatusNotImplemented {
			t.Fatalf("the status is %d although the peer did not fail", statusCode)
		}
		if statusCode != http.StatusOK && peer.writeCount.Load()+peer.leaveCount.Load()+peer.stopCount.Load() > 0 {
			t.Fatalf("a request that was refused with status %d reached the peer", statusCode)
		}
	})
}

// FuzzResponses covers the bodies that Client decodes.
func FuzzResponses(f *testing.F) {
	type responses struct {
		Status  Status
		Network NetworkStatus
		Find    FindResponse
		Provide ProvideResponse
		Error   Error
	}
	handler := newFinder(lookup.Found, newProvider(time.Hour, "/ip4/127.0.0.1/tcp/1")).newHandler()
	getBody := func(method, path, body string) string {
		return serve(handler, newLocalRequest(method, path, body)).Body.String()
	}
	seed := `{"Status":` + getBody(http.MethodGet, statusPath, "") + `,"Network":` + getBody(http.MethodGet, networkPath, "") +
		`,"Find":` + getBody(http.MethodGet, findPath+testCID, "") + `,"Provide":` + getBody(http.MethodPost, providePath, `{"cids": ["`+testCID+`"]}`) +
		`,"Error":` + getBody(http.MethodPost, providePath, "") + "}"
	decode := func(data []byte) (decoded responses, err error) {
		err = json.Unmarshal(data, &decoded)
		return decoded, err
	}
	codectest.FuzzFormat(f, decode, func(decoded responses) ([]byte, error) { return json.Marshal(decoded) }, []byte(seed))
}

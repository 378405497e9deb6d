package httpapi

import (
	"net/http/httptest"
	"net/url"
	"testing"

	"github.com/multiformats/go-multiaddr"

	"github.com/wayfern/wayfern/internal/lookup"
)

func TestStreamWhoseNewerAddressesFailTheFilterIsPartial(t *testing.T) {
	recorder := httptest.NewRecorder()
	response := recordResponse{writer: recorder, filter: parseFilter(url.Values{"filter-addrs": {"tcp"}}), isStream: true}
	for _, address := range []string{"/ip4/192.0.2.1/tcp/4001", "/ip4/192.0.2.2/udp/4001/quic-v1"} {
		response.add(lookup.Provider{Addresses: [][]byte{multiaddr.StringCast(address).Bytes()}})
	}
	response.finish("Providers", nil)
	if header := recorder.Header(); !response.isStarted || header.Get(partialHeader) != "true" {
		t.Errorf("the stream %q has the headers %v, expected %s", recorder.Body, header, partialHeader)
	}
}

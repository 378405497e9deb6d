package identity

import (
	"net/netip"
	"testing"

	"github.com/wayfern/wayfern/internal/codec/codectest"
)

func FuzzPeerID(f *testing.F)    { codectest.FuzzText(f, NewKey([32]byte{1}).ID()) }
func FuzzNetworkID(f *testing.F) { codectest.FuzzText(f, NetworkID{1}) }

func FuzzEndpoint(f *testing.F) {
	codectest.FuzzText(f, Endpoint{ID: NewKey([32]byte{1}).ID(), Address: netip.MustParseAddrPort("[::1]:4100")})
}

func FuzzImportKey(f *testing.F) {
	codectest.FuzzFormat(f, ImportKey, func(key Key) ([]byte, error) { return key.Encode(), nil }, encodeKeyForms(f, NewKey([32]byte{1}))...)
}

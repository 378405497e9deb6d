package peer

import (
	"testing"

	"github.com/wayfern/wayfern/internal/codec/codectest"
	"github.com/wayfern/wayfern/internal/host/virtual"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/policy"
)

func FuzzSavedState(f *testing.F) {
	codectest.FuzzRoundTrip(f, &savedState{policy: policy.NewGenesis(), network: &savedNetworkID{1}, contacts: []identity.Endpoint{virtual.NewEndpoint(virtual.NewKey(1), 1)}})
}

package eventloop

import (
	"net/netip"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/transport"
)

func TestRateLimitsExemptOnlyAuthenticatedCoordinators(t *testing.T) {
	loop, _ := openLoop(t, nil)
	coordinator := identity.Endpoint{ID: identity.PeerID{1}, Address: netip.MustParseAddrPort("192.0.2.1:4100")}
	loop.SetRateLimits(RateLimits{Peer: 25_000, Subnet: 50_000})
	loop.PreferCoordinators(identity.Committee{coordinator})
	countAdmitted := func(from identity.Endpoint, isAuthenticated bool) (count int) {
		loop.mutex.Lock()
		defer loop.mutex.Unlock()
		request := transport.Request{From: from, Authenticated: isAuthenticated, Payload: make([]byte, 512<<10)}
		for count < 200 && loop.rates.chargeRequest(&request, laneControl, time.Hour) == nil {
			count++
		}
		return count
	}
	if count := countAdmitted(coordinator, true); count != 200 {
		t.Errorf("%d of the 200 chunks of a snapshot were admitted", count)
	}
	stranger := identity.Endpoint{ID: identity.PeerID{2}, Address: netip.MustParseAddrPort("198.51.100.1:4100")}
	if strangerCount, anonymousCount := countAdmitted(stranger, true), countAdmitted(coordinator, false); strangerCount != 13 || anonymousCount != 13 {
		t.Errorf("%d chunks of another key and %d anonymous ones were admitted, expected 13 of each", strangerCount, anonymousCount)
	}
}

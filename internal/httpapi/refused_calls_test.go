package httpapi

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
)

func TestStatusExplainsARefusedProvideCallUntilOneIsAccepted(t *testing.T) {
	peer, otherKey := &storingPeer{}, identity.NewKey([32]byte{2})
	handler := NewPeerServer(peer, peer.newConfig(config.RoleClient)).Handler
	payload := newProvidePayload(0)
	for _, step := range []struct{ call, expected string }{
		{signProvideCall(otherKey, strings.Replace(payload, testKey.ID().String(), otherKey.ID().String(), 1)), "from " + otherKey.ID().String() + " and not signed by " + testKey.ID().String()},
		{signProvideCall(otherKey, strings.Replace(payload, testKey.ID().String(), testCID, 1)), "from an unknown node and not signed"},
		{signProvideCall(testKey, newProvidePayload(time.Hour)), "from the clock of this peer"},
		{testCID, "a provide call failed: Bad Request"},
		{signProvideCall(testKey, payload), ""},
	} {
		putProvideCall(handler, step.call)
		body := serve(handler, newLocalRequest(http.MethodGet, statusPath, "")).Body.String()
		if !strings.Contains(body, step.expected) || strings.Contains(body, `"warnings"`) != (step.expected != "") || strings.Contains(body, testCID) {
			t.Errorf("the status is %s, expected the warning %q", body, step.expected)
		}
	}
}

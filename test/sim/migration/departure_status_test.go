package migration_test

import (
	"strings"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/store/storetest"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

func TestLeaseErrorNamesAPreparedDowngrade(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 10)
	server := n.GetServers()[0]
	storetest.RequireNoError(t, n.PrepareDowngrade(server, 20*time.Second))
	spaces := server.Peer.GetStatus().Keyspaces
	if spaces[0].LeaseError != "" || !strings.Contains(spaces[1].LeaseError, "prepare-downgrade") {
		t.Errorf("the keyspaces have the status %+v, expected a LeaseError with prepare-downgrade in v2 only", spaces)
	}
}

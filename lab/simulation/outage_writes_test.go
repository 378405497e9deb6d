package simulation_test

import (
	"testing"

	"github.com/wayfern/wayfern/internal/knownbug"
)

func TestMajorityOfReplicasTakesWritesWithoutCoordinators(t *testing.T) {
	n := newNetwork(t, 20, 0)
	n.Run(2 * n.Config.MembershipLease)
	content := n.newContents(1)[0]
	crash(n.getServers()[:6]...)
	crash(n.Coordinators...)
	n.Run(n.Config.MembershipLease)
	if _, err := n.oldClient.Provide(content); err != nil {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, 148, func(t testing.TB) {
		if count := len(n.GetHolders(oldVersion, content)); count < 3 {
			t.Errorf("the record has %d holders, expected at least 3", count)
		}
	})
}

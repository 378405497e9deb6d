package migration_test

import (
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/knownbug"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/lab/simulation"
	"github.com/wayfern/wayfern/test/sim/simtest"
)

// 4 of 5 clients are new, above the gate of 70%. The coordinators' side gets the same messages without the downgrade.
func TestClientThatIsDowngradedBeyondASplitPreventsAStep(t *testing.T) {
	n := simtest.NewNetwork(t, 10, 10, func(p *config.Parameters) { p.ClientRetention = 24 * time.Hour })
	n.AddPeer(config.RoleClient, simtest.NewVersion)
	n.AddPeer(config.RoleClient, simtest.NewVersion)
	downgraded := n.AddPeer(config.RoleClient, simtest.NewVersion)
	n.Run(10 * time.Second)
	n.Partition([]*simulation.Node{downgraded})
	downgraded.Crash()
	downgraded.Version = simtest.OldVersion
	downgraded.Start()
	n.MustExecute(policy.CommandResume)
	n.Run(2 * n.Config.WriteGrace)
	phase := n.GetMigrationStatus().Phase
	knownbug.ExpectFailure(t, 7, func(t testing.TB) {
		if phase != migration.ServeBoth {
			t.Errorf("the phase is %s, although only 60%% of the running clients are new", phase)
		}
	})
}

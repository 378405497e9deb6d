package replay_test

import (
	"os"
	"testing"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/lab/replay"
)

func TestMain(m *testing.M) {
	replay.ServeIfWorker()
	os.Exit(m.Run())
}

// Lapses depend on the load of the machine, so the command judges them, not this test.
func TestShardsGrantLeasesBeforeAndAfterALeaderCrash(t *testing.T) {
	parameters := config.NewDevelopmentParameters(time.Minute)
	parameters.ShardThreshold = 10
	result, err := replay.Run(t.Context(), replay.Config{Parameters: parameters, ServerCount: 50, LoadFactor: 1, KeepsServerPriority: true})
	if err != nil {
		t.Fatal(err)
	}
	if result.Steady.GrantsPerSecond == 0 || result.LeaderCrash.GrantsPerSecond < result.Steady.GrantsPerSecond/5 {
		t.Errorf("expected grants in both stages, got:\n%v", result)
	}
}

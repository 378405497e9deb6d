package stored_test

import (
	"os"
	"testing"

	"github.com/wayfern/wayfern/lab/fleet"
)

// processPerNode is the process count that gives each node a process of its own.
const processPerNode = 0

func TestMain(m *testing.M) {
	fleet.ServeIfWorker()
	os.Exit(m.Run())
}

package e2e

import (
	"os"
	"os/exec"
	"testing"
)

// repositoryRoot is relative to the directory of this package.
const repositoryRoot = "../.."

// skipOutsideCI skips the test for a missing prerequisite, which CI must have.
func skipOutsideCI(t *testing.T, err error) {
	t.Helper()
	if err != nil && os.Getenv("CI") != "" {
		t.Fatal(err)
	} else if err != nil {
		t.Skip(err)
	}
}

func requireTools(t *testing.T, names ...string) {
	t.Helper()
	for _, name := range names {
		_, err := exec.LookPath(name)
		skipOutsideCI(t, err)
	}
}

// runTool runs a program in directory, and returns its output on both streams.
func runTool(t *testing.T, directory, name string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s %q: %v\n%s", name, arguments, err, output)
	}
	return string(output)
}

// acquireSlot waits until the machine has room for one more network.
func acquireSlot(t *testing.T) (release func()) {
	t.Helper()
	if testing.Short() {
		t.Skip("starts a network of real processes")
	}
	networkSlots <- struct{}{}
	return func() { <-networkSlots }
}

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/lab/driver"
)

// earlierRelease is the last one with another packet format.
const earlierRelease = "9970e67"

func buildEarlierRelease(t *testing.T) driver.Binaries {
	t.Helper()
	source, binaries := t.TempDir(), t.TempDir()
	if output, err := exec.Command("git", "-C", repositoryRoot, "archive", "--output", filepath.Join(source, "source.tar"), earlierRelease).CombinedOutput(); err != nil {
		t.Skipf("this checkout lacks the commit %s: %v: %s", earlierRelease, err, output)
	}
	defer acquireSlotIfScarce(t)()
	runTool(t, source, "tar", "-xf", "source.tar")
	runTool(t, source, "nice", "go", "build", "-buildvcs=false", "-o", binaries+"/", "./cmd/wayfern", "./cmd/wayfern-v1")
	return driver.Binaries(binaries)
}

// This follows steps 1 and 9 of the fourth release's upgrade in CHANGELOG.md.
func TestNetworkReturnsToTheEarlierReleaseFromItsCopies(t *testing.T) {
	if testing.Short() {
		t.Skip("builds an earlier release")
	}
	t.Parallel()
	earlier, network := buildEarlierRelease(t), newNetwork(t)
	run := func(binaries driver.Binaries, arguments ...string) string {
		t.Helper()
		result, err := binaries.RunChecked(newCommandContext(t), newVersion, arguments...)
		requireNoError(t, err)
		return result.Stdout
	}
	kept, withdrawn, added := newCID(), newCID(), newCID()
	run(earlier, network.GetDevnetArguments("up", strings.Fields("--servers 8 --clients 1 --coordinators 3 --upgraded 1 --hold")...)...)
	api := network.getPeers(roleClient)[0].API
	run(earlier, "provide", "--api", api, kept, withdrawn)
	run(earlier, network.GetDevnetArguments("down")...)

	scratch := t.TempDir()
	copyPath, listPath := filepath.Join(scratch, "copy"), filepath.Join(scratch, "ids.txt")
	runTool(t, scratch, "cp", "-a", network.Directory, copyPath)
	network.runDevnet("up")
	api = network.getPeers(roleClient)[0].API
	run(workspace.Binaries, "provide", "--api", api, added)
	run(workspace.Binaries, "unprovide", "--api", api, withdrawn)

	requireNoError(t, os.WriteFile(listPath, []byte(run(workspace.Binaries, "provide", "list", "--api", api)), 0o600))
	network.runDevnet("down")
	runTool(t, scratch, "mv", network.Directory, "upgraded")
	runTool(t, scratch, "cp", "-a", copyPath, network.Directory)
	run(earlier, network.GetDevnetArguments("up")...)
	api = network.getPeers(roleClient)[0].API
	run(earlier, "provide", "--api", api, "--replace", "--from-file", listPath)
	for _, id := range []string{kept, added} {
		run(earlier, "find", "--api", api, id)
	}
	if list := run(earlier, "provide", "list", "--api", api); strings.Count(list, "\n") != 2 || strings.Contains(list, withdrawn) {
		t.Errorf("the client provides %q, expected %s and %s", list, kept, added)
	}
}

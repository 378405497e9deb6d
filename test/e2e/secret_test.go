package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/internal/config"
)

// Kubernetes mounts a Secret read-only, so its mode cannot be changed.
func TestKeyOnAReadOnlyMountMayBeReadableOnlyByItsGroup(t *testing.T) {
	t.Parallel()
	requireTools(t, "unshare")
	skipOutsideCI(t, exec.Command("unshare", append(namespaceFlags, "true")...).Run())
	directory := t.TempDir()
	id := strings.TrimSpace(runCommand(t, newVersion, "init", "--role=operator", "--data-dir", t.TempDir()).Stdout)
	checkExit(t, runCommand(t, newVersion, "init", "--role=client", "--data-dir", directory), 0, "")
	checkExit(t, runCommand(t, newVersion, "init", "network", "--coordinator", id+"@127.0.0.1:1", "--output", filepath.Join(directory, config.NetworkFileName)), 0, "")
	for mode, isAccepted := range map[os.FileMode]bool{0o440: true, 0o444: false, 0o460: false} {
		key := filepath.Join(directory, config.KeyFileName)
		requireNoError(t, os.Chmod(key, mode))
		const script = `mount --bind -o ro "$1" "$1" && exec "$2" config --data-dir "$3"`
		output, err := exec.Command("unshare", append(namespaceFlags, "sh", "-c", script, "sh", key, workspace.Binaries.GetPath(newVersion), directory)...).CombinedOutput()
		if (err == nil) != isAccepted || !isAccepted && !strings.Contains(string(output), "expected 0600") {
			t.Errorf("with mode %04o, config ended with %v and printed %.300q", mode, err, output)
		}
	}
}

package e2e

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

const releaseVersion = "v0.0.0-test"

// acquireSlotIfScarce keeps the compiler and the networks of TestRelease from
// starving other peers on a small machine. On a large one they do not wait, since
// they would then run last and alone.
func acquireSlotIfScarce(t *testing.T) (release func()) {
	t.Helper()
	if cap(networkSlots) >= 8 && !testing.Short() {
		return func() {}
	}
	return acquireSlot(t)
}

// buildRelease returns the path of a new release archive.
func buildRelease(t *testing.T) string {
	t.Helper()
	requireTools(t, "make", "tar")
	defer acquireSlotIfScarce(t)()
	directory := t.TempDir()
	runTool(t, repositoryRoot, "nice", "make", "release", "VERSION="+releaseVersion, "DIST="+directory)
	return filepath.Join(directory, strings.Join([]string{"wayfern", releaseVersion, runtime.GOOS, runtime.GOARCH}, "-")+".tar.gz")
}

// TestRelease builds once, because the first build with these flags compiles every dependency.
func TestRelease(t *testing.T) {
	t.Parallel()
	archive := buildRelease(t)
	t.Run("demo from the archive", func(t *testing.T) {
		t.Parallel()
		prefix := t.TempDir()
		runTool(t, prefix, "tar", "-xzf", archive, "--strip-components", "1")
		for name, text := range map[string]string{"LICENSE": "The Wayfern Authors", "CHANGELOG.md": "# Changelog", "THIRD_PARTY_LICENSES": "quic-go authors"} {
			if content, err := os.ReadFile(filepath.Join(prefix, name)); !strings.Contains(string(content), text) {
				t.Errorf("%s of the archive lacks %q (%v)", name, text, err)
			}
		}
		checkInstallation(t, prefix)
	})
	t.Run("demo from a git URL", func(t *testing.T) {
		t.Parallel()
		requireTools(t, "git")
		root, err := filepath.Abs(repositoryRoot)
		requireNoError(t, err)
		_, err = os.Stat(filepath.Join(root, ".git"))
		skipOutsideCI(t, err)
		clone, prefix := t.TempDir(), t.TempDir()
		runTool(t, clone, "git", "clone", "--quiet", "--depth", "1", "file://"+root, ".")
		runTool(t, clone, "nice", "make", "install", "VERSION="+releaseVersion, "PREFIX="+prefix)
		requireNoError(t, os.RemoveAll(clone))
		checkInstallation(t, prefix)
	})
	t.Run("containers", func(t *testing.T) {
		t.Parallel()
		runContainers(t, archive)
	})
	t.Run("deployment guide", func(t *testing.T) {
		t.Parallel()
		followDeploymentGuide(t, archive, false)
	})
	t.Run("deployment guide with short timers", func(t *testing.T) {
		t.Parallel()
		followDeploymentGuide(t, archive, true)
	})
}

func checkInstallation(t *testing.T, prefix string) {
	t.Helper()
	defer acquireSlotIfScarce(t)()
	directory := t.TempDir()
	if output := runTool(t, directory, filepath.Join(prefix, "bin", "wayfern"), "--version"); !strings.Contains(output, releaseVersion) {
		t.Errorf("--version printed %q, expected %s", output, releaseVersion)
	}
	if output := runTool(t, directory, filepath.Join(prefix, "bin", "wayfern-lab"), "demo"); !strings.Contains(output, "lookups had the right answer") {
		t.Errorf("the demo printed:\n%s", output)
	}
}

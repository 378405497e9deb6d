package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// runContainers follows docs/containers.md with short timers, on the pods that testdata/containers.sh emulates.
func runContainers(t *testing.T, archive string) {
	requireTools(t, "unshare", "ip")
	skipOutsideCI(t, exec.Command("unshare", append(namespaceFlags, "true")...).Run())
	defer acquireSlotIfScarce(t)()
	directory := t.TempDir()
	runTool(t, directory, "tar", "-xzf", archive, "--strip-components", "1")
	runTool(t, ".", "cp", filepath.Join(repositoryRoot, "Dockerfile"), filepath.Join("testdata", "containers.sh"), directory)
	guide, err := os.ReadFile(filepath.Join(directory, "docs", "containers.md"))
	requireNoError(t, err)
	script := strings.Replace(shellBlockPattern.FindStringSubmatch(string(guide))[1], "init network", "init network --development", 1)
	// With the default, 4 servers confirm no write.
	script = strings.Replace(script, "\nkubectl", "\nsed -i 's/^fault_count.*/fault_count = 0/' network.toml\nkubectl", 1)
	requireNoError(t, os.WriteFile(filepath.Join(directory, "guide.sh"), []byte(script), 0o600))
	defer func() {
		paths, _ := filepath.Glob(filepath.Join(directory, "*.log")) // an error gives no paths
		for _, path := range paths {
			inspectLog(t, filepath.Base(path), path)
		}
	}()
	runTool(t, directory, "unshare", append(namespaceFlags, "bash", "containers.sh")...)
}

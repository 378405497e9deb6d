package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// A tainted node otherwise counts as a domain without pods, so that only one pod fits on every other node.
func TestManifestSpreadsPodsOnlyOverUsableNodes(t *testing.T) {
	manifest, err := os.ReadFile(filepath.Join(repositoryRoot, "deploy", "kubernetes.yml"))
	requireNoError(t, err)
	for index, constraint := range strings.Split(string(manifest), "- maxSkew:")[1:] {
		if constraint, _, _ = strings.Cut(constraint, "containers:"); !strings.Contains(constraint, "nodeTaintsPolicy: Honor") {
			t.Errorf("spread constraint %d lacks nodeTaintsPolicy: Honor", index)
		}
	}
}

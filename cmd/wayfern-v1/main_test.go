package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/wayfern/wayfern"

// listNewPackages returns the dependencies of a command that belong to the new software.
func listNewPackages(t *testing.T, command string) []string {
	t.Helper()
	output, err := exec.Command("go", "list", "-deps", module+"/cmd/"+command).Output()
	if err != nil {
		t.Fatalf("go list: %v", err)
	}
	return slices.DeleteFunc(strings.Fields(string(output)), func(path string) bool {
		return path != module && !strings.HasPrefix(path, module+"/internal/scheme/v2") && !strings.HasPrefix(path, module+"/internal/migration")
	})
}

func TestOldBinaryLinksNoNewCode(t *testing.T) {
	if packages := listNewPackages(t, "wayfern-v1"); len(packages) > 0 {
		t.Errorf("wayfern-v1 links %v", packages)
	}
	// The control: a renamed package would otherwise escape the check.
	packages := listNewPackages(t, "wayfern")
	for _, expected := range []string{"/internal/scheme/v2", "/internal/migration", "/internal/migration/bridge"} {
		if !slices.Contains(packages, module+expected) {
			t.Errorf("wayfern links %v, expected %s among them", packages, expected)
		}
	}
}

package disk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/wayfern/wayfern/internal/store/storetest"
)

func TestVolatileDirectoryMustBePrivateAndInMemory(t *testing.T) {
	parent, err := os.MkdirTemp("/dev/shm", "wayfern-test-")
	if err != nil {
		t.Skipf("no directory in memory: %v", err)
	}
	defer func() { storetest.RequireNoError(t, os.RemoveAll(parent)) }()
	runShell(t, parent, "mkdir -m 777 shared && mkdir -m 700 target && ln -s target link && touch file")
	for name, isAccepted := range map[string]bool{"new": true, "target": true, "shared": false, "link": false, "file": false, "missing/new": false} {
		if result := prepareVolatileDirectory(filepath.Join(parent, name)); (result != "") != isAccepted {
			t.Errorf("%s gave %q, expected a directory: %t", name, result, isAccepted)
		}
	}
	info, err := os.Stat("/proc/self/fd/") // which is private, but no tmpfs
	storetest.RequireNoError(t, err)
	if result := prepareVolatileDirectory("/proc/self/fd/"); result != "" || info.Mode().Perm()&0o077 != 0 {
		t.Errorf("a directory of another file system with mode %v gave %q, expected none", info.Mode(), result)
	}
}

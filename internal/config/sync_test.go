package config

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/internal/identity"
)

func TestConfigurationFilesAreDurable(t *testing.T) {
	parent, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	directory := filepath.Join(parent, "peer")
	var synced []string
	syncDescriptor = func(file *os.File) error {
		synced = append(synced, file.Name())
		return nil
	}
	t.Cleanup(func() { syncDescriptor = (*os.File).Sync })
	expectSynced := func(operation string, err error) {
		t.Helper()
		for _, path := range []string{directory, filepath.Join(directory, NetworkFileName), filepath.Join(directory, PeerFileName), filepath.Join(directory, KeyFileName), parent} {
			if err != nil || !slices.Contains(synced, path) {
				t.Errorf("%s synced %q with error %v, expected %s too", operation, synced, err, path)
			}
		}
		synced = nil
	}
	network := newProductionFile()
	expectSynced("InitDirectory", InitDirectory(directory, identity.NewKey([32]byte{2}), network, NewPeer(RoleClient)))
	_, _, _, err = LoadDirectory(directory)
	expectSynced("LoadDirectory", err)
}

func TestEmptyFileIsNotTheDefaults(t *testing.T) {
	for _, content := range []string{"", "\x00\x00\x00"} {
		path := filepath.Join(t.TempDir(), PeerFileName)
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadPeer(path); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("a file with the content %q was loaded with error %v", content, err)
		}
	}
}

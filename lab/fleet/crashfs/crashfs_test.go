package crashfs

import (
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readFiles(t *testing.T, directory string) map[string]string {
	t.Helper()
	entries, err := os.ReadDir(directory)
	requireNoError(t, err)
	files := map[string]string{}
	for _, entry := range entries {
		data, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		requireNoError(t, err)
		files[entry.Name()] = string(data)
	}
	return files
}

func TestCopyKeepsWhatCrashOrPowerLossWould(t *testing.T) {
	fileSystem, source := New(), t.TempDir()
	write := func(name, synced, unsynced string) vfs.File {
		file, err := fileSystem.Create(filepath.Join(source, name), vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		t.Cleanup(func() { requireNoError(t, file.Close()) })
		_, err = file.Write([]byte(synced))
		requireNoError(t, err)
		requireNoError(t, file.SyncData())
		_, err = file.Write([]byte(unsynced))
		requireNoError(t, err)
		return file
	}
	requireNoError(t, os.WriteFile(filepath.Join(source, "earlier"), []byte("a"), 0o600))
	table := write("open.sst", "b", "c")
	directory, err := fileSystem.OpenDir(source)
	requireNoError(t, err)
	defer directory.Close()
	requireNoError(t, directory.Sync())
	write("unlisted", "d", "")
	write("temporary", "", "e")
	requireNoError(t, fileSystem.Rename(filepath.Join(source, "temporary"), filepath.Join(source, "renamed")))

	crash, powerLoss := t.TempDir(), t.TempDir()
	requireNoError(t, fileSystem.Copy(source, crash, false))
	requireNoError(t, fileSystem.Copy(source, powerLoss, true))
	_, err = table.Write([]byte("written after the copy"))
	requireNoError(t, err)
	for image, expected := range map[string]map[string]string{
		crash:     {"earlier": "a", "open.sst": "bc", "unlisted": "d", "renamed": "e"},
		powerLoss: {"earlier": "a", "open.sst": "b", "renamed": ""},
	} {
		if files := readFiles(t, image); !maps.Equal(files, expected) {
			t.Errorf("got %q, expected %q", files, expected)
		}
	}
}

// Package backuptest makes backups for tests.
package backuptest

import (
	"bufio"
	"bytes"
	"os"
	"testing"

	"github.com/wayfern/wayfern/internal/backup"
	"github.com/wayfern/wayfern/internal/store/memory"
	"github.com/wayfern/wayfern/internal/store/storetest"
)

// EditHeader returns the backup content with its header as edit leaves it.
func EditHeader(t *testing.T, content []byte, edit func(*backup.Header)) []byte {
	t.Helper()
	catalog := memory.NewCatalog()
	header, err := backup.Read(bytes.NewReader(content), func(_ backup.Header, snapshot *bufio.Reader) error { return catalog.LoadSnapshot(snapshot) })
	storetest.RequireNoError(t, err)
	edit(&header)
	var edited bytes.Buffer
	_, err = backup.Write(&edited, header, catalog)
	storetest.RequireNoError(t, err)
	return edited.Bytes()
}

// EditFileHeader is EditHeader for the file at path.
func EditFileHeader(t *testing.T, path string, edit func(*backup.Header)) {
	t.Helper()
	content, err := os.ReadFile(path)
	storetest.RequireNoError(t, err)
	storetest.RequireNoError(t, os.WriteFile(path, EditHeader(t, content, edit), 0o600))
}

// BackdateByAYear is an edit that makes any backup old.
func BackdateByAYear(header *backup.Header) {
	header.Time = header.GetTime().AddDate(-1, 0, 0).UnixMilli()
}

package config

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
)

// syncFile makes the content and the directory entry of a regular file or a directory durable.
func syncFile(path string) error {
	if runtime.GOOS == "windows" { // it syncs neither a directory nor a file that is open for reading
		return nil
	}
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() && !info.IsDir() {
		return err
	}
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return err
	}
	for _, name := range []string{path, filepath.Join(path, "..")} {
		file, err := os.Open(name)
		if errors.Is(err, os.ErrPermission) { // a parent need not be readable
			continue
		}
		if err == nil {
			err = errors.Join(syncDescriptor(file), file.Close())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// syncDescriptor is replaced in tests, which cannot cut the power.
var syncDescriptor = (*os.File).Sync

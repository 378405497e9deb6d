package disk

import (
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/store/kv"
)

// Database is a kv.Database that holds its directory until Close.
type Database interface {
	kv.Database
	io.Closer
}

// OpenDatabase opens or creates a database for a caller with its own schema,
// whose keys must start with an ASCII tilde. It refuses a directory that was
// created with another content, and fails with ErrDamaged; see OpenOrReplace.
func OpenDatabase(fileSystem vfs.FS, directory, content string) (Database, error) {
	database, err := openReopeningDatabase(databaseConfig{fileSystem: fileSystem, directory: directory, content: content, tune: func(*pebble.Options) {}})
	if err != nil {
		return nil, err
	}
	return database, nil
}

package disk

import (
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/schema"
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
	config := databaseConfig{fileSystem: fileSystem, directory: directory, content: content, tune: func(*pebble.Options) {}}
	if strings.HasPrefix(content, recordsContent) { // the caller reads the raw rows of a record store
		config.formatVersion = schema.RecordsFormatVersion
	}
	database, err := openReopeningDatabase(config)
	if err != nil {
		return nil, err
	}
	return database, nil
}

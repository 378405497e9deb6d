package config

import (
	"errors"
	"fmt"
	"os"

	"github.com/wayfern/wayfern/internal/identity"
)

// LoadKey reads a private key in libp2p's protobuf encoding.
func LoadKey(path string) (identity.Key, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return identity.Key{}, err
	}
	key, err := identity.DecodeKey(data)
	if err != nil {
		return identity.Key{}, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}

// SaveKey writes key to a new file that only its owner can read. If path
// exists, it fails with an error that wraps fs.ErrExist.
func SaveKey(path string, key identity.Key) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(key.Encode())
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

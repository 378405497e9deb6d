package config

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/wayfern/wayfern/internal/identity"
)

const (
	// TokenFileName is the file in a data directory with the token of the HTTP API.
	TokenFileName = "api.token"
	// minTokenLength is the length of a generated token, which has 128 random bits.
	minTokenLength = 26
)

// LoadKey reads a private key in libp2p's protobuf encoding.
func LoadKey(path string) (identity.Key, error) {
	return parseFile(path, readPrivateFile, identity.DecodeKey)
}

// ImportKey reads the key of other software, in any form that identity.ImportKey
// accepts. It leaves the file's permissions as they are.
func ImportKey(path string) (identity.Key, error) {
	return parseFile(path, os.ReadFile, identity.ImportKey)
}

// SaveKey writes key to a new file that only its owner can read. If path
// exists, it fails with an error that wraps fs.ErrExist.
func SaveKey(path string, key identity.Key) error { return createPrivateFile(path, key.Encode()) }

// LoadToken reads a token of the HTTP API.
func LoadToken(path string) (string, error) { return parseFile(path, readPrivateFile, parseToken) }

// LoadOrCreateToken returns the token of a data directory, which is random
// unless the operator has written one.
func LoadOrCreateToken(directory string) (string, error) {
	path := filepath.Join(directory, TokenFileName)
	// A crash during the first start can leave an empty file.
	if info, err := os.Stat(path); err == nil && info.Size() == 0 {
		if err := os.Remove(path); err != nil {
			return "", err
		}
	}
	token, err := LoadToken(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return token, err
	}
	token = rand.Text()
	return token, createPrivateFile(path, []byte(token+"\n"))
}

func parseToken(data []byte) (string, error) {
	token := strings.TrimSpace(strings.TrimPrefix(string(data), "\ufeff"))
	if len(token) < minTokenLength || strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return "", fmt.Errorf("expected a token of at least %d printable ASCII characters without spaces", minTokenLength)
	}
	return token, nil
}

func parseFile[T any](path string, read func(string) ([]byte, error), parse func([]byte) (T, error)) (value T, err error) {
	data, err := read(path)
	if err != nil {
		return value, err
	}
	if value, err = parse(data); err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return value, err
}

// readPrivateFile first revokes the access of other users, which a copy or a
// restore may have granted. If that is not possible, it refuses a file that
// more than its group can read. Kubernetes mounts a Secret read-only, for a group.
func readPrivateFile(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if mode := info.Mode(); isExposed(mode) {
		if err := os.Chmod(path, mode.Perm()&0o700); err != nil && mode.Perm()&0o037 != 0 {
			return nil, fmt.Errorf("%s has mode %04o, expected 0600, or 0440 on a read-only mount: %w", path, mode.Perm(), err)
		}
	}
	return os.ReadFile(path)
}

func createPrivateFile(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return syncFile(path)
}

// DescribeExposure returns a warning if users other than its owner have access
// to the file at path, or else "". Loading a key or a token revokes that access if it can.
func DescribeExposure(path string) string {
	info, err := os.Stat(path)
	if err != nil || !isExposed(info.Mode()) {
		return ""
	}
	return fmt.Sprintf("%s had mode %04o and is private now, unless its mount is read-only; replace it if another user may have read it", path, info.Mode().Perm())
}

func isExposed(mode fs.FileMode) bool {
	return mode.IsRegular() && mode.Perm()&0o077 != 0 && runtime.GOOS != "windows"
}

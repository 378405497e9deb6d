package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wayfern/wayfern/internal/codec/codectest"
	"github.com/wayfern/wayfern/internal/identity"
)

func checkIsPrivate(t *testing.T, path string) {
	t.Helper()
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("%s is %v with error %v, expected mode 0600", path, info, err)
	}
}

func TestLoadKeyRevokesTheAccessOfOtherUsers(t *testing.T) {
	path, expected := filepath.Join(t.TempDir(), KeyFileName), identity.GenerateKey()
	if err := SaveKey(path, expected); err != nil {
		t.Fatal(err)
	}
	if err := os.Chmod(path, 0o664); err != nil {
		t.Fatal(err)
	}
	if key, err := LoadKey(path); err != nil || key.ID() != expected.ID() {
		t.Fatalf("LoadKey returned another key, or %v", err)
	}
	checkIsPrivate(t, path)
}

func TestTokenIsRandomPrivateAndKept(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, TokenFileName)
	first, err := LoadOrCreateToken(directory)
	if second, secondErr := LoadOrCreateToken(directory); err != nil || secondErr != nil || second != first {
		t.Fatalf("got %q, %v and then %q, %v, expected one token", first, err, second, secondErr)
	}
	checkIsPrivate(t, path)
	replaceToken := func(content string) (string, error) {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		return LoadOrCreateToken(directory)
	}
	if token, err := replaceToken("\ufeff " + first + "\r\n\r\n"); err != nil || token != first {
		t.Errorf("an edited file gave %q, %v, expected %q", token, err, first)
	}
	if token, err := replaceToken(""); err != nil || token == first || len(token) < minTokenLength {
		t.Errorf("an empty file gave %q, %v, expected a new token", token, err)
	}
	for _, content := range []string{"short", first + "\n" + first} {
		if _, err := replaceToken(content); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("%q gave %v, expected an error that names the file", content, err)
		}
	}
}

func FuzzToken(f *testing.F) {
	codectest.FuzzFormat(f, parseToken, func(token string) ([]byte, error) { return []byte(token), nil }, []byte(strings.Repeat("A", minTokenLength)+"\n"))
}

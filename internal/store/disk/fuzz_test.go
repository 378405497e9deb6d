package disk

import (
	"errors"
	"os"
	"testing"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/codec/codectest"
)

// FuzzStateFile appends the checksum, which the fuzzer cannot compute.
func FuzzStateFile(f *testing.F) {
	load := func(path string) ([]byte, error) {
		content, err := os.ReadFile(path)
		if err = errors.Join(err, os.WriteFile(path, appendChecksum(content), 0o600)); err != nil {
			return nil, err
		}
		return NewStateFile(path).LoadState()
	}
	save := func(path string, state []byte) error {
		return os.WriteFile(path, codec.Append([]byte(stateFileMagic), newStateLayout(&state)), 0o600)
	}
	codectest.FuzzFile(f, load, save, []byte("state"))
}

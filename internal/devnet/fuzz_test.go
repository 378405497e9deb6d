package devnet

import (
	"encoding/json"
	"errors"
	"os"
	"testing"

	"github.com/wayfern/wayfern/internal/codec/codectest"
	"github.com/wayfern/wayfern/internal/config"
)

func FuzzDevnetState(f *testing.F) {
	d := &Devnet{directory: f.TempDir()}
	load := func(path string) (*state, error) {
		if err := os.Rename(path, d.getStatePath()); err != nil {
			return nil, err
		}
		return d.loadState()
	}
	save := func(path string, current *state) error {
		data, err := json.Marshal(current)
		return errors.Join(err, os.WriteFile(path, data, 0o600))
	}
	codectest.FuzzFile(f, load, save, &state{Peers: []peerState{{Name: "server-1", Role: config.RoleServer, Version: NewVersion, Port: 4100}}})
}

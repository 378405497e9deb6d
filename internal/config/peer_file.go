package config

import (
	"fmt"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// peerFile is the TOML form of a Peer.
type peerFile struct {
	FormatVersion int `toml:"format_version"`
	Peer
}

// LoadPeer reads a peer's configuration, applies overrides and validates the
// result. Omitted keys take the defaults of a server.
func LoadPeer(path string, overrides ...Override) (Peer, error) {
	file := peerFile{Peer: NewPeer(RoleServer)}
	if err := decodeFile(path, &file, `restore it, or write "format_version = 1" into it for the defaults of a server`); err != nil {
		return Peer{}, err
	}
	if err := file.ApplyOverrides(overrides); err != nil {
		return Peer{}, err
	}
	if err := file.Validate(); err != nil {
		sources := []string{path}
		for _, override := range overrides {
			sources = append(sources, override.Source)
		}
		return Peer{}, fmt.Errorf("%s: %w", strings.Join(sources, ", "), err)
	}
	return file.Peer, nil
}

// EncodePeer validates settings and returns them as TOML.
func EncodePeer(settings Peer) ([]byte, error) {
	if err := settings.Validate(); err != nil {
		return nil, err
	}
	return toml.Marshal(peerFile{FormatVersion: formatVersion, Peer: settings})
}

// SavePeer validates settings and writes them to path.
func SavePeer(path string, settings Peer) error { return saveFile(path, EncodePeer, settings) }

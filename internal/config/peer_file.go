package config

import "fmt"

// peerFile is the TOML form of a Peer.
type peerFile struct {
	FormatVersion int `toml:"format_version"`
	Peer
}

// LoadPeer reads and validates a peer's configuration. Omitted keys take the
// defaults of a server.
func LoadPeer(path string) (Peer, error) {
	file := peerFile{Peer: NewPeer(RoleServer)}
	if err := decodeFile(path, &file); err != nil {
		return Peer{}, err
	}
	if err := file.Validate(); err != nil {
		return Peer{}, fmt.Errorf("%s: %w", path, err)
	}
	return file.Peer, nil
}

// SavePeer validates settings and writes them to path.
func SavePeer(path string, settings Peer) error {
	if err := settings.Validate(); err != nil {
		return err
	}
	return encodeFile(path, peerFile{FormatVersion: formatVersion, Peer: settings})
}

package world

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
)

// Content is the engine's number for one content id.
type Content uint32

// contentMarker starts the digest of every multihash of the lab, so that a probe
// can recognize any of them without a list. Positions hash the whole multihash,
// so they are still uniform.
const contentMarker = "\xf7wayfern\x00lab"

// NewMultihash returns the multihash of content, in the form of a SHA-256 one.
func NewMultihash(content Content) []byte {
	multihash := binary.BigEndian.AppendUint32(append(make([]byte, 0, 34), "\x12\x20"+contentMarker...), uint32(content))
	filler := sha256.Sum256(multihash)
	return append(multihash, filler[:cap(multihash)-len(multihash)]...)
}

// NewMultihashes returns NewMultihash of each of contents.
func NewMultihashes(contents []Content) [][]byte {
	multihashes := make([][]byte, len(contents))
	for i, content := range contents {
		multihashes[i] = NewMultihash(content)
	}
	return multihashes
}

// FindContents returns the contents whose multihash digest occurs in data.
func FindContents(data []byte) (contents []Content) {
	for {
		_, rest, isFound := bytes.Cut(data, []byte(contentMarker))
		if !isFound || len(rest) < 4 {
			return contents
		}
		contents, data = append(contents, Content(binary.BigEndian.Uint32(rest))), rest
	}
}

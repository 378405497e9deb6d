package wire

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
)

// Update names the sender's revision of the network's configuration. In a reply
// it carries the revisions that the caller lacks. It is the reply to GetUpdate.
type Update struct {
	// Sequence is 0 if the sender has only its network file.
	Sequence  uint64
	Revisions config.Revisions
}

// Code implements codec.Value.
func (m *Update) Code(c *codec.Codec) {
	codec.Uint(c, &m.Sequence)
	m.Revisions.Code(c)
}

// GetUpdate asks any coordinator for the revisions after Sequence.
type GetUpdate struct{ Sequence uint64 }

// Code implements codec.Value.
func (m *GetUpdate) Code(c *codec.Codec) { codec.Uint(c, &m.Sequence) }

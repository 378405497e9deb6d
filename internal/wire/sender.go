package wire

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/view"
)

// Sender describes the coordinator process that sends a Consensus request.
type Sender struct {
	// ProcessID is random, and differs between two processes with one key.
	ProcessID uint64
	// Epoch is that of the last entry in its log or, while it knows a leader, of the last applied one.
	Epoch view.Epoch
	// WitnessedEpoch is the epoch that the servers which have called it know, or 0 if it has a leader or none has called.
	WitnessedEpoch view.Epoch
	// Update has all revisions, or none if the receiver is known to have the latest.
	Update Update
}

// Code implements codec.Value.
func (m *Sender) Code(c *codec.Codec) {
	codec.Uint(c, &m.ProcessID)
	codec.Uint(c, &m.Epoch)
	codec.Uint(c, &m.WitnessedEpoch)
	m.Update.Code(c)
}

package wire

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/view"
)

// MaxAwaitedCount bounds AwaitedReplicas.Servers.
const MaxAwaitedCount = 64

// AwaitedReplicas is the removed or slow replicas for which a restarted caller waits. The server adds to
// ReconcileReply.Departed, with Epoch, those from which it has pulled since that restart.
type AwaitedReplicas struct {
	Servers []identity.PeerID
	Epoch   view.Epoch
	// AgeMilliseconds is the time since the restart.
	AgeMilliseconds uint32
	// Process is random for each restart.
	Process uint64
}

// Code implements codec.Value.
func (m *AwaitedReplicas) Code(c *codec.Codec) {
	codec.Slice(c, &m.Servers, MaxAwaitedCount)
	codec.Uint(c, &m.Epoch)
	codec.Uint(c, &m.AgeMilliseconds)
	codec.Uint(c, &m.Process)
}

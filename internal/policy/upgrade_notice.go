package policy

import (
	"time"

	"github.com/wayfern/wayfern/internal/codec"
)

// UpgradeNotice tells old peers that adoption meets the gate of the next phase. It is
// unsigned, so it may cause a warning and nothing else. It is immutable once shared.
type UpgradeNotice struct {
	// MinSeconds is the rest of the dwell. The step cannot come sooner, but may come much later.
	MinSeconds uint32
	// RefusesLookups means that the next phase refuses the lookups of old peers.
	RefusesLookups bool
}

// Code implements codec.Value.
func (n *UpgradeNotice) Code(c *codec.Codec) {
	codec.Uint(c, &n.MinSeconds)
	c.Flags(&n.RefusesLookups)
}

// GetMinDelay returns MinSeconds as a duration.
func (n *UpgradeNotice) GetMinDelay() time.Duration { return time.Duration(n.MinSeconds) * time.Second }

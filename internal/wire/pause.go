package wire

import (
	"time"

	"github.com/wayfern/wayfern/internal/codec"
)

// Pause is the milliseconds that a server asks the caller to wait before its next request of background work.
type Pause uint16

// NewPause rounds duration down. It must be under a minute.
func NewPause(duration time.Duration) Pause { return Pause(duration.Milliseconds()) }

// GetDuration reverses NewPause.
func (p Pause) GetDuration() time.Duration { return time.Duration(p) * time.Millisecond }

// Code implements codec.Value.
func (p *Pause) Code(c *codec.Codec) { codec.Uint(c, p) }

package wire

import "github.com/wayfern/wayfern/internal/codec"

// Departure says that the caller is stopping, and has pushed all its records in the request's
// keys to the server in Generation. It acknowledges no write under a view before the request's,
// and none under a later one until the coordinators have committed a jump of its disk's counter.
type Departure struct {
	Generation  uint64
	Incarnation uint64
	// Counter is within a few renewals of the committed one, or 0 if that is unknown.
	Counter DiskCounter
}

// Code implements codec.Value.
func (m *Departure) Code(c *codec.Codec) {
	codec.Uint(c, &m.Generation)
	codec.Uint(c, &m.Incarnation)
	m.Counter.Code(c)
}

// DiskCounter is a value of Disk.Counter.
type DiskCounter uint64

// Code implements codec.Value.
func (m *DiskCounter) Code(c *codec.Codec) { codec.Uint(c, m) }

package wire

import "github.com/wayfern/wayfern/internal/codec"

// departureExtension is the number of Reconcile.Departure and of ReconcileReply.Departed.
const departureExtension = 8

// Departure says that the caller is stopping, and has pushed all its records in the request's
// keys to the server in Generation. It acknowledges no write under a view before the request's.
type Departure struct{ Generation uint64 }

// Code implements codec.Value.
func (m *Departure) Code(c *codec.Codec) { codec.Uint(c, &m.Generation) }

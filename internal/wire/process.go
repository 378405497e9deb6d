package wire

import (
	"errors"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
)

// MinCounterJump is the least that a process adds to Disk.Counter after its first grant. It exceeds
// what any other adds between two epochs, and the leader commits such a rise before it grants.
const MinCounterJump = 1 << 10

// Process tells the processes with one key apart. A dial-back names the one that
// asked for a lease, and any other answers it with FailureRefused.
type Process struct {
	// ID is drawn at random at each start.
	ID uint64
}

// Code implements codec.Value.
func (m *Process) Code(c *codec.Codec) { codec.Uint(c, &m.ID) }

// NewDialBackQuery returns the query that only the sender of m, which has the key id, answers.
func (m *Renew) NewDialBackQuery(id identity.PeerID) *Query {
	query := NewHealthQuery(m.Disk.Keyspace, id.Position())
	query.Process = m.Process
	return query
}

// IsOtherProcess reports whether err is the answer to a dial-back by a process that it does not name.
func IsOtherProcess(err error) bool {
	failure, isFailure := errors.AsType[*Failure](err)
	return isFailure && failure.Reason == FailureRefused
}

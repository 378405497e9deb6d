package wire

import (
	"sync/atomic"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/view"
)

// Store asks a server to hold records.
type Store struct {
	Context Context
	// Credential is a view that lists the caller. A caller that is neither the
	// provider nor in the server's own view needs it.
	Credential *view.View
	Batch      record.Batch
	// Admission, if not nil, stands for a Reserve. The server keeps the request until its turn, or refuses it as busy.
	Admission *Admission
	// Purpose is not encoded.
	Purpose Purpose
	// ResentSize, if not nil, counts the bytes that the transport sends again. It is not encoded.
	ResentSize *atomic.Int64
}

// Code implements codec.Value.
func (m *Store) Code(c *codec.Codec) {
	m.Context.Code(c)
	codec.Optional(c, &m.Credential)
	m.Batch.Code(c)
	codec.Extension(c, admissionExtension, &m.Admission)
}

// admissionExtension is the number of Store.Admission and of Intent.Admission.
const admissionExtension = 0

// Admission ranks a Store for which its caller has no grant.
type Admission struct {
	// AgeMilliseconds is as in Reserve.
	AgeMilliseconds uint32
}

// GetAge returns AgeMilliseconds as a duration.
func (m *Admission) GetAge() time.Duration {
	return time.Duration(m.AgeMilliseconds) * time.Millisecond
}

// Code implements codec.Value.
func (m *Admission) Code(c *codec.Codec) { codec.Uint(c, &m.AgeMilliseconds) }

// GetResentSize returns the ResentSize of request, which is nil for other types than Store and Intent.
func GetResentSize(request Message) *atomic.Int64 {
	switch request := request.(type) {
	case *Store:
		return request.ResentSize
	case *Intent:
		return request.ResentSize
	}
	return nil
}

// Reserve asks whether the server has room for a provider's large writes, and
// measures the queues on the way.
type Reserve struct {
	Context Context
	// ID is the same each time that the caller asks for one request.
	ID uint64
	// EntryCount is all that the caller has left to send, or 0 if it only measures.
	EntryCount uint16
	// AgeMilliseconds is the time since the caller began its write. The oldest goes first.
	AgeMilliseconds uint32
	// IsBlocking means that a quorum waits for little else than this server.
	IsBlocking bool
}

// Code implements codec.Value.
func (m *Reserve) Code(c *codec.Codec) {
	m.Context.Code(c)
	codec.Uint(c, &m.ID)
	codec.Uint(c, &m.EntryCount)
	codec.Uint(c, &m.AgeMilliseconds)
	c.Flags(&m.IsBlocking)
}

// ReserveReply answers a Reserve.
type ReserveReply struct {
	Context Context
	// RetryMilliseconds is 0 if the caller may send now, and otherwise when to ask again.
	RetryMilliseconds uint16
	// HoldMilliseconds is the part of the round trip that the request has spent in the server.
	HoldMilliseconds uint32
}

// Code implements codec.Value.
func (m *ReserveReply) Code(c *codec.Codec) {
	m.Context.Code(c)
	codec.Uint(c, &m.RetryMilliseconds)
	codec.Uint(c, &m.HoldMilliseconds)
}

// Receipt says what a durable write counts for.
type Receipt struct {
	// IsAcknowledged means that the write counts in the epoch that it named.
	IsAcknowledged bool
	// IsSettled means that the server has been listed for longer than a lease.
	IsSettled bool
}

// Code implements codec.Value.
func (m *Receipt) Code(c *codec.Codec) { c.Flags(&m.IsAcknowledged, &m.IsSettled) }

// StoreReply says that the records of a Store are durable, except for a provider's whose deadlines have passed.
type StoreReply struct {
	Context Context
	Receipt Receipt
	// Withdrawals override the request's leases for some of its entries.
	Withdrawals Withdrawals
	// ShortIndexes is the entries, in ascending order, whose deadlines end before their leases. The receipt does not cover them.
	ShortIndexes []int
	// Pressure is nil while the server has room.
	Pressure *Pressure
	// HoldMilliseconds is as in ReserveReply.
	HoldMilliseconds uint32
}

// Code implements codec.Value.
func (m *StoreReply) Code(c *codec.Codec) {
	m.Context.Code(c)
	m.Receipt.Code(c)
	m.Withdrawals.Code(c)
	codec.SliceFunc(c, &m.ShortIndexes, record.MaxBatchSize, func(index *int) { codec.Uint(c, index) })
	codec.Optional(c, &m.Pressure)
	codec.Uint(c, &m.HoldMilliseconds)
}

// Pressure says that writes queue at a server.
type Pressure struct {
	// IsFull means that the caller's next large Store needs a Reserve.
	IsFull bool
	// Pause is for a member that pushes records. A provider gets its pause from a Reserve.
	Pause Pause
}

// Code implements codec.Value.
func (m *Pressure) Code(c *codec.Codec) {
	c.Flags(&m.IsFull)
	m.Pause.Code(c)
}

// GetPause returns 0 if m is nil.
func (m *Pressure) GetPause() Pause {
	if m == nil {
		return 0
	}
	return m.Pause
}

package backlog

import (
	"cmp"
	"math"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
)

// AllKeyspaces is the Keyspace of a row that applies to each one that the policy names. Such a row has AllOffsets.
const AllKeyspaces keyspace.Version = 0

// NoDeadlineYet is the FillDeadline of ids that another keyspace is still renewing.
const NoDeadlineYet = math.MaxInt64

// OffsetRange is the offsets from First to Last, inclusive.
type OffsetRange struct{ First, Last uint64 }

// AllOffsets and AllSerials select the whole catalog.
var (
	AllOffsets = OffsetRange{0, math.MaxUint64}
	AllSerials = record.SerialRange{First: 1, Last: math.MaxUint64}
)

// GetShare returns the share of a keyspace that r has.
func (r OffsetRange) GetShare() float64 { return math.Ldexp(float64(r.Last-r.First), -64) }

// Area is the ids of the catalog that have one of Serials, and one of Offsets in Keyspace.
type Area struct {
	Keyspace keyspace.Version
	Offsets  OffsetRange
	Serials  record.SerialRange
}

// NewSerialArea returns the ids from first to last in AllKeyspaces.
func NewSerialArea(first, last uint64) Area {
	return Area{AllKeyspaces, AllOffsets, record.SerialRange{First: first, Last: last}}
}

// NewKeyspaceArea returns the whole catalog in version.
func NewKeyspaceArea(version keyspace.Version) Area { return Area{version, AllOffsets, AllSerials} }

// Overlaps reports whether a and other may share an id in some keyspace.
func (a Area) Overlaps(other Area) bool {
	return (a.Keyspace == other.Keyspace || a.Keyspace == AllKeyspaces || other.Keyspace == AllKeyspaces) &&
		a.Offsets.First <= other.Offsets.Last && other.Offsets.First <= a.Offsets.Last &&
		a.Serials.First <= other.Serials.Last && other.Serials.First <= a.Serials.Last
}

// State says what sends the ids of a row, and when. States combine into sets with |.
type State uint8

// The states of a row.
const (
	// Sending belongs to a running call, stream or retry.
	Sending State = 1 << iota
	// Failed awaits a retry, after a backoff.
	Failed
	// Deferred awaits a retry, once the rows that were Sending before it have ended.
	Deferred
	// Unleased has stored ids that need their leases before a long transfer ends. Another row has their entries.
	Unleased
	// Unfilled awaits the rotation, which expects that holders lack the ids.
	Unfilled
	// Unconverted is Unfilled for ids that holders should have, but whose positions the provider lacks.
	Unconverted
	// Unverified awaits the rotation, which expects that holders have the ids.
	Unverified

	// AllStates selects every row.
	AllStates = Unverified<<1 - 1
	// Paced is the states that only pages of the catalog end.
	Paced = Unfilled | Unconverted | Unverified
)

// Row says that the ids of its Area may not be confirmed. Times are in Unix milliseconds.
type Row struct {
	Area
	State State
	// Count is at least the number of the ids that are not confirmed. It is 0 for Paced and Unleased rows.
	Count int
	// Expiry and LastExpiry bound the times until which they were confirmed, and which no schedule has. They are 0 if none was.
	Expiry, LastExpiry int64
	// FillDeadline is when another keyspace may stop serving those that were stored there alone, or 0 if none was.
	FillDeadline int64

	// firstNumber and lastNumber are those of the first and the last addition that the row has.
	firstNumber, lastNumber Number
}

// GetEarlier returns the lower value, where 0 stands for none.
func GetEarlier[T int64 | uint64](a, b T) T { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// Merge extends r to the smallest row that has other too. It keeps the State, and the Keyspace if other has the same.
func (r *Row) Merge(other *Row) {
	r.Offsets = OffsetRange{min(r.Offsets.First, other.Offsets.First), max(r.Offsets.Last, other.Offsets.Last)}
	if r.Keyspace != other.Keyspace {
		r.Keyspace, r.Offsets = AllKeyspaces, AllOffsets
	}
	r.Serials = record.SerialRange{First: min(r.Serials.First, other.Serials.First), Last: max(r.Serials.Last, other.Serials.Last)}
	r.Count = int(min(uint64(r.Count+other.Count), r.Serials.Last-r.Serials.First+1))
	r.Inherit(*other)
	r.firstNumber, r.lastNumber = min(r.firstNumber, other.firstNumber), max(r.lastNumber, other.lastNumber)
}

// Inherit makes the times of r hold for the ids of other too.
func (r *Row) Inherit(other Row) {
	r.Expiry, r.LastExpiry = GetEarlier(r.Expiry, other.Expiry), max(r.LastExpiry, r.Expiry, other.LastExpiry)
	r.FillDeadline = GetEarlier(r.FillDeadline, other.FillDeadline)
}

// Code implements codec.Value.
func (r *Row) Code(c *codec.Codec) {
	codec.Uint(c, &r.Keyspace)
	for _, value := range []*uint64{&r.Offsets.First, &r.Offsets.Last, &r.Serials.First, &r.Serials.Last} {
		codec.Uint(c, value)
	}
	codec.Uint(c, &r.State)
	codec.Uint(c, &r.Count)
	for _, value := range []*int64{&r.Expiry, &r.LastExpiry, &r.FillDeadline} {
		codec.Uint(c, value)
	}
	isState := r.State&AllStates != 0 && r.State&(r.State-1) == 0
	if !isState || r.Keyspace > keyspace.MaxVersion || r.Offsets.First > r.Offsets.Last || r.Serials.First > r.Serials.Last {
		c.Fail("the backlog row %+v has an unknown state or keyspace, or an empty range", *r)
	}
}

// getDeadline returns the time from which a stored id of r may be missing.
func (r *Row) getDeadline() int64 { return cmp.Or(GetEarlier(r.Expiry, r.FillDeadline), NoDeadlineYet) }

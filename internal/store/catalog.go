package store

import (
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
)

// Provided is one content id that a peer provides. Its claim is not stored,
// because signing is deterministic.
type Provided struct {
	Multihash []byte
	Serial    uint64
	// Conversion is set only for a keyspace whose scheme the software lacks.
	Conversion *record.Conversion
}

// PendingWithdrawal is a claim whose signed withdrawal the holders have yet to confirm.
type PendingWithdrawal struct {
	Provided
	// NextSerial is the provider's next serial at the withdrawal, so it separates the earlier
	// claims for the multihash from later ones. It is 0 if only this claim is withdrawn.
	NextSerial uint64
	// IsUrgent means that its call had at most MaxUrgentWithdrawalCount ids.
	IsUrgent bool
	// Confirmed has the keyspaces that need it no more.
	Confirmed keyspace.Versions
	// Expiry, in Unix milliseconds, is not before that of the claim's records. It is 0 until an attempt has failed.
	Expiry int64
}

// MaxUrgentWithdrawalCount is about the ids whose withdrawal fits a request that waits for no throttle.
const MaxUrgentWithdrawalCount = 256

// WithdrawalUpdate changes pending withdrawals, whose serials are distinct.
type WithdrawalUpdate struct {
	// Added are ignored if their serials are pending, and Changed unless they are.
	Added, Changed []PendingWithdrawal
	Ended          []uint64
}

// Catalog is the content that a peer provides. No serial is 0.
type Catalog interface {
	State
	Groups
	Snapshotter
	// IsRestored reports whether the catalog came from a backup or from damaged files, and so may have
	// ids that were withdrawn since. That lasts, also across restarts, until SetRestored(false).
	IsRestored() (bool, error)
	SetRestored(isRestored bool) error
	// Get returns the serial of each multihash, or 0 where there is none.
	Get(multihashes [][]byte) ([]uint64, error)
	// Add returns the serial of each multihash. The absent ones get consecutive
	// serials from firstSerial, which must exceed every serial ever added. It
	// saves state as SaveState does, atomically.
	Add(multihashes [][]byte, firstSerial uint64, state []byte) ([]uint64, error)
	// AddRequests saves that the items with serials were provided again, at the provider's lease sequence.
	AddRequests(serials []uint64, sequence uint64) error
	// GetRequests returns the sequence of the last AddRequests for each serial of an item, or 0.
	GetRequests(serials []uint64) ([]uint64, error)
	// ReplaceSerials gives distinct items of the catalog consecutive serials from firstSerial, as in Add. They stay
	// in their groups, and their earlier serials become pending withdrawals. It saves state too, all atomically.
	ReplaceSerials(items []Provided, firstSerial uint64, state []byte) error
	// Remove deletes the multihashes and returns how many were present.
	Remove(multihashes [][]byte) (int, error)
	// RemoveAndWithdraw is Remove that keeps the items as pending withdrawals, atomically.
	RemoveAndWithdraw(multihashes [][]byte, nextSerial uint64) (int, error)
	// ListPendingWithdrawals returns up to maxCount, by ascending serial, from minSerial onwards.
	ListPendingWithdrawals(minSerial uint64, maxCount int) ([]PendingWithdrawal, error)
	// GetPendingWithdrawals returns those that have one of serials, in that order.
	GetPendingWithdrawals(serials []uint64) ([]PendingWithdrawal, error)
	// UpdatePendingWithdrawals applies update atomically. It returns the change in their number.
	UpdatePendingWithdrawals(update WithdrawalUpdate) (int, error)
	// Withdraw is Remove for ids that lapse at their expiry. Unless expiry is 0, it
	// keeps the items for ListWithdrawn, atomically.
	Withdraw(multihashes [][]byte, expiry int64) (int, error)
	// ListWithdrawn returns up to maxCount items that have one expiry, in ascending order
	// of expiry and then serial, from minExpiry and minSerial onwards.
	ListWithdrawn(minExpiry int64, minSerial uint64, maxCount int) (items []Provided, expiry int64, err error)
	// DeleteWithdrawn takes items of a result of ListWithdrawn.
	DeleteWithdrawn(expiry int64, items []Provided) error
	// UpdateIndex applies a bounded number of earlier changes to the order of
	// scheme, and reports whether none is left. The catalog may have been written
	// by software that lacks scheme.
	UpdateIndex(scheme record.Scheme) (isCurrent bool, err error)
	// Scan visits the items in the index of scheme in ascending order of offset,
	// from start onwards. An offset is the first 8 bytes of a position. The
	// multihash is valid only during the visit.
	Scan(scheme record.Scheme, start uint64, visit func(offset uint64, item Provided) bool) error
	// ListUnconverted returns, by ascending serial, up to maxCount items without a conversion for version.
	ListUnconverted(version keyspace.Version, maxCount int) ([]Provided, error)
	// AddConversions takes items in any order, with every Conversion set. It skips those
	// that were removed meanwhile, and those that have a conversion.
	AddConversions(version keyspace.Version, items []Provided) error
	// LoadConversions sets the Conversion of those of items that have one for version.
	LoadConversions(version keyspace.Version, items []Provided) error
	// ListUnchecked returns, by ascending serial and with their conversions, up to maxCount
	// converted items after the last serial that AddChecks was given for version. It stops
	// at the first unconverted item.
	ListUnchecked(version keyspace.Version, maxCount int) ([]Provided, error)
	// AddChecks marks the conversions up to lastSerial as checked, and replaces those of
	// corrected. It skips the items that were removed meanwhile.
	AddChecks(version keyspace.Version, lastSerial uint64, corrected []Provided) error
	// ScanConverted is Scan for the items that have a conversion for version.
	ScanConverted(version keyspace.Version, start uint64, visit func(offset uint64, item Provided) bool) error
	// ScanSerials visits the serials within bounds as maximal ascending ranges.
	ScanSerials(bounds record.SerialRange, visit func(record.SerialRange) bool) error
	// ScanItems visits the items whose serials are within each of ranges, by ascending serial.
	ScanItems(ranges []record.SerialRange, visit func(Provided)) error
	// GetCount returns the number of items without blocking.
	GetCount() int
}

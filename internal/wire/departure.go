package wire

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// departureExtension is the number of Reconcile.Departure and of ReconcileReply.Departed, and
// counterExtension that of History.Counter.
const departureExtension, counterExtension = 8, 6

// The numbers of Reconcile.EmptyKeys and ReconcileReply.DepartedDisks.
const emptyKeysExtension, departedDisksExtension = 12, 12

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

// DepartedDisk is the disk of a stopped server. Counter is that of its Departure, or 0 once
// that covers no further view.
type DepartedDisk struct {
	Incarnation uint64
	Counter     DiskCounter
	// EmptyKeys is as in Reconcile.
	EmptyKeys keyspace.Set
}

// DepartedDiskList has an element for each of ReconcileReply.Departed.
type DepartedDiskList []DepartedDisk

// Code implements codec.Value.
func (m *DepartedDiskList) Code(c *codec.Codec) {
	codec.SliceFunc(c, (*[]DepartedDisk)(m), MaxPossibleHolderCount, func(disk *DepartedDisk) {
		codec.Uint(c, &disk.Incarnation)
		disk.Counter.Code(c)
		disk.EmptyKeys.Code(c)
	})
}

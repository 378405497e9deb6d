package store

import "io"

// Editor is the methods of a Catalog that add and withdraw items. Those of the catalog itself
// add to the unnamed group, and withdraw from all groups.
type Editor interface {
	Add(multihashes [][]byte, firstSerial uint64, state []byte) ([]uint64, error)
	RemoveAndWithdraw(multihashes [][]byte, nextSerial uint64) (int, error)
	Withdraw(multihashes [][]byte, expiry int64) (int, error)
}

// GroupSize is a named group that is not empty.
type GroupSize struct {
	Name  string `json:"name"`
	Count int    `json:"count"`
}

// Groups divides a catalog into sets that may overlap. Every item is in at least one, and
// the name "" stands for the items that were added without a name.
type Groups interface {
	// GetGroup returns an Editor that adds to one group. It withdraws from that group
	// alone, and removes and counts only the items that are in no other.
	GetGroup(name string) Editor
	// GetGroupNames returns the groups of each multihash in ascending order, or nil where it is absent.
	GetGroupNames(multihashes [][]byte) ([][]string, error)
	// ListGroup returns up to maxCount items of a named group from minSerial onwards, and the serial of the next, or 0.
	ListGroup(name string, minSerial uint64, maxCount int) (multihashes [][]byte, nextSerial uint64, err error)
	// ListGroupSizes returns up to maxCount groups whose names follow after, in ascending order.
	ListGroupSizes(after string, maxCount int) ([]GroupSize, error)
}

// Snapshotter writes one state of a catalog, while that may change.
type Snapshotter interface {
	// WriteSnapshot returns the number of items in it.
	WriteSnapshot(output io.Writer) (itemCount int, err error)
}

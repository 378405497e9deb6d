package schema

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/store/kv"
)

// An item without a row in membershipTable is in the unnamed group alone, so a catalog without
// named groups has none of these tables.
const (
	// membershipTable has an empty row for each serial and group name, which may be "".
	membershipTable table = 'M'
	// groupItemTable has an empty row for each name, 0 and serial.
	groupItemTable table = 'G'
	// groupSizeTable counts those rows for each name.
	groupSizeTable table = 'N'
)

const (
	membershipNameOffset = 1 + 8
	// maxLoadedNameCount bounds the work for a block that many groups share.
	maxLoadedNameCount = 8
	// maxSkippedRowCount rows take about as long as a seek.
	maxSkippedRowCount = 32
)

// scope is the groups that an edit applies to.
type scope struct {
	name string
	// isAll makes a withdrawal ignore name.
	isAll bool
}

func newMembershipKey(serial uint64, name string) []byte {
	return membershipTable.newKey(encodeKeyPart(serial), []byte(name))
}

func newGroupPrefix(name string) []byte { return groupItemTable.newKey([]byte(name), []byte{0}) }

func newGroupItemKey(name string, serial uint64) []byte {
	return binary.BigEndian.AppendUint64(newGroupPrefix(name), serial)
}

// GetCatalogTableEnd is GetTableGroupEnd for a catalog. The rows of memberships are so small that their files
// have filters which no cache holds, and each Get in such a file would read its filter. So they are only scanned.
func GetCatalogTableEnd(key []byte) []byte {
	if len(key) == 0 || table(key[0]) <= membershipTable {
		return (membershipTable + 1).newKey()
	}
	return nil
}

// listMemberships returns the names of one serial in ascending order.
func listMemberships(reader kv.Reader, serial uint64) (names []string) {
	prefix := newMembershipKey(serial, "")
	for key := range kv.ScanPrefix(reader, prefix) {
		names = append(names, string(key[len(prefix):]))
	}
	return names
}

// loadMemberships returns up to maxLoadedNameCount names of each of serials. Nearby serials share a seek.
func loadMemberships(reader kv.Reader, serials []uint64) map[uint64][]string {
	names, end := map[uint64][]string{}, (membershipTable + 1).newKey()
	remaining := slices.Compact(slices.Sorted(slices.Values(serials)))
	remaining = slices.DeleteFunc(remaining, func(serial uint64) bool { return serial == 0 })
	for needsSeek := true; needsSeek && len(remaining) > 0; {
		skippedCount := 0
		needsSeek = false
		for key := range reader.Scan(newMembershipKey(remaining[0], ""), end) {
			serial := decodeNumberKey(reader, key[:min(len(key), membershipNameOffset)])
			for len(remaining) > 0 && (remaining[0] < serial || len(names[remaining[0]]) == maxLoadedNameCount) {
				remaining = remaining[1:]
			}
			if len(remaining) == 0 || reader.Err() != nil {
				break
			}
			if remaining[0] == serial {
				names[serial], skippedCount = append(names[serial], string(key[membershipNameOffset:])), 0
			} else if skippedCount++; skippedCount > maxSkippedRowCount {
				needsSeek = true
				break
			}
		}
	}
	return names
}

// groupEditor collects the changes of memberships in one update. It takes each serial at most once.
type groupEditor struct {
	reader kv.Reader
	batch  *kv.Batch
	// memberships is from loadMemberships.
	memberships map[uint64][]string
	// sizes has the new size of each changed group, and names their order.
	sizes map[string]uint64
	names []string
}

// newGroupEditor takes the serials of the existing items that the update concerns, and zeros.
func newGroupEditor(reader kv.Reader, batch *kv.Batch, serials []uint64) *groupEditor {
	return &groupEditor{reader: reader, batch: batch, memberships: loadMemberships(reader, serials), sizes: map[string]uint64{}}
}

func (e *groupEditor) hasMembership(serial uint64, name string) bool {
	if names := e.memberships[serial]; len(names) < maxLoadedNameCount {
		return slices.Contains(names, name)
	}
	for range e.reader.Scan(newMembershipKey(serial, name), newMembershipKey(serial, name+"\x00")) {
		return true
	}
	return false
}

func (e *groupEditor) setMembership(serial uint64, name string, isMember bool) {
	*e.batch = append(*e.batch, kv.Mutation{Key: newMembershipKey(serial, name), IsDeletion: !isMember})
	if name == "" {
		return
	}
	*e.batch = append(*e.batch, kv.Mutation{Key: newGroupItemKey(name, serial), IsDeletion: !isMember})
	size, isKnown := e.sizes[name]
	if !isKnown {
		size, e.names = getCounter(e.reader, groupSizeTable.newKey([]byte(name))), append(e.names, name)
	}
	if isMember {
		e.sizes[name] = size + 1
	} else {
		e.sizes[name] = max(size, 1) - 1
	}
}

// addItem puts the item with serial in the group name.
func (e *groupEditor) addItem(serial uint64, name string, isNew bool) {
	if isNew {
		if name != "" {
			e.setMembership(serial, name, true)
		}
		return
	}
	switch hasNames := len(e.memberships[serial]) > 0; {
	case hasNames && !e.hasMembership(serial, name):
		e.setMembership(serial, name, true)
	case !hasNames && name != "":
		e.setMembership(serial, "", true)
		e.setMembership(serial, name, true)
	}
}

// removeItem takes the item with serial out of the groups of s, and reports whether it is in none afterwards.
func (e *groupEditor) removeItem(serial uint64, s scope) (isLast bool) {
	names := e.memberships[serial]
	if s.isAll {
		if len(names) == maxLoadedNameCount {
			names = listMemberships(e.reader, serial)
		}
		for _, name := range names {
			e.setMembership(serial, name, false)
		}
		return true
	}
	if len(names) == 0 || !e.hasMembership(serial, s.name) {
		return len(names) == 0 && s.name == ""
	}
	e.setMembership(serial, s.name, false)
	return len(names) == 1
}

func (e *groupEditor) writeSizes() {
	for _, name := range e.names {
		setCounter(e.batch, groupSizeTable.newKey([]byte(name)), e.sizes[name])
	}
}

// group implements store.Editor.
type group struct {
	catalog *Catalog
	scope   scope
}

// GetGroup implements store.Groups.
func (c *Catalog) GetGroup(name string) store.Editor { return group{c, scope{name: name}} }

func (g group) Add(multihashes [][]byte, firstSerial uint64, state []byte) ([]uint64, error) {
	return g.catalog.addItems(g.scope.name, multihashes, firstSerial, state)
}

func (g group) RemoveAndWithdraw(multihashes [][]byte, nextSerial uint64) (int, error) {
	return g.catalog.removeItems(g.scope, multihashes, func(batch *kv.Batch, item store.Provided) {
		setPendingWithdrawal(batch, store.PendingWithdrawal{Provided: item, NextSerial: nextSerial, IsUrgent: len(multihashes) <= store.MaxUrgentWithdrawalCount})
	})
}

func (g group) Withdraw(multihashes [][]byte, expiry int64) (int, error) {
	return g.catalog.removeItems(g.scope, multihashes, func(batch *kv.Batch, item store.Provided) {
		if expiry != 0 {
			batch.Set(newWithdrawalKey(expiry, item.Serial), bytes.Clone(item.Multihash))
		}
	})
}

// GetGroupNames implements store.Groups.
func (c *Catalog) GetGroupNames(multihashes [][]byte) (names [][]string, err error) {
	list, names := newKeyList(multihashes), make([][]string, len(multihashes))
	return names, c.database.View(func(reader kv.Reader) {
		serials, _ := list.findSerials(reader)
		for i, serial := range serials {
			if serial == 0 {
				continue
			}
			if names[i] = listMemberships(reader, serial); names[i] == nil {
				names[i] = []string{""}
			}
		}
	})
}

// ListGroup implements store.Groups.
func (c *Catalog) ListGroup(name string, minSerial uint64, maxCount int) (multihashes [][]byte, nextSerial uint64, err error) {
	prefix := newGroupPrefix(name)
	err = c.database.View(func(reader kv.Reader) {
		for key := range reader.Scan(newGroupItemKey(name, minSerial), kv.GetPrefixEnd(prefix)) {
			serial := decodeNumberKey(reader, key[len(prefix)-1:])
			if len(multihashes) == maxCount {
				nextSerial = serial
				return
			}
			multihash, exists := reader.Get(newItemKey(serial))
			if !exists {
				reader.Fail(fmt.Errorf("a group has the serial %d, which the catalog lacks", serial))
				return
			}
			multihashes = append(multihashes, bytes.Clone(multihash))
		}
	})
	return multihashes, nextSerial, err
}

// ListGroupSizes implements store.Groups.
func (c *Catalog) ListGroupSizes(after string, maxCount int) (sizes []store.GroupSize, err error) {
	err = c.database.View(func(reader kv.Reader) {
		for key, data := range reader.Scan(groupSizeTable.newKey([]byte(after), []byte{0}), kv.GetPrefixEnd(groupSizeTable.newKey())) {
			var size counter
			if len(sizes) == maxCount || !decodeRow(reader, key, data, &size) {
				return
			}
			sizes = append(sizes, store.GroupSize{Name: string(key[1:]), Count: int(size)})
		}
	})
	return sizes, err
}

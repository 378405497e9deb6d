package schema

import (
	"github.com/wayfern/wayfern/internal/store/kv"
)

// salvagedMembership puts the item with serial in the group name.
type salvagedMembership struct {
	serial uint64
	name   string
}

// findSalvagedMemberships returns the memberships that a row of membershipTable or groupItemTable shows. A named
// one has a row in each, so either restores it, and the later one decides. The unnamed one has no second row.
// So an item that has lost a row of membershipTable gets it too, and no removal from a group withdraws that item.
func findSalvagedMemberships(reader kv.Reader, key []byte, row salvagedRow) []salvagedMembership {
	if len(key) < membershipNameOffset {
		return nil
	}
	if table(key[0]) == membershipTable {
		membership := salvagedMembership{decodeNumberKey(reader, key[:membershipNameOffset]), string(key[membershipNameOffset:])}
		if other, _ := getSalvagedRow(reader, newGroupItemKey(membership.name, membership.serial)); other.isDeletion && other.sequence > row.sequence {
			return nil
		}
		return []salvagedMembership{membership}
	}
	nameEnd := max(len(key)-membershipNameOffset, 1)
	membership := salvagedMembership{decodeNumberKey(reader, key[nameEnd:]), string(key[1:nameEnd])}
	if other, exists := getSalvagedRow(reader, newMembershipKey(membership.serial, membership.name)); exists && (!other.isDeletion || other.sequence > row.sequence) {
		return nil
	}
	return []salvagedMembership{membership, {serial: membership.serial}}
}

// addSalvagedMemberships skips the serials that the catalog lacks. It takes each named membership at most once.
func (c *Catalog) addSalvagedMemberships(memberships []salvagedMembership) error {
	return c.database.Update(func(reader kv.Reader, batch *kv.Batch) {
		editor := newGroupEditor(reader, batch, nil)
		for _, membership := range memberships {
			if _, exists := reader.Get(newItemKey(membership.serial)); exists {
				editor.setMembership(membership.serial, membership.name, true)
			}
		}
		editor.writeSizes()
	})
}

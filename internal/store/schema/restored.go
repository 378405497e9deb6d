package schema

import "github.com/wayfern/wayfern/internal/store/kv"

// restoredTable has one empty row while a catalog counts as restored.
const restoredTable table = 'z'

// IsRestored implements store.Catalog.
func (c *Catalog) IsRestored() (isRestored bool, err error) {
	err = c.database.View(func(reader kv.Reader) { _, isRestored = reader.Get(restoredTable.newKey()) })
	return isRestored, err
}

// SetRestored implements store.Catalog.
func (c *Catalog) SetRestored(isRestored bool) error {
	return c.database.Update(func(reader kv.Reader, batch *kv.Batch) {
		if _, exists := reader.Get(restoredTable.newKey()); isRestored {
			batch.Set(restoredTable.newKey(), nil)
		} else if exists {
			batch.Delete(restoredTable.newKey())
		}
	})
}

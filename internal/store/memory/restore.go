package memory

import (
	"github.com/wayfern/wayfern/internal/store/kv"
	"github.com/wayfern/wayfern/internal/store/schema"
)

// CloneAsRestored returns the store as package disk opens a copy of its files: without its state.
func (r *Records) CloneAsRestored() *Records {
	clone := r.Clone()
	_ = clone.database.Update(func(_ kv.Reader, batch *kv.Batch) { schema.DeleteState(batch) }) // memory never fails
	return clone
}

// CloneAsRestored returns the catalog as package disk opens a copy of its files.
func (c *Catalog) CloneAsRestored() *Catalog {
	clone := c.Clone()
	_ = clone.SetRestored(true) // memory never fails
	return clone
}

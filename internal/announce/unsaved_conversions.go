package announce

import (
	"maps"
	"slices"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
)

// maxUnsavedCount bounds the conversions in memory that wait for that of an earlier serial.
const maxUnsavedCount = 2 * MaxCallSize

// addUnsaved has the index take the conversions of a write. Otherwise the first renewal of
// these items would need bridges, of which an outage may leave too few.
func (c *converter) addUnsaved(items []store.Provided) {
	for _, item := range items[:min(len(items), maxUnsavedCount-len(c.unsaved))] {
		c.unsaved[item.Serial] = item.Conversion
	}
	if !c.isSaveQueued {
		c.isSaveQueued = true
		c.updates.Submit(1, c.saveConversions)
	}
}

// saveConversions stops at the first item without a conversion, since the index grows in serial order.
// After an error, updateIndex converts the items again and reports its own.
func (c *converter) saveConversions(done func()) {
	p, unsaved, savedSerial := c.provider, maps.Clone(c.unsaved), c.provider.lastSerial
	c.isSaveQueued = false
	p.Router.Offload(func() {
		items, err := p.Catalog.ListUnconverted(c.version, len(unsaved)+1)
		if index := slices.IndexFunc(items, func(item store.Provided) bool { return unsaved[item.Serial] == nil }); index >= 0 {
			items, savedSerial = items[:index], items[index].Serial-1
		}
		for i := range items {
			items[i].Conversion = unsaved[items[i].Serial]
		}
		if err != nil || p.Catalog.AddConversions(c.version, items) != nil {
			savedSerial = 0
		}
	}, func() {
		maps.DeleteFunc(c.unsaved, func(serial uint64, _ *record.Conversion) bool { return serial <= savedSerial })
		done()
	})
}

package roster

import (
	"slices"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// FindShortageEnd returns the end of the last past view with fewer than minCount members,
// or 0 if the history has none. A keyspace that small is one region.
func (m *Membership) FindShortageEnd(minCount int) view.Epoch {
	for _, s := range slices.Backward(m.spans[keyspace.Prefix{}]) {
		if s.end != 0 && len(m.buildView(keyspace.Prefix{}, s).Members) < minCount {
			return s.end
		}
	}
	return 0
}

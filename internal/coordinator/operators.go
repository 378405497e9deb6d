package coordinator

import (
	"slices"

	"github.com/wayfern/wayfern/internal/identity"
)

// isListedOperator reports whether the network files of a majority of the coordinators list id,
// so that one outdated file neither restores a revoked key nor locks out the present one.
// A leader knows the files of those that follow it.
func (c *Coordinator) isListedOperator(id identity.PeerID) bool {
	count := 0
	for index, coordinator := range c.network.Coordinators {
		f := &c.fellows[index]
		if index == c.index && slices.Contains(c.network.Operators, id) || index != c.index && f.endpoint.ID == coordinator.ID && slices.Contains(f.process.operators, id) {
			count++
		}
	}
	return count >= identity.GetMajority(len(c.network.Coordinators))
}

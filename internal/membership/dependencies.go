package membership

import (
	"slices"

	"github.com/wayfern/wayfern/internal/wire"
)

// GetDependencies returns the servers whose records the coverage may claim although
// a quota has refused them, here or at a server from which this one has copied.
func (m *Member) GetDependencies() wire.PossibleHolders { return m.state.dependencies }

// GetDependencies returns those of the member when s was taken.
func (s Snapshot) GetDependencies() wire.PossibleHolders { return s.dependencies }

// SetDependencies replaces the dependencies.
func (m *Member) SetDependencies(dependencies wire.PossibleHolders) {
	m.state.dependencies = dependencies
}

// AddDependencies must run before the coverage that relies on added is reported.
func (m *Member) AddDependencies(added wire.PossibleHolders) {
	dependencies := slices.Clone(m.state.dependencies)
	for _, holder := range added {
		if index := slices.IndexFunc(dependencies, func(known wire.PossibleHolder) bool { return known.Endpoint.ID == holder.Endpoint.ID }); index >= 0 {
			known := &dependencies[index]
			known.Keys, known.LastEpoch = known.Keys.Union(holder.Keys), max(known.LastEpoch, holder.LastEpoch)
		} else if holder.Endpoint.ID != m.config.Self.ID {
			dependencies = append(dependencies, holder)
		}
	}
	m.SetDependencies(dependencies)
}

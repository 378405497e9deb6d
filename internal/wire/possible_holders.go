package wire

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// MaxPossibleHolderCount bounds a PossibleHolders.
const MaxPossibleHolderCount = view.MaxMemberCount

// PossibleHolder is a server that may hold records of Keys, written up to LastEpoch, which the replicas lack.
type PossibleHolder struct {
	Endpoint  identity.Endpoint
	Keys      keyspace.Set
	LastEpoch view.Epoch
}

// PossibleHolders is immutable once shared.
type PossibleHolders []PossibleHolder

// Code implements codec.Value.
func (m *PossibleHolders) Code(c *codec.Codec) {
	codec.SliceFunc(c, (*[]PossibleHolder)(m), MaxPossibleHolderCount, func(holder *PossibleHolder) {
		holder.Endpoint.Code(c)
		holder.Keys.Code(c)
		codec.Uint(c, &holder.LastEpoch)
	})
}

// GetExtension returns the value of an optional field with m, which is nil if m is empty.
func (m PossibleHolders) GetExtension() *PossibleHolders {
	if len(m) == 0 {
		return nil
	}
	return &m
}

// GetList reverses GetExtension.
func (m *PossibleHolders) GetList() PossibleHolders {
	if m == nil {
		return nil
	}
	return *m
}

// ListKeys returns the keys of each server.
func (m PossibleHolders) ListKeys() []keyspace.Set {
	sets := make([]keyspace.Set, len(m))
	for i := range m {
		sets[i] = m[i].Keys
	}
	return sets
}

// MapKeys returns the servers with the keys that getKeys gives them, without those that get none.
func (m PossibleHolders) MapKeys(getKeys func(PossibleHolder) keyspace.Set) (mapped PossibleHolders) {
	for _, holder := range m {
		if holder.Keys = getKeys(holder); !holder.Keys.IsEmpty() {
			mapped = append(mapped, holder)
		}
	}
	return mapped
}

// Requirements is the servers, besides the sources of gaps, that a reader must read before it relies on a Standing.
type Requirements struct {
	// Dependencies is the servers whose records the sender has refused for a quota.
	Dependencies PossibleHolders
	// Gaps has an element for each of Standing.Gaps.
	Gaps []Displacement
}

// Code implements codec.Value.
func (m *Requirements) Code(c *codec.Codec) {
	m.Dependencies.Code(c)
	codec.Slice(c, &m.Gaps, MaxGapCount)
}

// Displacement is History.Displaced of a gap as of CurrentEpoch, which is 0 if the server has not asked for it.
type Displacement struct {
	CurrentEpoch view.Epoch
	Displaced    PossibleHolders
}

// Code implements codec.Value.
func (m *Displacement) Code(c *codec.Codec) {
	codec.Uint(c, &m.CurrentEpoch)
	m.Displaced.Code(c)
}

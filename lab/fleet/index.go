package fleet

import (
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/world"
)

// ServerIndex finds the true closest servers of a keyspace.
type ServerIndex struct {
	servers   []*Node
	positions []keyspace.Position
}

// NewServerIndex indexes those of servers that speak version.
func NewServerIndex(servers []*Node, version keyspace.Version) *ServerIndex {
	index := &ServerIndex{}
	for _, server := range servers {
		if server.Spec.Version >= version {
			index.servers, index.positions = append(index.servers, server), append(index.positions, server.Endpoint.ID.Position())
		}
	}
	return index
}

// FindClosest returns the keyspace.ReplicaCount servers closest to target, closest first.
func (s *ServerIndex) FindClosest(target keyspace.Position) (closest []*Node) {
	for _, index := range world.SelectClosest(target, s.positions) {
		closest = append(closest, s.servers[index])
	}
	return closest
}

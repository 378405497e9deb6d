package worker

import (
	"fmt"
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/lab/world"
)

// visitStores visits the store of each of servers that runs here and speaks the keyspace.
func (s *Service) visitStores(servers []world.NodeID, version keyspace.Version, visit func(world.NodeID, store.Records) error) error {
	for _, server := range servers {
		if i := s.findInstance(server); i != nil && i.stores[version] != nil {
			if err := visit(server, i.stores[version]); err != nil && i.context.Err() == nil {
				return fmt.Errorf("node %d: %w", server, err)
			}
		}
	}
	return nil
}

// GetCopies answers queries for the servers of this worker.
func (s *Service) GetCopies(queries []world.CopyQuery, copies *[][]world.Copy) error {
	*copies = make([][]world.Copy, len(queries))
	for index, query := range queries {
		if err := s.visitStores(query.Servers, query.Keyspace, func(server world.NodeID, records store.Records) error {
			found, err := query.ReadCopies(server, records, time.Now())
			(*copies)[index] = append((*copies)[index], found...)
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// Plant writes planting to the servers of this worker.
func (s *Service) Plant(planting world.SignedPlanting, _ *None) error {
	return planting.Write(s.setup.Network.ID, func(server world.NodeID, version keyspace.Version) store.Records {
		if i := s.findInstance(server); i != nil && i.context.Err() == nil {
			return i.stores[version]
		}
		return nil
	})
}

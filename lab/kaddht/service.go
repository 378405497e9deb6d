package main

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/lab/compare/peernet"
	"github.com/wayfern/wayfern/lab/fleet/worker"
	"github.com/wayfern/wayfern/lab/world"
)

// Service has the methods of the fleet's protocol that a comparison uses. The
// embedded service provides the link model and the costs, and runs no node.
type Service struct {
	*worker.Service
	// nodes maps a worker.Run to its *node.
	nodes sync.Map
}

func newService() *Service { return &Service{Service: worker.NewService()} }

// Start binds the socket of a node.
func (s *Service) Start(request worker.Request[worker.Start], _ *world.Started) error {
	n := &node{spec: request.Argument.Spec}
	var err error
	if n.directory, err = s.PrepareDisk(n.spec); err == nil {
		n.conn, err = s.ListenStandard(request.Argument)
	}
	if err != nil {
		return fmt.Errorf("start node %d: %w", n.spec.ID, err)
	}
	n.socket = s.SelectSocket(n.conn)
	n.context, n.cancel = context.WithCancel(context.Background())
	s.nodes.Store(request.Run, n)
	return nil
}

// runOnNode fails with world.ErrStopped unless run is still running when operation returns.
func (s *Service) runOnNode(run worker.Run, operation func(*node) error) error {
	value, _ := s.nodes.Load(run)
	n, isRunning := value.(*node)
	if !isRunning {
		return world.ErrStopped
	}
	if err := operation(n); n.context.Err() == nil {
		return err
	}
	return world.ErrStopped
}

// Join creates the host and the DHT of a started node.
func (s *Service) Join(request worker.Request[peernet.Join], _ *worker.None) error {
	return s.runOnNode(request.Run, func(n *node) error { return n.join(request.Argument) })
}

// WarmUp returns once a joined node has settled.
func (s *Service) WarmUp(request worker.Request[worker.None], _ *worker.None) error {
	return s.runOnNode(request.Run, (*node).warmUp)
}

// Stop stops a node.
func (s *Service) Stop(request worker.Request[world.StopMode], _ *worker.None) error {
	value, isRunning := s.nodes.LoadAndDelete(request.Run)
	if !isRunning {
		return world.ErrStopped
	}
	return value.(*node).stop(request.Argument == world.StopGraceful)
}

// Find runs FindProvidersAsync.
func (s *Service) Find(request worker.Request[worker.Find], result *world.FindResult) error {
	return s.runOnNode(request.Run, func(n *node) (err error) {
		*result, err = n.findProviders(request.Argument.Content, request.Argument.Options)
		return err
	})
}

// Provide announces contents one at a time. IsStored means only that the DHT
// returned no error, since servers acknowledge nothing.
func (s *Service) Provide(request worker.Request[worker.Provide], results *[]announce.Result) error {
	return s.runOnNode(request.Run, func(n *node) error {
		ctx, cancel := context.WithTimeout(n.context, cmp.Or(request.Argument.Timeout, announce.DefaultTimeout))
		defer cancel()
		for _, content := range request.Argument.Contents {
			*results = append(*results, announce.Result{IsStored: n.router.Provide(ctx, newCID(content), true) == nil})
		}
		return nil
	})
}

// ProvideAll announces contents with the sweeping provider. It reports none as
// unconfirmed, since servers acknowledge nothing.
func (s *Service) ProvideAll(request worker.Request[[]world.Content], _ *int) error {
	return s.runOnNode(request.Run, func(n *node) error { return n.provideAll(request.Argument) })
}

// Renew reprovides the keystore of a restarted node.
func (s *Service) Renew(request worker.Request[worker.None], _ *worker.None) error {
	return s.runOnNode(request.Run, (*node).renew)
}

// WithdrawAtExpiry removes contents from the keystore.
func (s *Service) WithdrawAtExpiry(request worker.Request[[]world.Content], _ *int) error {
	return s.runOnNode(request.Run, func(n *node) error {
		if err := n.startSweeper(); err != nil {
			return err
		}
		return n.sweeper.StopProviding(newMultihashes(request.Argument)...)
	})
}

// GetCopies answers queries for the servers of this worker, without providers or expiries.
func (s *Service) GetCopies(queries []world.CopyQuery, copies *[][]world.Copy) (err error) {
	*copies = make([][]world.Copy, len(queries))
	servers := map[world.NodeID]*node{}
	for _, value := range s.nodes.Range {
		servers[value.(*node).spec.ID] = value.(*node)
	}
	for index, query := range queries {
		for _, server := range query.Servers {
			if n := servers[server]; n != nil {
				providers, err := n.dht.ProviderStore().GetProviders(n.context, world.NewMultihash(query.Content))
				if err != nil {
					return err
				}
				for range providers {
					(*copies)[index] = append((*copies)[index], world.Copy{Server: server})
				}
			}
		}
	}
	return nil
}

// PadTable adds contacts that do not run to the routing table.
func (s *Service) PadTable(request worker.Request[int], _ *worker.None) error {
	return s.runOnNode(request.Run, func(n *node) error { return n.padTable(request.Argument) })
}

// SendQueries sends GET_PROVIDERS from plain sockets.
func (s *Service) SendQueries(request worker.Request[worker.QueryLoad], counts *worker.QueryCounts) error {
	return s.runOnNode(request.Run, func(n *node) (err error) {
		*counts, err = n.readers.Run(n.context, &request.Argument, n.newReader)
		return err
	})
}

package worker

import (
	"context"
	"time"

	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/lab/world"
)

// ProvideAll announces contents, and returns how many are unconfirmed.
func (s *Service) ProvideAll(request Request[[]world.Content], unconfirmedCount *int) error {
	return callPeer(s, request.Run, unconfirmedCount, func(ctx context.Context, n *node.Node) (count int, err error) {
		results, err := n.Provide(ctx, world.NewMultihashes(request.Argument), 0)
		for _, result := range results {
			if !result.IsStored {
				count++
			}
		}
		return count, err
	})
}

// Renew waits for the renewal with which a node starts, which has ended when its traffic has.
func (s *Service) Renew(request Request[None], _ *None) error {
	const quietTime, maxQuietByteCount = 4 * time.Second, 2000
	return s.runOnInstance(request.Run, func(i *instance) error {
		time.Sleep(s.setup.Network.ProbeInterval) // the renewal starts within 1.25 of these
		for i.context.Err() == nil {
			previous := s.network.GetTraffic(request.Run.Node)
			if time.Sleep(quietTime); s.network.GetTraffic(request.Run.Node)-previous < maxQuietByteCount {
				break
			}
		}
		return nil
	})
}

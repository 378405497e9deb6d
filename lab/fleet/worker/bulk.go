package worker

import (
	"context"

	"github.com/wayfern/wayfern/internal/node"
	"github.com/wayfern/wayfern/lab/world"
)

// ProvideAll runs node.Node.ProvideStream, and returns how many contents are unconfirmed.
func (s *Service) ProvideAll(request Request[[]world.Content], unconfirmedCount *int) error {
	return callPeer(s, request.Run, unconfirmedCount, func(ctx context.Context, n *node.Node) (int, error) {
		progress, err := n.ProvideStream(ctx, func(yield func([]byte, error) bool) {
			for _, content := range request.Argument {
				if !yield(world.NewMultihash(content), nil) {
					return
				}
			}
		}, 0, nil)
		return progress.UnconfirmedCount, err
	})
}

// Renew runs node.Node.Renew.
func (s *Service) Renew(request Request[None], result *None) error {
	return callPeer(s, request.Run, result, func(ctx context.Context, n *node.Node) (None, error) {
		_, err := n.Renew(ctx) // the caller reads the servers' stores
		return None{}, err
	})
}

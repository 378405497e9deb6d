package node

import (
	"context"

	"github.com/wayfern/wayfern/internal/membership"
	"github.com/wayfern/wayfern/internal/wire"
)

// ListServers asks the leading coordinator for the servers that match request.
func (p *process) ListServers(ctx context.Context, request *wire.GetServers) (*wire.Servers, error) {
	return callCoordinator[*wire.Servers](ctx, p, request)
}

// ProbeCoordinators asks every coordinator about itself, which needs no leader.
func (p *process) ProbeCoordinators(ctx context.Context) ([]membership.CoordinatorHealth, error) {
	return await(ctx, p, func(done func([]membership.CoordinatorHealth, error)) func() {
		p.coordinators.ProbeAll(p.live, func(health []membership.CoordinatorHealth) { done(health, nil) })
		return nil
	})
}

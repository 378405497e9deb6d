package node

import (
	"context"
	"time"

	"github.com/wayfern/wayfern/internal/blockers"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/wire"
)

// ListBlockers returns the old servers and, unless authorization is nil, the old clients and providers.
func (p *process) ListBlockers(ctx context.Context, authorization *policy.CensusAuthorization) (blockers.Report, error) {
	if authorization != nil {
		network, err := p.GetConfiguration(ctx)
		if err != nil {
			return blockers.Report{}, err
		}
		// Without a known operator no coordinator has answered, which the sweep reports.
		if err := authorization.Check(network, p.endpoint.ID, time.Now()); err != nil && len(network.Operators) > 0 {
			return blockers.Report{}, wire.NewFailure(wire.FailureForbidden, "%v", err)
		}
	}
	tally, err := await(ctx, p, func(done func(*blockers.Tally, error)) func() {
		return blockers.Start(blockers.Config{Host: p.relays, ResolveView: p.resolveView, Client: p.coordinators, RequestTimeout: p.live.RequestTimeout, RenewInterval: p.live.RenewInterval, Authorization: authorization}, done)
	})
	if err != nil {
		return blockers.Report{}, err
	}
	return tally.NewReport(), nil
}

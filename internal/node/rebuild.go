package node

import (
	"context"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/coordinator"
)

// PlanRebuild asks the network whether this coordinator may rebuild the others, and returns what an operator must sign.
func (s *Coordinator) PlanRebuild(ctx context.Context, request coordinator.RebuildRequest) (*coordinator.RebuildPlan, error) {
	return await(ctx, &s.process, func(done func(*coordinator.RebuildPlan, error)) func() {
		s.coordinator.PlanRebuild(request, done)
		return nil
	})
}

// Rebuild returns once the history that authorized starts is durable here.
func (s *Coordinator) Rebuild(ctx context.Context, authorized *config.Revision) error {
	_, err := await(ctx, &s.process, func(done func(struct{}, error)) func() {
		s.coordinator.Rebuild(authorized, func(err error) { done(struct{}{}, err) })
		return nil
	})
	return err
}

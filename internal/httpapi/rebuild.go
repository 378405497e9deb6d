package httpapi

import (
	"context"
	"net/http"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/coordinator"
)

const (
	rebuildPlanPath = "/api/v1/network/rebuild-plan"
	rebuildPath     = "/api/v1/network/rebuild"
)

// RebuildPlan is a coordinator.RebuildPlan.
type RebuildPlan struct {
	// Revision is the encoded config.Revision that an operator must authorize.
	Revision              []byte `json:"revision"`
	ReadyCoordinatorCount int    `json:"ready_coordinator_count"`
	AnsweredServerCount   int    `json:"answered_server_count"`
	SilentServerCount     int    `json:"silent_server_count"`
	Policy                Policy `json:"policy"`
}

type rebuildRequest struct {
	Revision []byte `json:"revision"`
}

func (a *api) requireCoordinator(next http.Handler) http.Handler {
	if a.coordinator != nil {
		return next
	}
	return newErrorHandler(http.StatusNotImplemented, "only a coordinator serves this request; use the API of one that has survived")
}

func (a *api) planRebuild(r *http.Request) (any, error) {
	request, err := decodeBody[coordinator.RebuildRequest](r)
	if err != nil {
		return nil, err
	}
	plan, err := a.coordinator.PlanRebuild(r.Context(), request)
	if err != nil {
		return nil, err
	}
	survey := &plan.Survey
	return RebuildPlan{codec.Encode(plan.Revision), survey.ReadyCoordinatorCount, survey.AnsweredCount, survey.SilentCount, newPolicy(&survey.Policy)}, nil
}

func (a *api) rebuild(r *http.Request) (any, error) {
	request, err := decodeBody[rebuildRequest](r)
	if err != nil {
		return nil, err
	}
	var revision config.Revision
	if err := codec.Decode(request.Revision, &revision); err != nil {
		return nil, newError(http.StatusBadRequest, "invalid revision: %v", err)
	}
	return struct{}{}, a.coordinator.Rebuild(r.Context(), &revision)
}

// PlanRebuild asks a coordinator for the revision with which it would rebuild the others.
func (c *Client) PlanRebuild(ctx context.Context, request coordinator.RebuildRequest) (RebuildPlan, error) {
	return call[RebuildPlan](ctx, c, rebuildPlanPath, request)
}

// Rebuild runs the coordinator's latest plan, whose revision an operator has authorized.
func (c *Client) Rebuild(ctx context.Context, authorized *config.Revision) error {
	_, err := call[struct{}](ctx, c, rebuildPath, rebuildRequest{codec.Encode(authorized)})
	return err
}

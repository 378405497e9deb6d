package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/wayfern/wayfern/internal/blockers"
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/policy"
)

const blockersPath = "/api/v1/network/blockers"

type blockersRequest struct {
	// Authorization is an encoded policy.CensusAuthorization, or empty.
	Authorization []byte `json:"authorization"`
}

func (a *api) listBlockers(r *http.Request) (any, error) {
	request, err := decodeBody[blockersRequest](r)
	if err != nil {
		return nil, err
	}
	var authorization *policy.CensusAuthorization
	if len(request.Authorization) > 0 {
		authorization = &policy.CensusAuthorization{}
		if err := codec.Decode(request.Authorization, authorization); err != nil {
			return nil, newError(http.StatusBadRequest, "invalid authorization: %v", err)
		}
	}
	return a.process.ListBlockers(r.Context(), authorization)
}

// ListBlockers returns the old servers and, unless authorization is nil, the old clients and providers.
func (c *Client) ListBlockers(ctx context.Context, authorization *policy.CensusAuthorization) (report blockers.Report, err error) {
	var body blockersRequest
	if authorization != nil {
		body.Authorization = codec.Encode(authorization)
	}
	request, err := c.newRequest(ctx, blockersPath, body)
	if err != nil {
		return report, err
	}
	response, err := c.send(request)
	if err != nil {
		return report, err
	}
	defer response.Body.Close()
	// The report of a large network can exceed maxResponseSize.
	if err := json.NewDecoder(response.Body).Decode(&report); err != nil {
		return report, fmt.Errorf("read the response of the API at %s: %w", c.baseURL, err)
	}
	return report, nil
}

package httpapi

import (
	"context"
	"net/http"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/policy"
)

const (
	// DefaultHandoffTimeout bounds the handoff of a server that stops.
	DefaultHandoffTimeout = 5 * time.Second
	// DefaultDowngradeTimeout bounds the handoff before a downgrade.
	DefaultDowngradeTimeout = time.Minute
)

func (a *api) stop(r *http.Request) (any, error) {
	timeout, err := parseTimeout(r, DefaultHandoffTimeout)
	if err != nil {
		return nil, err
	}
	request, err := decodeBody[stopRequest](r)
	if err != nil {
		return nil, err
	}
	defer a.config.Stop()
	var response stopResponse
	if request.Handoff && a.peer != nil {
		// A caller that disconnects does not cut the handoff short.
		if err := a.peer.Leave(context.WithoutCancel(r.Context()), timeout); err != nil {
			a.config.Logger.Warn("stopping without a complete handoff", "error", err)
			response.HandoffError = err.Error()
		}
	}
	return response, nil
}

func (a *api) prepareDowngrade(r *http.Request) (any, error) {
	timeout, err := parseTimeout(r, DefaultDowngradeTimeout)
	if err != nil {
		return nil, err
	}
	return struct{}{}, a.peer.PrepareDowngrade(r.Context(), timeout)
}

func (a *api) executeCommand(r *http.Request) (any, error) {
	request, err := decodeBody[commandRequest](r)
	if err != nil {
		return nil, err
	}
	var command policy.Command
	if err := codec.Decode(request.Command, &command); err != nil {
		return nil, newError(http.StatusBadRequest, "invalid command: %v", err)
	}
	return struct{}{}, a.process.ExecuteCommand(r.Context(), command)
}

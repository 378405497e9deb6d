package simulation

import (
	"context"
	"log/slog"
	"time"

	"github.com/wayfern/wayfern/internal/host/virtual"
)

// elapsedHandler replaces the real time of log records with the virtual one.
type elapsedHandler struct {
	slog.Handler
	network *virtual.Network
}

// Handle implements slog.Handler.
func (h elapsedHandler) Handle(ctx context.Context, record slog.Record) error {
	record.Time = time.Time{}
	record.Add("elapsed", h.network.Elapsed().Round(time.Millisecond))
	return h.Handler.Handle(ctx, record)
}

// WithAttrs implements slog.Handler.
func (h elapsedHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return elapsedHandler{h.Handler.WithAttrs(attributes), h.network}
}

// WithGroup implements slog.Handler.
func (h elapsedHandler) WithGroup(name string) slog.Handler {
	return elapsedHandler{h.Handler.WithGroup(name), h.network}
}

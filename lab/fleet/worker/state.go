package worker

import (
	"context"

	"github.com/wayfern/wayfern/internal/store"
)

// queuedState lets the clients of a worker sync their state one at a
// time. At a revision all clients save at once, and only in the lab do they share
// the disk on which leases and consensus depend.
type queuedState struct {
	store.Cache
	// ctx ends at the crash of the client.
	ctx       context.Context
	semaphore chan struct{}
}

// SaveState implements store.State.
func (s queuedState) SaveState(state []byte) error {
	select {
	case s.semaphore <- struct{}{}:
		defer func() { <-s.semaphore }()
		return s.Cache.SaveState(state)
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
}

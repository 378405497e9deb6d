package devnet

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// pollInterval is the time between checks of a lock, a process or its readiness.
const pollInterval = 25 * time.Millisecond

// pollUntil calls check until it returns true or an error, or until ctx ends.
func pollUntil(ctx context.Context, check func() (bool, error)) error {
	for {
		if isDone, err := check(); isDone || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(pollInterval):
		}
	}
}

// runForEach calls operation for all peers concurrently. It returns the peers
// for which it succeeded, and the errors of the others.
func runForEach(peers []peerState, operation func(peerState) error) (succeeded []peerState, err error) {
	errs := make([]error, len(peers))
	var group sync.WaitGroup
	for index, peer := range peers {
		group.Go(func() { errs[index] = operation(peer) })
	}
	group.Wait()
	for index, peer := range peers {
		if errs[index] == nil {
			succeeded = append(succeeded, peer)
		} else {
			errs[index] = fmt.Errorf("%s: %w", peer.Name, errs[index])
		}
	}
	return succeeded, errors.Join(errs...)
}

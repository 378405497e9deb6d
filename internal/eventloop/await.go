package eventloop

import "context"

// Await runs start on loop and waits for the first value that it passes to done.
// If ctx ends first, the cancel function that start returned, unless it is nil,
// runs on the loop. After Close, Await returns ErrClosed. A callback of loop
// must not call it.
func Await[T any](ctx context.Context, loop *Loop, start func(done func(T)) (cancel func())) (T, error) {
	var zero T
	if err := ctx.Err(); err != nil {
		return zero, err
	}
	results := make(chan T, 1)
	var cancel func() // only the loop accesses cancel and isDone
	isDone := false
	isPosted := loop.Post(func() {
		cancel = start(func(result T) {
			if !isDone {
				isDone = true
				results <- result
			}
		})
	})
	if !isPosted {
		return zero, ErrClosed
	}
	select {
	case result := <-results:
		return result, nil
	case <-loop.Done():
		if len(results) > 0 {
			return <-results, nil
		}
		return zero, ErrClosed
	case <-ctx.Done():
		loop.Post(func() {
			if !isDone && cancel != nil {
				cancel()
			}
		})
		return zero, ctx.Err()
	}
}

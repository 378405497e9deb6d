package contentid

import (
	"context"
	"time"
)

// ReceiveBatch returns the items that arrive within delay, up to maxCount. isOpen
// is false once items is closed or ctx has ended.
func ReceiveBatch[T any](ctx context.Context, items <-chan T, maxCount int, delay time.Duration) (batch []T, isOpen bool) {
	for flush := time.After(delay); len(batch) < maxCount; {
		select {
		case item, isOpen := <-items:
			if !isOpen {
				return batch, false
			}
			batch = append(batch, item)
		case <-flush:
			return batch, true
		case <-ctx.Done():
			return nil, false
		}
	}
	return batch, true
}

package workqueue

import "time"

const (
	// inlineShareInverse limits inline work to a quarter of the elapsed time.
	inlineShareInverse = 4
	// inlineBurst is the inline work that is allowed after an idle period.
	inlineBurst = 2 * time.Millisecond
)

var clockOrigin = time.Now()

// ReadClock returns a positive monotonic time. It costs half as much as time.Now.
func ReadClock() time.Duration { return time.Since(clockOrigin) + time.Hour }

// InlineBudget decides whether a goroutine, such as the reader of a socket, may
// do a task itself. At low load, waking another thread costs more than most
// tasks. At high load the reader must keep reading, so that queues with
// priorities and limits form instead of one in the kernel. The zero value is a
// full budget. It is not safe for concurrent use.
type InlineBudget struct {
	// refillTime is when the budget will be full again.
	refillTime time.Duration
}

// IsAvailable reports whether a task may run inline at now.
func (b *InlineBudget) IsAvailable(now time.Duration) bool {
	return b.refillTime-now < inlineShareInverse*inlineBurst
}

// Spend records inline work from start to end.
func (b *InlineBudget) Spend(start, end time.Duration) {
	// The upper bound keeps one suspension of the process from ending inline work for long.
	b.refillTime = max(b.refillTime, start) + inlineShareInverse*min(end-start, 10*inlineBurst)
}

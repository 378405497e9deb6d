// Package flow is the policy that keeps failure from creating work: backoff, retry
// budgets, concurrency windows, a caller's admission and a server's shedding. It has
// no clock or random source, and nothing in it is safe for concurrent use.
package flow

import "time"

// GetBackoff returns base, doubled for each of failureCount failures, up to limit.
func GetBackoff(base, limit time.Duration, failureCount int) time.Duration {
	if shift := max(failureCount, 0); base <= limit>>shift {
		return base << shift
	}
	return limit
}

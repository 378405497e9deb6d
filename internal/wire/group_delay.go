package wire

import "time"

const (
	// MaxGroupDelay is how long a server may hold a bulk write, so that others share its sync.
	MaxGroupDelay = 100 * time.Millisecond
	// smallStoreDelay replaces it for a Store of fewer than minBulkStoreCount entries, for which a user may be waiting.
	smallStoreDelay, minBulkStoreCount = 25 * time.Millisecond, 16
	// maxDelayedCount is the keys of a write beside which its sync costs little.
	maxDelayedCount = 128
)

// GetGroupDelay returns how long a server may hold request. The caller adds that to its retransmission timeout.
func GetGroupDelay(request Message) time.Duration {
	switch request := request.(type) {
	case *Store:
		if count := len(request.Batch.Entries); count < minBulkStoreCount {
			return smallStoreDelay
		} else if count <= maxDelayedCount {
			return MaxGroupDelay
		}
	case *Intent:
		if !request.IsAnonymous && len(request.Fingerprints) <= maxDelayedCount { // an urgent announce is anonymous
			return MaxGroupDelay
		}
	}
	return 0
}

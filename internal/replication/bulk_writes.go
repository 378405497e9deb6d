package replication

import "time"

// bulkTimeoutCount is the request timeouts within which providers must write a page of
// entries for that to count as bulk writes. By default that is 7 times the production rate.
const bulkTimeoutCount = 3

// bulkWrites detects that providers are writing many entries. Most of what a replica
// lacks then is on its way to it, so a copy would only take the place of a write.
type bulkWrites struct {
	// entryCount is the entries that providers have written since startTime.
	entryCount         int
	startTime, endTime time.Duration
}

func (h *Holder) noteProviderWrite(entryCount int) {
	b, now, window := &h.bulkWrites, h.Router.Uptime(), bulkTimeoutCount*h.Router.Network.RequestTimeout
	if now-b.startTime > window {
		b.entryCount, b.startTime = 0, now
	}
	if b.entryCount += entryCount; b.entryCount >= pageSize {
		*b = bulkWrites{startTime: now, endTime: now + window}
	}
}

// hasBulkWrites is also true on a server that is too busy to reach that rate.
func (h *Holder) hasBulkWrites() bool {
	return h.Router.Uptime() < h.bulkWrites.endTime || h.reservations.IsContended(h.Router.Uptime())
}

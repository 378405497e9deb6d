package replica

import "time"

// bulkTimeoutCount is the request timeouts within which providers must write bulkEntryCount
// entries for that to count as bulk writes. By default that is 7 times the production rate.
const bulkTimeoutCount, bulkEntryCount = 3, 512

// bulkWrites detects that providers are writing, or copiers are reading, many entries. Most of what a replica
// lacks then is on its way to it, so a copy would only take the place of a write.
type bulkWrites struct {
	// entryCount is the entries that they have moved since startTime.
	entryCount         int
	startTime, endTime time.Duration
}

// NoteBulkWork counts entries that a provider has written, or a copier has read.
func (rp *Replica) NoteBulkWork(entryCount int) {
	b, now, window := &rp.bulkWrites, rp.Router.Uptime(), bulkTimeoutCount*rp.Router.Network.RequestTimeout
	if now-b.startTime > window {
		b.entryCount, b.startTime = 0, now
	}
	if b.entryCount += entryCount; b.entryCount >= bulkEntryCount {
		*b = bulkWrites{startTime: now, endTime: now + window}
	}
}

// HasBulkWrites is also true on a server that is too busy to reach that rate.
func (rp *Replica) HasBulkWrites() bool {
	return rp.Router.Uptime() < rp.bulkWrites.endTime || rp.Reservations.IsContended(rp.Router.Uptime())
}

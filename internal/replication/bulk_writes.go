package replication

import (
	"errors"
	"time"
)

// minLaggardShare is the share of a replica's records beyond which another one that lacks
// them is too slow for the writes. Pushing those, nearly all of which have their quorum
// already, would only slow it further.
const minLaggardShare = 0.02

var errLaggard = errors.New("the server lacks too many records")

// getLaggardShare returns the share of localCount that a laggard lacks, and 0 for any other server.
func getLaggardShare(localCount, remoteCount, toleratedCount int) float64 {
	if missingCount := localCount - remoteCount; missingCount > max(toleratedCount, int(minLaggardShare*float64(localCount))) {
		return float64(missingCount) / float64(localCount)
	}
	return 0
}

// bulkTimeoutCount is the request timeouts within which providers must write a page of
// entries for that to count as bulk writes. By default that is 7 times the production rate.
const bulkTimeoutCount = 3

// bulkWrites detects that providers are writing, or copiers are reading, many entries. Most of what a replica
// lacks then is on its way to it, so a copy would only take the place of a write.
type bulkWrites struct {
	// entryCount is the entries that they have moved since startTime.
	entryCount         int
	startTime, endTime time.Duration
}

func (h *Holder) noteBulkWork(entryCount int) {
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

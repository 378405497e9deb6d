package readpath

import (
	"math"
	"time"

	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/view"
)

const (
	// sampledKeyCount gives an estimate within about 6%.
	sampledKeyCount = 256
	// keyCountDivisor is the change in the store's entries, as a part of them, that outdates an estimate.
	keyCountDivisor = 8
)

// keyEstimate is the number of keys in the whole keyspace, by their density in this
// store. The number of entries overstates it if keys have several providers.
type keyEstimate struct {
	keyCount float64
	// entryCount is that of the store when the latest estimate began, at startTime.
	entryCount int
	startTime  time.Duration
}

// updateKeyEstimate starts an estimate if one is due. It samples keys of which this server is a replica.
func (h *ReadHandler) updateKeyEstimate(cutoff int64) {
	e, v, count, now := &h.keyEstimate, h.Member.GetView(), h.Records.GetCount(), h.Router.Uptime()
	hasChanged := max(count-e.entryCount, e.entryCount-count) > e.entryCount/keyCountDivisor
	if v == nil || !hasChanged && now-e.startTime < h.Router.Network.RepairInterval {
		return
	}
	e.entryCount, e.startTime = count, now
	prefix := v.Prefix
	for countMembersIn(v, prefix) > keyspace.ReplicaCount {
		prefix = keyspace.NewPrefix(h.Self.Position(), prefix.Len()+1)
	}
	var keyCount float64
	var err error
	h.Router.Offload(func() { keyCount, err = estimateKeyCount(h.Records, prefix, cutoff) }, func() {
		if err == nil {
			e.keyCount = keyCount
		}
	})
}

func countMembersIn(v *view.View, prefix keyspace.Prefix) (count int) {
	for i := range v.Members {
		if prefix.Contains(v.Members[i].Endpoint.ID.Position()) {
			count++
		}
	}
	return count
}

// estimateKeyCount extrapolates from the first keys under prefix that have an unexpired
// entry. Withdrawn ones count, since each has a page in a reply. It blocks.
func estimateKeyCount(records store.Records, prefix keyspace.Prefix, cutoff int64) (float64, error) {
	count, share := 0, math.Ldexp(1, -prefix.Len())
	err := records.ScanOffsets(prefix, cutoff, func(offset uint64) bool {
		if count++; count == sampledKeyCount {
			share = math.Ldexp(float64(offset-record.GetOffset(prefix.First()))+1, -64)
		}
		return count < sampledKeyCount
	})
	return float64(count) / share, err
}

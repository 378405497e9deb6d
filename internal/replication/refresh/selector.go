package refresh

import (
	"math"

	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/store"
)

const (
	// maxPageSize keeps short the time in which another holder may refresh the same keys.
	maxPageSize = 4096
	// maxVisitCount bounds the records of one scan to about 5 ms.
	maxVisitCount = 32 << 10
	// phaseCount is the times, within one sweep interval, at which keys with equal deadlines become due.
	phaseCount = 256
)

// selector finds the keys that are due at one time. It is safe for concurrent use.
type selector struct {
	deadlines replica.Deadlines
	// keys omits those that were handed off, whose retained records need not outlive their deadlines.
	keys keyspace.Set
	// All are in milliseconds. A key is due if its deadline is before dueDeadline, less
	// its share of spread, or less than margin after one of its leases.
	cutoff, dueDeadline, spread, margin int64
}

// newSelector makes a key due when its deadline is 4/8 to 5/8 of H old. The spread divides a bulk announce among its holders.
func (rf *Refresher) newSelector() selector {
	network := rf.Router.Network
	networkTime, _ := rf.Router.GetNetworkTime()
	return selector{
		deadlines: rf.NewDeadlines(), keys: keyspace.FullSet().Subtract(rf.GetHiddenKeys()),
		cutoff: rf.Router.GetRetentionCutoff(), margin: network.GetDeadlineMargin().Milliseconds(),
		dueDeadline: networkTime.Add(network.GetRetention() - 2*network.ClockTolerance - network.GetHorizon()/2).UnixMilli(), spread: rf.getSweepInterval().Milliseconds(),
	}
}

func (s selector) isDue(entry *store.IndexEntry) bool {
	position, phase := record.GetFirstPosition(entry.Offset), int64(keyfilter.ConvertOffset(entry.Offset)%phaseCount)
	return !entry.IsWithdrawn && s.deadlines.Get(position) < max(s.dueDeadline-s.spread*phase/phaseCount, entry.Expiry+s.margin)
}

// page is due keys in ascending order.
type page struct {
	fingerprints []keyfilter.Fingerprint
	// next is the first key that was not checked, or above keyfilter.MaxFingerprint.
	next keyfilter.Fingerprint
}

// selectPage checks the keys from first. It blocks.
func (s selector) selectPage(records store.Records, first keyfilter.Fingerprint) (page, error) {
	due, visitCount, previous := page{next: keyfilter.MaxFingerprint + 1}, 0, first
	err := records.ScanIndex(s.keys, record.GetOffset(first.GetFirstPosition()), math.MaxUint64, s.cutoff, func(entries []store.IndexEntry) bool {
		for index := range entries {
			fingerprint, count := keyfilter.ConvertOffset(entries[index].Offset), len(due.fingerprints)
			if visitCount++; fingerprint != previous && (count == maxPageSize || visitCount > maxVisitCount) {
				due.next = fingerprint
				return false
			}
			if previous = fingerprint; (count == 0 || due.fingerprints[count-1] != fingerprint) && s.isDue(&entries[index]) {
				due.fingerprints = append(due.fingerprints, fingerprint)
			}
		}
		return true
	})
	return due, err
}

package refresh

import (
	"cmp"
	"math"
	"slices"

	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/store"
)

const (
	// maxPageSize keeps short the time in which another holder may refresh the same keys.
	maxPageSize = 4096
	// minPageSize keys are worth the requests of a refresh. A page with fewer due keys adds the oldest others.
	minPageSize = 1024
	// maxVisitCount bounds the records of one scan to about 5 ms.
	maxVisitCount = 32 << 10
)

// selector finds the keys that are due at one time. It is safe for concurrent use.
type selector struct {
	deadlines replica.Deadlines
	// keys omits those that were handed off, whose retained records need not outlive their deadlines.
	keys keyspace.Set
	// All are in milliseconds. A key is due if its deadline is before dueDeadline, or less than margin
	// after one of its leases. It may be added to due keys if its deadline is before recentDeadline.
	cutoff, dueDeadline, recentDeadline, margin int64
}

// newSelector makes a key due when its deadline is 4/8 to 5/8 of H old. Each page draws that age, so
// holders seldom refresh the same keys at once, and divide a bulk announce among them.
func (rf *Refresher) newSelector() selector {
	network := rf.Router.Network
	networkTime, _ := rf.Router.GetNetworkTime()
	newDeadline := networkTime.Add(network.GetRetention() - 2*network.ClockTolerance)
	return selector{
		deadlines: rf.NewDeadlines(), keys: keyspace.FullSet().Subtract(rf.GetHiddenKeys()),
		cutoff: rf.Router.GetRetentionCutoff(), margin: network.GetDeadlineMargin().Milliseconds(),
		dueDeadline:    newDeadline.Add(-network.GetHorizon()/2 - rf.drawDelay(rf.getSweepInterval())).UnixMilli(),
		recentDeadline: newDeadline.Add(-rf.getSweepInterval()).UnixMilli(),
	}
}

// page is the keys of one refresh, in ascending order.
type page struct {
	fingerprints []keyfilter.Fingerprint
	// next is the first key that was not checked, or above keyfilter.MaxFingerprint.
	next keyfilter.Fingerprint
	// early has keys that are not due yet, in ascending order.
	early []keyfilter.Entry
}

// addRecord takes the records in ascending order.
func (s selector) addRecord(p *page, fingerprint keyfilter.Fingerprint, entry *store.IndexEntry) {
	if count := len(p.fingerprints); entry.IsWithdrawn || count > 0 && p.fingerprints[count-1] == fingerprint {
		return
	}
	switch deadline, count := s.deadlines.Get(record.GetFirstPosition(entry.Offset)), len(p.early); {
	case deadline < max(s.dueDeadline, entry.Expiry+s.margin):
		p.fingerprints = append(p.fingerprints, fingerprint)
	case deadline < s.recentDeadline && (count == 0 || p.early[count-1].Fingerprint != fingerprint):
		p.early = append(p.early, keyfilter.Entry{Fingerprint: fingerprint, Deadline: deadline})
	}
}

// addEarlyKeys fills a page that has some due key to minPageSize. The keys of a small store then
// share one deadline, and its holders' later sweeps send nothing until that is due.
func (p *page) addEarlyKeys() {
	if count := len(p.fingerprints); count > 0 && count < minPageSize {
		slices.SortStableFunc(p.early, func(a, b keyfilter.Entry) int { return cmp.Compare(a.Deadline, b.Deadline) })
		for _, entry := range p.early[:min(len(p.early), minPageSize-count)] {
			p.fingerprints = append(p.fingerprints, entry.Fingerprint)
		}
		slices.Sort(p.fingerprints)
		p.fingerprints = slices.Compact(p.fingerprints)
	}
	p.early = nil
}

// selectPage checks the keys from first. It blocks.
func (s selector) selectPage(records store.Records, first keyfilter.Fingerprint) (page, error) {
	due, visitCount, previous := page{next: keyfilter.MaxFingerprint + 1}, 0, first
	err := records.ScanIndex(s.keys, record.GetOffset(first.GetFirstPosition()), math.MaxUint64, s.cutoff, func(entries []store.IndexEntry) bool {
		for index := range entries {
			fingerprint := keyfilter.ConvertOffset(entries[index].Offset)
			if visitCount++; fingerprint != previous && (len(due.fingerprints) == maxPageSize || visitCount > maxVisitCount) {
				due.next = fingerprint
				return false
			}
			previous = fingerprint
			s.addRecord(&due, fingerprint, &entries[index])
		}
		return true
	})
	due.addEarlyKeys()
	return due, err
}

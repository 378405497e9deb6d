package announce

import (
	"math"
	"slices"

	"github.com/wayfern/wayfern/internal/announce/backlog"
	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/host"
)

// leaseSender sends the Unleased rows of one keyspace while a long transfer delays the retrier.
// Stored records thus last, and get new addresses, before a retry confirms them.
type leaseSender struct {
	pager
	// cursor is the offset after the last page, so that a failing one delays no other.
	cursor    uint64
	timer     *host.Timer
	isSending bool
}

func newLeaseSender(p *Provider, g pager) *leaseSender {
	l := &leaseSender{pager: g}
	l.timer = host.NewTimer(p.Router, l.sendNextPage)
	return l
}

// add leaves the first attempt to the retrier, which comes after one probe interval.
func (l *leaseSender) add(offsets backlog.OffsetRange) {
	l.provider.backlog.Add(backlog.Row{Area: l.newArea(offsets), State: backlog.Unleased})
	l.timer.Schedule(2 * l.provider.Router.Network.ProbeInterval)
}

// findNextRange returns the first offsets of a row from the cursor on, with wraparound.
func (l *leaseSender) findNextRange() (next backlog.OffsetRange) {
	minDistance := uint64(math.MaxUint64)
	for row := range l.provider.backlog.Select(backlog.Unleased, l.newArea(backlog.AllOffsets)) {
		offsets := row.Offsets
		if offsets.First < l.cursor && l.cursor <= offsets.Last {
			offsets.First = l.cursor
		}
		if distance := offsets.First - l.cursor; distance <= minDistance {
			next, minDistance = offsets, distance
		}
	}
	return next
}

func (l *leaseSender) sendNextPage() {
	p, all := l.provider, l.newArea(backlog.AllOffsets)
	switch {
	case l.isSending || !p.backlog.Has(backlog.Unleased, all):
		return
	case p.retrier.state == retryIdle && !p.backlog.Has(backlog.Deferred, all):
		p.backlog.Remove(backlog.Unleased, l.version)
		return
	case p.findLongTransfer(backlog.AllKeyspaces) == 0 || !p.isWritten(l.version):
		l.timer.Schedule(p.Router.Network.ProbeInterval)
		return
	}
	offsets, number := l.findNextRange(), p.backlog.GetNumber()
	finish := func(hasFailed bool) {
		if l.isSending, l.cursor = false, offsets.Last+1; hasFailed && p.isRequired(l.version) {
			l.timer.Schedule(2 * p.Router.Network.ProbeInterval)
		} else {
			p.backlog.Subtract(backlog.Unleased, l.newArea(offsets), number)
			l.timer.Schedule(0)
		}
	}
	if l.isSending = true; p.getConverter(l.version) != nil { // the transfer's conversions may take as long as its records
		l.indexLimit = p.lastSerial
	}
	l.seek(offsets.First, func(offset uint64, exists bool, err error) {
		if err != nil || !exists || offset > offsets.Last {
			finish(err != nil)
			return
		}
		l.load(offset, maxPageSize, func(loaded *page, err error) {
			if err != nil {
				finish(true)
				return
			}
			offsets.Last = loaded.last
			var placements []writer.Placement
			placements = p.write(l.version, loaded.batch, p.newLeaseOptions(), func(bool) {
				if !slices.ContainsFunc(placements, func(placed writer.Placement) bool { return !p.isRenewedIfStored(placed) }) {
					p.backlog.ClearExpiries(l.newArea(offsets), number, p.getNow().UnixMilli())
				}
				finish(slices.ContainsFunc(placements, writer.Placement.NeedsRetry))
			})
		})
	})
}

// isRenewedIfStored reports whether a write of only leases has renewed an id, in case it was stored and has not lapsed.
func (p *Provider) isRenewedIfStored(placed writer.Placement) bool {
	return placed.IsExtended && len(p.storedSerials) < maxStoredSerialCount
}

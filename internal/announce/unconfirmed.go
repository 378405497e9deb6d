package announce

import (
	"slices"

	"github.com/wayfern/wayfern/internal/announce/backlog"
	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
)

// This file has the ways in which ids enter and leave the backlog. The retrier and the rotations send them.

// minLongTransferCount is the ids in flight from which a rotation would take too long to send them too.
const minLongTransferCount = record.MaxBatchSize

// wholeCatalog is every id in every keyspace.
var wholeCatalog = backlog.NewKeyspaceArea(backlog.AllKeyspaces)

// beginAddition precedes an edit that adds up to count ids, so that they are announced even after a crash.
func (p *Provider) beginAddition(count int) *backlog.Row {
	p.startRotations()
	p.checkEmptyStart()
	return p.backlog.Begin(backlog.NewSerialArea(p.lastSerial+1, backlog.AllSerials.Last), count)
}

// endSending removes a Sending row, whose unconfirmed ids must be in other rows by now.
func (p *Provider) endSending(row *backlog.Row) {
	p.backlog.Delete(row)
	p.retrier.schedule()
	// A restart before the save would repeat the announce.
	if p.scheduleSave(); row.Count > writer.MaxBlindRepeatCount {
		p.saveTimer.Schedule(0)
	}
}

// addFailed schedules a retry of the ids of row.
func (p *Provider) addFailed(row backlog.Row) {
	row.State = backlog.Failed
	p.backlog.Add(row)
	p.retrier.schedule()
}

// addFailedSerials schedules a retry of ids in all keyspaces. It sorts serials, which must be distinct.
func (p *Provider) addFailedSerials(serials []uint64) {
	for _, r := range newSerialRanges(serials) {
		p.addFailed(backlog.Row{Area: backlog.NewSerialArea(r.First, r.Last), Count: int(r.Last-r.First) + 1})
	}
}

// isFirstAnnounce reports whether no stored record depends on row. A change of addresses has the whole catalog, and no expiry.
func isFirstAnnounce(row *backlog.Row) bool {
	return row.Expiry == 0 && row.FillDeadline == 0 && row.Area != wholeCatalog
}

// takeOverRetries moves the ids of items that await the retry of their first announce to sending, the row of a new call.
// An application repeats the call that a restart has interrupted, and the retry would send the same records beside it.
func (p *Provider) takeOverRetries(sending *backlog.Row, items []store.Provided) {
	var ranges []record.SerialRange
	for _, row := range slices.Collect(p.backlog.Select(backlog.Failed, wholeCatalog)) {
		if row.Keyspace != backlog.AllKeyspaces || !isFirstAnnounce(row) {
			continue
		}
		if ranges == nil {
			ranges = newSerialRanges(listSerials(items))
		}
		if first := p.backlog.SubtractSerials(row, ranges); first != 0 {
			sending.Serials.First = min(sending.Serials.First, first)
		}
	}
}

func listSerials(items []store.Provided) []uint64 {
	serials := make([]uint64, len(items))
	for i, item := range items {
		serials[i] = item.Serial
	}
	return serials
}

// addCatalogToBacklog does not wait for the backoff of earlier failures.
func (p *Provider) addCatalogToBacklog() {
	count := p.Catalog.GetCount()
	if count == 0 {
		return
	}
	p.retrier.resetBackoff()
	p.addFailed(backlog.Row{Area: wholeCatalog, Count: count})
	p.addAllUnleased()
}

// addAllUnleased follows the failure of stored ids at unknown offsets.
func (p *Provider) addAllUnleased() {
	for _, r := range p.rotations {
		if r != nil {
			r.leaseSender.add(backlog.AllOffsets)
		}
	}
}

// findLongTransfer returns the lowest serial that is being sent in version or awaits a retry, or 0 if those ids are few.
// Holders lack their records, and a page of the rotation that sent them too would delay every later renewal.
func (p *Provider) findLongTransfer(version keyspace.Version) uint64 {
	if sum := p.backlog.Sum(backlog.Sending|backlog.Failed, backlog.NewKeyspaceArea(version)); sum.Count >= minLongTransferCount {
		return sum.Serials.First
	}
	return 0
}

// newUnconfirmedRow returns the smallest row with those of items that need a retry. They ascend by offset in version.
// Its Count is 0 if there are none.
func (p *Provider) newUnconfirmedRow(version keyspace.Version, items []store.Provided, needsRetry func(index int) bool) (row backlog.Row) {
	var first, last int
	for i, item := range items {
		if !needsRetry(i) {
			continue
		}
		if last, row.Count = i, row.Count+1; row.Count == 1 {
			first = i
		}
		row.Serials = record.SerialRange{First: backlog.GetEarlier(row.Serials.First, item.Serial), Last: max(row.Serials.Last, item.Serial)}
	}
	if row.Keyspace = version; row.Count > 0 {
		row.Offsets = backlog.OffsetRange{First: record.GetOffset(p.locateItem(version, items[first])), Last: record.GetOffset(p.locateItem(version, items[last]))}
	}
	return row
}

// getReplacedStates returns the states of the rows that a page of version makes needless if it starts now.
// It confirms their ids, or adds them again.
func (p *Provider) getReplacedStates(version keyspace.Version) backlog.State {
	states := backlog.Paced | backlog.Deferred | backlog.Unleased
	if !p.isRequired(version) {
		states &^= backlog.Unverified
	}
	return states
}

// cancelRetry takes a row of a keyspace that is no longer required. Its stored ids are left to the
// rotation there, if any, and to the required keyspaces that may lack them. The others are retried in all.
func (p *Provider) cancelRetry(row *backlog.Row) {
	if row.Expiry == 0 && row.FillDeadline == 0 && row.State != backlog.Deferred {
		p.addFailed(backlog.Row{Area: backlog.NewSerialArea(row.Serials.First, row.Serials.Last), Count: row.Count})
		return
	}
	p.noteBestEffortFailure(row.Keyspace)
	for _, r := range p.rotations {
		switch {
		case r == nil || row.Expiry == 0:
		case r.isFilling():
			r.capFillExpiries(row.Expiry)
		case p.isRequired(r.version) && p.mayLackStoredIDs(r.version):
			moved := *row
			moved.Keyspace, moved.Offsets = r.version, backlog.AllOffsets
			moved.Inherit(p.backlog.Sum(backlog.Paced, moved.Area))
			p.addFailed(moved)
		}
	}
}

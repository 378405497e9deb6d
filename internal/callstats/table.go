// Package callstats counts outbound calls by request type and purpose. Every
// host counts with it, so metrics, real runs and simulations are comparable.
package callstats

import (
	"errors"
	"maps"
	"reflect"
	"sync"
	"sync/atomic"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/wire"
)

type rowKey struct {
	requestType reflect.Type
	purpose     wire.Purpose
}

// Table is the counters of one or more hosts. The zero value is ready. It is
// safe for concurrent use, and counting takes no lock and allocates nothing.
type Table struct {
	// rows is copied on write, which happens once for each key.
	rows       atomic.Pointer[map[rowKey]*Row]
	writeMutex sync.Mutex
}

// Row is the live counters of one request type and purpose.
type Row struct {
	// Retransmissions is incremented by the transport.
	Retransmissions atomic.Int64

	calls, requestBytes, replyBytes, timeouts, refusals, errors, cancellations atomic.Int64
}

// CountCall counts a request of size encoded bytes. The caller must count the
// end of the call in the returned row, at most once.
func (t *Table) CountCall(request wire.Message, size int) *Row {
	key := rowKey{reflect.TypeOf(request), wire.GetPurpose(request)}
	row := t.getRows()[key]
	if row == nil {
		row = t.addRow(key)
	}
	row.calls.Add(1)
	row.requestBytes.Add(int64(size))
	return row
}

func (t *Table) getRows() map[rowKey]*Row {
	if rows := t.rows.Load(); rows != nil {
		return *rows
	}
	return nil
}

func (t *Table) addRow(key rowKey) *Row {
	t.writeMutex.Lock()
	defer t.writeMutex.Unlock()
	rows := map[rowKey]*Row{key: {}}
	maps.Copy(rows, t.getRows())
	t.rows.Store(&rows)
	return rows[key]
}

// CountResult counts the end of a call, with the err of host.Host.Call.
func (r *Row) CountResult(replySize int, err error) {
	if r.replyBytes.Add(int64(replySize)); err == nil {
		return
	}
	switch failure, isFailure := errors.AsType[*wire.Failure](err); {
	case isFailure && failure.Reason == wire.FailureBusy:
		r.refusals.Add(1)
	case errors.Is(err, host.ErrTimeout):
		r.timeouts.Add(1)
	default:
		r.errors.Add(1)
	}
}

// CountCancellation counts a call that was canceled before its end.
func (r *Row) CountCancellation() { r.cancellations.Add(1) }

// GetTotals returns a snapshot, which is nil if no call was counted.
func (t *Table) GetTotals() (totals Totals) {
	for key, row := range t.getRows() {
		totals.addCounts(Key{key.requestType.Elem().Name(), key.purpose}, Counts{
			Calls: row.calls.Load(), RequestBytes: row.requestBytes.Load(), ReplyBytes: row.replyBytes.Load(), Retransmissions: row.Retransmissions.Load(),
			Timeouts: row.timeouts.Load(), Refusals: row.refusals.Load(), Errors: row.errors.Load(), Cancellations: row.cancellations.Load(),
		}, 1)
	}
	return totals
}

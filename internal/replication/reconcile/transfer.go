package reconcile

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxPushedPageCount is the pages of absent ranges after which a session compares them again.
const maxPushedPageCount = 4

// pulledPage is the result of storing one reply.
type pulledPage struct {
	storedCount int
	last        record.ID
	// lateDefect describes a record that was left out for its expiry, or is nil.
	lateDefect error
}

// pull stores the records of batch, which answers the listed parts of r. It blocks.
func (s *Session) pull(r *round, batch record.Batch, validator replica.CopyValidator) (pulled pulledPage, err error) {
	// A defect fails the session, because a copy that skips an entry proves nothing.
	records, defect := validator.Validate(batch)
	parts := r.parts
	for i := range records {
		id := records[i].ID()
		for len(parts) > 0 && (!parts[0].IsListed || !parts[0].Range.Contains(id)) {
			parts = parts[1:]
		}
		if len(parts) == 0 || i > 0 && bytes.Compare(id[:], pulled.last[:]) <= 0 {
			return pulled, errors.New("the server's records are out of order or outside the listed ranges")
		}
		pulled.last = id
	}
	records, pulled.lateDefect = validator.RemoveLate(records)
	pulled.storedCount = len(records)
	writer := store.RepairWriter
	if s.purpose == wire.PurposeCatchUp {
		writer = store.CopyWriter
	}
	_, err = s.Records.Put(writer, records, nil)
	return pulled, cmp.Or(err, defect)
}

// pushMissing sends the listed records of r whose bits are set in missing, and
// then runs next. The ranges after last, which may be nil, are listed again.
func (s *Session) pushMissing(r *round, missing []byte, last *record.ID, next func()) {
	if !s.CanPush || len(missing) == 0 {
		next()
		return
	}
	lastPosition := uint64(math.MaxUint64)
	if last != nil {
		lastPosition = binary.BigEndian.Uint64(last[:])
	}
	var records []record.Record
	s.offload(func() (err error) {
		offset := 0
		for index, l := range r.locals {
			isNeeded := make([]bool, len(l.items))
			for i := range isNeeded {
				isNeeded[i] = wire.GetBit(missing, offset+i) && l.items[i].Position <= lastPosition
			}
			if records, err = s.Local.appendRecords(records, r.parts[index].Range, l.items, isNeeded, wire.MaxListedCount); err != nil {
				return err
			}
			offset += len(l.items)
		}
		return nil
	}, func() { s.pushRecords(records, next) })
}

// pushRanges sends up to pageCount pages of the local records in ranges, and then runs next.
// The rest becomes pending, because the server may get it elsewhere, or begin to copy it.
func (s *Session) pushRanges(ranges []record.Range, pageCount int, next func()) {
	if len(ranges) == 0 || pageCount == 0 {
		unsent := make([]difference, len(ranges))
		for i, bounds := range ranges {
			unsent[i] = difference{bounds: bounds, isStale: true}
		}
		s.setPending(s.pending, unsent)
		next()
		return
	}
	var page []record.Record
	ranges = slices.Clone(ranges)
	s.offload(func() error {
		for ; len(ranges) > 0; ranges = ranges[1:] {
			isPageFull := false
			if err := s.Local.Scan(ranges[0], func(r *record.Record) bool {
				if isPageFull = len(page) == pageSize; isPageFull {
					id := r.ID()
					ranges[0].Lower = id[:]
				} else {
					page = append(page, *r)
				}
				return !isPageFull
			}); err != nil || isPageFull {
				return err
			}
		}
		return nil
	}, func() { s.pushRecords(page, func() { s.pushRanges(ranges, pageCount-1, next) }) })
}

// pushRecords sends records a page at a time, and then runs next.
func (s *Session) pushRecords(records []record.Record, next func()) {
	if len(records) == 0 {
		next()
		return
	}
	s.releaseDownload() // a push may take minutes
	page := records[:min(len(records), s.downloads.pageLimits.getPageSize(s.Server.ID))]
	request := &wire.Store{
		Context:    s.Router.Directory.NewContext(s.Version, s.View, s.Received),
		Credential: s.credential,
		Batch:      record.NewBatch(page),
		Purpose:    s.purpose,
	}
	callServer(s, request, nil, len(page), func(reply *wire.StoreReply) {
		var pause wire.Pause
		if reply != nil {
			pause = reply.Pressure.GetPause()
			s.Outcome.PushedCount += len(page)
			s.traffic.RecordCount += int64(len(page))
			s.absorb(&reply.Context, reply.Receipt)
		}
		pushRest := func() { s.Budget.Wait(pause, func() { s.pushRecords(records[len(page):], next) }) }
		if reply == nil || len(reply.Withdrawals) == 0 {
			pushRest()
		} else {
			s.storeWithdrawals(record.Batch{Entries: request.Batch.Entries, Leases: reply.Withdrawals}, pushRest)
		}
	})
}

// storeWithdrawals takes pushed entries with the server's withdrawals of some. A comparison of expiries
// would not fetch those once a restored catalog has given this server a later lease.
func (s *Session) storeWithdrawals(batch record.Batch, next func()) {
	validator := s.NewCopyValidator()
	s.offload(func() error {
		records, _ := validator.ValidateCopies(batch) // the entries that are not withdrawn have no lease
		_, err := s.Records.Put(store.RepairWriter, records, nil)
		return err
	}, next)
}

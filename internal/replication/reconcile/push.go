package reconcile

import (
	"cmp"
	"slices"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/sketch"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxPushedPageCount is the pages of absent ranges after which a session compares them again.
const maxPushedPageCount = 4

// pushMissing sends the listed records of r whose bits are set in missing, and then runs next.
func (s *Session) pushMissing(r *round, missing []byte, next func()) {
	if !s.CanPush || len(missing) == 0 {
		next()
		return
	}
	var entries, leaseUsers []store.IndexEntry
	bitIndex := 0
	for index, part := range r.parts {
		for i, listed := range part.Records {
			switch entry := r.locals[index].entries[i]; {
			case !wire.GetBit(missing, bitIndex+i):
			case isLeaseSymbol(listed.Symbol):
				leaseUsers = append(leaseUsers, entry)
			default:
				entries = append(entries, entry)
			}
		}
		bitIndex += len(part.Records)
	}
	// A lease travels with one of its entries, by which the server finds the key that it acknowledges.
	n, entryCount := newNamer(s.salt), len(entries)
	for i, entry := range slices.Concat(entries, leaseUsers) {
		if s.movedLeases.Add(n.nameLease(&entry.LeaseDigest)) && i >= entryCount {
			entries = append(entries, entry)
		}
	}
	var records []record.Record
	isLeaseReplaced := false
	s.offload(func() (err error) {
		records, err = s.Local.readRecords(entries)
		var readLeases sketch.Set
		for _, lease := range record.CollectLeases(records) {
			readLeases.Add(n.nameLease(new(lease.ComputeDigest())))
		}
		// A renewal of the entry that stands for a lease need not cover the other entries of that lease.
		isLeaseReplaced = slices.ContainsFunc(entries, func(entry store.IndexEntry) bool { return !readLeases.Contains(n.nameLease(&entry.LeaseDigest)) })
		return err
	}, func() {
		s.needsPass = s.needsPass || isLeaseReplaced && !s.CanPull // a later repair finds what one that pulls has left
		s.pushRecords(records, next)
	})
}

// pushRanges sends up to pageCount pages of the local records in ranges, and then runs next.
// The rest becomes pending, because the server may get it elsewhere, or begin to copy it.
func (s *Session) pushRanges(ranges []record.Range, pageCount int, next func()) {
	if len(ranges) == 0 || pageCount == 0 {
		unsent := make([]difference, len(ranges))
		for i, bounds := range ranges {
			unsent[i] = difference{bounds: bounds}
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
	page := records[:min(len(records), s.pageLimits.getPageSize(s.Server.ID, false))]
	s.FillDeadlines(page)
	request := &wire.Store{
		Context:    s.Router.Directory.NewContext(s.Version, s.View, s.Received),
		Credential: s.credential,
		Batch:      record.NewBatch(page),
		Purpose:    s.purpose,
	}
	callServer(s, request, nil, len(page), func(reply *wire.StoreReply, refusal error) {
		var pause wire.Pause
		if refusal == nil {
			pause = reply.Pressure.GetPause()
			s.Outcome.PushedCount += len(page)
			s.traffic.RecordCount += int64(len(page))
			s.absorb(&reply.Context, reply.Receipt)
		}
		pushRest := func() { s.Budget.Wait(pause, func() { s.pushRecords(records[len(page):], next) }) }
		switch {
		case refusal != nil:
			s.pushValid(page, refusal, pushRest)
		case len(reply.Withdrawals) > 0:
			s.storeWithdrawals(record.Batch{Entries: request.Batch.Entries, Leases: reply.Withdrawals}, pushRest)
		default:
			pushRest()
		}
	})
}

// pushValid follows the refusal of page. Invalid claims, which their own provider has written, must block no handoff,
// so it deletes them and sends the others again. With any other cause the session goes on, and then fails.
func (s *Session) pushValid(page []record.Record, refusal error, next func()) {
	validator, valid := s.NewCopyValidator(), page
	s.offload(func() (err error) {
		valid, err = s.Local.deleteInvalid(page, validator.Validator)
		return err
	}, func() {
		if len(valid) == len(page) {
			s.defect, valid = cmp.Or(s.defect, refusal), nil
		}
		s.pushRecords(valid, next)
	})
}

// storeWithdrawals takes pushed entries with the server's withdrawals of some. A comparison of expiries
// would not fetch those once a restored catalog has given this server a later lease.
func (s *Session) storeWithdrawals(batch record.Batch, next func()) {
	validator := s.NewCopyValidator()
	s.offloadWrite(func() error {
		records, _ := validator.ValidateCopies(batch) // the entries that are not withdrawn have no lease
		_, err := s.Records.Put(store.RepairWriter, records, nil)
		return err
	}, next)
}

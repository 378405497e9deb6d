package reconcile

import (
	"cmp"
	"errors"
	"slices"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/sketch"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxVerifiedCount keeps the signature checks of one piece of offloaded work under 50 ms.
const maxVerifiedCount = 2048

// pulledPage is the records of one reply, and the result of storing them.
type pulledPage struct {
	records []record.Record
	// page has the records of a streamed page with their hashes, and is nil for any other.
	page *store.Page
	// leases has those of a selective round, which need no entry.
	leases []*record.Lease
	// selected is nil unless the round is selective, and then has its symbols.
	selected *sketch.Set
	namer    *namer
	// symbols has those of the records and leases of a selective round.
	symbols []uint64
	// entryCount is the entries of the reply that need no further request, and last, which may be nil, the last of them.
	entryCount int
	last       *record.ID
	// isCut means that the reply had further entries.
	isCut bool
	// invalidIndexes are the indexes in records of the invalid claims that have been found.
	invalidIndexes []int
}

// checkOrder sets entryCount and last. It fails unless the records ascend within the listed parts of r.
func (p *pulledPage) checkOrder(r *round) error {
	parts := r.parts
	for i := range p.records {
		for id := p.records[i].ID(); len(parts) > 0 && (!parts[0].IsListed || !parts[0].Range.Contains(id)); {
			parts = parts[1:]
		}
		if len(parts) == 0 || i > 0 && record.CompareRecords(p.records[i-1], p.records[i]) >= 0 {
			return errors.New("the server's records are out of order or outside the listed ranges")
		}
	}
	if p.entryCount = len(p.records); p.entryCount > 0 {
		p.last = new(p.records[p.entryCount-1].ID())
	}
	return nil
}

// pull stores the records and leases of reply, which answers the listed parts of r, and then runs done.
func (s *Session) pull(r *round, reply *wire.ReconcileReply, done func(*pulledPage)) {
	switch batch := &reply.Batch; {
	case !s.CanPull || len(batch.Entries)+len(batch.Leases) == 0:
		done(&pulledPage{})
	case r.form == formStream && len(batch.Entries) > 0:
		s.pullStreamed(r, reply, done)
	case r.form == formSelection && r.newReferenceSalt() != nil && reply.References != nil && len(batch.Entries) > 0:
		s.pullReferenced(r, reply, done)
	default:
		s.pullBatch(r, batch, &pulledPage{}, done)
	}
}

// pullBatch is pull for a batch that has the leases of its entries.
func (s *Session) pullBatch(r *round, batch *record.Batch, pulled *pulledPage, done func(*pulledPage)) {
	validator := s.NewCopyValidator()
	var doubted []int
	s.offload(func() (err error) {
		if pulled.records, err = validator.ParseCopies(batch); r.form == formSelection {
			pulled.nameSelected(r, batch.Leases)
		}
		if err = cmp.Or(err, pulled.checkOrder(r)); err != nil {
			return err
		}
		for index := range pulled.records {
			doubted = append(doubted, index)
		}
		if len(doubted) <= pageSize { // saves a step
			pulled.verifyClaims(validator, doubted)
			doubted = nil
		}
		return nil
	}, func() { s.storePage(pulled, doubted, done) })
}

// verifyClaims notes which of the records at indexes have invalid claims. It blocks.
func (p *pulledPage) verifyClaims(validator replica.CopyValidator, indexes []int) {
	records := make([]record.Record, len(indexes))
	for i, index := range indexes {
		records[i] = p.records[index]
	}
	for _, i := range validator.FindInvalidClaims(records) {
		p.invalidIndexes = append(p.invalidIndexes, indexes[i])
	}
}

// nameSelected sets the fields of a selective round.
func (p *pulledPage) nameSelected(r *round, received []*record.Lease) {
	p.selected, p.namer = &sketch.Set{}, r.namer
	for _, local := range r.locals {
		p.selected.AddAll(local.selected)
	}
	for _, lease := range received {
		p.leases, p.symbols = append(p.leases, lease), append(p.symbols, r.namer.nameLease(new(lease.ComputeDigest())))
	}
	for i := range p.records {
		p.symbols = append(p.symbols, r.namer.nameRecord(&p.records[i]))
	}
}

// storePage verifies the claims of the records at the doubted indexes, and stores all but the invalid ones.
func (s *Session) storePage(pulled *pulledPage, doubted []int, done func(*pulledPage)) {
	if s.isStoreFull {
		s.storeLeases(pulled, done)
		return
	}
	validator := s.NewCopyValidator()
	if verified := doubted[:min(len(doubted), maxVerifiedCount)]; len(verified) > 0 {
		s.Budget.Offload(s.getClass(), func() { pulled.verifyClaims(validator, verified) }, func() { s.storePage(pulled, doubted[len(verified):], done) })
		return
	}
	writer := store.RepairWriter
	if s.purpose == wire.PurposeCatchUp {
		writer = store.CopyWriter
	}
	var names []wire.EntryName
	var lateDefect, lateLeaseDefect, refusal error
	s.offloadWrite(func() (err error) {
		valid, invalid := record.PartitionRecords(pulled.records, pulled.invalidIndexes)
		for i := range invalid {
			names = append(names, wire.EntryName{Offset: record.GetOffset(invalid[i].Position), Fingerprint: invalid[i].ComputeFingerprint()})
		}
		page := pulled.page
		if pulled.records = valid; page == nil || len(invalid) > 0 || slices.ContainsFunc(page.Leases, func(lease store.DigestedLease) bool { return validator.IsLate(lease.Lease) }) {
			pulled.records, lateDefect = validator.RemoveLate(valid)
			pulled.leases, lateLeaseDefect = validator.RemoveLateLeases(pulled.leases)
			if page, err = store.NewPage(pulled.records, pulled.leases); err != nil {
				return err
			}
		}
		if err = s.PutCopies(writer, page, validator.Validator); s.purpose == wire.PurposeRepair && errors.Is(err, store.ErrQuota) {
			refusal, err = err, nil
		}
		return err
	}, func() {
		if refusal != nil {
			s.isStoreFull = true
			s.NoteFailedWrite(refusal)
		} else {
			s.Outcome.PulledCount += max(len(pulled.records), len(pulled.leases))
		}
		s.defect = cmp.Or(s.defect, refusal, lateDefect, lateLeaseDefect)
		if s.notePulled(pulled); s.proceed(s.noteInvalid(pulled, names)) {
			done(pulled)
		}
	})
}

// storeLeases is storePage for a full store, whose entries still need their withdrawals and renewals.
func (s *Session) storeLeases(pulled *pulledPage, done func(*pulledPage)) {
	validator := s.NewCopyValidator()
	s.offloadWrite(func() error {
		leases, _ := validator.RemoveLateLeases(append(record.CollectLeases(pulled.records), pulled.leases...)) // the session fails anyway
		if _, err := s.Records.Put(store.RepairWriter, nil, leases); !errors.Is(err, store.ErrQuota) {
			return err
		}
		return nil
	}, func() {
		s.notePulled(pulled)
		done(pulled)
	})
}

func (s *Session) notePulled(pulled *pulledPage) {
	s.traffic.RecordCount += int64(pulled.entryCount)
	s.movedLeases.AddAll(slices.DeleteFunc(slices.Clone(pulled.symbols), func(symbol uint64) bool { return !isLeaseSymbol(symbol) }))
}

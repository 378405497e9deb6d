package reconcile

import (
	"slices"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

// minReferencedCount is the selected symbols from which a reply names its leases as a stream does. A
// lease is larger than an entry, and would come again with each page. Fewer are not worth a round trip.
const minReferencedCount = 128

// newReferenceSalt returns the salt with which r asks for references in place of leases, or nil.
func (r *round) newReferenceSalt() *wire.ReferenceSalt {
	if r.dictionary == nil || r.selectedCount < minReferencedCount {
		return nil
	}
	return &wire.ReferenceSalt{Salt: r.dictionary.salt}
}

// referToLeases turns the entries of batch, which are those of records, into the form of a stream.
func referToLeases(batch *record.Batch, records []record.Record, n *namer) *wire.LeaseReferences {
	symbols, leaseSymbols := make([]uint64, len(records)), map[*record.Lease]uint64{}
	for i := range records {
		lease := records[i].Lease
		if leaseSymbols[lease] == 0 {
			leaseSymbols[lease] = n.nameLease(new(lease.ComputeDigest()))
		}
		symbols[i], batch.Entries[i].Claim.ClaimID = leaseSymbols[lease], record.ClaimID{Serial: records[i].Entry.Claim.Serial - lease.Serials[0].First}
	}
	return newLeaseReferences(symbols)
}

// pullReferenced is pull for a reply to a selection that has references.
func (s *Session) pullReferenced(r *round, reply *wire.ReconcileReply, done func(*pulledPage)) {
	page := s.newStreamedPage(r, reply, done)
	if page == nil {
		return
	}
	for _, lease := range reply.Batch.Leases[:min(len(reply.Batch.Leases), pageSize)] { // the selected ones, which entries may use too
		if known := (&knownLease{DigestedLease: store.NewDigestedLease(lease)}); len(lease.Serials) > 0 {
			r.dictionary.add(page.namer.nameLease(&known.Digest), known)
		}
	}
	page.fetchLeases()
}

// storeSelected stores batch, which has the resolved entries of the page, as a reply with leases.
func (p *streamedPage) storeSelected(batch record.Batch, pulled *pulledPage) {
	batch.Leases = slices.Clone(p.reply.Batch.Leases)
	isAdded := make([]bool, len(p.leases))
	for _, index := range p.reply.References.Indexes[:len(batch.Entries)] {
		if !isAdded[index] {
			isAdded[index], batch.Leases = true, append(batch.Leases, p.leases[index].Lease)
		}
	}
	p.session.pullBatch(p.round, &batch, pulled, p.done)
}

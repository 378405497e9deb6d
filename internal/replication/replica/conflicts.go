package replica

import (
	"math"

	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
)

// PutCopies is Records.PutPage for records of other holders. Where one has the ID of a stored entry with another
// fingerprint, it verifies both, so an invalid claim never displaces a valid one. It blocks.
func (rp *Replica) PutCopies(writer identity.PeerID, page *store.Page, validator record.Validator) error {
	if len(page.Leases) == 0 {
		return nil
	}
	addedCount, err := rp.Records.PutPage(writer, page)
	if err != nil || addedCount == len(page.Records) {
		return err
	}
	return rp.SettleConflicts(page.Records, validator)
}

// SettleConflicts follows a Put of records. Of two valid claims, which only their provider can make, the one with
// the lower fingerprint wins on every holder. It blocks.
func (rp *Replica) SettleConflicts(records []record.Record, validator record.Validator) error {
	stored, offered, err := rp.findConflicts(records)
	if err != nil || len(stored) == 0 {
		return err
	}
	var winners []record.Record
	for i := range stored {
		isValid := func(records []record.Record) bool { return len(validator.FindInvalidClaims(records[i:i+1])) == 0 }
		if isValid(offered) && (!isValid(stored) || offered[i].ComputeFingerprint() < stored[i].ComputeFingerprint()) {
			winners = append(winners, offered[i])
		}
	}
	if len(winners) == 0 {
		return nil
	}
	return rp.Records.Replace(winners)
}

// findConflicts returns the pairs of a stored record and one of records that have one ID and two fingerprints.
func (rp *Replica) findConflicts(records []record.Record) (stored, offered []record.Record, err error) {
	type claimName struct {
		offset, serial uint64
		provider       record.ProviderKey
	}
	fingerprints, isScanned := make(map[claimName]uint64, len(records)), make(map[uint64]bool, len(records))
	for i := range records {
		claim := &records[i].Entry.Claim
		name := claimName{record.GetOffset(records[i].Position), claim.Serial, record.NewProviderKey(claim.Provider)}
		fingerprint := records[i].ComputeFingerprint()
		if _, isShared := fingerprints[name]; isShared { // with another position, so each needs the comparison of IDs below
			fingerprint = math.MaxUint64
		}
		fingerprints[name] = fingerprint
	}
	var differing []store.IndexEntry
	for i := 0; i < len(records) && err == nil; i++ {
		offset := record.GetOffset(records[i].Position)
		if isScanned[offset] {
			continue
		}
		isScanned[offset] = true
		err = rp.Records.ScanIndex(keyspace.FullSet(), offset, offset, 0, func(entries []store.IndexEntry) bool {
			for _, entry := range entries {
				if fingerprint, exists := fingerprints[claimName{offset, entry.Serial, entry.Provider}]; exists && fingerprint != entry.Fingerprint {
					differing = append(differing, entry)
				}
			}
			return true
		})
	}
	if err != nil || len(differing) == 0 {
		return nil, nil, err
	}
	byID := make(map[record.ID]*record.Record, len(records))
	for i := range records {
		byID[records[i].ID()] = &records[i]
	}
	err = rp.Records.ReadIndexed(differing, 0, func(r *record.Record) bool {
		if other := byID[r.ID()]; other != nil && other.ComputeFingerprint() != r.ComputeFingerprint() {
			stored, offered = append(stored, *r), append(offered, *other)
		}
		return true
	})
	return stored, offered, err
}

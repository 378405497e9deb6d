package record

import (
	"fmt"

	"github.com/wayfern/wayfern/internal/identity"
)

// maxClaimBatchSize is the claims beyond which a joint check gains nothing.
const maxClaimBatchSize = 512

// ParseRecords returns the records of batch without checking any signature. findLease returns the lease
// of the entry at an index, or nil. It fails for an entry of another form, or one that its lease does not cover.
func (v Validator) ParseRecords(batch *Batch, findLease func(index int) *Lease) ([]Record, error) {
	records := make([]Record, len(batch.Entries))
	for index := range records {
		entry, lease := &batch.Entries[index], findLease(index)
		if lease == nil || !lease.Covers(entry.Claim.ClaimID) {
			return nil, fmt.Errorf("claim %d of provider %s has no lease", entry.Claim.Serial, entry.Claim.Provider)
		}
		position, _, err := v.Scheme.ParseEntry(v.Network, entry)
		if err != nil {
			return nil, err
		}
		records[index] = Record{Position: position, Entry: *entry, Lease: lease, Deadline: min(batch.getDeadline(index), v.MaxDeadline)}
	}
	return records, nil
}

// FindInvalidClaims returns, in ascending order, the indexes of the records whose providers have not signed their claims.
func (v Validator) FindInvalidClaims(records []Record) (indexes []int) {
	var messages []identity.SignedMessage
	for first := 0; first < len(records); first += maxClaimBatchSize {
		messages = messages[:0]
		for index := first; index < min(first+maxClaimBatchSize, len(records)); index++ {
			claim := &records[index].Entry.Claim
			message := identity.SignedMessage{Signer: claim.Provider}
			if _, tag, err := v.Scheme.ParseEntry(v.Network, &records[index].Entry); err == nil { // otherwise it lacks a signature
				message.Preimage, message.Signature = claim.appendPreimage(nil, v.Network, tag), claim.Signature
			}
			messages = append(messages, message)
		}
		indexes = appendInvalidIndexes(indexes, messages, first)
	}
	return indexes
}

// NewSignedMessage returns what Verify checks, for identity.VerifyBatch.
func (claim *Claim) NewSignedMessage(network identity.NetworkID, multihash []byte) identity.SignedMessage {
	return identity.SignedMessage{Signer: claim.Provider, Preimage: claim.appendPreimage(nil, network, claim.ComputeTag(network, multihash)), Signature: claim.Signature}
}

// RemoveInvalidClaims returns the others of records, in the same array.
func (v Validator) RemoveInvalidClaims(records []Record) []Record {
	valid, _ := PartitionRecords(records, v.FindInvalidClaims(records))
	return valid
}

// PartitionRecords separates the records at indexes, which ascend, from the others. Those reuse the array.
func PartitionRecords(records []Record, indexes []int) (others, selected []Record) {
	if len(indexes) == 0 {
		return records, nil
	}
	others = records[:0]
	for index, r := range records {
		if len(indexes) > 0 && indexes[0] == index {
			selected, indexes = append(selected, r), indexes[1:]
		} else {
			others = append(others, r)
		}
	}
	return others, selected
}

// appendInvalidIndexes narrows a failed joint check by groups, so that one invalid message
// doubles its cost instead of multiplying it by 9. The first message has firstIndex.
func appendInvalidIndexes(indexes []int, messages []identity.SignedMessage, firstIndex int) []int {
	const groupSize = 32
	switch {
	case identity.VerifyBatch(messages):
	case len(messages) == 1:
		indexes = append(indexes, firstIndex)
	default:
		step := 1
		if len(messages) > groupSize {
			step = groupSize
		}
		for first := 0; first < len(messages); first += step {
			indexes = appendInvalidIndexes(indexes, messages[first:min(first+step, len(messages))], firstIndex+first)
		}
	}
	return indexes
}

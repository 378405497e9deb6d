package record

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
)

// Validator checks what a holder receives.
type Validator struct {
	Scheme  Scheme
	Network identity.NetworkID
	// MaxExpiry is the latest acceptable expiry of a lease.
	MaxExpiry time.Time
	// MaxDeadline, in Unix milliseconds, replaces any later Record.Deadline. A deadline is unsigned.
	MaxDeadline int64
	// IsVerified, unless it is nil, is true only for a lease whose signature needs no check.
	IsVerified func(*Lease) bool
	// Deferred, unless it is nil, collects the signatures in place of their check. No result holds unless it then passes.
	Deferred *SignatureBatch
}

// SignatureBatch is signatures that are checked together.
type SignatureBatch struct {
	messages  []identity.SignedMessage
	preimages []byte
}

var signatureBatchPool = sync.Pool{New: func() any { return &SignatureBatch{} }}

// NewSignatureBatch returns an empty batch.
func NewSignatureBatch() *SignatureBatch {
	b, _ := signatureBatchPool.Get().(*SignatureBatch)
	b.messages, b.preimages = b.messages[:0], b.preimages[:0]
	return b
}

// add copies the preimage of message, and assumes that it is authentic.
func (b *SignatureBatch) add(message identity.SignedMessage) bool {
	start := len(b.preimages)
	b.preimages = append(b.preimages, message.Preimage...)
	message.Preimage = b.preimages[start:]
	b.messages = append(b.messages, message)
	return true
}

// Verify reports whether all signatures are valid, and ends the use of b.
func (b *SignatureBatch) Verify() bool {
	defer signatureBatchPool.Put(b)
	return identity.VerifyBatch(b.messages)
}

// ErrExpiryTooLate marks an authentic lease that ends after MaxExpiry.
var ErrExpiryTooLate = errors.New("lease expires later than the record lifetime allows; check the clocks")

// ValidateLeases checks the signatures and the expiry limit, and returns the first defect.
func (v Validator) ValidateLeases(leases []*Lease) error {
	_, defect := v.Validate(Batch{Leases: leases})
	return defect
}

// Validate returns the valid records of batch, and the first defect of the rest.
// It checks all signatures at once, and one by one only if that fails.
func (v Validator) Validate(batch Batch) (records []Record, defect error) {
	return v.validateSelected(batch, func(int) bool { return true })
}

// ValidateSample is Validate, but checks the signatures of about claimCount evenly spaced claims, which seed selects.
// It is safe only for a batch from its own provider, or one that other holders vouch for.
func (v Validator) ValidateSample(batch Batch, claimCount int, seed uint64) ([]Record, error) {
	stride := max(1, len(batch.Entries)/claimCount)
	return v.validateSelected(batch, func(index int) bool { return index%stride == int(seed%uint64(stride)) })
}

// ValidateWithoutClaims is Validate, but checks no claim's signature. Other holders must vouch for the batch.
func (v Validator) ValidateWithoutClaims(batch Batch) ([]Record, error) {
	return v.validateSelected(batch, func(int) bool { return false })
}

// validateSelected checks the signatures of the claims whose index is selected.
func (v Validator) validateSelected(batch Batch, isSelected func(index int) bool) (records []Record, defect error) {
	if v.Deferred != nil {
		return v.filter(batch, isSelected, v.Deferred.add)
	}
	signatures := NewSignatureBatch()
	if records, defect = v.filter(batch, isSelected, signatures.add); signatures.Verify() {
		return records, defect
	}
	return v.filter(batch, isSelected, identity.SignedMessage.Verify)
}

// filter is validateSelected with isAuthentic as the check of each signature. A message's
// preimage is valid only during its check.
func (v Validator) filter(batch Batch, isSelected func(index int) bool, isAuthentic func(identity.SignedMessage) bool) (records []Record, defect error) {
	var leases []*Lease
	for _, lease := range batch.Leases {
		switch {
		case (v.IsVerified == nil || !v.IsVerified(lease)) &&
			!isAuthentic(identity.SignedMessage{Signer: lease.Provider, Preimage: v.Network.NewPreimage("lease", codec.Func(lease.codeSignedFields)), Signature: lease.Signature}):
			defect = cmp.Or(defect, fmt.Errorf("lease %d of provider %s has an invalid signature", lease.Sequence, lease.Provider))
		case lease.GetExpiryTime().After(v.MaxExpiry):
			defect = cmp.Or(defect, fmt.Errorf("provider %s: %w", lease.Provider, ErrExpiryTooLate))
		default:
			leases = append(leases, lease)
		}
	}
	index := NewLeaseIndex(leases)
	records = slices.Grow(records, len(batch.Entries))
	var preimage []byte
	for i := range batch.Entries {
		claim := &batch.Entries[i].Claim
		position, tag, err := v.Scheme.ParseEntry(v.Network, &batch.Entries[i])
		isChecked := isSelected(i)
		if isChecked {
			preimage = claim.appendPreimage(preimage[:0], v.Network, tag)
		}
		switch lease := index.Find(claim.ClaimID); {
		case err != nil:
			defect = cmp.Or(defect, err)
		case lease == nil:
			defect = cmp.Or(defect, fmt.Errorf("claim %d of provider %s has no lease", claim.Serial, claim.Provider))
		case isChecked && !isAuthentic(identity.SignedMessage{Signer: claim.Provider, Preimage: preimage, Signature: claim.Signature}):
			defect = cmp.Or(defect, fmt.Errorf("claim %d of provider %s has an invalid signature", claim.Serial, claim.Provider))
		default:
			records = append(records, Record{Position: position, Entry: batch.Entries[i], Lease: lease, Deadline: min(batch.getDeadline(i), v.MaxDeadline)})
		}
	}
	return records, defect
}

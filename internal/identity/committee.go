package identity

import (
	"fmt"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
)

// MaxCommitteeSize is the highest number of coordinators.
const MaxCommitteeSize = 9

// Endorsement is one coordinator's signature.
type Endorsement struct {
	// Index is the coordinator's index in the network file.
	Index     int
	Signature Signature
}

// Certificate is a list of endorsements in ascending order of Index.
type Certificate []Endorsement

// Code implements codec.Value.
func (certificate *Certificate) Code(c *codec.Codec) {
	codec.SliceFunc(c, (*[]Endorsement)(certificate), MaxCommitteeSize, func(endorsement *Endorsement) {
		codec.Uint(c, &endorsement.Index)
		c.Fixed(endorsement.Signature[:])
	})
}

// Committee is the coordinators of a network.
type Committee []Endpoint

// GetMajority returns the number of endorsements that a certificate needs.
func (committee Committee) GetMajority() int { return GetMajority(len(committee)) }

// GetMajority returns the smallest majority of count coordinators.
func GetMajority(count int) int { return count/2 + 1 }

// HasSigner reports whether any member of the committee signed preimage.
func (committee Committee) HasSigner(preimage []byte, certificate Certificate) bool {
	return slices.ContainsFunc(certificate, func(endorsement Endorsement) bool {
		return endorsement.Index < len(committee) && committee[endorsement.Index].ID.Verify(preimage, endorsement.Signature)
	})
}

// Verify checks that a majority of the committee signed preimage.
func (committee Committee) Verify(preimage []byte, certificate Certificate) error {
	if len(certificate) < committee.GetMajority() {
		return fmt.Errorf("certificate has %d signatures, expected at least %d", len(certificate), committee.GetMajority())
	}
	previousIndex, messages := -1, make([]SignedMessage, 0, committee.GetMajority())
	for _, endorsement := range certificate[:committee.GetMajority()] {
		if endorsement.Index <= previousIndex || endorsement.Index >= len(committee) {
			return fmt.Errorf("certificate has a repeated, unordered or unknown coordinator index %d", endorsement.Index)
		}
		previousIndex, messages = endorsement.Index, append(messages, SignedMessage{committee[endorsement.Index].ID, preimage, endorsement.Signature})
	}
	if VerifyBatch(messages) {
		return nil
	}
	invalid := slices.IndexFunc(messages, func(message SignedMessage) bool { return !message.Verify() })
	return fmt.Errorf("certificate has an invalid signature of coordinator %d", certificate[invalid].Index)
}

// Package policy defines the signed rules that say which keyspaces reads and
// writes need. It is all that old software knows about later versions.
package policy

import (
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
)

const maxExtensionLength = 256

// Policy is immutable once shared. Coordinators issue a policy only after its
// predecessor is installed, that is, known to every server with a lease.
type Policy struct {
	// Sequence is 0 for the genesis policy, which needs no certificate.
	Sequence uint64
	// MinReadVersion is the lowest software version whose lookups are served.
	MinReadVersion keyspace.Version
	// Required is the keyspaces that must confirm a write.
	Required keyspace.Versions
	// Complete is the keyspaces that hold every unexpired stored record, so
	// that absence in one of them proves NOT_FOUND.
	Complete keyspace.Versions
	// Populated is the keyspaces that any policy has required. Absence in all
	// of them proves NOT_FOUND.
	Populated keyspace.Versions
	// Extension is relayed unchanged. Version 2 keeps the phase in it.
	Extension   []byte
	Certificate identity.Certificate
}

// NewGenesis returns the policy that every network starts with.
func NewGenesis() *Policy {
	base := keyspace.NewVersions(keyspace.BaseVersion)
	return &Policy{MinReadVersion: keyspace.BaseVersion, Required: base, Complete: base, Populated: base}
}

// ProvesAbsence reports whether absence quorums in these keyspaces prove NOT_FOUND.
func (p *Policy) ProvesAbsence(absent keyspace.Versions) bool {
	return absent&p.Complete != 0 || absent.ContainsAll(p.Populated)
}

// GetEarlierRequired returns the required keyspaces below version. A provider that cannot
// reach a later one has its records only there, so NOT_FOUND needs absence in these too.
func (p *Policy) GetEarlierRequired(version keyspace.Version) keyspace.Versions {
	return p.Required & (keyspace.NewVersions(version) - 1)
}

// GetReadKeyspaces returns the keyspaces that a reader of version asks.
func (p *Policy) GetReadKeyspaces(version keyspace.Version) keyspace.Versions {
	if p.Complete.Contains(version) {
		return keyspace.NewVersions(version)
	}
	return p.Populated | keyspace.NewVersions(version)
}

// GetWriteKeyspaces returns the keyspaces that a provider of version writes:
// the required ones, and its own as best effort if that is newer than those.
func (p *Policy) GetWriteKeyspaces(version keyspace.Version) keyspace.Versions {
	if version > p.Required.Max() {
		return p.Required | keyspace.NewVersions(version)
	}
	return p.Required
}

func (p *Policy) codeSignedFields(c *codec.Codec) {
	codec.Uint(c, &p.Sequence)
	p.MinReadVersion.Code(c)
	p.Required.Code(c)
	p.Complete.Code(c)
	p.Populated.Code(c)
	codec.Bytes(c, &p.Extension, maxExtensionLength)
}

// Code implements codec.Value.
func (p *Policy) Code(c *codec.Codec) {
	p.codeSignedFields(c)
	p.Certificate.Code(c)
}

// NewPreimage returns the bytes that coordinators sign.
func (p *Policy) NewPreimage(network identity.NetworkID) []byte {
	return network.NewPreimage("policy", codec.Func(p.codeSignedFields))
}

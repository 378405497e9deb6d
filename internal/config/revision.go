package config

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
)

// maxParameterCount leaves room for the parameters of later releases.
const maxParameterCount = 256

// Revision is the coordinators and the parameters of a running network, signed by
// a majority of the coordinators of the revision before. Only keys that it keeps sign,
// and enough of them that the certificate holds under its own coordinators too. A
// Revision is immutable once shared.
type Revision struct {
	// Sequence starts at 1, with the network file of the first leader.
	Sequence uint64
	// ChangesKeys means that a coordinator's key was replaced, added or removed, or that an operator was added.
	ChangesKeys bool
	// Link is the digest of the last earlier revision with ChangesKeys, or empty.
	Link         []byte
	Coordinators []NamedEndpoint
	// Parameters omits the pacing parameters that no operator has set.
	Parameters []Parameter
	Retained   Retention
	Roles      RoleAssignments
	// RebuildEpoch is the first epoch of the coordinators' history, or 0 if they were never rebuilt.
	RebuildEpoch uint64
	// Certificate has only the surviving coordinator if IsRebuild is true. Authorization is set only then.
	Certificate   identity.Certificate
	Authorization Authorization
}

// Retention is what earlier revisions have promised beyond the present parameters.
// Coordinators clear it in a revision of their own once every such promise has expired.
type Retention struct {
	// The durations are lower bounds of the coordinators' own parameters.
	RecordLifetime, MembershipLease, WriteGrace, ClockTolerance, HeartbeatInterval time.Duration
	// Expiry, in Unix milliseconds, is at least that of every record accepted earlier.
	Expiry int64
}

// Widen returns the parameters under which the promises of p and of r all hold.
func (r Retention) Widen(p Parameters) Parameters {
	p.RecordLifetime, p.MembershipLease = max(p.RecordLifetime, r.RecordLifetime), max(p.MembershipLease, r.MembershipLease)
	p.WriteGrace, p.ClockTolerance = max(p.WriteGrace, r.WriteGrace), max(p.ClockTolerance, r.ClockTolerance)
	p.HeartbeatInterval = max(p.HeartbeatInterval, r.HeartbeatInterval)
	return p
}

// newRetention returns what p promises.
func newRetention(p Parameters) Retention {
	return Retention{RecordLifetime: p.RecordLifetime, MembershipLease: p.MembershipLease, WriteGrace: p.WriteGrace, ClockTolerance: p.ClockTolerance, HeartbeatInterval: p.HeartbeatInterval}
}

func (r *Revision) codeSignedFields(c *codec.Codec) {
	codec.Uint(c, &r.Sequence)
	isRebuilt, hasRoles := r.RebuildEpoch != 0, len(r.Roles) > 0
	if c.Flags(&r.ChangesKeys, &isRebuilt, &hasRoles); isRebuilt {
		if codec.Uint(c, &r.RebuildEpoch); r.RebuildEpoch == 0 {
			c.Fail("revision %d has the flag of a rebuild, but the rebuild epoch 0", r.Sequence)
		}
	}
	codec.Bytes(c, &r.Link, sha256.Size)
	codec.Slice(c, &r.Coordinators, identity.MaxCommitteeSize)
	codec.Slice(c, &r.Parameters, maxParameterCount)
	for _, retained := range []*time.Duration{&r.Retained.RecordLifetime, &r.Retained.MembershipLease, &r.Retained.WriteGrace, &r.Retained.ClockTolerance, &r.Retained.HeartbeatInterval} {
		codec.Uint(c, retained)
	}
	codec.Uint(c, &r.Retained.Expiry)
	if hasRoles { // the encoding and the signatures of earlier releases' revisions stay valid
		if codec.Slice(c, (*[]RoleAssignment)(&r.Roles), maxAssignmentCount); len(r.Roles) == 0 {
			c.Fail("revision %d has the flag of roles, but no role", r.Sequence)
		}
	}
}

// Code implements codec.Value.
func (r *Revision) Code(c *codec.Codec) {
	r.codeSignedFields(c)
	if r.Certificate.Code(c); r.IsRebuild() {
		r.Authorization.Code(c)
	}
}

// Code implements codec.Value.
func (e *NamedEndpoint) Code(c *codec.Codec) {
	if c.String(&e.HostName.Name, maxHostNameLength); e.HostName.Name == "" {
		e.Endpoint.Code(c)
		return
	}
	e.Endpoint.ID.Code(c)
	codec.Uint(c, &e.HostName.Port)
}

// NewPreimage returns the bytes that coordinators sign.
func (r *Revision) NewPreimage(network identity.NetworkID) []byte {
	return network.NewPreimage("revision", codec.Func(r.codeSignedFields))
}

func (r *Revision) computeDigest() []byte {
	digest := sha256.Sum256(codec.Encode(r))
	return digest[:]
}

// NewFirstRevision returns the revision that restates the network file.
func NewFirstRevision(file *Network) *Revision {
	return &Revision{
		Sequence: file.Revision + 1, Coordinators: file.NameEndpoints(file.Coordinators),
		Parameters: slices.DeleteFunc(file.ListParameters(), func(p Parameter) bool { return slices.Contains(pacingKeys, p.Key) }),
	}
}

// NewSuccessor returns the next revision, without a change or a certificate.
func (r *Revision) NewSuccessor() *Revision {
	next := &Revision{Sequence: r.Sequence + 1, Link: r.Link, Coordinators: slices.Clone(r.Coordinators), Parameters: slices.Clone(r.Parameters), Retained: r.Retained, Roles: r.Roles, RebuildEpoch: r.RebuildEpoch}
	if r.ChangesKeys {
		next.Link = r.computeDigest()
	}
	return next
}

// Override returns a copy of file with the content of the revision. It skips the
// parameters of later releases.
func (r *Revision) Override(file *Network) (*Network, error) {
	n := file.Clone()
	for _, coordinator := range n.Coordinators {
		delete(n.HostNames, coordinator.ID)
	}
	n.Revision, n.RetainedExpiry, n.Coordinators = r.Sequence, r.Retained.Expiry, n.AddHostNames(r.Coordinators)
	n.RebuildEpoch, n.Roles = r.RebuildEpoch, r.Roles
	n.RequireCertificates = false // as in a revision that lacks the key, whatever a file says
	for _, parameter := range r.Parameters {
		if err := n.setParameter(parameter); err != nil && !errors.Is(err, unknownKeyError(parameter.Key)) {
			return nil, fmt.Errorf("revision %d: %w", r.Sequence, err)
		}
	}
	if n.RecordLifetime != file.RecordLifetime && !containsKey(r.Parameters, "reannounce_interval") {
		n.ReannounceInterval = getDefaultReannounceInterval(n.RecordLifetime)
	}
	return n, nil
}

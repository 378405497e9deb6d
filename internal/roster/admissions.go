package roster

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/wayfern/wayfern/internal/admission"
	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
)

// admissionsExtension is the codec.Extension of entries that has their certificateList, and of snapshots that has the Admissions.
const admissionsExtension = 57

// certificateList is the certificates that a leader has verified.
type certificateList []admission.Terms

func (list *certificateList) Code(c *codec.Codec) {
	codec.Slice(c, (*[]admission.Terms)(list), unbounded)
}

// AddCertificate has the entry record a verified certificate, before its command applies.
func (e *Entry) AddCertificate(terms admission.Terms) {
	e.certificates = cmp.Or(e.certificates, &certificateList{})
	*e.certificates = append(*e.certificates, terms)
}

// certifiedServer is the newest certificate that a server has presented.
type certifiedServer struct {
	terms    admission.Terms
	epoch    view.Epoch
	position keyspace.Position
}

// Admissions is the certificates of the servers that were listed within the horizon, and all
// revocations. No recorded certificate is revoked.
type Admissions struct {
	certified map[identity.PeerID]*certifiedServer
	byOwner   map[string]map[identity.PeerID]*certifiedServer
	// serverCutoffs and ownerCutoffs have the latest revoked issue times. They are never pruned, since no certificate expires.
	serverCutoffs map[identity.PeerID]int64
	ownerCutoffs  map[string]int64
}

func newAdmissions() Admissions {
	return Admissions{
		certified: map[identity.PeerID]*certifiedServer{}, byOwner: map[string]map[identity.PeerID]*certifiedServer{},
		serverCutoffs: map[identity.PeerID]int64{}, ownerCutoffs: map[string]int64{},
	}
}

// GetAdmissions returns the certificates and revocations.
func (r *Roster) GetAdmissions() *Admissions { return &r.admissions }

// GetCertificate returns the recorded certificate of id. Its IssueTime is 0 if there is none.
func (a *Admissions) GetCertificate(id identity.PeerID) admission.Terms {
	if server := a.certified[id]; server != nil {
		return server.terms
	}
	return admission.Terms{}
}

// GetOwnedServers yields the servers with a recorded certificate of owner and their positions, in no order.
func (a *Admissions) GetOwnedServers(owner string) iter.Seq2[identity.PeerID, keyspace.Position] {
	return func(yield func(identity.PeerID, keyspace.Position) bool) {
		for id, server := range a.byOwner[owner] {
			if !yield(id, server.position) {
				return
			}
		}
	}
}

// IsRevoked reports whether a revocation covers a certificate.
func (a *Admissions) IsRevoked(terms admission.Terms) bool {
	return terms.IssueTime <= max(a.serverCutoffs[terms.Server], a.ownerCutoffs[terms.Owner])
}

// IsExpelled reports whether id is revoked, and has presented no later certificate.
func (a *Admissions) IsExpelled(id identity.PeerID) bool {
	_, isRevoked := a.serverCutoffs[id]
	return isRevoked && a.certified[id] == nil
}

func (a *Admissions) insert(terms admission.Terms, epoch view.Epoch) {
	a.remove(terms.Server)
	if a.byOwner[terms.Owner] == nil {
		a.byOwner[terms.Owner] = map[identity.PeerID]*certifiedServer{}
	}
	server := &certifiedServer{terms, epoch, terms.Server.Position()}
	a.certified[terms.Server], a.byOwner[terms.Owner][terms.Server] = server, server
}

func (a *Admissions) remove(id identity.PeerID) {
	owner := a.GetCertificate(id).Owner
	delete(a.certified, id)
	if delete(a.byOwner[owner], id); len(a.byOwner[owner]) == 0 {
		delete(a.byOwner, owner)
	}
}

func (a *Admissions) applyCertificates(certificates certificateList, epoch view.Epoch) {
	for _, terms := range certificates {
		switch {
		case terms.IssueTime <= a.GetCertificate(terms.Server).IssueTime:
		case a.IsRevoked(terms): // since its verification; the same entry may list its server
			a.revokeServer(terms.Server, terms.IssueTime)
		default:
			a.insert(terms, epoch)
		}
	}
}

// revokeServer covers the recorded certificate even if a fast clock has issued it after cutoff.
func (a *Admissions) revokeServer(id identity.PeerID, cutoff int64) {
	a.serverCutoffs[id] = max(a.serverCutoffs[id], cutoff, a.GetCertificate(id).IssueTime)
	a.remove(id)
}

func (a *Admissions) applyRevocation(revocation *admission.Revocation) {
	for _, id := range slices.Concat(revocation.Servers, slices.Collect(maps.Keys(a.byOwner[revocation.Owner]))) {
		a.revokeServer(id, revocation.Time)
	}
	if revocation.Owner != "" {
		a.ownerCutoffs[revocation.Owner] = max(a.ownerCutoffs[revocation.Owner], revocation.Time)
	}
}

// pruneAdmissions forgets the certificates of the servers that no keyspace has listed since the floor.
func (r *Roster) pruneAdmissions() {
	if r.formerMembers != nil && r.formerMembers.rebuildEpoch < r.floor {
		r.formerMembers = nil
	}
	for id, server := range r.admissions.certified {
		if server.epoch < r.floor && !slices.ContainsFunc(r.memberships[:], func(m *Membership) bool { return m.byID[id] != nil }) {
			r.admissions.remove(id)
		}
	}
}

// Code implements codec.Value.
func (a *Admissions) Code(c *codec.Codec) {
	if c.IsDecoding() {
		*a = newAdmissions()
	}
	ids := slices.SortedFunc(maps.Keys(a.certified), identity.PeerID.Compare)
	codec.SliceFunc(c, &ids, unbounded, func(id *identity.PeerID) {
		var server certifiedServer
		if c.IsEncoding() {
			server = *a.certified[*id]
		}
		server.terms.Code(c)
		if codec.Uint(c, &server.epoch); c.IsDecoding() {
			a.insert(server.terms, server.epoch)
		}
	})
	codeCutoffs(c, a.serverCutoffs, identity.PeerID.Compare, func(id *identity.PeerID) { id.Code(c) })
	codeCutoffs(c, a.ownerCutoffs, cmp.Compare[string], func(owner *string) { admission.CodeOwner(c, owner) })
}

func codeCutoffs[K comparable](c *codec.Codec, cutoffs map[K]int64, compare func(K, K) int, codeKey func(*K)) {
	keys := slices.SortedFunc(maps.Keys(cutoffs), compare)
	codec.SliceFunc(c, &keys, unbounded, func(key *K) {
		codeKey(key)
		cutoff := cutoffs[*key]
		if codec.Uint(c, &cutoff); c.IsDecoding() {
			cutoffs[*key] = cutoff
		}
	})
}

func (r *Roster) codeAdmissions(c *codec.Codec) {
	var present *Admissions
	if a := &r.admissions; len(a.certified)+len(a.serverCutoffs)+len(a.ownerCutoffs) > 0 {
		present = a
	}
	if codec.Extension(c, admissionsExtension, &present); present != nil && c.IsDecoding() {
		r.admissions = *present
	}
}

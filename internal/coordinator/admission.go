package coordinator

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/admission"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/roster"
	"github.com/wayfern/wayfern/internal/wire"
)

// Admission decides for all keyspaces at once, at every renewal. While certificates are required, a
// server gains a routable address only with one. A server that has such an address in the roster
// was admitted before, with a certificate or without, and only a revocation refuses it.

// errCertificateRevoked also refuses a server that needs no certificate. A revocation of its
// owner names it nowhere if its certificate was not recorded, as after a rebuild without a disk.
var errCertificateRevoked = errors.New("an operator has revoked the certificate")

// findLastListing reports whether any keyspace has listed id within the horizon, also before a rebuild, and whether its last address there is routable.
func (l *leader) findLastListing(id identity.PeerID) (isKnown, isRoutable bool) {
	if l.roster.IsFormerMember(id) {
		return true, true
	}
	for _, membership := range l.roster.GetMemberships() {
		if server := membership.FindServer(id); server != nil {
			isKnown, isRoutable = true, isRoutable || admission.IsRoutable(server.GetEndpoint().Address)
		}
	}
	return isKnown, isRoutable
}

// getIssueTime returns that of the newest certificate of id that is recorded or pending, or 0.
func (l *leader) getIssueTime(id identity.PeerID) int64 {
	admissions := l.roster.GetAdmissions()
	if pending, isPending := l.pendingCertificates[id]; isPending && !admissions.IsRevoked(pending) {
		return pending.IssueTime
	}
	return admissions.GetCertificate(id).IssueTime
}

// admitServer fails unless the server may have a lease. It returns the certificate of request if that is new and valid.
func (l *leader) admitServer(id identity.PeerID, request *wire.Renew) (*admission.Terms, *wire.Failure) {
	var err error
	if certificate := request.Certificate; certificate != nil && certificate.IssueTime > l.getIssueTime(id) {
		if err = l.checkCertificate(id, certificate); err == nil {
			return &certificate.Terms, nil
		}
	}
	if l.getIssueTime(id) != 0 {
		return nil, nil
	}
	return nil, l.checkUncertified(id, request, err)
}

// checkUncertified is for a server without a valid certificate. err is why that of request is invalid, or nil.
func (l *leader) checkUncertified(id identity.PeerID, request *wire.Renew, err error) *wire.Failure {
	isKnown, wasRoutable := l.findLastListing(id)
	isExpelled, isRoutable := l.roster.GetAdmissions().IsExpelled(id), admission.IsRoutable(request.Address)
	switch {
	case !isExpelled && !errors.Is(err, errCertificateRevoked) && (!l.network.RequireCertificates || wasRoutable || isKnown && !isRoutable):
	case err != nil:
		return wire.NewFailure(wire.FailureRefused, "not admitted: %v", err)
	case isExpelled:
		return wire.NewFailure(wire.FailureRefused, "not admitted: an operator has revoked this server, so it needs a new certificate")
	case isRoutable:
		return wire.NewFailure(wire.FailureRefused,
			"not admitted: a server with the routable address %s needs a certificate; ask an operator to run `wayfern certificate issue %s`, and pass the output to `wayfern certificate install`",
			request.Address.Addr(), id)
	}
	return nil
}

func (l *leader) checkCertificate(id identity.PeerID, certificate *admission.Certificate) error {
	admissions := l.roster.GetAdmissions()
	// The issuer's clock may have been ahead of the revoker's.
	earliest := certificate.Terms
	if earliest.IssueTime -= l.network.ClockTolerance.Milliseconds(); admissions.IsRevoked(earliest) && certificate.Verify(l.network.ID, id) == nil {
		return fmt.Errorf("%w, so this server needs one that is issued over %s (clock_tolerance) after the revocation", errCertificateRevoked, l.network.ClockTolerance)
	}
	if !l.isOperator(certificate.Operator) {
		return fmt.Errorf("the certificate is signed by %s, which is not an operator of this network", certificate.Operator)
	}
	if err := errors.Join(certificate.Verify(l.network.ID, id), l.checkOperatorTime(certificate.IssueTime)); err != nil {
		return err
	}
	if _, wasRoutable := l.findLastListing(id); certificate.IsUnlimited || wasRoutable && !admissions.IsExpelled(id) {
		return nil
	}
	return l.checkOwnerLimit(certificate.Terms)
}

// checkOperatorTime refuses a future time. Such a certificate would escape a revocation, and such a revocation would void later certificates.
func (l *leader) checkOperatorTime(unixMilliseconds int64) error {
	if now, _ := l.getAgreedTime(); unixMilliseconds > now.Add(l.network.ClockTolerance).UnixMilli() {
		return fmt.Errorf("the operator has signed the time %s, but the coordinators' clock shows %s",
			time.UnixMilli(unixMilliseconds).UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return nil
}

// checkOwnerLimit fails if the server would give its owner more than MaxServersPerOwner replicas of some key of its
// region. The owner's absent servers count for as long as they are recorded, since nothing refuses their return.
func (l *leader) checkOwnerLimit(terms admission.Terms) error {
	limit, position, base := l.network.MaxServersPerOwner, terms.Server.Position(), l.roster.GetMembership(keyspace.BaseVersion)
	if limit == 0 {
		return nil
	}
	prefix := base.GetViewID(position).Prefix
	owned := l.findOwnedServers(terms.Owner, prefix)
	if delete(owned, terms.Server); len(owned) < limit {
		return nil
	}
	positions := append(slices.Collect(maps.Values(owned)), position)
	for _, server := range base.FindRegion(position).GetServers() {
		if _, isOwned := owned[server.GetEndpoint().ID]; server.IsMember() && !isOwned && server.GetPosition() != position {
			positions = append(positions, server.GetPosition())
		}
	}
	var ownedKeys []keyspace.Set
	for _, other := range positions[:len(owned)] {
		ownedKeys = append(ownedKeys, keyspace.NewReplicaKeys(other, positions))
	}
	if keyspace.SelectAtLeast(limit, ownedKeys).Intersect(keyspace.NewReplicaKeys(position, positions)).IsEmpty() {
		return nil
	}
	return fmt.Errorf("owner %q already has %d replicas of some keys in region %s, the limit max_servers_per_owner; "+
		"use a key in another region, or ask an operator to revoke a retired server or to issue the certificate with --unlimited", terms.Owner, limit, prefix)
}

// findOwnedServers returns the positions under prefix of the servers with a recorded or pending certificate of owner.
func (l *leader) findOwnedServers(owner string, prefix keyspace.Prefix) map[identity.PeerID]keyspace.Position {
	owned := map[identity.PeerID]keyspace.Position{}
	for id, position := range l.roster.GetAdmissions().GetOwnedServers(owner) {
		if prefix.Contains(position) {
			owned[id] = position
		}
	}
	for id, terms := range l.pendingCertificates {
		if terms.Owner == owner && prefix.Contains(id.Position()) {
			owned[id] = id.Position()
		}
	}
	return owned
}

// addCertificates adds the pending certificates to entry, so that none is committed later than the join that it allows.
// They stay pending until removeAppliedCertificates.
func (l *leader) addCertificates(entry *roster.Entry) {
	l.proposedCertificates = maps.Clone(l.pendingCertificates)
	for _, id := range slices.SortedFunc(maps.Keys(l.pendingCertificates), identity.PeerID.Compare) {
		entry.AddCertificate(l.pendingCertificates[id])
	}
}

func (l *leader) removeAppliedCertificates() {
	maps.DeleteFunc(l.pendingCertificates, func(id identity.PeerID, terms admission.Terms) bool { return l.proposedCertificates[id] == terms })
}

package replica

import (
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// SyncNeighbors passes the members of the server's view to the routing table.
func (rp *Replica) SyncNeighbors() {
	if v := rp.Member.GetView(); v != nil {
		rp.Router.SyncNeighbors(rp.Version, v.Prefix, v.GetEndpoints())
	}
}

// HasNewerView reports whether the server is leased in a view after that of a request's epoch.
func (rp *Replica) HasNewerView(epoch view.Epoch) bool {
	return rp.Member.IsLeased() && epoch != 0 && epoch < rp.Member.GetView().Epoch
}

// NewReplyContext answers a request's context with the server's view, if its
// region overlaps prefix.
func (rp *Replica) NewReplyContext(request *wire.Context, prefix keyspace.Prefix) wire.Context {
	v := rp.Member.GetView()
	if v != nil && !v.Prefix.Overlaps(prefix) {
		v = nil
	}
	return rp.Router.Directory.NewContext(rp.Version, v, request)
}

// GetCredential returns the view that proves this server's membership to the
// members of target, or nil if target, which may be nil, lists it.
func (rp *Replica) GetCredential(target *view.View) *view.View {
	if target != nil && target.FindMember(rp.Self) != nil {
		return nil
	}
	return rp.Member.GetCredential()
}

// NarrowKeys returns a small set that equals keys under prefix.
func NarrowKeys(keys keyspace.Set, prefix keyspace.Prefix) keyspace.Set {
	switch hasAny, hasAll := keys.Classify(prefix); {
	case hasAll:
		return keyspace.FullSet()
	case hasAny:
		return keys.Intersect(prefix.Set())
	}
	return keyspace.Set{}
}

// IsMember reports whether coordinators have listed id in this keyspace.
func (rp *Replica) IsMember(id identity.PeerID, credential *view.View) bool {
	if v := rp.Member.GetView(); v != nil && v.FindMember(id) != nil {
		return true
	}
	credential = rp.Router.Directory.AddView(credential)
	return credential != nil && credential.Keyspace == rp.Version && credential.FindMember(id) != nil
}

// IsRedundant reports whether no lookup depends on this keyspace, because only the base keyspace is complete.
func (rp *Replica) IsRedundant() bool {
	complete := rp.Router.Directory.GetPolicy().Complete
	return complete.Contains(keyspace.BaseVersion) && !complete.Contains(rp.Version)
}

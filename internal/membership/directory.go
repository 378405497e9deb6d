// Package membership is a peer's side of the agreed membership: the views and
// the policy that it knows, and a server's lease, fence and coverage.
package membership

import (
	"sync/atomic"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/policy"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxCachedViewCount holds both keyspaces of a network of 60,000 servers.
const maxCachedViewCount = 4096

type regionID struct {
	version keyspace.Version
	prefix  keyspace.Prefix
}

// Directory holds the newest verified policy and views that a peer has seen.
type Directory struct {
	// UpgradeNotice is that of a server's last grant, or nil.
	UpgradeNotice *policy.UpgradeNotice
	// OnView and OnPolicy, if not nil, run after a newer one is added.
	OnView   func(*view.View)
	OnPolicy func()
	// OnRevision, if not nil, runs after Configuration has changed the network.
	OnRevision    func()
	Configuration *Configuration
	Timestamps    Timestamps

	network *config.Network
	policy  *policy.Policy
	// sharedPolicy is policy for other hosts, or nil while that is the genesis policy.
	sharedPolicy atomic.Pointer[policy.Policy]
	// needsCertificate means that a replaced key has signed policy, so that others cannot verify it.
	needsCertificate bool
	views            map[regionID]*view.View
	// regions is the keys of views, oldest first.
	regions []regionID
	// maxPrefixLength bounds the search for the view of a position.
	maxPrefixLength int
}

// NewDirectory returns a directory with the genesis policy and no views. It
// takes over network, as NewConfiguration does.
func NewDirectory(network *config.Network) *Directory {
	d := &Directory{Configuration: NewConfiguration(network), network: network, policy: policy.NewGenesis(), views: map[regionID]*view.View{}}
	d.Timestamps.directory = d
	rebuildEpoch := network.RebuildEpoch
	d.Configuration.OnChange = func() {
		if rebuildEpoch != network.RebuildEpoch { // the cached views belong to another history
			rebuildEpoch, d.regions = network.RebuildEpoch, nil
			clear(d.views)
		}
		d.RestorePolicy(d.policy)
		if d.OnRevision != nil {
			d.OnRevision()
		}
	}
	return d
}

// RestorePolicy adopts a policy, which may be nil, that this process has verified
// before, possibly under other coordinators.
func (d *Directory) RestorePolicy(p *policy.Policy) {
	if p != nil && p.Sequence > 0 {
		d.policy, d.needsCertificate = p, !d.isCertified(p)
		d.sharedPolicy.Store(p)
	}
}

// FollowPolicy adopts the policy of another directory of this process if that is newer.
// source may be nil, or belong to another host.
func (d *Directory) FollowPolicy(source *Directory) {
	if source == nil {
		return
	}
	if p := source.sharedPolicy.Load(); p != nil && p.Sequence > d.policy.Sequence {
		d.RestorePolicy(p)
	}
}

func (d *Directory) isCertified(p *policy.Policy) bool {
	return d.network.Coordinators.Verify(p.NewPreimage(d.network.GetHistoryID()), p.Certificate) == nil
}

// getCertifiedSequence returns the sequence of the policy, or 0 if it needs a new certificate.
func (d *Directory) getCertifiedSequence() uint64 {
	if d.needsCertificate {
		return 0
	}
	return d.policy.Sequence
}

// GetPolicy returns the newest policy.
func (d *Directory) GetPolicy() *policy.Policy { return d.policy }

// AddPolicy adopts a policy, which may be nil, if it is newer and certified.
func (d *Directory) AddPolicy(p *policy.Policy) {
	if p == nil || p.Sequence < d.policy.Sequence || p.Sequence <= d.getCertifiedSequence() || !d.isCertified(p) {
		return
	}
	d.policy, d.needsCertificate = p, false
	d.sharedPolicy.Store(p)
	if d.OnPolicy != nil {
		d.OnPolicy()
	}
}

// FindView returns the newest view whose region contains position, or nil.
func (d *Directory) FindView(version keyspace.Version, position keyspace.Position) (newest *view.View) {
	for length := range d.maxPrefixLength + 1 {
		v := d.views[regionID{version, keyspace.NewPrefix(position, length)}]
		if v != nil && (newest == nil || v.Epoch > newest.Epoch) {
			newest = v
		}
	}
	return newest
}

// AddView returns the certified view that has the ID of v, or nil if v is nil
// or forged. It caches v unless a newer view of the same prefix is known.
func (d *Directory) AddView(v *view.View) *view.View {
	if v == nil {
		return nil
	}
	region := regionID{v.Keyspace, v.Prefix}
	cached := d.views[region]
	if cached != nil && cached.Epoch == v.Epoch {
		return cached
	}
	if d.network.Coordinators.Verify(v.NewPreimage(d.network.GetHistoryID()), v.Certificate) != nil {
		return nil
	}
	if cached != nil && cached.Epoch > v.Epoch {
		return v
	}
	if cached == nil {
		if d.regions = append(d.regions, region); len(d.regions) > maxCachedViewCount {
			delete(d.views, d.regions[0])
			d.regions = d.regions[1:]
		}
	}
	d.views[region] = v
	d.maxPrefixLength = max(d.maxPrefixLength, v.Prefix.Len())
	if d.OnView != nil {
		d.OnView(v)
	}
	return v
}

// Absorb adopts what a received context carries. It reports whether the
// sender's policy and revision are known now; if not, its reply must count for nothing.
func (d *Directory) Absorb(context *wire.Context) bool {
	isRevisionKnown := d.Configuration.Absorb(&context.Update)
	d.AddPolicy(context.Policy)
	d.AddView(context.View)
	return isRevisionKnown && context.PolicySequence <= d.policy.Sequence
}

// NewContext names v, which may be nil, and the policy. Given the last context
// received from the other side, it carries those of them that are newer.
func (d *Directory) NewContext(version keyspace.Version, v *view.View, received *wire.Context) wire.Context {
	context := wire.Context{Keyspace: version, PolicySequence: d.policy.Sequence}
	context.Update.Sequence = d.Configuration.GetSequence()
	if received != nil && received.Keyspace != 0 { // an empty context asks only for the view and the policy
		context.Update = d.Configuration.NewUpdate(received.Update.Sequence)
	}
	if received != nil && received.PolicySequence < d.policy.Sequence {
		context.Policy = d.policy
	}
	if v != nil {
		context.ViewEpoch = v.Epoch
		if received != nil && received.ViewEpoch < v.Epoch {
			context.View = v
		}
	}
	return context
}

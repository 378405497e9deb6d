package announce

import (
	"bytes"
	"slices"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// checkedReplicaCount is the replicas that a catalogCheck asks for each of its ids.
const checkedReplicaCount = 2

// catalogCheck reads a few of the provider's own records after a start. A lease that the
// saved state does not account for shows that the catalog is a backup, or from the first
// release. Holders may then have other addresses, under later expiries than it knows.
type catalogCheck struct {
	provider *Provider
	// saved is the counters at the start, and startSequence at most that of any lease since.
	saved         counters
	startSequence uint64
	// hasNewAddresses means that the addresses at the start differ from the saved ones.
	hasNewAddresses bool
	failureCount    int
}

// selectKeyspace returns the last required keyspace whose pages this software can open, or 0.
func (c *catalogCheck) selectKeyspace() (selected keyspace.Version) {
	for _, version := range c.provider.Router.Directory.GetPolicy().Required.List() {
		if version <= c.provider.getVersion() {
			selected = version
		}
	}
	return selected
}

func (c *catalogCheck) start() {
	p, version := c.provider, c.selectKeyspace()
	switch {
	case !p.Router.IsConnected(): // the policy may be stale
		p.Router.AfterFunc(p.Router.Network.ProbeInterval, c.start)
	case version != 0:
		c.loadPositions(version, func(positions []keyspace.Position, err error) {
			if err != nil {
				c.retryLater()
			} else {
				c.readLeases(version, positions)
			}
		})
	case c.hasNewAddresses && p.Router.Network.RetainedExpiry > getExpiry(p.Router.Network, p.getNow()):
		p.supersedeLeases(&record.Lease{})
	}
}

func (c *catalogCheck) retryLater() {
	router := c.provider.Router
	delay := flow.GetBackoff(router.Network.ProbeInterval, router.Network.ReannounceInterval/retryDivisor, c.failureCount)
	c.failureCount++
	router.AfterFunc(host.Jitter(router, delay), c.start)
}

// loadPositions selects the ids that a sweep and the rotation renew first, and one that the rotation renews late.
func (c *catalogCheck) loadPositions(version keyspace.Version, done func([]keyspace.Position, error)) {
	p, starts := c.provider, []uint64{0}
	if r := p.rotations[version]; r != nil {
		starts = append(starts, r.cursor, r.cursor+1<<63)
	}
	var positions []keyspace.Position
	p.readIndex(version, func() error {
		for _, start := range starts {
			if err := p.scanIndex(version, start, func(_ uint64, item store.Provided) bool {
				if position := p.locateItem(version, item); !slices.Contains(positions, position) {
					positions = append(positions, position)
				}
				return false
			}); err != nil {
				return err
			}
		}
		return nil
	}, func(err error) { done(positions, err) })
}

func (c *catalogCheck) readLeases(version keyspace.Version, positions []keyspace.Position) {
	p, isComplete := c.provider, true
	var unknown *record.Lease
	host.ForEach(len(positions), 1, func(index int, finish func()) {
		c.readPages(version, positions[index], func(leases []*record.Lease, isAnswered bool) {
			isComplete = isComplete && isAnswered
			for _, lease := range leases {
				if c.isUnknown(lease) && (unknown == nil || p.hasCurrentAddresses(unknown)) {
					unknown = lease
				}
			}
			finish()
		})
	}, func() {
		if unknown != nil {
			p.supersedeLeases(unknown)
		} else if !isComplete {
			c.retryLater()
		}
	})
}

// readPages passes the unverified leases that some replicas have at position to done.
func (c *catalogCheck) readPages(version keyspace.Version, position keyspace.Position, done func(leases []*record.Lease, isAnswered bool)) {
	p, isAnswered := c.provider, false
	var leases []*record.Lease
	p.Router.ResolveSerially(version, position, func(v *view.View, closest []identity.Endpoint) {
		servers := p.Router.RankServers(version, position, v, closest)
		if !p.isRequired(version) {
			servers = nil
		}
		host.ForEach(min(len(servers), checkedReplicaCount), checkedReplicaCount, func(index int, finish func()) {
			query := p.Router.NewQuery(version, position)
			query.Read, query.Purpose = &wire.Read{ReaderVersion: p.getVersion()}, wire.PurposeRenewal
			p.Router.SendQuery(servers[index], query, func(reply *routing.Reply, err error) {
				defer finish()
				if err != nil || reply.IsRefused {
					return
				}
				for _, group := range reply.Groups {
					var page record.Page
					if encoded, isMatch := p.getScheme(version).Open(p.Router.Network.ID, position, group); isMatch && codec.Decode(encoded, &page) == nil {
						leases = append(leases, page.Leases...)
					}
				}
				isAnswered = true
			})
		}, func() { done(leases, isAnswered) })
	})
}

// isUnknown reports whether the provider signed lease, and neither the saved state nor this run accounts for it.
func (c *catalogCheck) isUnknown(lease *record.Lease) bool {
	p := c.provider
	isSaved := lease.Sequence <= c.saved.sequence && lease.Expiry <= c.saved.highestExpiry
	isRecent := lease.Sequence >= c.startSequence && p.hasCurrentAddresses(lease)
	return lease.Provider == p.Key.ID() && !isSaved && !isRecent && lease.Verify(p.Router.Network.ID)
}

func (p *Provider) hasCurrentAddresses(lease *record.Lease) bool {
	return slices.EqualFunc(lease.Addresses, p.Addresses, bytes.Equal)
}

// supersedeLeases accounts for unknown, and for the other leases that were lost with it.
// If its addresses differ, the catalog is renewed under leases that holders prefer to them.
func (p *Provider) supersedeLeases(unknown *record.Lease) {
	isOutdated := !p.hasCurrentAddresses(unknown)
	p.editCatalog(func(e *edit) error {
		e.sequence, e.highestExpiry = max(e.sequence, unknown.Sequence), max(e.highestExpiry, unknown.Expiry, e.network.RetainedExpiry)
		if isOutdated {
			e.outdateLeases()
		}
		return nil
	}, func(error) {
		if p.scheduleSave(); isOutdated {
			p.addCatalogToBacklog()
		}
	})
}

package announce

import (
	"bytes"
	"math"
	"slices"

	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// checkedReplicaCount is the replicas whose replies a catalogCheck needs in each region.
	checkedReplicaCount = 2
	// Most lost leases show in the first regions. So the wait between regions doubles
	// after each stepsPerDoubling of them, up to maxDoublingCount times.
	stepsPerDoubling = 4
	maxDoublingCount = 4
)

// catalogCheck asks holders in each region for the provider's leases after a start. A lease that
// the saved state does not account for shows that the catalog is a backup, or from the first
// release. Holders may then have other addresses, under later expiries than it knows.
type catalogCheck struct {
	provider *Provider
	// saved is the counters at the start, and startSequence at most that of any lease since.
	saved         counters
	startSequence uint64
	// cursor is the next offset in the order of version.
	version keyspace.Version
	cursor  uint64
	// unanswered has the positions at which too few holders have replied.
	unanswered []keyspace.Position
	// isScanned means that cursor has passed the whole catalog.
	isScanned bool
	// needsRescan means that the scan may have passed ids that were not yet converted.
	needsRescan bool
	// stepCount is all steps so far, and failureCount the latest ones in a row that have failed.
	stepCount, failureCount int
}

// checkEmptyStart precedes each addition. After a start with an empty catalog all ids get new serials, so a
// lost lease matters only if its sequence is ahead of the clock: readers prefer its addresses.
func (p *Provider) checkEmptyStart() {
	if p.catalogCheckTimer != nil {
		return
	}
	sequence := getNanoseconds(p.Router.Now())
	check := &catalogCheck{provider: p, saved: counters{sequence: sequence, highestExpiry: math.MaxInt64, outdatedExpiry: math.MaxInt64}, startSequence: sequence}
	p.scheduleCatalogCheck(check.start)
}

func (p *Provider) scheduleCatalogCheck(start func()) {
	p.catalogCheckTimer = host.NewTimer(p.Router, start)
	p.catalogCheckTimer.Schedule(p.Router.Network.ProbeInterval)
}

// selectKeyspace prefers a required keyspace whose order needs no conversions.
func (c *catalogCheck) selectKeyspace() keyspace.Version {
	required := c.provider.Router.Directory.GetPolicy().Required
	if version := c.provider.getVersion(); required.Contains(version) {
		return version
	}
	return required.Max()
}

// start checks the next region. It begins where the renewal after a change of addresses does.
func (c *catalogCheck) start() {
	p := c.provider
	if version := c.selectKeyspace(); version != c.version {
		c.version, c.cursor, c.unanswered, c.isScanned = version, 0, nil, false
	}
	switch {
	case !p.Router.IsConnected(): // the policy may be stale
		p.catalogCheckTimer.Schedule(p.Router.Network.ProbeInterval)
	case !c.isScanned:
		c.seekPosition(func(position *keyspace.Position, err error) {
			if err == nil && position == nil && c.needsRescan {
				c.cursor, c.unanswered, c.needsRescan = 0, nil, false
				c.scheduleNext(false)
			} else if c.isScanned = err == nil && position == nil; err != nil || position == nil {
				c.scheduleNext(err == nil)
			} else {
				c.checkRegion(*position)
			}
		})
	case len(c.unanswered) > 0:
		c.checkRegion(c.unanswered[0])
	}
}

func (c *catalogCheck) scheduleNext(hasProgressed bool) {
	router := c.provider.Router
	c.stepCount++
	if c.failureCount++; hasProgressed {
		c.failureCount = 0
	}
	c.provider.catalogCheckTimer.Schedule(host.Jitter(router, flow.GetBackoff(router.Network.ProbeInterval, router.Network.ReannounceInterval/retryDivisor, c.failureCount+min(c.stepCount/stepsPerDoubling, maxDoublingCount))))
}

// seekPosition passes the position of the first item from cursor onwards to done, or nil.
// It leaves the conversions that precede a fill to the rotation, which paces them.
func (c *catalogCheck) seekPosition(done func(*keyspace.Position, error)) {
	p := c.provider
	var position *keyspace.Position
	scan := func() error {
		return p.scanIndex(c.version, c.cursor, func(_ uint64, item store.Provided) bool {
			position = new(p.locateItem(c.version, item))
			return false
		})
	}
	if r := p.rotations[c.version]; c.version <= p.getVersion() || r == nil || !r.isFilling() {
		p.readIndex(c.version, scan, func(err error) { done(position, err) })
		return
	}
	var unconverted []store.Provided
	var err error
	p.Router.Offload(func() {
		if unconverted, err = p.Catalog.ListUnconverted(c.version, 1); err == nil {
			err = scan()
		}
	}, func() {
		c.needsRescan = c.needsRescan || len(unconverted) > 0
		done(position, err)
	})
}

func (c *catalogCheck) checkRegion(position keyspace.Position) {
	p := c.provider
	p.Router.ResolveSerially(c.version, position, func(v *view.View, closest []identity.Endpoint) {
		if !p.isRequired(c.version) {
			c.start()
			return
		}
		if v == nil && len(closest) < checkedReplicaCount {
			c.scheduleNext(false)
			return
		}
		if c.isScanned {
			c.unanswered = c.unanswered[1:]
		}
		c.readLeases(p.Router.RankServers(c.version, position, v, closest), v, func(leases []*record.Lease, isAnswered bool) {
			for _, lease := range leases {
				if !c.isUnknown(lease) {
					continue
				}
				if p.supersedeLeases(lease); !p.hasCurrentAddresses(lease) {
					return
				}
			}
			if !isAnswered {
				c.unanswered = append(c.unanswered, position)
			}
			if c.scheduleNext(isAnswered || !c.isScanned); !c.isScanned {
				last := record.GetOffset(writer.GetSharedPrefix(position, v, closest).Last())
				c.cursor, c.isScanned = last+1, last == math.MaxUint64
			}
		})
	})
}

// readLeases passes the unverified leases of the first servers that answer to done. It sends
// no bounds, which would reveal a position that a newer policy may hide.
func (c *catalogCheck) readLeases(servers []identity.Endpoint, v *view.View, done func(leases []*record.Lease, isAnswered bool)) {
	router := c.provider.Router
	var leases []*record.Lease
	replyCount := 0
	host.ForEach(len(servers), 1, func(index int, finish func()) {
		if replyCount == checkedReplicaCount {
			router.AfterFunc(0, finish)
			return
		}
		request := &wire.Extend{Context: router.Directory.NewContext(c.version, v, nil)}
		host.Call(router, servers[index], request, router.Network.RequestTimeout, func(reply *wire.ExtendReply, err error) {
			if err == nil {
				if router.Directory.Absorb(&reply.Context); reply.StoredLeases != nil {
					leases, replyCount = append(leases, *reply.StoredLeases...), replyCount+1
				}
			}
			finish()
		})
	}, func() { done(leases, replyCount == checkedReplicaCount) })
}

// isUnknown reports whether the provider signed lease, and neither the saved state nor this run accounts for it.
// A run that stopped before its check may have saved counters above those of a lost lease, so one
// with other addresses must also be from before a known change of addresses.
func (c *catalogCheck) isUnknown(lease *record.Lease) bool {
	p := c.provider
	isSaved := lease.Sequence <= c.saved.sequence && lease.Expiry <= c.saved.highestExpiry &&
		(p.hasCurrentAddresses(lease) || lease.Expiry <= max(c.saved.outdatedExpiry, p.lastOutdatedExpiry))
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

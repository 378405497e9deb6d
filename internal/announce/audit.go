package announce

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/quorum"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// maxAuditRangeCount keeps the leases of one check within an Extend.
	maxAuditRangeCount = 1 << 13
	// An Extend and its reply take about extendSize bytes, and rangeSize more for a
	// range. A record takes about bridgedRecordSize through three bridges.
	extendSize        = 1000
	rangeSize         = 3
	bridgedRecordSize = wire.DelegateCount * keyspace.ReplicaCount * 120
	// searchCheckCount is about the checks that a search for one missing record takes.
	searchCheckCount = 16
)

// audit renews a keyspace whose positions the provider cannot compute. It sends
// the leases to every server, and adds up the digests of the cells on which a
// quorum agrees. If that equals the digest of its serials, every record is confirmed,
// provided that rotation.canAudit holds.
type audit struct {
	provider        *Provider
	version         keyspace.Version
	timeout, spread time.Duration
	// onConfirmed may be nil. onUnreachable runs if nothing is learned about some records.
	onConfirmed   func([]record.SerialRange, HolderRange)
	onUnreachable func()

	missing []record.SerialRange
}

func allInRanges(ranges []record.SerialRange) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for _, r := range ranges {
			for serial := r.First; serial <= r.Last; serial++ {
				if !yield(serial) {
					return
				}
			}
		}
	}
}

// getCheckCost estimates a check of rangeCount ranges, in bridged records.
func (p *Provider) getCheckCost(version keyspace.Version, rangeCount int) int {
	serverCount := keyspace.ReplicaCount
	if v := p.Router.Directory.FindView(version, p.Key.ID().Position()); v != nil {
		serverCount = len(v.Members) * getRegionCount(v)
	}
	return serverCount * (extendSize + rangeSize*rangeCount) / bridgedRecordSize
}

func (p *Provider) isAuditCheaper(version keyspace.Version, recordCount int) bool {
	return recordCount > p.getCheckCost(version, 1)
}

// isSearchCheaper reports whether bisecting for missingCount records beats sending all recordCount.
func (p *Provider) isSearchCheaper(version keyspace.Version, missingCount, recordCount int) bool {
	return recordCount > missingCount*searchCheckCount*max(p.getCheckCost(version, 1), 1)
}

// start checks the catalog's serials within bounds. done gets those that must go
// through bridges, which is bounds itself if a search for them is not worthwhile.
func (a *audit) start(bounds record.SerialRange, done func(missing []record.SerialRange)) {
	p := a.provider
	clipped := record.SerialRange{First: bounds.First, Last: min(bounds.Last, p.lastSerial)}
	p.Router.Resolve(a.version, p.Key.ID().Position(), func(*view.View, []identity.Endpoint) {
		a.check(clipped, func() {
			if len(a.missing) == 1 && a.missing[0] == clipped {
				a.missing[0] = bounds
			}
			done(a.missing)
		})
	})
}

func (a *audit) addMissing(bounds record.SerialRange) {
	if count := len(a.missing); count > 0 && a.missing[count-1].Last+1 == bounds.First {
		a.missing[count-1].Last = bounds.Last
	} else {
		a.missing = append(a.missing, bounds)
	}
}

// check handles the first maxAuditRangeCount ranges within bounds, and then the rest.
func (a *audit) check(bounds record.SerialRange, done func()) {
	p := a.provider
	expiry, rest := getExpiry(p.Router.Network, p.Router.Now()), bounds
	var ranges []record.SerialRange
	var expected wire.ClaimDigest
	var middle uint64
	var err error
	finish := func() {
		if bounds.Last == rest.Last {
			done()
		} else {
			a.check(record.SerialRange{First: bounds.Last + 1, Last: rest.Last}, done)
		}
	}
	conclude := func(c *auditCheck) {
		a.spread = 0
		missingCount := max(expected.Count-c.total.Count, 1)
		switch {
		case c.total == expected:
			if a.onConfirmed != nil {
				a.onConfirmed(ranges, c.holders)
			}
		case c.isIncomplete:
			a.onUnreachable()
		case p.isSearchCheaper(a.version, missingCount, expected.Count):
			a.check(record.SerialRange{First: bounds.First, Last: middle - 1}, func() { a.check(record.SerialRange{First: middle, Last: bounds.Last}, finish) })
			return
		default:
			a.addMissing(bounds)
		}
		finish()
	}
	p.Router.Offload(func() {
		err = p.Catalog.ScanSerials(bounds, func(r record.SerialRange) bool {
			if ranges = append(ranges, r); len(ranges) == maxAuditRangeCount {
				bounds.Last = r.Last
			}
			return len(ranges) < maxAuditRangeCount
		})
		expected, middle = digestSerials(ranges)
	}, func() {
		switch {
		case err != nil:
			a.fail(err, finish)
		case expected.Count == 0:
			finish()
		case expected.Count <= p.getCheckCost(a.version, len(ranges)):
			a.addMissing(bounds)
			finish()
		default:
			c := &auditCheck{audit: a, recordCount: expected.Count, startTime: p.Router.Uptime()}
			c.done = func() { conclude(c) }
			p.editCatalog(func(e *edit) error {
				c.leases = e.signLeases(ranges, expiry)
				return p.Catalog.SaveState(e.encodeState())
			}, func(err error) {
				if err != nil {
					a.fail(err, finish)
				} else {
					c.startRegion(0)
				}
			})
		}
	})
}

func (a *audit) fail(err error, done func()) {
	a.provider.Logger.Error("cannot read the catalog or sign its leases", "error", err)
	a.onUnreachable()
	done()
}

// digestSerials returns the blind digest of the serials and their upper median.
func digestSerials(ranges []record.SerialRange) (digest wire.ClaimDigest, middle uint64) {
	for serial := range allInRanges(ranges) {
		digest.Add(keyspace.Position{}, serial)
	}
	rank := uint64(digest.Count / 2)
	for _, r := range ranges {
		if rank <= r.Last-r.First {
			return digest, r.First + rank
		}
		rank -= r.Last - r.First + 1
	}
	return digest, 0
}

// auditCheck sends one set of leases to every region in turn.
type auditCheck struct {
	*audit
	leases      []*record.Lease
	recordCount int
	startTime   time.Duration
	done        func()

	total   wire.ClaimDigest
	holders HolderRange
	// isIncomplete means that too few servers of some region acknowledged.
	isIncomplete bool
}

func (c *auditCheck) startRegion(first uint64) {
	router := c.provider.Router
	router.AfterFunc(max(c.startTime+time.Duration(getFraction(0, first)*float64(c.spread))-router.Uptime(), 0), func() {
		c.tryRegion(first, 0, router.Uptime()+c.timeout)
	})
}

func (c *auditCheck) tryRegion(first uint64, failureCount int, deadline time.Duration) {
	router, position := c.provider.Router, record.GetFirstPosition(first)
	router.Resolve(c.version, position, func(v *view.View, _ []identity.Endpoint) {
		r := &auditRound{tallies: map[wire.CellDigest]*tally{}}
		r.round = round{router: router, throttle: c.provider.throttle, keyspace: c.version, position: position, view: v, busyTimeout: c.timeout}
		last := uint64(math.MaxUint64)
		if v != nil {
			last = record.GetOffset(v.Prefix.Last())
		}
		r.start(wire.Extend{Bounds: record.NewOffsetRange(first, last), IsBlind: true, Leases: c.leases}, c.recordCount/getRegionCount(v), func() {
			if !r.isComplete() && router.Uptime() < deadline {
				delay := time.Duration(0)
				if !r.isSuperseded() {
					delay = getRetryDelay(router, failureCount)
					r.revalidate(r.acknowledgedCount > 0)
				}
				router.AfterFunc(delay, func() { c.tryRegion(first, failureCount+1, deadline) })
				return
			}
			for digest, t := range r.tallies {
				if r.isConfirmed(*t) {
					c.total.Merge(digest.ClaimDigest)
					c.holders.merge(newHolderRange(t.holderCount))
				}
			}
			if c.isIncomplete = c.isIncomplete || !r.hasQuorum(); last == math.MaxUint64 {
				c.done()
			} else {
				c.startRegion(last + 1)
			}
		})
	})
}

// auditRound collects the digests of one region's servers.
type auditRound struct {
	round
	tallies           map[wire.CellDigest]*tally
	acknowledgedCount int
}

func (r *auditRound) start(message wire.Extend, recordCount int, done func()) {
	timer := host.NewTimer(r.router, func() {
		r.isStopped = true
		done()
	})
	if r.view == nil || len(r.view.Members) == 0 {
		timer.Schedule(0)
		return
	}
	r.onReply = func() {
		if r.isSuperseded() {
			timer.Schedule(0)
		}
	}
	runningCount := len(r.view.Members)
	for _, server := range r.view.GetEndpoints() {
		e := r.newExchange(server)
		e.extend(message, recordCount, func(digests []wire.CellDigest, err error) {
			if err == nil && e.receipt.IsAcknowledged {
				r.count(digests, e.receipt)
			}
			if runningCount--; runningCount == 0 {
				timer.Schedule(0)
			} else if r.isComplete() {
				timer.Schedule(r.router.GetHedgeDelay())
			}
		})
	}
}

// count takes one digest of a server for each cell.
func (r *auditRound) count(digests []wire.CellDigest, receipt wire.Receipt) {
	r.acknowledgedCount++
	isSeen := map[[4]byte]bool{}
	for _, digest := range digests {
		if !isSeen[digest.Cell] {
			if isSeen[digest.Cell] = true; r.tallies[digest] == nil {
				r.tallies[digest] = &tally{}
			}
			r.tallies[digest].add(receipt)
		}
	}
}

// hasQuorum reports whether every cell has enough servers that acknowledged.
func (r *auditRound) hasQuorum() bool {
	return r.view != nil && r.isConfirmed(tally{acknowledgedCount: r.acknowledgedCount - (len(r.view.Members) - r.view.GetReplicaCount()), settledCount: r.acknowledgedCount})
}

// isComplete reports whether a quorum agrees on every cell that several servers have.
func (r *auditRound) isComplete() bool {
	holderCounts := map[[4]byte]int{}
	var confirmed [][4]byte
	for digest, t := range r.tallies {
		if holderCounts[digest.Cell] += t.holderCount; r.isConfirmed(*t) {
			confirmed = append(confirmed, digest.Cell)
		}
	}
	for cell, count := range holderCounts {
		if count >= quorum.MinHolderCount && !slices.Contains(confirmed, cell) {
			return false
		}
	}
	return r.hasQuorum()
}

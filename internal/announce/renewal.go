package announce

import (
	"time"

	"github.com/wayfern/wayfern/internal/codec"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// renewalPageSize bounds the items in memory, and the size of a burst.
	renewalPageSize = 4096
	// spreadDivisor spreads a regular renewal over half of the interval. A page
	// is then renewed at most 1.5 intervals after its previous lease was signed.
	spreadDivisor = 2
	// retryDivisor bounds the wait before a failed renewal is repeated.
	retryDivisor = 16
)

// renewal schedules the sweeps that extend the leases of the whole catalog.
type renewal struct {
	timer *host.Timer
	// isUrgent means that records may be unconfirmed that are not in the retries,
	// so the next sweep is soon and no sweep pauses.
	isUrgent   bool
	isRunning  bool
	retryDelay time.Duration
	// pauses has, for each keyspace, the timer of a sweep that is between pages.
	pauses [keyspace.MaxVersion + 1]*host.Timer
}

// scheduleRenewal follows an announce or a sweep that began elapsed ago.
func (p *Provider) scheduleRenewal(isConfirmed bool, elapsed time.Duration) {
	r, network := &p.renewal, p.Router.Network
	if r.isUrgent = r.isUrgent || !isConfirmed; r.isUrgent {
		for _, pause := range r.pauses {
			if pause != nil {
				pause.Schedule(0)
			}
		}
		r.timer.Schedule(p.jitterRetryDelay(r.retryDelay))
		return
	}
	// Starting early by a random share keeps providers from synchronizing.
	interval := time.Duration(float64(network.ReannounceInterval) * (1 - p.Router.Random().Float64()/8))
	r.timer.Schedule(max(interval-elapsed, 0))
}

// sweep renews the catalog in each keyspace, a page at a time in order of position.
type sweep struct {
	provider *Provider
	leases   signedLeases
	// pageInterval is the time from the start of one page to that of the next.
	pageInterval time.Duration
	// started has the keyspaces begun, and failed those with an unconfirmed record
	// that is not in the retries.
	started, failed keyspace.Versions
	runningCount    int
	done            func(isConfirmed bool)
}

func (p *Provider) startRenewal() {
	r := &p.renewal
	if r.isRunning || p.Catalog.GetCount() == 0 {
		return
	}
	s, startTime := &sweep{provider: p}, p.Router.Uptime()
	if !r.isUrgent {
		s.pageInterval = p.Router.Network.ReannounceInterval / spreadDivisor / time.Duration(p.Catalog.GetCount()/renewalPageSize+1)
	}
	r.isRunning, r.isUrgent = true, false
	s.done = func(isConfirmed bool) {
		r.isRunning, r.retryDelay = false, p.backOff(r.retryDelay, isConfirmed)
		p.scheduleRenewal(isConfirmed, p.Router.Uptime()-startTime)
	}
	p.editCatalog(func(now time.Time) error {
		serials, err := p.Catalog.GetSerials()
		if err != nil {
			return err
		}
		s.leases = p.signLeases(serials, now)
		return p.Catalog.SaveState(codec.Encode(&p.counters))
	}, func(err error) {
		if err != nil {
			p.Logger.Error("cannot sign the leases of the catalog", "error", err)
			s.done(false)
			return
		}
		s.advance()
	})
}

// advance starts the keyspaces that the newest policy names, and ends the sweep
// when none is running.
func (s *sweep) advance() {
	policy := s.provider.Router.Directory.GetPolicy()
	for _, version := range (policy.GetWriteKeyspaces(s.provider.getVersion()) &^ s.started).List() {
		s.started |= keyspace.NewVersions(version)
		s.runningCount++
		s.renewPage(version, keyspace.Position{})
	}
	if s.runningCount == 0 {
		s.done(s.failed&policy.Required == 0)
	}
}

func (s *sweep) renewPage(version keyspace.Version, start keyspace.Position) {
	p := s.provider
	scheme, startTime := p.getScheme(version), p.Router.Uptime()
	var items []store.Provided
	var next *keyspace.Position
	var err error
	finish := func(isConfirmed bool) {
		if !isConfirmed {
			s.failed |= keyspace.NewVersions(version)
		}
		// A keyspace that the policy has dropped gets no more pages.
		if next == nil || !p.isWritten(version) {
			if s.runningCount--; next != nil {
				s.failed |= keyspace.NewVersions(version)
			}
			s.advance()
			return
		}
		delay := startTime + s.pageInterval - p.Router.Uptime()
		if p.renewal.isUrgent {
			delay = 0
		}
		p.renewal.pauses[version] = host.NewTimer(p.Router, func() {
			p.renewal.pauses[version] = nil
			s.renewPage(version, *next)
		})
		p.renewal.pauses[version].Schedule(max(delay, 0))
	}
	p.Router.Offload(func() {
		err = p.Catalog.Scan(scheme, start, func(item store.Provided) bool {
			if len(items) == renewalPageSize {
				next = new(scheme.Locate(item.Multihash))
			} else if s.leases.find(item.Claim.ClaimID) != nil { // else it was added since, with its own lease
				items = append(items, item)
			}
			return next == nil
		})
	}, func() {
		if err != nil {
			p.Logger.Error("cannot read the catalog", "error", err)
			finish(false)
			return
		}
		var placements []wire.Placement
		placements = p.write(version, items, s.leases, true, DefaultTimeout, func() {
			var unconfirmed [][]byte
			for i, placement := range placements {
				if !placement.IsConfirmed {
					unconfirmed = append(unconfirmed, items[i].Multihash)
				}
			}
			finish(len(unconfirmed) == 0 || p.Router.Directory.GetPolicy().Required.Contains(version) && p.addRetries(unconfirmed))
		})
	})
}

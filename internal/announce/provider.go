// Package announce publishes a peer's content and keeps its records alive.
package announce

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/wayfern/wayfern/internal/announce/backlog"
	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/store"
)

// Config is what a Provider is made of.
type Config struct {
	Router *routing.Router
	// Schemes is the keyspaces spoken here, in ascending order.
	Schemes []record.Scheme
	Key     identity.Key
	Catalog store.Catalog
	// Addresses are the binary multiaddrs in the leases. SetAddresses replaces them.
	Addresses [][]byte
	// MaxRate limits bulk requests, in bytes per second. 0 is no limit. A fillDeadline can raise it.
	MaxRate int
	// FormerNetwork, if not nil, is the configuration under which the peer last ran.
	FormerNetwork *config.Network
	Logger        *slog.Logger
}

// Provider owns a peer's catalog.
type Provider struct {
	Config
	signer signer
	// edits runs one edit of the catalog at a time.
	edits flow.Window
	// startSerial is the lowest serial that this run can add.
	startSerial uint64
	// startSequence exceeds that of every lease that the catalog accounts for, and precedes those of this run.
	startSequence uint64
	// restoreSequence is nil once a restored catalog has been renewed. Until then it is the startSequence of its first run.
	restoreSequence *savedSequence
	// adoptionStates has the state of the pass over each keyspace.
	adoptionStates [keyspace.MaxVersion + 1]adoptionState
	// lastSerial is at least every serial that a finished edit has added.
	lastSerial  uint64
	throttle    *writer.Throttle
	isIndexing  [keyspace.MaxVersion + 1]bool
	converters  [keyspace.MaxVersion + 1]*converter
	queue       queue
	backlog     backlog.Table
	retrier     retrier
	finalLeases finalLeaseSender
	withdrawals withdrawalSender
	// sentCopies is at most what the catalog has saved. reachedKeyspaces has those in which a write of this run has found servers.
	sentCopies       sentCopies
	reachedKeyspaces keyspace.Versions
	// earlierRunExpiry is at least that of any lease of an earlier run. emptyKeyspaces has those that had no server for such a lease.
	earlierRunExpiry int64
	emptyKeyspaces   keyspace.Versions
	// lastOutdatedExpiry and highestExpiry are those of the signer after the last edit.
	lastOutdatedExpiry, highestExpiry int64
	// latestPageExpiry is the highest of any page, whose leases may not be signed yet.
	latestPageExpiry int64
	// rotations renews the catalog in each keyspace that the policy names.
	rotations [keyspace.MaxVersion + 1]*rotation
	timing    timing
	// passes has the running passes of sweeps.
	passes                map[*pass]bool
	saveTimer, checkTimer *host.Timer
	peakUnconfirmedCount  int
	nextWarningTime       time.Duration
	writeError            host.LastError
	storedSerials         storedSerials
	// catalogStartTimes has the uptime at which each running operation of offloadCatalog began.
	catalogStartTimes map[*time.Duration]bool
	// catalogCheckTimer is nil until this run has started a catalogCheck.
	catalogCheckTimer   *host.Timer
	nextRateWarningTime time.Duration
}

// NewProvider loads the saved state, which blocks, and resumes from it. It extends
// the directory's OnPolicy, which must not be replaced afterwards.
func NewProvider(config Config) (*Provider, error) {
	var saved savedState
	if err := store.Load(config.Catalog, &saved); err != nil {
		return nil, fmt.Errorf("load the provider state: %w", err)
	}
	withdrawn, _, err := config.Catalog.ListWithdrawn(0, 0, 1)
	if err != nil {
		return nil, fmt.Errorf("load the withdrawn ids: %w", err)
	}
	p := &Provider{Config: config, passes: map[*pass]bool{}, catalogStartTimes: map[*time.Duration]bool{}}
	p.throttle = writer.NewThrottle(config.Router, p.getRateLimit)
	saved.limitRows()
	saved.serial = getFirstSerial(p.Router, saved.serial)
	p.startSerial, p.startSequence, p.restoreSequence = saved.serial, max(saved.sequence+1, getNanoseconds(p.Router.Now())), saved.restoreSequence
	p.queue.timer = host.NewTimer(p.Router, p.expireWaitingCalls)
	p.signer, p.lastSerial = signer{counters: saved.counters, network: p.Router.Network, key: p.Key, addresses: p.Addresses, requested: serialSet{}}, saved.serial-1
	p.saveTimer, p.checkTimer = host.NewTimer(p.Router, p.saveState), host.NewTimer(p.Router, p.checkRotations)
	p.retrier = retrier{provider: p, timer: host.NewTimer(p.Router, p.retrier.checkTime)}
	p.finalLeases = finalLeaseSender{provider: p, timer: host.NewTimer(p.Router, p.finalLeases.startPass)}
	if len(withdrawn) > 0 {
		p.finalLeases.schedulePass()
	}
	p.highestExpiry = saved.highestExpiry
	p.resumeSentCopies(&saved)
	if err := p.withdrawals.start(p); err != nil {
		return nil, fmt.Errorf("load the pending withdrawals: %w", err)
	}
	notifyOwner := p.Router.Directory.OnPolicy
	p.Router.Directory.OnPolicy = func() {
		if p.followPolicy(); notifyOwner != nil {
			notifyOwner()
		}
	}
	if p.storedSerials = (storedSerials{}); saved.storedSerials != nil && p.Catalog.GetCount() > 0 {
		p.storedSerials = *saved.storedSerials
	}
	if saved.timing != nil {
		p.timing = *saved.timing
	} else if config.FormerNetwork != nil && p.Catalog.GetCount() > 0 {
		p.timing.update(config.FormerNetwork, p.getNow())
	}
	priorExpiry := p.timing.priorExpiry
	if p.timing.update(p.Router.Network, p.getNow()); p.timing.priorExpiry != priorExpiry {
		p.saveTimer.Schedule(0)
	}
	if config.Catalog.GetCount() > 0 {
		p.resumeRotations(&saved)
		if err := p.paceMissingConversions(&saved); err != nil {
			return nil, err
		}
		check := &catalogCheck{provider: p, saved: saved.counters, startSequence: getNanoseconds(p.Router.Now())}
		if !p.isCurrentOrigin(saved.originHash) {
			p.signer.outdatedExpiry, check.saved.outdatedExpiry = saved.highestExpiry, saved.highestExpiry
			p.addCatalogToBacklog()
		}
		p.scheduleCatalogCheck(check.start)
	}
	return p, p.renewIfRestored()
}

func (p *Provider) getVersion() keyspace.Version { return p.Schemes[len(p.Schemes)-1].Version() }

// isRequired reports whether the newest policy needs version to confirm a write.
func (p *Provider) isRequired(version keyspace.Version) bool {
	return p.Router.Directory.GetPolicy().Required.Contains(version)
}

// isWritten reports whether the newest policy has this provider write version, or isRetained holds.
func (p *Provider) isWritten(version keyspace.Version) bool {
	return p.Router.Directory.GetPolicy().GetWriteKeyspaces(p.getVersion()).Contains(version) || p.isRetained(version)
}

// isRetained reports whether the rotation of a later keyspace goes on as best effort after a step
// back, because the base keyspace may still lack records that would otherwise lapse, or withdrawals that a restored catalog must adopt.
func (p *Provider) isRetained(version keyspace.Version) bool {
	base := p.rotations[keyspace.BaseVersion]
	if version == keyspace.BaseVersion || p.rotations[version] == nil || base == nil || !p.Router.Directory.GetPolicy().Populated.Contains(version) {
		return false
	}
	return p.restoreSequence != nil || p.adoptionStates[version] == adoptionRunning || p.mayLackStoredIDs(keyspace.BaseVersion) || p.backlog.Sum(backlog.AllStates, wholeCatalog).Expiry != 0
}

// Provide adds multihashes to the catalog and announces them. done gets one
// result for each.
func (p *Provider) Provide(multihashes [][]byte, timeout time.Duration, done func([]Result, error)) {
	if len(multihashes) == 0 || len(multihashes) > MaxCallSize {
		p.Router.AfterFunc(0, func() { done(nil, checkCallSize(len(multihashes))) })
		return
	}
	if p.queue.waitingIDCount+len(multihashes) > MaxWaitingIDCount {
		p.Router.AfterFunc(0, func() { done(nil, ErrQueueFull) })
		return
	}
	p.queue.waitingIDCount += len(multihashes)
	p.queue.calls = append(p.queue.calls, call{multihashes: multihashes, timeout: getTimeout(timeout), arrivalTime: p.Router.Uptime(), done: done})
	if p.startWaitingCalls(); len(p.queue.calls) > 0 {
		p.queue.timer.Schedule(getTimeout(timeout))
	}
}

func checkCallSize(count int) error {
	if count > MaxCallSize {
		return fmt.Errorf("one call takes at most %d multihashes, got %d", MaxCallSize, count)
	}
	return nil
}

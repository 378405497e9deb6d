// Package announce publishes a peer's content and keeps its records alive.
package announce

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

// Config is what a Provider is made of.
type Config struct {
	Router *routing.Router
	// Schemes is the keyspaces spoken here, in ascending order.
	Schemes []record.Scheme
	Key     identity.Key
	Catalog store.Catalog
	// Addresses are the binary multiaddrs in the leases.
	Addresses [][]byte
	Logger    *slog.Logger
}

// Provider owns a peer's catalog.
type Provider struct {
	Config
	counters counters
	// edits is the catalog edits that have not finished. The first is running.
	edits   []func()
	queue   queue
	retries retries
	renewal renewal
}

// NewProvider loads the counters, which blocks. A catalog that is not empty is
// renewed at once, since the addresses may have changed and leases may be ending.
func NewProvider(config Config) (*Provider, error) {
	p := &Provider{Config: config}
	if err := store.Load(config.Catalog, &p.counters); err != nil {
		return nil, fmt.Errorf("load the provider state: %w", err)
	}
	p.counters.serial = max(p.counters.serial, getNanoseconds(p.Router.Now()))
	p.renewal.timer = host.NewTimer(p.Router, p.startRenewal)
	p.retries.timer = host.NewTimer(p.Router, p.startRetries)
	if config.Catalog.GetCount() > 0 {
		p.scheduleRenewal(false, 0)
	}
	return p, nil
}

func (p *Provider) getVersion() keyspace.Version { return p.Schemes[len(p.Schemes)-1].Version() }

// getScheme returns the form in which this peer sends records for a keyspace:
// that keyspace's own, or the base form for its delegates.
func (p *Provider) getScheme(version keyspace.Version) record.Scheme {
	if version > p.getVersion() {
		version = keyspace.BaseVersion
	}
	return p.Schemes[version-keyspace.BaseVersion]
}

// write stores items in one keyspace. Its results are like those of Write.Start.
func (p *Provider) write(version keyspace.Version, items []store.Provided, leases signedLeases, isRenewal bool, timeout time.Duration, done func()) []wire.Placement {
	records := make([]record.Record, len(items))
	for i, item := range items {
		records[i] = record.NewRecord(p.getScheme(version), p.Router.Network.ID, item.Multihash, item.Claim, leases.find(item.Claim.ClaimID))
	}
	if version > p.getVersion() {
		return startDelegatedWrite(p.Router, version, records, timeout, done)
	}
	write := &Write{Router: p.Router, Keyspace: version, Records: records, IsRenewal: isRenewal, Timeout: timeout}
	write.IsBestEffort = !p.Router.Directory.GetPolicy().Required.Contains(version)
	write.IsEnabled = func() bool { return p.isWritten(version) }
	return write.Start(done)
}

// isWritten reports whether the newest policy has this provider write version.
func (p *Provider) isWritten(version keyspace.Version) bool {
	return p.Router.Directory.GetPolicy().GetWriteKeyspaces(p.getVersion()).Contains(version)
}

// Provide adds multihashes to the catalog and announces them. done gets one
// result for each.
func (p *Provider) Provide(multihashes [][]byte, timeout time.Duration, done func([]Result, error)) {
	if len(multihashes) == 0 || len(multihashes) > MaxCallSize {
		p.Router.AfterFunc(0, func() { done(nil, checkCallSize(len(multihashes))) })
		return
	}
	p.queue.calls = append(p.queue.calls, call{multihashes, cmp.Or(timeout, DefaultTimeout), done})
	p.startWaitingCalls()
}

func checkCallSize(count int) error {
	if count > MaxCallSize {
		return fmt.Errorf("one call takes at most %d multihashes, got %d", MaxCallSize, count)
	}
	return nil
}

// Withdraw leaves multihashes out of later leases, so that their records lapse.
// done gets how many were in the catalog.
func (p *Provider) Withdraw(multihashes [][]byte, done func(int, error)) {
	removedCount := 0
	p.editCatalog(func(time.Time) (err error) {
		if err = checkCallSize(len(multihashes)); err == nil {
			removedCount, err = p.Catalog.Remove(multihashes)
		}
		return err
	}, func(err error) { done(removedCount, err) })
}

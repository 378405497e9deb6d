package announce

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/announce/backlog"
	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store"
)

// A catalog from a backup has ids that a later run has withdrawn. Holders keep hiding those, and answer
// every write of them with the signed withdrawal. The provider then adopts it: the id leaves the catalog, or gets
// a new serial if it has been provided again since that withdrawal.

// renewIfRestored renews a catalog that is known to be restored at once, while holders still have those
// withdrawals. An undetected one adopts them as its cursors pass. It blocks.
func (p *Provider) renewIfRestored() error {
	isRestored, err := p.Catalog.IsRestored()
	if err != nil {
		return fmt.Errorf("check whether the catalog is restored: %w", err)
	}
	if !isRestored {
		return nil
	}
	p.restoreSequence = new(savedSequence(p.startSequence))
	p.markEarlierRunsUnknown()
	p.addCatalogToBacklog()
	p.editCatalog(func(e *edit) error {
		if err := p.Catalog.SaveState(e.encodeState()); err != nil { // a restart then resumes the backlog
			return err
		}
		return p.Catalog.SetRestored(false)
	}, func(err error) {
		if err != nil {
			p.reportCatalogError("cannot save the state of the restored catalog", err)
		}
	})
	return nil
}

// IsAdoptingWithdrawals reports whether a catalog that is known to be restored has yet to be renewed,
// so that it may still have ids that were withdrawn before this run.
func (p *Provider) IsAdoptingWithdrawals() bool { return p.restoreSequence != nil }

// adoptionState is the progress of this run's pass over a retained keyspace.
type adoptionState uint8

const (
	adoptionNotNeeded adoptionState = iota
	// adoptionPending means that the keyspace has a schedule of an earlier run, and has not been retained in this one.
	adoptionPending
	adoptionRunning
)

// startAdoptionPasses follows a start or a new policy. A retained keyspace may alone have the withdrawals that a catalog
// lacks after an undetected restore, and its rotation ends with the fill of the base keyspace, perhaps before it has passed them.
func (p *Provider) startAdoptionPasses() {
	written := p.Router.Directory.GetPolicy().GetWriteKeyspaces(p.getVersion())
	for index, state := range p.adoptionStates {
		if version := keyspace.Version(index); state == adoptionPending && !written.Contains(version) && p.isRetained(version) {
			p.adoptionStates[version] = adoptionRunning
			endTime := p.Router.Uptime() + p.Router.Network.RecordLifetime // holders keep no earlier withdrawal for longer
			p.Router.AfterFunc(0, func() { p.runAdoptionPass(version, endTime, 0) })
		}
	}
}

// runAdoptionPass renews the catalog in version, and repeats that until all is confirmed or the uptime reaches endTime.
func (p *Provider) runAdoptionPass(version keyspace.Version, endTime time.Duration, failureCount int) {
	if !p.isRetained(version) || p.Router.Uptime() >= endTime {
		p.adoptionStates[version] = adoptionNotNeeded
		return
	}
	s := &sweep{provider: p, area: backlog.NewKeyspaceArea(version), isRenewal: true, isBackground: true, timeout: p.getRetryTimeout()}
	s.startPass(version, true, func() {
		if !s.passes[version].hasOmitted {
			p.adoptionStates[version] = adoptionNotNeeded
			return
		}
		delay := flow.GetBackoff(p.Router.Network.ProbeInterval, p.Router.Network.ReannounceInterval/retryDivisor, failureCount)
		p.Router.AfterFunc(host.Jitter(p.Router, delay), func() { p.runAdoptionPass(version, endTime, failureCount+1) })
	})
}

// saveRequests follows an addition that has returned serials. Those of earlier runs may have a withdrawal that
// the catalog lacks, which must not undo this call even after a restart. It blocks.
func (p *Provider) saveRequests(e *edit, serials []uint64) error {
	var unsaved []uint64
	for _, serial := range serials {
		if serial < p.startSerial && !e.requested.contains(serial) {
			unsaved = append(unsaved, serial)
		}
	}
	if len(unsaved) == 0 {
		return nil
	}
	if err := p.Catalog.AddRequests(unsaved, p.startSequence); err != nil {
		return err
	}
	for _, serial := range unsaved {
		e.requested.add(serial)
	}
	return nil
}

// withdrawnItem is an item of the catalog, and the sequence of the withdrawal that a holder has shown for it.
type withdrawnItem struct {
	store.Provided
	sequence uint64
}

// adoptWithdrawals follows w, the write of items.
func (p *Provider) adoptWithdrawals(w *writer.Write, items []store.Provided) {
	var withdrawn []withdrawnItem
	serials := serialSet{}
	for index, withdrawal := range w.ListWithdrawn() {
		item := store.Provided{Multihash: bytes.Clone(items[index].Multihash), Serial: items[index].Serial}
		withdrawn = append(withdrawn, withdrawnItem{item, withdrawal.Sequence})
		serials.add(item.Serial)
	}
	if len(withdrawn) == 0 {
		return
	}
	maps.DeleteFunc(p.storedSerials, func(key itemKey, stored storedSerial) bool {
		return key.version == w.Keyspace && serials.contains(stored.serial)
	})
	for chunk := range slices.Chunk(withdrawn, MaxCallSize) {
		p.replaceWithdrawnItems(chunk)
	}
}

// classifyWithdrawnItems returns those of items that were provided again after their withdrawal, and the multihashes
// of the others. It omits the items that have left the catalog. It blocks.
//
// Sequences follow the clock, so they order the runs that have used copies of one catalog. The
// requests of this run, and of those since a detected restore, are later whatever the clock shows.
func (p *Provider) classifyWithdrawnItems(e *edit, items []withdrawnItem) (requested []store.Provided, others [][]byte, err error) {
	multihashes := make([][]byte, len(items))
	for i, item := range items {
		multihashes[i] = item.Multihash
	}
	serials, err := p.Catalog.Get(multihashes)
	if err != nil {
		return nil, nil, err
	}
	requestSequences, err := p.Catalog.GetRequests(serials)
	if err != nil {
		return nil, nil, err
	}
	firstLaterSequence := p.startSequence
	if e.state.restoreSequence != nil {
		firstLaterSequence = uint64(*e.state.restoreSequence)
	}
	for i, item := range items {
		switch {
		case serials[i] != item.Serial:
		case requestSequences[i] > item.sequence || requestSequences[i] >= firstLaterSequence:
			requested = append(requested, item.Provided)
		default:
			others = append(others, item.Multihash)
		}
	}
	return requested, others, nil
}

// replaceWithdrawnItems sends the withdrawals again, since the write's leases outlast them at any holder that has missed them.
func (p *Provider) replaceWithdrawnItems(items []withdrawnItem) {
	var newSerials []uint64
	removedCount, pending := 0, p.beginAddition(len(items))
	p.editCatalog(func(e *edit) error {
		requested, others, err := p.classifyWithdrawnItems(e, items)
		if err == nil && len(others) > 0 {
			removedCount, err = p.Catalog.RemoveAndWithdraw(others, 0)
		}
		if err != nil || len(requested) == 0 {
			return err
		}
		e.reserveSerials(len(requested))
		for range requested { // a failed write may prove durable
			newSerials = append(newSerials, e.serial)
			e.serial++
		}
		return p.Catalog.ReplaceSerials(requested, newSerials[0], e.encodeState())
	}, func(err error) {
		if count := removedCount + len(newSerials); count > 0 {
			p.Logger.Warn("the catalog is older than some withdrawals, and has adopted them", "withdrawn_count", removedCount, "provided_again_count", len(newSerials))
			p.withdrawals.add(count, 0, nil)
		}
		if err != nil {
			p.reportCatalogError("cannot adopt withdrawals", err)
		}
		p.addFailedSerials(newSerials)
		p.endSending(pending)
	})
}

// announceReplacements runs done after it has replaced the results at indexes, whose items of b
// were withdrawn, by those of the ids' new serials.
func (p *Provider) announceReplacements(b batch, indexes []int, timeout time.Duration, results []Result, done func([]Result)) {
	if len(indexes) == 0 {
		done(results)
		return
	}
	multihashes := make([][]byte, len(indexes))
	for i, index := range indexes {
		multihashes[i] = b.items[index].Multihash
	}
	p.announceProvided(multihashes, writeOptions{timeout: timeout, isReplacement: true},
		func(i int, _ store.Provided, result Result) { results[indexes[i]] = result },
		func(error) { done(results) }) // the results stay unconfirmed, and the backlog has the ids
}

package announce

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store"
)

// A catalog from a backup has ids that a later run has withdrawn. Holders keep hiding those, and answer
// every write of them with the signed withdrawal. The provider then adopts it: the id leaves the catalog, or gets
// a new serial if this run has been asked to provide it.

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

// adoptWithdrawals follows a write of items with placements.
func (p *Provider) adoptWithdrawals(version keyspace.Version, items []store.Provided, placements []writer.Placement) {
	var withdrawn []store.Provided
	for i, item := range items {
		if placements[i].IsWithdrawn {
			withdrawn = append(withdrawn, store.Provided{Multihash: bytes.Clone(item.Multihash), Serial: item.Serial})
		}
	}
	if len(withdrawn) == 0 {
		return
	}
	maps.DeleteFunc(p.storedSerials, func(key itemKey, stored storedSerial) bool {
		return key.version == version && slices.ContainsFunc(withdrawn, func(item store.Provided) bool { return item.Serial == stored.serial })
	})
	for chunk := range slices.Chunk(withdrawn, MaxCallSize) {
		p.replaceWithdrawnItems(chunk)
	}
}

func (p *Provider) replaceWithdrawnItems(items []store.Provided) {
	var requested [][]byte
	var newSerials []uint64
	removedCount, pending := 0, p.beginAddition(len(items))
	p.editCatalog(func(e *edit) error {
		multihashes := make([][]byte, len(items))
		for i, item := range items {
			multihashes[i] = item.Multihash
		}
		serials, err := p.Catalog.Get(multihashes)
		var removed [][]byte
		for i, serial := range serials {
			if serial != items[i].Serial { // this run has withdrawn it during the write
				continue
			}
			if removed = append(removed, multihashes[i]); e.requested.contains(serial) {
				requested = append(requested, multihashes[i])
			}
		}
		var groupNames [][]string
		if err == nil {
			groupNames, err = p.Catalog.GetGroupNames(requested)
		}
		// The write's leases outlast the withdrawal at any holder that has missed it, so it is sent again.
		if err == nil && len(removed) > 0 {
			removedCount, err = p.Catalog.RemoveAndWithdraw(removed, 0)
		}
		if err == nil && len(requested) > 0 {
			newSerials, err = p.addItemsToGroups(e, requested, groupNames)
		}
		return err
	}, func(err error) {
		if removedCount > 0 {
			p.Logger.Warn("the catalog is older than some withdrawals, and has adopted them", "withdrawn_count", removedCount-len(requested), "provided_again_count", len(requested))
			p.withdrawals.add(removedCount, 0)
		}
		if err != nil {
			p.reportCatalogError("cannot adopt withdrawals", err)
		}
		if err == nil {
			p.addFailedSerials(newSerials)
		}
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

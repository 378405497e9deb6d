package announce

import (
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/store"
)

// withdrawalResult is the state of one withdrawal at the end of a page.
type withdrawalResult struct {
	// awaited has the keyspaces that have yet to confirm it, and is empty once its records have expired.
	awaited, confirmed keyspace.Versions
}

// withdrawalChanges is the effect of a page on the catalog and on the queues.
type withdrawalChanges struct {
	update store.WithdrawalUpdate
	// failed has the serials that still await the page's keyspace, and awaited the keyspaces that any serial awaits.
	failed  []uint64
	awaited keyspace.Versions
	// hasSkipped means that a withdrawal stays pending that the page's keyspace neither needs nor has confirmed.
	hasSkipped bool
	// hasProgress means that the page's keyspace has newly confirmed a withdrawal.
	hasProgress bool
}

// getResults decides by the newest policy, which the replies have brought to a peer that started with a stale one.
func (g *withdrawalPage) getResults() map[uint64]withdrawalResult {
	results := make(map[uint64]withdrawalResult, len(g.pending))
	for _, withdrawal := range g.pending {
		result := withdrawalResult{confirmed: withdrawal.Confirmed & keyspace.NewVersions(g.version)}
		isExpired := withdrawal.Expiry != 0 && g.provider.hasPassed(withdrawal.Expiry)
		for version := keyspace.BaseVersion; version <= keyspace.MaxVersion && !isExpired; version++ {
			if g.isAwaited(version, &withdrawal) {
				result.awaited |= keyspace.NewVersions(version)
			}
		}
		results[withdrawal.Serial] = result
	}
	return results
}

// mergeResults applies results to rows, which have the confirmations that other keyspaces have saved since the start of the page.
func (g *withdrawalPage) mergeResults(rows []store.PendingWithdrawal, results map[uint64]withdrawalResult, maxExpiry int64) (c withdrawalChanges) {
	for _, row := range rows {
		result, saved := results[row.Serial], row
		row.Confirmed |= result.confirmed
		awaited := result.awaited &^ row.Confirmed
		c.awaited, c.hasProgress = c.awaited|awaited, c.hasProgress || row.Confirmed != saved.Confirmed
		switch {
		case awaited == 0:
			c.update.Ended = append(c.update.Ended, row.Serial)
			continue
		case awaited.Contains(g.version):
			if c.failed = append(c.failed, row.Serial); row.Expiry == 0 {
				row.Expiry = maxExpiry
			}
		case !row.Confirmed.Contains(g.version):
			c.hasSkipped = true
		}
		if row.Confirmed != saved.Confirmed || row.Expiry != saved.Expiry {
			c.update.Changed = append(c.update.Changed, row)
		}
	}
	return c
}

// saveResults ends the withdrawals that no keyspace awaits. Each other one is left to the queues of those that do.
func (g *withdrawalPage) saveResults(done func(failed []uint64)) {
	if len(g.pending) == 0 {
		done(nil)
		return
	}
	p, results, serials := g.provider, g.getResults(), make([]uint64, len(g.pending))
	for index, withdrawal := range g.pending {
		serials[index] = withdrawal.Serial
	}
	// No lease of a withdrawn id outlasts this, if the local clock is right or was at their signing.
	maxExpiry := max(p.Router.Network.GetMaxExpiry(p.getNow()).UnixMilli(), p.highestExpiry)
	var changes withdrawalChanges
	difference := 0
	p.editCatalog(func(*edit) error {
		rows, err := p.Catalog.GetPendingWithdrawals(serials)
		if changes = g.mergeResults(rows, results, maxExpiry); err == nil && len(changes.update.Ended)+len(changes.update.Changed) > 0 {
			difference, err = p.Catalog.UpdatePendingWithdrawals(changes.update)
		}
		return err
	}, func(err error) {
		if err != nil {
			p.reportCatalogError("cannot save the confirmed withdrawals", err)
			done(serials)
			return
		}
		s := &p.withdrawals
		s.pendingCount += difference
		if changes.hasSkipped {
			s.getQueue(g.version).hasSkipped = true
		}
		for _, version := range (changes.awaited &^ keyspace.NewVersions(g.version)).List() {
			s.getQueue(version).resumeSkipped(changes.hasProgress)
		}
		done(changes.failed)
	})
}

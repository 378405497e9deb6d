package announce

import (
	"maps"
	"slices"

	"github.com/wayfern/wayfern/internal/announce/backlog"
	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

// A user withdraws an id, and a withdrawal ends one serial. Holders may have further claims of the provider for that id: from
// before a withdrawal at expiry, from a run whose catalog is lost, or in place of one that a full key refused. They name those,
// and the provider adds a pending withdrawal for each that is authentic and does not belong to a later announce.

// noteRemovalAtExpiry follows such a removal. The running announces and renewals may still send the claims of its ids.
func (p *Provider) noteRemovalAtExpiry() {
	p.withdrawals.overtakenRows = slices.Collect(p.backlog.Select(backlog.Sending, wholeCatalog))
	for _, r := range p.rotations {
		if r != nil && r.pageState == pageRunning {
			r.pageState = pageOvertaken
		}
	}
}

// findFirstOvertakenSerial returns at most the serial of any claim that has left the catalog at expiry and may yet reach holders, or 0.
func (p *Provider) findFirstOvertakenSerial() (serial uint64) {
	if slices.ContainsFunc(p.rotations[:], func(r *rotation) bool { return r != nil && r.pageState == pageOvertaken }) {
		return backlog.AllSerials.First
	}
	for row := range p.backlog.Select(backlog.Sending, wholeCatalog) {
		if slices.Contains(p.withdrawals.overtakenRows, row) {
			serial = backlog.GetEarlier(serial, row.Serials.First)
		}
	}
	return serial
}

// newSearch asks for the claims under the keys of items, apart from those that are later than all their withdrawals.
func (g *withdrawalPage) newSearch(items []store.Provided) *writer.ClaimSearch {
	search := &writer.ClaimSearch{IsSearched: make([]bool, len(items)), Skipped: record.SerialRange{Last: g.provider.lastSerial}, OnClaim: g.addRemainingClaim}
	for i, item := range items {
		nextSerial := g.sent[item.Serial].NextSerial
		search.IsSearched[i], search.Skipped.First = nextSerial != 0, max(search.Skipped.First, nextSerial)
	}
	return search
}

// addRemainingClaim takes a claim that a holder has named. Its withdrawal does not
// wait for the end of the page, since each region without a quorum is retried until its timeout.
func (g *withdrawalPage) addRemainingClaim(named wire.RemainingClaim) {
	if g.sent[named.WithdrawnSerial].Serial != 0 {
		g.remaining[named] = true
		g.saveTimer.Schedule(minPassInterval)
	}
}

// isAuthentic reports whether the provider has signed named for the id of its withdrawal. It blocks.
func (g *withdrawalPage) isAuthentic(named wire.RemainingClaim) bool {
	claim := record.Claim{ClaimID: record.ClaimID{Provider: g.provider.Key.ID(), Serial: named.Serial}, Signature: named.Signature}
	return claim.Verify(g.provider.Router.Network.ID, g.sent[named.WithdrawnSerial].Multihash)
}

// checkTruncation takes a finished search. done learns whether a reply had no room for all claims. A faulty server
// can say so of any reply, so that counts only with half a list of authentic ones, and it can cause no endless repeat.
func (g *withdrawalPage) checkTruncation(search *writer.ClaimSearch, done func(isTruncated bool)) {
	const minAuthenticCount = wire.MaxRemainingClaimCount / 2
	maps.DeleteFunc(search.Claims, func(named wire.RemainingClaim, _ bool) bool { return g.sent[named.WithdrawnSerial].Serial == 0 })
	if !search.IsTruncated || len(search.Claims) < minAuthenticCount {
		done(false)
		return
	}
	authentic := map[uint64]bool{}
	g.provider.Router.Offload(func() {
		for named := range search.Claims {
			if len(authentic) < minAuthenticCount && g.isAuthentic(named) {
				authentic[named.Serial] = true
			}
		}
	}, func() { done(len(authentic) == minAuthenticCount) })
}

// selectEarlierClaims returns the authentic ones of claims that this catalog has not issued since their id's withdrawal. It blocks.
func (g *withdrawalPage) selectEarlierClaims(e *edit, claims []wire.RemainingClaim) (rows []store.PendingWithdrawal) {
	selected := map[uint64]store.PendingWithdrawal{}
	for _, named := range claims {
		withdrawal := g.sent[named.WithdrawnSerial]
		_, isSent := g.sent[named.Serial]
		isLater := withdrawal.NextSerial <= named.Serial && named.Serial < e.serial
		if withdrawal.NextSerial != 0 && !isSent && !isLater && g.isAuthentic(named) {
			selected[named.Serial] = store.PendingWithdrawal{Provided: store.Provided{Multihash: withdrawal.Multihash, Serial: named.Serial}, IsUrgent: withdrawal.IsUrgent}
		}
	}
	for _, serial := range slices.Sorted(maps.Keys(selected)) {
		rows = append(rows, selected[serial])
	}
	return rows
}

// saveRemainingClaims adds the withdrawals of the claims so far. A keyspace's confirmations count only after that.
func (g *withdrawalPage) saveRemainingClaims(done func(error)) {
	if g.saveTimer.Stop(); len(g.remaining) == 0 {
		done(nil)
		return
	}
	p, claims := g.provider, slices.Collect(maps.Keys(g.remaining))
	var added []store.PendingWithdrawal
	addedCount := 0
	p.editCatalog(func(e *edit) (err error) {
		if added = g.selectEarlierClaims(e, claims); len(added) > 0 {
			addedCount, err = p.Catalog.UpdatePendingWithdrawals(store.WithdrawalUpdate{Added: added})
		}
		return err
	}, func(err error) {
		if err != nil {
			p.reportCatalogError("cannot save the withdrawals of earlier claims", err)
			done(err)
			return
		}
		for _, named := range claims {
			delete(g.remaining, named)
		}
		if len(added) > 0 {
			p.withdrawals.add(addedCount, 0, added)
		}
		done(nil)
	})
}

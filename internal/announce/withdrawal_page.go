package announce

import (
	"maps"
	"slices"

	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

// withdrawalPage sends some pending withdrawals in every keyspace that may have their records.
//
// Holders may have further claims of the provider for these ids: from before a withdrawal at expiry, from
// a run whose catalog is lost, or in place of one that a full key refused. They name those, and the page adds
// a pending withdrawal for each.
type withdrawalPage struct {
	provider *Provider
	pending  []store.PendingWithdrawal
	// sent has pending, and the stored claims that stand for them, by serial.
	sent map[uint64]store.PendingWithdrawal
	// failed has the serials that must be sent again.
	failed    serialSet
	remaining map[wire.RemainingClaim]bool
}

func newWithdrawalPage(p *Provider, pending []store.PendingWithdrawal) *withdrawalPage {
	g := &withdrawalPage{provider: p, pending: pending, sent: map[uint64]store.PendingWithdrawal{}, failed: serialSet{}, remaining: map[wire.RemainingClaim]bool{}}
	for _, withdrawal := range pending {
		g.sent[withdrawal.Serial] = withdrawal
	}
	for key, stored := range p.storedSerials {
		if withdrawal, exists := g.sent[key.serial]; exists {
			withdrawal.Serial = stored.serial
			g.sent[stored.serial] = withdrawal
		}
	}
	return g
}

// send passes the number of withdrawals that stay pending to done.
func (g *withdrawalPage) send(done func(failedCount int)) {
	serials := slices.Sorted(maps.Keys(g.sent))
	const versionCount = int(keyspace.MaxVersion-keyspace.BaseVersion) + 1
	host.ForEach(versionCount, versionCount, func(index int, finish func()) {
		g.sendIn(keyspace.BaseVersion+keyspace.Version(index), serials, func() { g.provider.Router.AfterFunc(0, finish) })
	}, func() { g.saveResults(done) })
}

// sendIn takes the serials of sent in ascending order.
func (g *withdrawalPage) sendIn(version keyspace.Version, serials []uint64, done func()) {
	p := g.provider
	var items []store.Provided
	for index := 0; index < len(serials) && p.mayHaveCopies(version, serials[index]); index++ {
		items = append(items, g.sent[serials[index]].Provided)
	}
	if len(items) == 0 {
		done()
		return
	}
	lastSerial := items[len(items)-1].Serial
	// If the policy drops the keyspace meanwhile, the next pass selects the items again.
	isEnabled := func() bool { return p.mayHaveCopies(version, lastSerial) }
	visit := func(r region, finish func()) { g.sendRegion(version, r, isEnabled, finish) }
	regionVisitor{p, version, len(items), withdrawalConcurrency, isEnabled, visit}.start(items, func(err error) {
		if err != nil || !isEnabled() {
			g.failed.addItems(items)
		}
		done()
	})
}

// signWithdrawals covers serials until after the expiry of any lease that servers have accepted, even from a lost run.
func (e *edit) signWithdrawals(serials []record.SerialRange) (withdrawals []*record.Lease) {
	for _, list := range record.SplitSerials(serials) {
		withdrawals = append(withdrawals, e.sign(&record.Lease{Expiry: max(getExpiry(e.network, e.now)+1, e.network.RetainedExpiry), Serials: list, IsWithdrawal: true}))
	}
	return withdrawals
}

// sendRegion sends no entry in the base keyspace, which would reveal a multihash that its servers may never have had.
// Elsewhere it sends those that the replicas lack, so that repair keeps the withdrawal ahead of a late conversion.
func (g *withdrawalPage) sendRegion(version keyspace.Version, r region, isEnabled func() bool, done func()) {
	p, b := g.provider, batch{items: r.items, replacementCount: maxLeaseReplacementCount}
	p.editCatalog(func(e *edit) error {
		b.leases, b.leaseTime = e.signWithdrawals(r.getSerials()), e.uptime
		return p.Catalog.SaveState(e.encodeState())
	}, func(err error) {
		if err != nil {
			p.reportCatalogError("cannot sign withdrawals", err)
			g.failed.addItems(r.items)
			done()
			return
		}
		options := writeOptions{mode: writer.ModeRenew, timeout: p.getRetryTimeout()}
		if version == keyspace.BaseVersion {
			options.mode = writer.ModeExtend
		}
		placements := make([]writer.Placement, len(r.items))
		p.prepareWrite(version, b, options, placements, func(w *writer.Write) {
			w.IsEnabled = isEnabled
			w.OnRemainingClaims = func(claims []wire.RemainingClaim) { g.addRemainingClaims(claims, r.items) }
			w.Start(func() {
				for i, placed := range placements {
					// A keyspace that is not required may be too small to confirm anything.
					if !placed.IsConfirmed && (p.isRequired(version) || placed.HolderCount < r.serverCount) {
						g.failed.add(r.items[i].Serial)
					}
				}
				done()
			})
		})
	})
}

// addRemainingClaims takes one server's reply to the withdrawals of items.
func (g *withdrawalPage) addRemainingClaims(claims []wire.RemainingClaim, items []store.Provided) {
	for _, claim := range claims {
		if g.sent[claim.WithdrawnSerial].NextSerial != 0 {
			g.remaining[claim] = true
		}
	}
	// A truncated list omits the claims of some items.
	if len(claims) == wire.MaxRemainingClaimCount {
		g.failed.addItems(items)
	}
}

// selectRemainingClaims returns the authentic claims of remaining that this catalog has not issued since their id's withdrawal. It blocks.
func (g *withdrawalPage) selectRemainingClaims(e *edit) []store.PendingWithdrawal {
	selected := map[uint64]store.PendingWithdrawal{}
	for named := range g.remaining {
		withdrawal := g.sent[named.WithdrawnSerial]
		_, isSent := g.sent[named.Serial]
		isLater := withdrawal.NextSerial <= named.Serial && named.Serial < e.serial
		claim := record.Claim{ClaimID: record.ClaimID{Provider: e.key.ID(), Serial: named.Serial}, Signature: named.Signature}
		if !isSent && !isLater && claim.Verify(e.network.ID, withdrawal.Multihash) {
			selected[named.Serial] = store.PendingWithdrawal{Provided: store.Provided{Multihash: withdrawal.Multihash, Serial: named.Serial}}
		}
	}
	return slices.Collect(maps.Values(selected))
}

func (g *withdrawalPage) saveResults(done func(failedCount int)) {
	p := g.provider
	for key, stored := range p.storedSerials {
		if _, exists := g.sent[key.serial]; exists && g.failed.contains(stored.serial) {
			g.failed.add(key.serial)
		}
	}
	confirmed := slices.DeleteFunc(slices.Clone(g.pending), func(withdrawal store.PendingWithdrawal) bool { return g.failed.contains(withdrawal.Serial) })
	var added []store.PendingWithdrawal
	difference := 0
	p.editCatalog(func(e *edit) (err error) {
		added = g.selectRemainingClaims(e)
		difference, err = p.Catalog.UpdatePendingWithdrawals(confirmed, added)
		return err
	}, func(err error) {
		if err != nil {
			p.reportCatalogError("cannot save the confirmed withdrawals", err)
			done(len(g.pending))
			return
		}
		if p.withdrawals.pendingCount += difference; len(added) > 0 {
			p.withdrawals.add(0, 0)
		}
		done(len(g.pending) - len(confirmed))
	})
}

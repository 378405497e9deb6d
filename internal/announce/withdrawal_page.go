package announce

import (
	"maps"
	"slices"

	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// withdrawalConcurrency is the regions of a keyspace that one page has in flight.
	withdrawalConcurrency = 8
	// maxWithdrawnEntryCount bounds the ids of the running calls of sendWithdrawnEntries to about 0.5 MB for each replica.
	maxWithdrawnEntryCount = 4096
)

// withdrawalPage makes one attempt for some pending withdrawals, in one keyspace.
// A withdrawal ends once all keyspaces that may have its record have confirmed it, or once that record has expired.
type withdrawalPage struct {
	provider *Provider
	version  keyspace.Version
	pending  []store.PendingWithdrawal
	// sent has pending, and the stored claims that stand for them, by serial.
	sent map[uint64]store.PendingWithdrawal
	// overtakenSerial is findFirstOvertakenSerial at the start. A withdrawal that follows it must repeat its search.
	overtakenSerial uint64
	// isUnusable means that checkServerCount has found too few servers.
	isUnusable bool
	// remaining has the unverified claims that holders have named, and that are not saved yet.
	remaining map[wire.RemainingClaim]bool
	saveTimer *host.Timer
}

func newWithdrawalPage(p *Provider, version keyspace.Version, pending []store.PendingWithdrawal) *withdrawalPage {
	g := &withdrawalPage{provider: p, version: version, pending: slices.Clone(pending), sent: map[uint64]store.PendingWithdrawal{}, remaining: map[wire.RemainingClaim]bool{}}
	g.saveTimer = host.NewTimer(p.Router, func() { g.saveRemainingClaims(func(error) {}) }) // the page saves them again after an error
	g.overtakenSerial = p.findFirstOvertakenSerial()
	for _, withdrawal := range pending {
		g.sent[withdrawal.Serial] = withdrawal
	}
	for key, stored := range p.storedSerials {
		_, isPending := g.sent[stored.serial]
		if withdrawal, exists := g.sent[key.serial]; exists && !isPending {
			withdrawal.Serial = stored.serial
			g.sent[stored.serial] = withdrawal
		}
	}
	return g
}

// send passes the serials of the withdrawals that need another attempt in the keyspace to done, in a later callback.
func (g *withdrawalPage) send(done func(failed []uint64)) {
	g.sendIn(g.version, func() { g.provider.Router.AfterFunc(0, func() { g.saveResults(done) }) })
}

func (g *withdrawalPage) isAwaited(version keyspace.Version, withdrawal *store.PendingWithdrawal) bool {
	return g.provider.needsWithdrawal(version, withdrawal, version != g.version || !g.isUnusable)
}

// needsWithdrawal reports whether version has yet to confirm withdrawal. Unless this catalog may have
// sent the record there, it is needed only for the id's other claims.
func (p *Provider) needsWithdrawal(version keyspace.Version, withdrawal *store.PendingWithdrawal, isUsable bool) bool {
	serial, isOfCatalog := withdrawal.Serial, withdrawal.NextSerial != 0
	switch {
	case withdrawal.Confirmed.Contains(version):
		return false
	case p.mayHaveCopies(version, serial) || isOfCatalog && p.mayHaveEarlierClaims(version):
		return true
	case version == keyspace.BaseVersion:
		return p.mayHaveUnknownBaseCopies(serial, isOfCatalog)
	}
	return isUsable && (p.isWritten(version) || p.mayHaveLostClaims(version))
}

func (g *withdrawalPage) selectItems(version keyspace.Version) (items []store.Provided) {
	for _, serial := range slices.Sorted(maps.Keys(g.sent)) {
		if withdrawal := g.sent[serial]; g.isAwaited(version, &withdrawal) {
			items = append(items, withdrawal.Provided)
		}
	}
	return items
}

func (g *withdrawalPage) sendIn(version keyspace.Version, done func()) {
	p, items := g.provider, g.selectItems(version)
	if len(items) > 0 {
		p.Router.Activate(version)
	}
	if version == keyspace.BaseVersion || !slices.ContainsFunc(items, func(item store.Provided) bool { return !p.mayHaveCopies(version, item.Serial) }) {
		g.sendItems(version, items, done)
		return
	}
	g.checkServerCount(version, func(isUsable bool) {
		g.isUnusable = !isUsable
		g.sendItems(version, g.selectItems(version), done)
	})
}

// checkServerCount passes to done whether version has enough servers for a write, or may have them again while it has lost claims.
func (g *withdrawalPage) checkServerCount(version keyspace.Version, done func(isUsable bool)) {
	p, minCount := g.provider, 1
	if version > p.getVersion() {
		minCount = wire.DelegateCount
	}
	p.Router.Resolve(version, p.Key.ID().Position(), func(v *view.View, _ []identity.Endpoint) {
		if hasServers := v != nil && len(v.Members) >= minCount; hasServers || !p.mayHaveLostClaims(version) {
			done(hasServers)
			return
		}
		p.Router.CountRecentServers(version, func(count int, err error) {
			if err == nil && count == 0 {
				p.emptyKeyspaces |= keyspace.NewVersions(version)
			}
			done(err != nil || count >= minCount)
		})
	})
}

// sendItems adds version to the Confirmed of the withdrawals that it confirms.
func (g *withdrawalPage) sendItems(version keyspace.Version, items []store.Provided, done func()) {
	if len(items) == 0 {
		done()
		return
	}
	p, delivered := g.provider, serialSet{}
	// A new policy may forbid the keyspace, so the next attempt selects the items again.
	policySequence := p.Router.Directory.GetPolicy().Sequence
	isEnabled := func() bool { return p.Router.Directory.GetPolicy().Sequence == policySequence }
	visit := func(r []store.Provided, finish func()) { g.sendRegion(version, r, isEnabled, delivered, finish) }
	regionVisitor{p, version, len(items), withdrawalConcurrency, isEnabled, visit}.start(items, func(error) {
		g.saveRemainingClaims(func(err error) {
			if err == nil {
				g.markConfirmed(version, delivered)
			}
			done()
		})
	})
}

func (g *withdrawalPage) markConfirmed(version keyspace.Version, delivered serialSet) {
	for index := range g.pending {
		withdrawal := &g.pending[index]
		stored, hasStoredClaim := g.provider.storedSerials[itemKey{version, withdrawal.Serial}]
		isSearchFinal := g.overtakenSerial == 0 || withdrawal.NextSerial <= g.overtakenSerial
		if isSearchFinal && delivered.contains(withdrawal.Serial) && (!hasStoredClaim || delivered.contains(stored.serial)) {
			withdrawal.Confirmed |= keyspace.NewVersions(version)
		}
	}
}

// signWithdrawals covers serials until after the expiry of any lease that servers have accepted, even from a lost run.
func (e *edit) signWithdrawals(serials []record.SerialRange) (withdrawals []*record.Lease) {
	// Until enough servers have answered, now may be a slow local clock. Servers would refuse a highestExpiry from a fast one.
	expiry := max(getExpiry(e.network, e.now), min(e.highestExpiry, getExpiry(e.network, e.networkTime))) + 1
	for _, list := range record.SplitSerials(serials) {
		withdrawals = append(withdrawals, e.sign(&record.Lease{Expiry: max(expiry, e.network.RetainedExpiry), Serials: list, IsWithdrawal: true}))
	}
	return withdrawals
}

// sendRegion adds the serials of the confirmed items to delivered. That depends on no
// entry, which would take as long, and as much of a quota, as an announce.
func (g *withdrawalPage) sendRegion(version keyspace.Version, items []store.Provided, isEnabled func() bool, delivered serialSet, done func()) {
	p, b := g.provider, batch{items: items, replacementCount: maxLeaseReplacementCount}
	p.editCatalog(func(e *edit) error {
		b.leases, b.leaseTime = e.signWithdrawals(newSerialRanges(listSerials(items))), e.uptime
		return p.Catalog.SaveState(e.encodeState())
	}, func(err error) {
		if err != nil {
			p.reportCatalogError("cannot sign withdrawals", err)
			done()
			return
		}
		p.prepareWrite(version, b, p.newLeaseOptions(), make([]writer.Placement, len(items)), func(w *writer.Write) {
			w.IsEnabled, w.Search = isEnabled, g.newSearch(items)
			w.Start(func() {
				g.checkTruncation(w.Search, func(isTruncated bool) {
					if half := len(items) / 2; isTruncated && half > 0 {
						g.sendRegion(version, items[:half], isEnabled, delivered, func() { g.sendRegion(version, items[half:], isEnabled, delivered, done) })
						return
					}
					if w.MayLackRecords && !slices.ContainsFunc(w.Placements, writer.Placement.NeedsRetry) {
						p.sendWithdrawnEntries(version, b)
					}
					for i, placed := range w.Placements {
						if p.isLeaseDelivered(version, placed) && !isTruncated && !w.Search.IsPostponed {
							delivered.add(items[i].Serial)
						}
					}
					done()
				})
			})
		})
	})
}

// sendWithdrawnEntries follows the confirmed withdrawal of b, as best effort. Servers copy a withdrawal to new replicas only with
// its entry, which an absent holder may bring later. In the base keyspace an entry would reveal its multihash.
func (p *Provider) sendWithdrawnEntries(version keyspace.Version, b batch) {
	s := &p.withdrawals
	if version == keyspace.BaseVersion || s.entryCount+len(b.items) > maxWithdrawnEntryCount {
		return
	}
	s.entryCount += len(b.items)
	p.prepareWrite(version, b, writeOptions{mode: writer.ModeRenew, timeout: p.getRetryTimeout()}, make([]writer.Placement, len(b.items)), func(w *writer.Write) {
		w.IsEnabled, w.IsBestEffort = func() bool { return true }, true
		w.Start(func() { s.entryCount -= len(b.items) })
	})
}

package compare

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/wayfern/wayfern/lab/fleet"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/world"
)

// getProviderConcurrency returns the providers of a cohort that work at once. A
// small one keeps about half a core of the network busy.
func getProviderConcurrency(stage scenario.Stage) int {
	const defaultCount = 16
	return cmp.Or(min(stage.WaveSize, 3*runtime.GOMAXPROCS(0)/2), defaultCount)
}

// addContents gives each provider count new contents.
func (d *driver) addContents(providers []*fleet.Node, count int) (byProvider map[*fleet.Node][]world.Content, all []world.Content) {
	byProvider = map[*fleet.Node][]world.Content{}
	for _, provider := range providers {
		byProvider[provider] = d.catalog.add(provider, count)
		all = append(all, byProvider[provider]...)
	}
	return byProvider, all
}

func provideAll(ctx context.Context, providers []*fleet.Node, contents map[*fleet.Node][]world.Content, concurrency int) (int, error) {
	var unconfirmedCount atomic.Int64
	err := fleet.ForEach(ctx, providers, concurrency, func(provider *fleet.Node) error {
		count, err := provider.ProvideAll(contents[provider])
		unconfirmedCount.Add(int64(count))
		return err
	})
	return int(unconfirmedCount.Load()), err
}

func (d *driver) runAnnounce(ctx context.Context, stage scenario.Stage) (Figures, error) {
	providers, count := d.cohorts[stage.Cohort], stage.IDCount
	if d.isPeer() {
		count = cmp.Or(stage.PeerIDCount, count)
	}
	byProvider, contents := d.addContents(providers, count)
	sample := drawSample(d.random, contents, sampleSize)
	queries := d.listReplicaSets(sample)
	// The lookups run throughout, so they are part of the baseline.
	lookups := d.startStream(ctx, d.cohorts[stage.Readers], stage.Rate, d.catalog.stored, 0)
	defer lookups.stop() //nolint:errcheck // the successful path checks it
	calm, err := d.markWindow(func() error { return sleep(ctx, stage.Duration.Get()) })
	if err != nil {
		return nil, err
	}
	var busy window
	var held holdings
	var unconfirmedCount int
	m, err := d.measureAddedUsage(ctx, func() (err error) {
		busy, err = d.markWindow(func() (err error) {
			unconfirmedCount, err = provideAll(ctx, providers, byProvider, getProviderConcurrency(stage))
			return err
		})
		return err
	}, func() (err error) {
		held, err = d.readHoldings(queries)
		return err
	})
	var after window // tells the effect of fuller stores from that of the load
	if err == nil {
		after, err = d.markWindow(func() error { return sleep(ctx, stage.Duration.Get()) })
	}
	if err = cmp.Or(err, lookups.stop()); err != nil {
		return nil, err
	}
	idCount, placedCopiesPerID := float64(len(contents)), held.getCopiesPerID(d.system.listKeyspaces())
	copiesPerID := placedCopiesPerID
	if d.isPeer() {
		if copiesPerID, err = d.countCopiesAnywhere(sample); err != nil {
			return nil, err
		}
	}
	figures := Figures{
		{idCountFigure, idCount}, {unconfirmedCountFigure, float64(unconfirmedCount)}, {"copies_of_an_id", copiesPerID}, {"copies_on_closest_servers", placedCopiesPerID}, {secondsFigure, m.during.seconds},
		{idsPerSecond, (idCount - float64(unconfirmedCount)) / m.during.seconds}, {"copies_per_second", idCount * copiesPerID / m.during.seconds}, {"cpu_us_per_copy", 1e6 * m.added.cpuSeconds / idCount / copiesPerID},
	}.addCost(m, idCount)
	if stage.Rate > 0 {
		figures = figures.addSlowdown(lookups.summarizeLatency(calm, kindFound), lookups.summarizeLatency(busy, kindFound)).addLatencies("after", lookups.summarizeLatency(after, kindFound))
	}
	if unconfirmedCount > 0 {
		return figures, nil
	}
	d.catalog.stored = append(d.catalog.stored, contents...)
	return figures, d.checkLookups(ctx, providers[0], sample)
}

// runRenewal first restarts the providers, because a day after the previous announce
// they have no session or connection to most servers.
func (d *driver) runRenewal(ctx context.Context, stage scenario.Stage) (Figures, error) {
	providers := d.cohorts[stage.Cohort]
	if err := fleet.ForEach(ctx, listIndexes(providers), startConcurrency, func(index int) (err error) {
		providers[index], err = d.restart(ctx, providers[index])
		return err
	}); err != nil {
		return nil, err
	}
	withdrawn, added := map[*fleet.Node][]world.Content{}, map[*fleet.Node][]world.Content{}
	var allWithdrawn []world.Content
	for _, provider := range providers {
		withdrawn[provider] = d.catalog.withdraw(provider, stage.ChangedShare, d.random)
		added[provider], allWithdrawn = d.catalog.add(provider, len(withdrawn[provider])), append(allWithdrawn, withdrawn[provider]...)
	}
	contents := d.catalog.listContents(providers)
	if len(contents) == 0 {
		return nil, errNoContent
	}
	sample := drawSample(d.random, contents, sampleSize)
	kept, err := d.readHoldings(d.listReplicaSets(sample))
	if err != nil {
		return nil, err
	}
	lapsing, err := d.readHoldings(d.listReplicaSets(drawSample(d.random, allWithdrawn, sampleSize)))
	if err != nil {
		return nil, err
	}
	m, err := d.measureAddedUsage(ctx, func() error {
		return fleet.ForEach(ctx, providers, getProviderConcurrency(stage), func(provider *fleet.Node) error {
			return renewCatalog(provider, withdrawn[provider], added[provider])
		})
	}, func() error { return nil })
	if err != nil {
		return nil, err
	}
	if !d.isPeer() { // its servers do not tell expiries
		if err := d.checkExpiries(stage.Name, kept, lapsing); err != nil {
			return nil, err
		}
	}
	return Figures{{idCountFigure, float64(len(contents))}, {secondsFigure, m.during.seconds}}.addCost(m, float64(len(contents))), d.checkLookups(ctx, providers[0], sample)
}

// restart returns the next start of a client, once it has settled.
func (d *driver) restart(ctx context.Context, node *fleet.Node) (*fleet.Node, error) {
	if err := node.Stop(world.StopGraceful); err != nil {
		return nil, err
	}
	member := d.plan.Members[node.Spec.ID]
	member.Disk = world.DiskKept
	node, err := d.system.start(member)
	if err != nil {
		return nil, err
	}
	return node, d.system.settle(ctx, node)
}

func renewCatalog(provider *fleet.Node, withdrawn, added []world.Content) (err error) {
	if len(withdrawn) > 0 {
		_, err = provider.WithdrawAtExpiry(withdrawn)
	}
	if err == nil {
		err = provider.Renew()
	}
	if err == nil && len(added) > 0 {
		_, err = provider.ProvideAll(added) // the samples show a failure
	}
	return err
}

// checkExpiries requires a later expiry on a write quorum for each kept id, and on no server for a withdrawn one.
func (d *driver) checkExpiries(stageName string, kept, lapsing holdings) error {
	after, err := d.readHoldings(slices.Concat(kept.queries, lapsing.queries))
	if err != nil {
		return err
	}
	var staleCount, extendedCount int
	for index, count := range after.countRenewed(holdings{copies: slices.Concat(kept.copies, lapsing.copies)}) {
		if index >= len(kept.queries) {
			extendedCount += count
		} else if count < len(after.queries[index].Servers)-d.plan.Config.Parameters.FaultCount {
			staleCount++
		}
	}
	if staleCount > 0 {
		d.addViolation("%s: %d of %d sampled replica sets have no write quorum with a later expiry, expected 0", stageName, staleCount, len(kept.queries))
	}
	if extendedCount > 0 {
		d.addViolation("%s: %d copies of withdrawn ids have a later expiry, expected 0", stageName, extendedCount)
	}
	return nil
}

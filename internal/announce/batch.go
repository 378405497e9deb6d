package announce

import (
	"cmp"
	"runtime"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/announce/backlog"
	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
)

const (
	// signChunkSize is about 40 ms of signing, and signConcurrency bounds its cores.
	signChunkSize   = 2048
	signConcurrency = 4
	// signYieldCount signatures take under 1 ms. Without a yield, a lookup on the same core
	// waits for a time slice of 10 ms of each signing goroutine, at each of its steps.
	signYieldCount = 16
)

// batch is distinct items in memory, and leases that cover them.
type batch struct {
	items  []store.Provided
	leases []*record.Lease
	// leaseTime is the uptime at which the leases were chosen.
	leaseTime time.Duration
	// replacementCount counts the runs of replaceLeases.
	replacementCount int
	claims           claimCache
}

// split returns the items and leases below serial, and the others. No lease may have both.
func (b batch) split(serial uint64) (lower, upper batch) {
	lower, upper = batch{leaseTime: b.leaseTime}, batch{leaseTime: b.leaseTime}
	selectPart := func(first uint64) *batch {
		if first < serial {
			return &lower
		}
		return &upper
	}
	for _, item := range b.items {
		part := selectPart(item.Serial)
		part.items = append(part.items, item)
	}
	for _, lease := range b.leases {
		part := selectPart(lease.Serials[0].First)
		part.leases = append(part.leases, lease)
	}
	return lower, upper
}

// writeOptions says how a batch is written.
type writeOptions struct {
	mode writer.Mode
	// hasStoredClaims marks the write of renewStoredClaims or extendStoredSerials, which no other follows.
	hasStoredClaims bool
	// isReplacement marks the announce of announceReplacements, which no other follows.
	isReplacement bool
	// isBackground and onMostlySent are as in writer.Write.
	isBackground    bool
	onMostlySent    func()
	timeout, spread time.Duration
	// callTime and transferDeadline are as in writer.Write.
	callTime, transferDeadline time.Duration
	// onNewLeases, if not nil, gets the leases that replace outdated ones.
	onNewLeases func([]*record.Lease)
}

// newLeaseOptions makes a write extend the records that holders have, whichever those are.
func (p *Provider) newLeaseOptions() writeOptions {
	return writeOptions{mode: writer.ModeExtend, timeout: p.getRetryTimeout()}
}

// write stores a batch in one keyspace. The result has one placement per item,
// and keeps being updated until done runs, in a later callback. done learns
// whether any record was sent.
func (p *Provider) write(version keyspace.Version, b batch, options writeOptions, done func(hasPushed bool)) []writer.Placement {
	placements := make([]writer.Placement, len(b.items))
	if c := p.getConverter(version); c != nil && len(b.items) > 0 && b.items[0].Conversion == nil {
		b.items = slices.Clone(b.items) // other keyspaces share them
		c.loadOrConvert(b.items, options, func(err error) {
			if err != nil {
				p.noteWriteEnd(version, placements, err)
				p.Router.AfterFunc(0, func() { done(false) })
			} else {
				p.startWrite(version, b, options, placements, done)
			}
		})
	} else {
		p.startWrite(version, b, options, placements, done)
	}
	return placements
}

// prepareWrite passes the write of b, which has not started, to done.
func (p *Provider) prepareWrite(version keyspace.Version, b batch, options writeOptions, placements []writer.Placement, done func(*writer.Write)) {
	isOutdated := p.newOutdatedCheck(b)
	earliestExpiry, _ := getExpiryRange(b.leases)
	network, provider, records := p.Router.Network.ID, p.Key.ID(), make([]record.Record, len(b.items))
	sign := func(indexes []int, done func()) {
		chunks := slices.Collect(slices.Chunk(indexes, signChunkSize))
		host.ForEach(len(chunks), signConcurrency, func(number int, finish func()) {
			writer.RunForRecords(p.Router, writer.MaxInlineCount/4*len(chunks[number]), func() {
				for i, index := range chunks[number] {
					if i%signYieldCount == signYieldCount-1 {
						runtime.Gosched()
					}
					if item, entry := b.items[index], &records[index].Entry; entry.Key == nil {
						*entry = p.newEntry(version, item, b.claims.signClaim(network, p.Key, index, item))
					}
				}
			}, finish)
		}, done)
	}
	writer.RunForRecords(p.Router, len(records), func() {
		leases := record.NewLeaseIndex(b.leases)
		for i, item := range b.items {
			id := record.ClaimID{Provider: provider, Serial: item.Serial}
			records[i] = record.Record{Position: p.locateItem(version, item), Entry: record.Entry{Claim: record.Claim{ClaimID: id}}, Lease: leases.Find(id)}
		}
	}, func() {
		done(&writer.Write{
			Router: p.Router, Keyspace: version, Records: records, Leases: b.leases, Placements: placements, Sign: sign,
			Mode: options.mode, IsBestEffort: !p.isRequired(version),
			IsBackground: options.isBackground, OnMostlySent: options.onMostlySent, Throttle: p.throttle, Timeout: options.timeout, Spread: options.spread, CallTime: options.callTime, TransferDeadline: options.transferDeadline,
			IsEnabled: func() bool { return p.isWritten(version) && !isOutdated() },
			IsExpired: func() bool { return earliestExpiry <= p.getNow().UnixMilli() },
		})
	})
}

// startWrite is write for items that have their conversion, if they need one.
func (p *Provider) startWrite(version keyspace.Version, b batch, options writeOptions, placements []writer.Placement, done func(hasPushed bool)) {
	isOutdated := p.newOutdatedCheck(b)
	if options.mode != writer.ModeExtend { // an expired lease confirms nothing
		now := p.getNow().UnixMilli()
		expiry, _ := getExpiryRange(slices.DeleteFunc(slices.Clone(b.leases), func(lease *record.Lease) bool { return lease.Expiry <= now }))
		p.limitExpiries(version, expiry)
	}
	p.prepareWrite(version, b, options, placements, func(w *writer.Write) {
		if options.mode != writer.ModeExtend { // withdrawn ids must get no later expiry
			if replacer := p.newLateLeaseReplacer(version, b.leases); replacer != nil {
				w.OnServer = replacer.checkServer
			}
		}
		w.BeforeSend = p.newSendRecorder(version, b)
		if !options.hasStoredClaims {
			w.StoredClaims, w.HasFullKey = map[int][]writer.NamedClaim{}, p.storedSerials.findItems(version, b.items)
		}
		finish := func() {
			now := p.getNow().UnixMilli()
			for i := range placements {
				placements[i].IsConfirmed = placements[i].IsConfirmed && w.Records[i].Lease.Expiry > now // a pause can outlast a lease
			}
			if w.IsExpired() {
				w.Refusal = cmp.Or(w.Refusal, errLeaseExpired)
			}
			if !options.mode.SendsOnlyLeases() {
				p.noteWriteEnd(version, placements, cmp.Or(w.Refusal, w.SuspectsError))
			}
			done(w.HasPushed)
		}
		w.Start(func() {
			p.adoptWithdrawals(w, b.items)
			if isOutdated() && p.isWritten(version) && b.replacementCount < maxLeaseReplacementCount {
				clear(placements)
				p.replaceLeases(b, func(b batch, err error) {
					if err != nil {
						p.noteWriteEnd(version, placements, err)
						done(w.HasPushed)
						return
					}
					if options.onNewLeases != nil {
						options.onNewLeases(b.leases)
					}
					p.startWrite(version, b, options, placements, done)
				})
				return
			}
			if options.hasStoredClaims {
				finish()
			} else {
				p.renewStoredClaims(w, b, func() { p.extendStoredSerials(w, b, finish) })
			}
		})
	})
}

// announceBatch writes a batch in every keyspace, and passes one result per item
// to done. release is as in announcement.
func (p *Provider) announceBatch(b batch, options writeOptions, done func([]Result), release func()) {
	var placements [keyspace.MaxVersion + 1][]writer.Placement
	var leases [keyspace.MaxVersion + 1]record.LeaseIndex
	b.claims = make(claimCache, len(b.items))
	a := &announcement{provider: p, release: release}
	a.write = func(version keyspace.Version, isRepeat bool, done func()) {
		setLeases := func(written []*record.Lease) { leases[version] = record.NewLeaseIndex(written) }
		setLeases(b.leases)
		placements[version] = p.write(version, b, writeOptions{mode: writer.SelectMode(options.mode.IsRenewal() || isRepeat), isBackground: options.isBackground, timeout: options.timeout, callTime: a.startTime, onNewLeases: setLeases}, func(bool) { done() })
	}
	a.done = func() {
		results := make([]Result, len(b.items))
		var withdrawnIndexes []int
		versions, required := a.started.List(), p.Router.Directory.GetPolicy().Required
		for i, item := range b.items {
			var confirmed keyspace.Versions
			var expiry int64
			isWithdrawn := false
			id := record.ClaimID{Provider: p.Key.ID(), Serial: item.Serial}
			for _, version := range versions {
				if results[i].HolderCounts[version] = placements[version][i].HolderCount; placements[version][i].IsConfirmed {
					confirmed |= keyspace.NewVersions(version)
				}
				isWithdrawn = isWithdrawn || placements[version][i].IsWithdrawn
				if required.Contains(version) {
					expiry = backlog.GetEarlier(expiry, leases[version].Find(id).Expiry)
				}
			}
			if results[i].IsStored = confirmed.ContainsAll(required) && !isWithdrawn; isWithdrawn && !options.isReplacement {
				withdrawnIndexes = append(withdrawnIndexes, i)
			}
			results[i].Expiry = time.UnixMilli(expiry)
		}
		p.announceReplacements(b, withdrawnIndexes, options.timeout, results, done)
	}
	a.start()
}

// announceProvided announces those of the distinct multihashes that are still in
// the catalog, and visits their results.
func (p *Provider) announceProvided(multihashes [][]byte, options writeOptions, visit func(index int, item store.Provided, result Result), done func(error)) {
	var b batch
	var serials []uint64
	p.editCatalog(func(e *edit) (err error) {
		if serials, err = p.Catalog.Get(multihashes); err == nil {
			b, err = p.leaseItems(e, multihashes, serials, options.mode.IsRenewal())
		}
		return err
	}, func(err error) {
		if err != nil || len(b.items) == 0 {
			done(err)
			return
		}
		p.announceBatch(b, options, func(results []Result) {
			next := 0
			for index, serial := range serials {
				if serial != 0 {
					visit(index, b.items[next], results[next])
					next++
				}
			}
			done(nil)
		}, nil)
	})
}

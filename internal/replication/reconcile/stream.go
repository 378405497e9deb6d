package reconcile

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/sketch"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// streamStateTimeout is how long the state of the copies outlives their last page.
	streamStateTimeout = 30 * time.Second
	// maxDictionarySize bounds the memory of a dictionary, and holds about 80,000 typical leases.
	maxDictionarySize = 32 << 20
	// leaseOverhead is the bytes of a decoded lease in a dictionary beyond those of its encoding.
	leaseOverhead = 240
)

// leaseDictionary has the leases that the streams from all sources have brought, so that each travels
// and is checked once. The sources keep no state: they name a lease by its symbol under salt.
type leaseDictionary struct {
	salt   uint64
	leases map[uint64]*knownLease
	size   int
	// requestEnds has, for each lease that a page is fetching, the uptime until which the others wait for it.
	requestEnds map[uint64]time.Duration
	waiters     []*host.Timer
}

// knownLease is a lease that a source has sent.
type knownLease struct {
	store.DigestedLease
	// isAuthentic means that this server has verified it, or that F witnesses have shown it. Only the event loop uses it.
	isAuthentic bool
}

func (d *leaseDictionary) add(symbol uint64, lease *knownLease) {
	if size := d.size + leaseOverhead + lease.Size; size <= maxDictionarySize && d.leases[symbol] == nil {
		d.leases[symbol], d.size = lease, size
	}
}

// streams is what the sessions of one catch-up share. The zero value is that of an idle server.
type streams struct {
	dictionary     *leaseDictionary
	witnesses      []*witness
	witnessBackoff witnessBackoff
	useTime        time.Duration
}

// useStreams keeps the state of the streams for another streamStateTimeout.
func (rc *Reconciler) useStreams() {
	for _, sibling := range rc.siblings {
		rc.streams.dictionary = cmp.Or(rc.streams.dictionary, sibling.streams.dictionary)
	}
	if rc.streams.dictionary == nil {
		rc.streams.dictionary = &leaseDictionary{salt: rc.Router.Random().Uint64(), leases: map[uint64]*knownLease{}, requestEnds: map[uint64]time.Duration{}}
	}
	rc.streams.useTime = rc.Router.Uptime()
	rc.streamTimer.Schedule(streamStateTimeout)
}

func (rc *Reconciler) releaseStreams() {
	if remaining := rc.streams.useTime + streamStateTimeout - rc.Router.Uptime(); remaining > 0 {
		rc.streamTimer.Schedule(remaining)
	} else {
		rc.streams = streams{}
	}
}

// streamedPage is a reply with references, on its way to the store.
type streamedPage struct {
	session *Session
	round   *round
	reply   *wire.ReconcileReply
	// namer has the salt of the round's dictionary.
	namer *namer
	// leases has an element for each symbol of the references, which is nil until it is known.
	leases []*knownLease
	// maxWaitEnd is the uptime from which the page fetches even the leases that others are fetching.
	maxWaitEnd time.Duration
	done       func(*pulledPage)
}

// storingPage is a streamed page that witnesses confirm, and that is then stored, while the session requests the next one.
type storingPage struct {
	// next, if not nil, waits for that.
	next func()
}

// pullStreamed fetches the unknown leases of reply, and runs done once it has begun to store the entries.
func (s *Session) pullStreamed(r *round, reply *wire.ReconcileReply, done func(*pulledPage)) {
	if page := s.newStreamedPage(r, reply, done); page != nil {
		page.fetchLeases()
	}
}

// newStreamedPage ends the session and returns nil if reply is malformed.
func (s *Session) newStreamedPage(r *round, reply *wire.ReconcileReply, done func(*pulledPage)) *streamedPage {
	if reply.References == nil || len(reply.References.Indexes) != len(reply.Batch.Entries) || len(reply.References.Symbols) > len(reply.Batch.Entries) {
		s.proceed(errors.New("the server's lease references do not match its entries"))
		return nil
	}
	s.useStreams()
	page := &streamedPage{session: s, round: r, reply: reply, namer: newNamer(r.dictionary.salt), leases: make([]*knownLease, len(reply.References.Symbols)), done: done}
	page.maxWaitEnd = s.Router.Uptime() + s.getReleaseDelay()
	return page
}

// fetchLeases asks for the next leases that neither the dictionary has nor another page is fetching.
func (p *streamedPage) fetchLeases() {
	s, dictionary, now := p.session, p.round.dictionary, p.session.Router.Uptime()
	fetch := s.newRound()
	fetch.salt, fetch.namer, fetch.cutoff, fetch.form, fetch.dictionary = dictionary.salt, p.namer, p.round.cutoff, formSelection, nil
	indexes, selected, waitEnd := map[uint64]int{}, []uint64(nil), now
	for index, symbol := range p.reply.References.Symbols {
		if p.leases[index] == nil {
			p.leases[index] = dictionary.leases[symbol]
		}
		switch {
		case p.leases[index] != nil || len(selected) == fetch.pageSize:
		case dictionary.requestEnds[symbol] > now && now < p.maxWaitEnd:
			waitEnd = p.maxWaitEnd
		default:
			indexes[symbol], selected, dictionary.requestEnds[symbol] = index, append(selected, symbol), now+s.getReleaseDelay()
		}
	}
	switch {
	case len(selected) > 0:
		fetch.addPart(wire.Part{Range: p.getBounds(), IsListed: true}, localPart{selected: selected})
		fetch.handleReply = func(reply *wire.ReconcileReply) { p.addLeases(reply.Batch.Leases, indexes) }
		s.sendRound(fetch)
	case waitEnd > now:
		var timer *host.Timer
		timer = host.NewTimer(s.Router, func() {
			dictionary.waiters = slices.DeleteFunc(dictionary.waiters, func(other *host.Timer) bool { return other == timer })
			p.fetchLeases()
		})
		timer.Schedule(waitEnd - now)
		dictionary.waiters = append(dictionary.waiters, timer)
	default:
		p.parse()
	}
}

// addLeases takes received, whose signatures are checked with the page. indexes has the index in p.leases of each symbol that was asked for.
func (p *streamedPage) addLeases(received []*record.Lease, indexes map[uint64]int) {
	dictionary, known := p.round.dictionary, make([]knownLease, len(received))
	p.session.offload(func() error {
		for i, lease := range received {
			known[i].DigestedLease = store.NewDigestedLease(lease)
		}
		return nil
	}, func() {
		for symbol := range indexes {
			delete(dictionary.requestEnds, symbol)
		}
		for i := range known {
			lease := &known[i]
			symbol := p.namer.nameLease(&lease.Digest)
			if index, isAsked := indexes[symbol]; isAsked && len(lease.Serials) > 0 {
				p.leases[index] = lease
				dictionary.add(symbol, lease)
				delete(indexes, symbol)
			}
		}
		for _, waiter := range dictionary.waiters {
			waiter.Schedule(0)
		}
		if len(indexes) > 0 { // the page ends before their first entry, so it needs no further lease
			p.parse()
		} else {
			p.fetchLeases()
		}
	})
}

// getBounds returns the range of the round's parts, up to the offset of the last entry.
func (p *streamedPage) getBounds() record.Range {
	bounds, entries := record.Range{Lower: p.round.parts[0].Range.Lower, Upper: p.round.parts[len(p.round.parts)-1].Range.Upper}, p.reply.Batch.Entries
	position, _, err := p.session.Scheme.ParseEntry(p.session.Router.Network.ID, &entries[len(entries)-1])
	if upTo := record.NewOffsetRange(0, record.GetOffset(position)); err == nil && upTo.Overlaps(bounds) {
		return bounds.Intersect(upTo)
	}
	return bounds
}

func (p *streamedPage) parse() {
	s, indexes, pulled := p.session, p.reply.References.Indexes, &pulledPage{}
	// A renewal may have replaced a lease since the page was read.
	if count := slices.IndexFunc(indexes, func(index int) bool { return p.leases[index] == nil }); count >= 0 {
		if indexes, pulled.isCut = indexes[:count], true; !s.proceed(s.countRepeat()) {
			return
		}
	}
	if p.round.form == formSelection {
		p.storeSelected(p.resolveClaims(indexes), pulled)
		return
	}
	validator := s.NewCopyValidator()
	s.offload(func() (err error) {
		batch := p.resolveClaims(indexes)
		pulled.records, err = validator.ParseRecords(&batch, func(i int) *record.Lease { return p.leases[indexes[i]].Lease })
		pulled.page = p.newStorePage(pulled.records)
		return cmp.Or(err, pulled.checkOrder(p.round))
	}, func() { p.store(pulled) })
}

// resolveClaims returns the first entries of the reply, which have the leases at indexes, with their providers and serials.
func (p *streamedPage) resolveClaims(indexes []int) record.Batch {
	batch := record.Batch{Entries: p.reply.Batch.Entries[:len(indexes)], Deadlines: p.reply.Batch.Deadlines}
	for i, index := range indexes {
		claim, lease := &batch.Entries[i].Claim, p.leases[index]
		claim.ClaimID = record.ClaimID{Provider: lease.Provider, Serial: lease.Serials[0].First + claim.Serial}
	}
	return batch
}

// newStorePage returns the page of records, which are the first entries of the reply. It replaces p.leases by those of that page.
func (p *streamedPage) newStorePage(records []record.Record) *store.Page {
	page := &store.Page{Records: records, Fingerprints: make([]uint64, len(records)), LeaseIndexes: make([]int, len(records)), Leases: make([]store.DigestedLease, 0, len(p.leases))}
	usedLeases, leaseCounts := make([]*knownLease, 0, len(p.leases)), make([]int, len(p.leases))
	for i := range records {
		index := p.reply.References.Indexes[i]
		if leaseCounts[index] == 0 {
			usedLeases, page.Leases = append(usedLeases, p.leases[index]), append(page.Leases, p.leases[index].DigestedLease)
			leaseCounts[index] = len(usedLeases)
		}
		page.Fingerprints[i], page.LeaseIndexes[i] = records[i].ComputeFingerprint(), leaseCounts[index]-1
	}
	p.leases = usedLeases
	return page
}

// checkLeases verifies the leases of the page that neither its witnesses nor an earlier page have shown to be authentic, and then runs next.
func (p *streamedPage) checkLeases(isConfirmed func(index int) bool, next func()) {
	var doubted []*knownLease
	for index, lease := range p.leases {
		if lease.isAuthentic = lease.isAuthentic || isConfirmed(index); !lease.isAuthentic {
			doubted = append(doubted, lease)
		}
	}
	if doubted = doubted[:min(len(doubted), maxVerifiedCount/2)]; len(doubted) == 0 {
		next()
		return
	}
	validator, leases := p.session.NewCopyValidator(), make([]*record.Lease, len(doubted))
	for i, lease := range doubted {
		leases[i] = lease.Lease
	}
	p.session.offload(func() error { return validator.ValidateLeases(leases) }, func() {
		for _, lease := range doubted {
			lease.isAuthentic = true
		}
		p.checkLeases(isConfirmed, next)
	})
}

// store follows that of the previous page.
func (p *streamedPage) store(pulled *pulledPage) {
	s := p.session
	if s.storing != nil {
		s.storing.next = func() { p.store(pulled) }
		return
	}
	if len(pulled.records) > 0 {
		// The rest of the last offset is a small difference for a witness, and saves it a read from its disk.
		bounds, storing := p.round.parts[0].Range.Intersect(record.NewOffsetRange(0, getOffset(pulled.last[:]))), &storingPage{}
		s.storing = storing
		s.lockPage(bounds)
		finish := func(*pulledPage) {
			s.storing = nil
			if s.unlockPage(); storing.next != nil {
				storing.next()
			}
		}
		s.confirmPage(p.round, bounds, pulled.page, func(c *confirmation) {
			p.checkLeases(c.isLeaseConfirmed, func() { s.storePage(pulled, c.listDoubted(), finish) })
		})
	}
	p.done(&pulledPage{entryCount: pulled.entryCount, last: pulled.last, isCut: pulled.isCut})
}

// listAbsent returns those of symbols that the page has not brought.
func (p *pulledPage) listAbsent(symbols []uint64) []uint64 {
	return sketch.SubtractList(symbols, p.symbols)
}

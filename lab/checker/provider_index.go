package checker

import (
	"github.com/wayfern/wayfern/lab/history"
)

// record is one provider's claim to one content id.
type record struct {
	provider *provider
	content  *content
	// announced lists when a lease could cover the record: from each announce
	// start to the next withdrawal.
	announced []interval
	// withdrawals omits those at expiry.
	withdrawals []withdrawal
	// withdrawalSamples has the lists so far that show a withdrawal, by keyspace.
	withdrawalSamples [history.V2 + 1][]withdrawalSample
	// runningAnnounceCount and lastAnnounceEnd describe the announces so far, while the index is built.
	runningAnnounceCount int
	lastAnnounceEnd      history.Time
	// lastWithdrawalEnd is that of either kind, and savedSince the start of the last announce that has
	// returned without an error, or farPast. They too describe the history so far.
	lastWithdrawalEnd, savedSince history.Time
	storage
}

// content holds all records of one content id.
type content struct {
	id      history.Content
	records []*record
	// storedExpiry is the latest expiry of any record stored so far in the sweep.
	storedExpiry   history.Time
	hasWithdrawals bool
}

type signedLease struct {
	signed       history.Time
	latestExpiry history.Time // of this lease and all earlier ones
}

type provider struct {
	peer    history.Peer
	records []*record
	leases  []signedLease
	// diskLossTimes has the starts with a wiped or restored disk.
	diskLossTimes []history.Time
	// withdrawalTimes has when pending withdrawals were added: by a call, or for the earlier claims that its search has found.
	withdrawalTimes []history.Time
	// confirmations has the polls that showed none pending, and pendingCount is that of the last poll while the index is built.
	confirmations []interval
	pendingCount  int
	// expiries and addresses map each value to when it was first signed or announced.
	expiries  map[history.Time]history.Time
	addresses map[string]history.Time
}

type recordKey struct {
	provider history.Peer
	content  history.Content
}

type callKey struct {
	provider history.Peer
	call     uint64
}

// providerIndex answers what providers had announced and signed by any instant.
type providerIndex struct {
	providers  map[history.Peer]*provider
	contents   map[history.Content]*content
	records    map[recordKey]*record
	callStarts map[callKey]history.Time
}

func buildProviderIndex(events []history.Event, report *Report) *providerIndex {
	index := &providerIndex{
		providers:  map[history.Peer]*provider{},
		contents:   map[history.Content]*content{},
		records:    map[recordKey]*record{},
		callStarts: map[callKey]history.Time{},
	}
	for i := range events {
		switch event := &events[i]; {
		case event.PeerStart != nil:
			index.addPeerStart(event.Time, event.PeerStart)
		case event.AnnounceStart != nil:
			index.addAnnounceStart(event.Time, event.AnnounceStart, report)
		case event.AnnounceEnd != nil:
			index.addAnnounceEnd(event.Time, event.AnnounceEnd)
		case event.Withdrawal != nil:
			index.addWithdrawal(event.Time, event.Withdrawal)
		case event.WithdrawalStatus != nil:
			index.getProvider(event.WithdrawalStatus.Provider).addWithdrawalStatus(event.Time, event.WithdrawalStatus)
		case event.LeaseSigned != nil:
			index.getProvider(event.LeaseSigned.Provider).addLease(event.Time, event.LeaseSigned)
		}
	}
	return index
}

func (x *providerIndex) getProvider(peer history.Peer) *provider {
	if x.providers[peer] == nil {
		x.providers[peer] = &provider{peer: peer,
			expiries: map[history.Time]history.Time{}, addresses: map[string]history.Time{}}
	}
	return x.providers[peer]
}

func (x *providerIndex) addWithdrawal(at history.Time, event *history.Withdrawal) {
	if p := x.getProvider(event.Provider); event.IsImmediate {
		p.withdrawalTimes = append(p.withdrawalTimes, at)
	}
	for _, id := range event.Contents {
		withdrawn := x.records[recordKey{event.Provider, id}]
		if withdrawn == nil {
			continue
		}
		if !event.HasFailed {
			last := withdrawn.getLastAnnounced()
			last.end = min(last.end, at)
		}
		if event.IsImmediate {
			withdrawn.addWithdrawal(at, event)
		}
		withdrawn.lastWithdrawalEnd = at
	}
}

func (x *providerIndex) addPeerStart(at history.Time, start *history.PeerStart) {
	started := x.getProvider(start.Peer)
	started.addAddresses(at, start.Addresses)
	if hasLostDisk(start) {
		started.diskLossTimes = append(started.diskLossTimes, at)
	}
	if start.Disk == history.DiskStale { // the disk may predate any withdrawal
		for _, restored := range started.records {
			restored.markAnnounced(at)
		}
	}
}

func (x *providerIndex) addAnnounceStart(at history.Time, start *history.AnnounceStart, report *Report) {
	call := callKey{start.Provider, start.Call}
	if _, repeated := x.callStarts[call]; repeated {
		report.addProblem("provider %d starts announce call %d twice", start.Provider, start.Call)
	}
	x.callStarts[call] = at
	announcer := x.getProvider(start.Provider)
	for _, id := range start.Contents {
		key := recordKey{start.Provider, id}
		announced := x.records[key]
		if announced == nil {
			if x.contents[id] == nil {
				x.contents[id] = &content{id: id, storedExpiry: farPast}
			}
			announced = &record{provider: announcer, content: x.contents[id], lastWithdrawalEnd: farPast, savedSince: farPast, storage: newStorage()}
			x.records[key] = announced
			announced.content.records = append(announced.content.records, announced)
			announcer.records = append(announcer.records, announced)
		}
		announced.markAnnounced(at)
		announced.startAnnounce(at)
	}
}

// addAnnounceEnd cancels withdrawals that overlapped the call, because the
// provider may have applied the announce last.
func (x *providerIndex) addAnnounceEnd(at history.Time, end *history.AnnounceEnd) {
	for _, result := range end.Results {
		for _, id := range result.Contents {
			if announced := x.records[recordKey{end.Provider, id}]; announced != nil {
				announced.getLastAnnounced().end = farFuture
				announced.runningAnnounceCount, announced.lastAnnounceEnd = announced.runningAnnounceCount-1, at
				if result.Outcome != history.Aborted && !end.HasFailed {
					announced.savedSince = x.callStarts[callKey{end.Provider, end.Call}]
				}
			}
		}
	}
}

func (p *provider) addAddresses(at history.Time, addresses []string) {
	for _, address := range addresses {
		if _, known := p.addresses[address]; !known {
			p.addresses[address] = at
		}
	}
}

func (p *provider) addLease(at history.Time, lease *history.LeaseSigned) {
	p.addAddresses(at, lease.Addresses)
	if _, known := p.expiries[lease.Expiry]; !known {
		p.expiries[lease.Expiry] = at
	}
	p.leases = append(p.leases, signedLease{at, max(lease.Expiry, p.getLatestSignedExpiry(at))})
}

// getLatestSignedExpiry returns the latest expiry signed by at, or farPast.
func (p *provider) getLatestSignedExpiry(at history.Time) history.Time {
	index := findLastStarted(p.leases, at, func(lease signedLease) history.Time { return lease.signed })
	if index < 0 {
		return farPast
	}
	return p.leases[index].latestExpiry
}

func (r *record) getLastAnnounced() *interval { return &r.announced[len(r.announced)-1] }

func (r *record) markAnnounced(at history.Time) {
	if len(r.announced) == 0 || r.getLastAnnounced().end != farFuture {
		r.announced = append(r.announced, interval{at, farFuture})
	}
}

// findSigningDeadline returns the last instant, up to at, when a new lease
// could cover the record. It returns false if the record was not yet announced.
func (r *record) findSigningDeadline(at history.Time) (history.Time, bool) {
	index := findLastStarted(r.announced, at, func(span interval) history.Time { return span.start })
	if index < 0 {
		return 0, false
	}
	return min(at, r.announced[index].end), true
}

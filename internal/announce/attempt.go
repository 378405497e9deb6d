package announce

import (
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/replication"
	"github.com/wayfern/wayfern/internal/routing"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

// maxBlindRepeatCount is the number of records up to which a retry resends them
// instead of comparing digests.
const maxBlindRepeatCount = 16

// tally counts the servers that answered for one record in one attempt.
type tally struct{ holderCount, acknowledgedCount, settledCount int }

// regionAttempt sends records of one region to their replicas, under one view.
// Each server answers once, so no acknowledgement can count twice.
type regionAttempt struct {
	write   *Write
	indexes []int
	// view is nil if no server has one. Nothing is confirmed then.
	view     *view.View
	isRepeat bool
	// number counts the attempts for these records, from 1.
	number int
	// settled has the settled servers that acknowledged them under view, in this
	// attempt or earlier ones. They are not asked again.
	settled map[identity.PeerID]bool
	done    func()

	tallies        []tally
	sessions       []*replication.Session
	confirmedCount int
	finishedCount  int
	startTime      time.Duration
	timer          *host.Timer
	isDone         bool
	// isAcknowledged means that some server acknowledged the write under view.
	isAcknowledged bool
}

func (a *regionAttempt) start(closest []identity.Endpoint) {
	w := a.write
	a.tallies, a.startTime, a.timer = make([]tally, len(a.indexes)), w.Router.Uptime(), host.NewTimer(w.Router, a.finish)
	servers := closest
	if a.view != nil {
		servers = a.view.GetEndpoints()
	}
	// shares has, for each server, offsets into a.indexes.
	shares := make([][]int, len(servers))
	for offset, index := range a.indexes {
		if a.view == nil {
			for i := range servers {
				shares[i] = append(shares[i], offset)
			}
			continue
		}
		for _, i := range a.view.SelectReplicas(w.Records[index].Position) {
			shares[i] = append(shares[i], offset)
		}
	}
	var skipped []identity.Endpoint
	for i, share := range shares {
		if a.settled[servers[i].ID] {
			skipped = append(skipped, servers[i])
			a.addReceipt(share, wire.Receipt{IsAcknowledged: true, IsSettled: true})
		} else if len(share) > 0 {
			a.send(i, servers[i], share)
		}
	}
	if len(a.sessions) == 0 {
		a.timer.Schedule(0)
	}
	if len(skipped) > 0 { // the others may be dead, and then cannot report their own removal
		query := w.Router.NewQuery(w.Keyspace, w.Records[a.indexes[0]].Position)
		query.NeedsView = true
		w.Router.SendQuery(skipped[w.Router.Random().IntN(len(skipped))], query, func(*routing.Reply) { a.stopIfSuperseded() })
	}
}

func (a *regionAttempt) send(serverIndex int, server identity.Endpoint, share []int) {
	w := a.write
	records := make([]record.Record, len(share))
	for i, offset := range share {
		records[i] = w.Records[a.indexes[offset]]
	}
	first, last := records[0].ID(), records[len(records)-1].ID()
	session := &replication.Session{
		Router:   w.Router,
		Server:   server,
		View:     a.view,
		Keyspace: w.Keyspace,
		Local:    replication.NewSelection(records),
		Bounds:   record.Range{Lower: first[:], Upper: append(last[:], 0)},
		CanPush:  true,
		OnReply:  a.stopIfSuperseded,
	}
	if w.GetCredential != nil {
		session.Credential = w.GetCredential(a.view)
	}
	a.sessions = append(a.sessions, session)
	done := func(outcome replication.Outcome) { a.count(server.ID, share, outcome) }
	if leases := record.CollectLeases(records); a.isRepeat && a.view != nil && len(leases) <= wire.MaxRenewalLeaseCount {
		session.Leases, session.Keys = leases, a.view.GetKeys(&a.view.Members[serverIndex])
		session.Cutoff = w.Router.GetRetentionCutoff()
		session.Reconcile(done)
	} else {
		session.Push(done)
	}
}

// isSuperseded reports whether a newer view of the region is known.
func (a *regionAttempt) isSuperseded() bool {
	w := a.write
	newest := w.Router.Directory.FindView(w.Keyspace, w.Records[a.indexes[0]].Position)
	return newest != nil && (a.view == nil || newest.Epoch > a.view.Epoch)
}

func (a *regionAttempt) stopIfSuperseded() {
	if a.isDone || a.confirmedCount == len(a.indexes) || !a.isSuperseded() {
		return
	}
	for _, session := range a.sessions {
		session.Stop()
	}
	a.timer.Schedule(0)
}

// isConfirmed needs all but F replicas. Three of them must be settled, because
// any absence quorum under an older view, whose leases may still run, then
// includes one of them.
func (a *regionAttempt) isConfirmed(t tally) bool {
	network := a.write.Router.Network
	return a.view != nil && len(a.view.Members) >= network.GetMinMemberCount() &&
		t.acknowledgedCount >= a.view.GetReplicaCount()-network.FaultCount && t.settledCount >= config.MinHolderCount
}

func (a *regionAttempt) addReceipt(share []int, receipt wire.Receipt) {
	a.isAcknowledged = a.isAcknowledged || receipt.IsAcknowledged
	for _, offset := range share {
		t, placement := &a.tallies[offset], &a.write.placements[a.indexes[offset]]
		t.holderCount++
		if receipt.IsAcknowledged {
			t.acknowledgedCount++
		}
		if receipt.IsSettled {
			t.settledCount++
		}
		placement.HolderCount = max(placement.HolderCount, t.holderCount)
		if !placement.IsConfirmed && a.isConfirmed(*t) {
			placement.IsConfirmed = true
			a.confirmedCount++
		}
	}
}

func (a *regionAttempt) count(server identity.PeerID, share []int, outcome replication.Outcome) {
	if a.isDone {
		return
	}
	if a.finishedCount++; outcome.Err == nil {
		a.settled[server] = outcome.Receipt.IsSettled
		a.addReceipt(share, outcome.Receipt)
	}
	switch router := a.write.Router; {
	case a.finishedCount == len(a.sessions):
		a.finish()
	case a.confirmedCount == len(a.indexes):
		// The other replicas still get the records. A short wait makes the holder
		// count accurate and keeps a bulk write from outrunning them.
		a.timer.Schedule(max(router.GetHedgeDelay(), (router.Uptime()-a.startTime)/2))
	}
}

func (a *regionAttempt) finish() {
	if !a.isDone {
		a.isDone = true
		a.timer.Stop()
		a.done()
	}
}

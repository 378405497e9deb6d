// Package refresh extends the deadlines of the keys for which a server holds unexpired records.
//
// Every holder sweeps its store at its own random times. The first to find that a key is due sends
// an intent and then tells the replicas the deadline, so a key costs about one refresh in H/2 in all,
// and no holder is responsible for it. Providers take no part, so a renewal stays one round.
package refresh

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/announce/writer"
	"github.com/wayfern/wayfern/internal/flow"
	"github.com/wayfern/wayfern/internal/host"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyfilter"
	"github.com/wayfern/wayfern/internal/replication/replica"
	"github.com/wayfern/wayfern/internal/view"
	"github.com/wayfern/wayfern/internal/wire"
)

const (
	// sweepsPerHorizon lets a key's only holder refresh it before a lease can outlast its deadline.
	sweepsPerHorizon = 8
	// retriesPerHorizon bounds the backoff after failed sweeps.
	retriesPerHorizon = 64
	// scanPauseFactor keeps requested sweeps from scanning for more than a tenth of the time.
	scanPauseFactor = 9
	// loggedFailureCount leaves out the failures that a view change or a restart explains.
	loggedFailureCount = 5
)

// Refresher runs the sweeps of one keyspace. They are exempt from the budget of background
// work: a day's traffic is about 12 B for each key and replica, and a late one ends records.
type Refresher struct {
	*replica.Replica
	throttle *writer.Throttle
	timer    *host.Timer
	// sweep is the running one, or nil.
	sweep *sweep
	// failureCount is the sweeps in a row that have left a key without its refresh.
	failureCount int
	// history is that of the intents since the last sweep without a failure.
	history writer.IntentHistory
	// earliestTime is the uptime before which no sweep starts.
	earliestTime time.Duration
	// retention is K at the last call of CheckRetention.
	retention time.Duration
}

// sweep is one pass over the store.
type sweep struct {
	scanDuration time.Duration
	hasFailed    bool
	// isRequested means that another sweep must follow soon.
	isRequested bool
}

// New returns the refresher of local, and schedules its first sweep.
func New(local *replica.Replica) *Refresher {
	rf := &Refresher{Replica: local, throttle: writer.NewThrottle(local.Router, func() int { return 0 }), retention: local.Router.Network.GetRetention()}
	rf.timer = host.NewTimer(rf.Router, rf.startSweep)
	rf.timer.Schedule(rf.drawDelay(rf.getSweepInterval()))
	return rf
}

func (rf *Refresher) getSweepInterval() time.Duration {
	return rf.Router.Network.GetHorizon() / sweepsPerHorizon
}

func (rf *Refresher) drawDelay(maxDelay time.Duration) time.Duration {
	return time.Duration(rf.Router.Random().Int64N(int64(maxDelay) + 1))
}

// RequestRefresh starts a sweep soon. The delay is random, since all holders of a key may notice its short deadline at once.
func (rf *Refresher) RequestRefresh() {
	if rf.sweep != nil {
		rf.sweep.isRequested = true
		return
	}
	rf.timer.Schedule(max(rf.earliestTime-rf.Router.Uptime(), 0) + rf.drawDelay(rf.Router.Network.RenewInterval))
}

// CheckRetention requests a sweep if a revision has changed K. Longer leases need later deadlines at once.
func (rf *Refresher) CheckRetention() {
	if retention := rf.Router.Network.GetRetention(); retention != rf.retention {
		rf.retention = retention
		rf.RequestRefresh()
	}
}

func (rf *Refresher) startSweep() {
	rf.sweep = &sweep{}
	rf.refreshPage(0)
}

// refreshPage goes on with the keys from first.
func (rf *Refresher) refreshPage(first keyfilter.Fingerprint) {
	selector, startTime := rf.newSelector(), rf.Router.Uptime()
	var due page
	var err error
	rf.Router.Offload(func() { due, err = selector.selectPage(rf.Records, first) }, func() {
		rf.sweep.scanDuration += rf.Router.Uptime() - startTime
		if err != nil {
			rf.Logger.Error("cannot scan the records for their deadlines", "keyspace", rf.Version, "error", err)
			rf.sweep.hasFailed = true
			rf.finishSweep()
			return
		}
		rf.refreshKeys(due.fingerprints, func() {
			if due.next > keyfilter.MaxFingerprint {
				rf.finishSweep()
			} else {
				rf.refreshPage(due.next)
			}
		})
	})
}

// refreshKeys takes ascending fingerprints, one region after the other.
func (rf *Refresher) refreshKeys(fingerprints []keyfilter.Fingerprint, done func()) {
	if len(fingerprints) == 0 {
		done()
		return
	}
	position := fingerprints[0].GetFirstPosition()
	rf.Router.ResolveSerially(rf.Version, position, func(v *view.View, _ []identity.Endpoint) {
		if v == nil {
			rf.sweep.hasFailed = true
			done()
			return
		}
		count := 1
		for count < len(fingerprints) && v.Prefix.Contains(fingerprints[count].GetFirstPosition()) {
			count++
		}
		rf.refreshRegion(v, fingerprints[:count], func() { rf.refreshKeys(fingerprints[count:], done) })
	})
}

func (rf *Refresher) refreshRegion(v *view.View, fingerprints []keyfilter.Fingerprint, done func()) {
	intent := &writer.Intent{
		Router: rf.Router, Throttle: rf.throttle, View: v, Fingerprints: fingerprints, Purpose: wire.PurposeRefresh, IsFromHolder: true,
		IsEnabled: func() bool { return true }, BusyTimeout: rf.Router.Network.RequestTimeout, History: rf.history,
	}
	intent.Start(func() {
		if rf.history = intent.History; !intent.HasAcknowledgement {
			rf.Router.CheckView(rf.Version, fingerprints[0].GetFirstPosition())
		}
		var entries []keyfilter.Entry
		for index, deadline := range intent.Deadlines {
			if deadline != 0 {
				entries = append(entries, keyfilter.Entry{Fingerprint: fingerprints[index], Deadline: deadline})
			}
		}
		if rf.sweep.hasFailed = rf.sweep.hasFailed || slices.Contains(intent.Deadlines, 0); len(entries) == 0 {
			done()
			return
		}
		// This server may be no replica, so the confirmation does not suffice.
		var err error
		rf.Router.Offload(func() { err = rf.MergeFilter(entries) }, func() {
			if err != nil {
				rf.NoteFailedWrite(err)
				rf.sweep.hasFailed = true
			}
			intent.SendConfirmation(rf.GetCredential(v), done)
		})
	})
}

func (rf *Refresher) finishSweep() {
	finished, network := rf.sweep, rf.Router.Network
	pause := max(network.RenewInterval, scanPauseFactor*finished.scanDuration)
	if rf.sweep = nil; finished.hasFailed {
		pause = max(pause, flow.GetBackoff(network.RenewInterval, network.GetHorizon()/retriesPerHorizon, rf.failureCount))
		if rf.failureCount++; rf.failureCount == loggedFailureCount {
			rf.Logger.Warn("cannot refresh the deadlines of some records, because no majority of their replicas acknowledges; they end at those deadlines unless those servers and the coordinators run", "keyspace", rf.Version)
		}
	} else {
		rf.failureCount, rf.history = 0, writer.IntentHistory{}
	}
	rf.earliestTime = rf.Router.Uptime() + min(pause, rf.getSweepInterval()/2)
	if rf.timer.Schedule(host.Jitter(rf.Router, rf.getSweepInterval())); finished.hasFailed || finished.isRequested {
		rf.RequestRefresh()
	}
}

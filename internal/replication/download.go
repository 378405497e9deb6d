package replication

import (
	"time"

	"github.com/wayfern/wayfern/internal/flow"
)

const (
	// maxDownloadLoad is the missing records beyond which sessions wait to ask for more.
	// Under load every source has a few that this server is about to receive, and taking
	// turns for those would make all rounds of all sessions sequential.
	maxDownloadLoad = 32
	// comparisonsPerLoad is the compared records that count as one missing record, so
	// that about three full requests are in flight. A request to every source at once
	// would only queue there, time out and be repeated.
	comparisonsPerLoad = 400
	// minCopyShare is the share of its unpaced rate that a copy keeps under any load.
	minCopyShare = 0.25
	// loadSampleCount is the pages over which downloads.busyShare is smoothed.
	loadSampleCount = 8
)

// downloads lets the sessions of a store take turns to pull the records that they
// know to be missing. Later ones then find their ranges equal, so each record is
// downloaded and verified about once, and recovery takes about one core.
type downloads struct {
	window flow.Window
	// busyShare is the share of recent pages during which this server or the source
	// had reads or writes in progress.
	busyShare float64
}

// downloadTicket is a session's share of the window. The zero value is none.
type downloadTicket struct {
	load     int
	deadline time.Duration
	release  func()
}

// acquireDownload reports whether s may send a round of load now. If not, its next
// round starts once it may. After a request timeout, a session gives way to the waiters.
func (s *session) acquireDownload(load int) bool {
	window := &s.downloads.window
	load = min(load, maxDownloadLoad)
	if 0 < load && load <= s.ticket.load && (s.Router.Uptime() < s.ticket.deadline || window.GetWaitingCount() == 0) {
		return true
	}
	if s.releaseDownload(); load == 0 {
		return true
	}
	isWaiting := false
	window.Submit(load, func(release func()) {
		if s.ticket = (downloadTicket{load, s.Router.Uptime() + s.Router.Network.RequestTimeout, release}); isWaiting {
			s.startRound()
		}
	})
	isWaiting = s.ticket.load == 0
	return !isWaiting
}

func (s *session) releaseDownload() {
	if release := s.ticket.release; release != nil {
		s.ticket = downloadTicket{}
		release()
	}
}

// isBusy reports whether reads or writes are waiting for the store.
func (h *Holder) isBusy() bool { return h.readLoad+h.writeLoad+h.renewalLoad > 0 }

// paceDownload runs next after a full page that took duration. A copy that is not
// urgent uses the share of the time that reads and writes leave at both servers.
// The session keeps its ticket, so no other fills the pause.
func (s *session) paceDownload(duration time.Duration, isSourceBusy bool, next func()) {
	d, sample := &s.downloads, 0.0
	if isSourceBusy || s.isBusy() {
		sample = 1
	}
	if d.busyShare += (sample - d.busyShare) / loadSampleCount; s.catchUp.isUrgent {
		next()
		return
	}
	pause := time.Duration(float64(duration) * (1/max(1-d.busyShare, minCopyShare) - 1))
	s.Router.AfterFunc(min(pause, s.Router.Network.RequestTimeout), next)
}

package reconcile

import (
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/flow"
)

const (
	// maxRoundLoad is the missing records with which a round counts as full.
	maxRoundLoad = 32
	// maxDownloadLoad admits four full rounds, since most of a round's time is spent in the
	// queues of a busy source. A request to every source at once would time out and be repeated.
	maxDownloadLoad = 4 * maxRoundLoad
	// maxComparisonLoad is the most that a round counts if it pulls fewer records. It makes no other round
	// needless, so such rounds have a window of their own, which only bounds the bytes in flight.
	maxComparisonLoad = maxRoundLoad / 2
	// maxPriorityRoundCount bounds the rounds that go first, so that a long session starves no other.
	maxPriorityRoundCount = 16
	// streamTurnCount is the request timeouts for which a fast stream keeps its turn while only other large pulls wait.
	// Each new turn costs both ends several scans of all keys, and most waiters then find nothing left.
	streamTurnCount = 8
	// comparisonsPerLoad is the compared records that count as one missing record.
	comparisonsPerLoad = 200
)

// downloads limits the rounds that some sessions of a store have in flight, and keeps them
// to separate ranges. Each record is then downloaded and verified about once.
type downloads struct {
	pullWindow, comparisonWindow flow.Window
	locks                        rangeLocks
	bulkPulls                    bulkPulls
	planner                      planner
	// urgentWaiterCount is the sessions in the queue of pullWindow that have priority or few records to pull.
	urgentWaiterCount int
}

func (d *downloads) setLimits() {
	d.pullWindow.SetLimit(maxDownloadLoad)
	d.comparisonWindow.SetLimit(maxDownloadLoad)
}

func (d *downloads) selectWindow(load int) *flow.Window {
	if load < maxRoundLoad {
		return &d.comparisonWindow
	}
	return &d.pullWindow
}

// downloadTicket is a session's share of a window. The zero value is none.
type downloadTicket struct {
	load     int
	deadline time.Duration
	release  func()
}

// acquireDownload reports whether s may send a round of load now. If not, its next
// round starts once it may.
func (s *Session) acquireDownload(load int) bool {
	if s.lastLoad = load; 0 < load && load <= s.ticket.load {
		return true
	}
	if s.releaseDownload(); load == 0 {
		return true
	}
	isWaiting, submit := false, s.downloads.selectWindow(load).Submit
	if (s.HasPriority || s.resumeTime != 0) && s.RoundCount <= maxPriorityRoundCount || s.isLeading() {
		submit = s.downloads.selectWindow(load).SubmitFirst
	}
	urgentCount := 0
	if load > maxRoundLoad || load == maxRoundLoad && s.HasPriority {
		urgentCount = 1
	}
	s.downloads.urgentWaiterCount += urgentCount
	submit(load, func(release func()) {
		s.downloads.urgentWaiterCount -= urgentCount
		if isWaiting && load == maxDownloadLoad && !s.canBeExclusive() {
			s.lastLoad = 0
			release()
			s.startRound()
			return
		}
		if s.leadEndTime == 0 {
			s.leadEndTime = s.Router.Uptime() + streamTurnCount*s.Router.Network.RequestTimeout
		}
		if s.ticket = (downloadTicket{load, s.Router.Uptime() + s.Router.Network.RequestTimeout, release}); isWaiting {
			s.startRound()
		}
	})
	isWaiting = s.ticket.load == 0
	return !isWaiting
}

// canBeExclusive reports whether the next round may take the whole window. That saves traffic if
// one session pulls what the others would. A long wait shows that the sources differ, or are slow.
func (s *Session) canBeExclusive() bool {
	return s.RoundCount == 1 && s.Router.Uptime()-s.StartTime < s.getReleaseDelay()
}

// renewDownload is acquireDownload before a round is planned, since a wait would outdate the
// plan. After a request timeout, a session gives way to the waiters.
func (s *Session) renewDownload() bool {
	load := min(max(s.lastLoad, s.ticket.load), maxRoundLoad)
	if !slices.ContainsFunc(s.pending, difference.isPull) {
		load = min(load, maxComparisonLoad)
	}
	deadline := s.ticket.deadline
	if s.downloads.urgentWaiterCount == 0 && (s.isStreamingFast() || s.isLeading()) {
		deadline += (streamTurnCount - 1) * s.Router.Network.RequestTimeout
	}
	if s.Router.Uptime() >= deadline && s.downloads.selectWindow(s.ticket.load).GetWaitingCount() > 0 {
		s.releaseDownload()
	}
	return s.acquireDownload(load)
}

// isLeading reports whether s goes before the sessions that pull little, most of which then find nothing left. In
// turns, each would compare its ranges while the difference is still large. A slow or faulty server leads for a limited time.
func (s *Session) isLeading() bool {
	return s.hasLargeDeficit && s.timeoutCount+s.busyCount == 0 && (s.leadEndTime == 0 || s.Router.Uptime() < s.leadEndTime)
}

// isStreamingFast reports whether the next range is streamed, from a server whose pages have grown.
func (s *Session) isStreamingFast() bool {
	return s.pending[0].isStreamed && s.pageLimits.getPageSize(s.Server.ID, true) > initialPageLimit
}

func (s *Session) releaseDownload() {
	s.unlockRanges()
	if release := s.ticket.release; release != nil {
		s.ticket = downloadTicket{}
		release()
	}
}

// isPausing reports whether the pause that the server has named is still running.
func (s *Session) isPausing() bool { return s.Router.Uptime() < s.resumeTime }

// waitForPause starts the next round of s after that pause. The other sessions use its ticket and its ranges meanwhile.
func (s *Session) waitForPause() {
	s.Router.AfterFunc(s.resumeTime-s.Router.Uptime(), s.startRound)
	s.releaseDownload()
}

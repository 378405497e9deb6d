package timetable

import (
	"math"

	"github.com/wayfern/wayfern/lab/history"
)

// never is the end of what outlasts the history.
const never = history.Time(math.MaxInt64)

// session is the time from one start of a server or a client to its stop.
type session struct {
	*history.PeerStart
	start, end history.Time
	progress   []*history.Event
}

// peerIndex has the sessions of each peer, in order.
type peerIndex map[history.Peer][]*session

func newPeerIndex(events []history.Event) peerIndex {
	peers := peerIndex{}
	getLatest := func(peer history.Peer) *session {
		if sessions := peers[peer]; len(sessions) > 0 {
			return sessions[len(sessions)-1]
		}
		return &session{} // a coordinator's, which is discarded
	}
	for i := range events {
		switch event := &events[i]; {
		case event.PeerStart != nil && event.PeerStart.Role != history.RoleCoordinator:
			peers[event.PeerStart.Peer] = append(peers[event.PeerStart.Peer], &session{PeerStart: event.PeerStart, start: event.Time, end: never})
		case event.PeerStop != nil:
			getLatest(event.PeerStop.Peer).end = event.Time
		case event.PeerProgress != nil:
			s := getLatest(event.PeerProgress.Peer)
			s.progress = append(s.progress, event)
		}
	}
	return peers
}

func (p peerIndex) getMachine(peer history.Peer) int {
	if sessions := p[peer]; len(sessions) > 0 {
		return sessions[0].Machine
	}
	return 0
}

func (p peerIndex) listRunning(at history.Time) (running []*session) {
	for _, sessions := range p {
		for _, s := range sessions {
			if s.start <= at && at < s.end {
				running = append(running, s)
			}
		}
	}
	return running
}

// addStateTimes adds the seconds that s spent in each state within span. Before the first poll it has none.
func (s *session) addStateTimes(seconds map[history.PeerState]float64, span interval) {
	for i, event := range s.progress {
		end := s.end
		if i+1 < len(s.progress) {
			end = s.progress[i+1].Time
		}
		if overlap := span.getOverlap(interval{event.Time, end}); overlap > 0 {
			seconds[event.PeerProgress.State] += overlap.Seconds()
		}
	}
}

// interval excludes its end.
type interval struct{ start, end history.Time }

func (a interval) getOverlap(b interval) history.Time {
	return max(min(a.end, b.end)-max(a.start, b.start), 0)
}

package checker

import (
	"bytes"
	"encoding/hex"
	"slices"
	"sort"

	"github.com/wayfern/wayfern/lab/history"
)

// position is a point of the 256-bit keyspace.
type position [32]byte

func parsePosition(text string) (position, bool) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(position{}) {
		return position{}, false
	}
	return position(decoded), true
}

func (p position) hasBit(index int) bool { return p[index/8]&(0x80>>(index%8)) != 0 }

// session is one run of a peer's process.
type session struct {
	interval
	role      history.Role
	version   history.Version
	lostDisk  bool // the disk was wiped or stale at the start
	addresses []string
}

func hasLostDisk(start *history.PeerStart) bool {
	return start.Disk == history.DiskWiped || start.Disk == history.DiskStale
}

type server struct {
	peer     history.Peer
	position position
}

// peerIndex answers which peers ran when, and which servers were closest to a key.
type peerIndex struct {
	sessions map[history.Peer][]session
	servers  []server // every peer that was ever a server, sorted by position
	// coordinators is every peer that was ever a coordinator.
	coordinators []history.Peer
	// cohorts has the cohort of each peer's last start.
	cohorts map[history.Peer]string
}

func buildPeerIndex(events []history.Event, report *Report) *peerIndex {
	index := &peerIndex{sessions: map[history.Peer][]session{}, cohorts: map[history.Peer]string{}}
	isServer := map[history.Peer]bool{}
	for i := range events {
		event := &events[i]
		if stop := event.PeerStop; stop != nil {
			index.endSession(stop.Peer, event.Time)
		}
		start := event.PeerStart
		if start == nil {
			continue
		}
		index.endSession(start.Peer, event.Time)
		index.cohorts[start.Peer] = start.Cohort
		index.sessions[start.Peer] = append(index.sessions[start.Peer],
			session{interval{event.Time, farFuture}, start.Role, start.Version, hasLostDisk(start), start.Addresses})
		if start.Role == history.RoleCoordinator && !slices.Contains(index.coordinators, start.Peer) {
			index.coordinators = append(index.coordinators, start.Peer)
		}
		if start.Role != history.RoleServer || isServer[start.Peer] {
			continue
		}
		isServer[start.Peer] = true
		if nodeID, valid := parsePosition(start.Position); valid {
			index.servers = append(index.servers, server{start.Peer, nodeID})
		} else {
			report.addProblem("server %d has position %q, expected 64 hex digits", start.Peer, start.Position)
		}
	}
	slices.SortFunc(index.servers, func(a, b server) int { return bytes.Compare(a.position[:], b.position[:]) })
	return index
}

func (p *peerIndex) endSession(peer history.Peer, at history.Time) {
	if sessions := p.sessions[peer]; len(sessions) > 0 {
		last := &sessions[len(sessions)-1]
		last.end = min(last.end, at)
	}
}

// getSessionsFrom returns the peer's last session started by at, and all later
// ones. It is empty if the peer had not started by then.
func (p *peerIndex) getSessionsFrom(peer history.Peer, at history.Time) []session {
	sessions := p.sessions[peer]
	index := findLastStarted(sessions, at, func(s session) history.Time { return s.start })
	if index < 0 {
		return nil
	}
	return sessions[index:]
}

// findSession returns the session of peer that is running at the instant at, or nil.
func (p *peerIndex) findSession(peer history.Peer, at history.Time) *session {
	if sessions := p.getSessionsFrom(peer, at); len(sessions) > 0 && at < sessions[0].end {
		return &sessions[0]
	}
	return nil
}

// hasServerStart reports whether a session of a server that matches isMatch starts during span.
func (p *peerIndex) hasServerStart(span interval, isMatch func(session) bool) bool {
	return slices.ContainsFunc(p.servers, func(s server) bool {
		return slices.ContainsFunc(p.sessions[s.peer], func(run session) bool { return newInstant(run.start).overlaps(span) && isMatch(run) })
	})
}

// isServing reports whether peer was running, with software that speaks keyspace.
func (p *peerIndex) isServing(peer history.Peer, keyspace history.Version, at history.Time) bool {
	running := p.findSession(peer, at)
	return running != nil && running.version >= keyspace
}

// findReplicaSet returns the closest live servers of keyspace, nearest first.
func (p *peerIndex) findReplicaSet(key position, keyspace history.Version, at history.Time) []history.Peer {
	return p.findClosest(key, func(peer history.Peer) bool { return p.isServing(peer, keyspace, at) })
}

// findClosest returns the replicaCount eligible servers closest to key, nearest first.
func (p *peerIndex) findClosest(key position, isEligible func(history.Peer) bool) []history.Peer {
	closest := make([]history.Peer, 0, replicaCount)
	// The sorted list is an implicit binary trie. Descending into the half that
	// shares the key's bit first visits the servers in XOR order.
	var visitSubtree func(servers []server, bit int)
	visitSubtree = func(servers []server, bit int) {
		if len(closest) == replicaCount {
			return
		}
		if len(servers) <= 1 || bit == 8*len(key) {
			for _, candidate := range servers {
				if len(closest) < replicaCount && isEligible(candidate.peer) {
					closest = append(closest, candidate.peer)
				}
			}
			return
		}
		split := sort.Search(len(servers), func(i int) bool { return servers[i].position.hasBit(bit) })
		near, far := servers[:split], servers[split:]
		if key.hasBit(bit) {
			near, far = far, near
		}
		visitSubtree(near, bit+1)
		visitSubtree(far, bit+1)
	}
	visitSubtree(p.servers, 0)
	return closest
}

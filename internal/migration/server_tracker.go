package migration

import (
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/policy"
)

// trackedServer is a server at the last reading that had its report.
type trackedServer struct {
	// software is one server of its version.
	software tally
	// age is that of the reading, as snapshots measure it. Those that are at least as old have the server.
	age         time.Duration
	isReporting bool
}

// serverTracker makes each snapshot of a peerHistory count every server once, by its latest software. Only
// an identity tells an upgrade or a return from a newcomer, which must not stand for a missing server.
// The identities last for one leader's term. A server that was missing at its start counts twice if it returns.
type serverTracker struct {
	servers map[identity.PeerID]*trackedServer
	// hasValidReading means that servers has all that reported at the start of the term.
	hasValidReading bool
}

// observeServers precedes each reading, valid or not.
func (t *serverTracker) observeServers(parameters *config.Parameters, observation *policy.Observation, history *peerHistory) {
	if t.servers == nil {
		t.servers = map[identity.PeerID]*trackedServer{}
	}
	for _, tracked := range t.servers {
		tracked.isReporting = false
	}
	for i := range observation.Servers {
		server := &observation.Servers[i]
		if !isReporting(parameters, server) {
			continue
		}
		software := tally{old: 1}
		if runsNewSoftware(server) {
			software = tally{new: 1}
		}
		tracked := t.servers[server.Endpoint.ID]
		if tracked != nil || t.hasValidReading {
			history.recountServer(tracked, software)
		}
		if tracked == nil {
			tracked = &trackedServer{}
			t.servers[server.Endpoint.ID] = tracked
		}
		*tracked = trackedServer{software: software, isReporting: true}
	}
}

// addReading follows history.addReading with the same elapsed, and forgets the servers that no snapshot has.
func (t *serverTracker) addReading(elapsed time.Duration, history *peerHistory) {
	t.hasValidReading = true
	for id, tracked := range t.servers {
		if tracked.isReporting {
			continue
		}
		if tracked.age += elapsed; tracked.age > history.snapshots[0].age {
			delete(t.servers, id)
		}
	}
}

// recountServer counts a server as software instead of as earlier, which is nil for a newcomer.
func (h *peerHistory) recountServer(earlier *trackedServer, software tally) {
	if earlier != nil && earlier.age == 0 && earlier.software == software {
		return
	}
	var conversion tally
	if earlier != nil {
		conversion = tally{old: software.old - earlier.software.old, new: software.new - earlier.software.new}
	}
	for i := range h.recent {
		h.recent[i] = h.recent[i].add(conversion)
	}
	for i := range h.snapshots {
		if s := &h.snapshots[i]; earlier != nil && s.age >= earlier.age {
			s.peers = s.peers.add(conversion)
		} else {
			s.peers = s.peers.add(software)
		}
	}
}

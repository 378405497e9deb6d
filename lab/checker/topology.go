package checker

import (
	"slices"

	"github.com/wayfern/wayfern/lab/history"
)

// topology is which peers can communicate during an interval in which no peer
// and no fault starts or ends.
type topology struct {
	interval
	peers  *peerIndex
	faults []*fault // the active ones
	// majority has the coordinators that reach a majority of the coordinators.
	majority []history.Peer
}

// listTopologies divides span into topologies, in order of time.
func (c *checker) listTopologies(span interval) []topology {
	boundaries := []history.Time{span.start}
	addBoundaries := func(changed interval) {
		for _, at := range [...]history.Time{changed.start, changed.end} {
			if span.start < at && at < span.end {
				boundaries = append(boundaries, at)
			}
		}
	}
	for _, f := range c.faults.faults {
		addBoundaries(f.interval)
	}
	for _, sessions := range c.peers.sessions {
		for _, run := range sessions {
			addBoundaries(run.interval)
		}
	}
	slices.Sort(boundaries)
	boundaries = append(slices.Compact(boundaries), span.end)
	topologies := make([]topology, len(boundaries)-1)
	for i := range topologies {
		t := &topologies[i]
		t.interval, t.peers = interval{boundaries[i], boundaries[i+1]}, c.peers
		for _, f := range c.faults.faults {
			if f.start <= t.start && t.start < f.end {
				t.faults = append(t.faults, f)
			}
		}
		active := slices.DeleteFunc(slices.Clone(c.peers.coordinators), func(peer history.Peer) bool { return !t.isActive(peer) })
		for _, coordinator := range active {
			if t.reachesMajorityOf(coordinator, active) {
				t.majority = append(t.majority, coordinator)
			}
		}
	}
	return topologies
}

func (t *topology) hasFault(peer history.Peer, kinds ...history.FaultKind) bool {
	return slices.ContainsFunc(t.faults, func(f *fault) bool { return f.sides[peer] != 0 && slices.Contains(kinds, f.kind) })
}

// isActive reports whether peer is running and not paused. A restart ends a pause.
func (t *topology) isActive(peer history.Peer) bool {
	run := t.peers.findSession(peer, t.start)
	return run != nil && !slices.ContainsFunc(t.faults, func(f *fault) bool {
		return f.kind == history.FaultPause && f.sides[peer] != 0 && run.start <= f.effect.start
	})
}

// isConnected reports whether no partition drops a request or a reply between a and b.
func (t *topology) isConnected(a, b history.Peer) bool {
	return !slices.ContainsFunc(t.faults, func(f *fault) bool {
		return f.kind == history.FaultPartition && f.sides[a] != 0 && f.sides[b] != 0 && f.sides[a] != f.sides[b]
	})
}

// reachesMajorityOf reports whether the candidates that peer is connected to are
// a majority of all coordinators.
func (t *topology) reachesMajorityOf(peer history.Peer, candidates []history.Peer) bool {
	count := 0
	for _, coordinator := range candidates {
		if t.isConnected(peer, coordinator) {
			count++
		}
	}
	return 2*count > len(t.peers.coordinators)
}

// canRenew reports whether nothing keeps server from renewing its membership lease.
func (t *topology) canRenew(server history.Peer) bool {
	return t.isActive(server) && !t.hasFault(server, history.FaultMute, history.FaultFullDisk) && t.reachesMajorityOf(server, t.majority)
}

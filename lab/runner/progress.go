package runner

import (
	"fmt"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/lab/history"
)

const (
	// progressInterval is the time between the polls of a peer that is not ready.
	progressInterval = time.Second
	// readyProgressStride makes the polls of a ready peer rarer, since they cost more than its upkeep.
	readyProgressStride = 10
)

// progressState is what the polls of one node have shown.
type progressState struct {
	latest history.PeerProgress
	// start is the start that latest belongs to.
	start     *history.PeerStart
	isPolling bool
}

// startProgressPolling records a PeerProgress for each change of a local peer.
func (r *runner) startProgressPolling() {
	tick := 0
	r.repeat(progressInterval, func() {
		tick++
		for index, s := range r.population.localSlots[""] {
			n := s.node
			isReady := n.progress.start == n.lastStart && n.progress.latest.State == history.StateReady
			if n.isAvailable() && !n.progress.isPolling && (!isReady || (tick+index)%readyProgressStride == 0) {
				r.pollProgress(n)
			}
		}
	})
}

func (r *runner) pollProgress(n *node) {
	start := n.lastStart
	n.progress.isPolling = true
	r.world.GetPeerStatus(n.id, func(status peer.Status, err error) {
		n.progress.isPolling = false
		if r.failOnCallError(fmt.Sprintf("read the status of %s %d", n.role, n.id), err); err != nil || start != n.lastStart || !n.isRunning {
			return
		}
		progress := history.PeerProgress{Peer: n.getPeer(), State: getPeerState(n.role, &status), HasUnconfirmed: status.Provider.UnconfirmedCount > 0}
		if status.Policy != nil {
			progress.PolicySequence = status.Policy.Sequence
		}
		if progress != n.progress.latest || start != n.progress.start {
			n.progress.latest, n.progress.start = progress, start
			r.record(history.Event{PeerProgress: &progress})
		}
	})
}

func getPeerState(role config.Role, status *peer.Status) history.PeerState {
	if status.IsReady {
		return history.StateReady
	}
	isLeased, isSettled, isCaughtUp := true, true, true
	for _, space := range status.Keyspaces {
		isLeased, isSettled, isCaughtUp = isLeased && space.IsLeased, isSettled && space.IsSettled, isCaughtUp && space.IsCaughtUp
	}
	switch {
	case role != config.RoleServer || isLeased && isSettled && isCaughtUp:
		return history.StateRouting
	case !isLeased:
		return history.StateLease
	case !isSettled:
		return history.StateSettling
	}
	return history.StateCatchUp
}

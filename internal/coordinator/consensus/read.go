package consensus

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/wayfern/wayfern/internal/host"
)

// maxRoundsPerElection bounds the rate of rounds, so that a busy leader with
// nearby followers confirms many requests with each.
const maxRoundsPerElection = 200

// reads batches leadership confirmations into ReadIndex rounds, one at a time.
type reads struct {
	timer *host.Timer
	// waiting is for the next round, and running for the one in progress.
	waiting, running []func(bool)
	roundNumber      uint64
	startTime        time.Duration
	// index is what the round in progress must apply, or 0 until it is confirmed.
	index uint64
}

func (r *reads) getContext() []byte { return binary.AppendUvarint(nil, r.roundNumber) }

// ConfirmLeadership runs done(true) once a quorum has confirmed this leader in
// a round that began after this call, and all entries committed before that
// round are applied. It runs done(false) if the node is deposed first or
// cannot write. It may be called only while the machine is leading.
func (n *Node) ConfirmLeadership(done func(isConfirmed bool)) {
	if n.isStalled() { // nobody deposes the only coordinator of a network
		n.config.Host.AfterFunc(0, func() { done(false) })
		return
	}
	n.reads.waiting = append(n.reads.waiting, done)
	n.scheduleReadRound()
}

func (n *Node) scheduleReadRound() {
	if r := &n.reads; len(r.running) == 0 && len(r.waiting) > 0 {
		r.timer.Schedule(max(0, r.startTime+n.config.ElectionTimeout/maxRoundsPerElection-n.config.Host.Uptime()))
	}
}

func (n *Node) startReadRound() {
	n.updateLeadership() // a follower would forward the round to its leader
	r := &n.reads
	if len(r.waiting) == 0 {
		return
	}
	r.running, r.waiting, r.index, r.startTime = r.waiting, nil, 0, n.config.Host.Uptime()
	r.roundNumber++
	n.raw.ReadIndex(r.getContext())
	n.readyTimer.Schedule(0)
}

func (n *Node) finishReadRound(states []raft.ReadState) {
	r := &n.reads
	for _, state := range states {
		if bytes.Equal(state.RequestCtx, r.getContext()) {
			r.index = state.Index
		}
	}
	if r.index == 0 || r.index > n.appliedIndex {
		return
	}
	confirmed := r.running
	r.running, r.index = nil, 0
	for _, done := range confirmed {
		done(true)
	}
	n.scheduleReadRound()
}

func (n *Node) abortReads() {
	aborted := slices.Concat(n.reads.running, n.reads.waiting)
	n.reads.running, n.reads.waiting = nil, nil
	for _, done := range aborted {
		done(false)
	}
}

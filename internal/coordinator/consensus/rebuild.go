package consensus

import (
	"errors"
	"fmt"

	"github.com/wayfern/wayfern/internal/codec"
)

// A rebuild starts a new Raft group, which shares no log, id or counter with the old one.
// Each record and header names its group by the epoch of that rebuild.

// historyExtension is the codec.Extension of a record that has its history.
const historyExtension = 1

// history is the epoch of the latest rebuild, or 0.
type history uint64

func (h *history) Code(c *codec.Codec) { codec.Uint(c, h) }

func (h *history) codeExtension(c *codec.Codec) {
	var present *history
	if *h != 0 {
		present = h
	}
	if codec.Extension(c, historyExtension, &present); present != nil {
		*h = *present
	}
}

// rebuild is a call of Rebuild that waits for the write in progress.
type rebuild struct {
	history  history
	snapshot []byte
	done     func(error)
}

// Rebuild replaces the storage by a group of this node alone with snapshot, to which the others are then
// added like wiped disks. Machine.Restore gets snapshot once that is durable, and before done runs.
func (n *Node) Rebuild(rebuildEpoch uint64, snapshot []byte, done func(error)) {
	if n.hasFailed || n.isStalled() || n.pendingRebuild != nil {
		done(errors.New("this coordinator has stopped after an error, cannot write its storage, or is writing another rebuild"))
		return
	}
	n.pendingRebuild = &rebuild{history(rebuildEpoch), snapshot, done}
	n.readyTimer.Schedule(0)
}

func (n *Node) writeRebuild() {
	pending, previous, id := n.pendingRebuild, n.history, n.drawID()
	first := newFirstRecord([]uint64{id}, pending.snapshot)
	first.id, first.history, first.hasHistory, first.counters = id, pending.history, true, make([]uint64, n.config.Count)
	first.counters[n.config.Index] = 1
	n.startWrite(first, true, func() {
		n.pendingRebuild = nil
		n.readyTimer.Schedule(0)
		if n.history != previous && n.history > pending.history {
			pending.done(fmt.Errorf("another coordinator has rebuilt the network in epoch %d", n.history))
			return
		}
		n.resetHistory(pending.history)
		r := &n.recovery
		r.counters, r.counter, r.durableID, r.isVerified, r.hasFollowedLeader = first.counters, 1, id, true, true
		err := n.startGroup(id, first)
		if err != nil {
			n.fail(fmt.Errorf("rebuild the coordinators: %w", err))
		}
		pending.done(err)
	})
}

// followHistory discards the log of another history. The node then waits for a leader to add it.
func (n *Node) followHistory(next history) {
	if next == n.history {
		return
	}
	if getLastIndex(n.log) > 0 {
		n.config.Logger.Warn("the coordinators have been rebuilt; discarding this log and catching up", "rebuild_epoch", uint64(next))
	}
	n.resetHistory(next)
	if err := n.startIncarnation(); err != nil {
		n.fail(err)
	}
}

func (n *Node) resetHistory(next history) {
	n.history, n.isReconfiguring = next, false
	n.recovery = recovery{counters: make([]uint64, n.config.Count), hasHistory: true, startTime: n.config.Host.Uptime()}
	clear(n.peers[:])
}

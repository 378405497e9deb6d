package simulation

import (
	"time"

	"github.com/wayfern/wayfern/internal/announce"
	"github.com/wayfern/wayfern/internal/lookup"
	"github.com/wayfern/wayfern/internal/peer"
	"github.com/wayfern/wayfern/lab/world"
)

// callPeer runs start as a callback of a peer, and done outside of it. If the
// peer stops first, done gets world.ErrStopped.
func callPeer[T any](w *World, id world.NodeID, start func(finish func(T, error)), done func(T, error)) {
	n := w.nodes[id]
	if n == nil || n.Peer == nil {
		w.AfterFunc(0, func() { done(*new(T), world.ErrStopped) })
		return
	}
	deliver := func(result T, err error) { w.report(n, func() { done(result, err) }) }
	abort := func() { deliver(*new(T), world.ErrStopped) }
	pending := n.calls.PushBack(abort)
	n.linked.post(func() {
		start(func(result T, err error) {
			if n.calls.Remove(pending); pending.Value == nil {
				panic("simulation: " + n.Name + " ended a call twice")
			}
			pending.Value = nil
			deliver(result, err)
		})
	})
}

func (n *worldNode) abortCalls() {
	for n.calls.Len() > 0 {
		n.calls.Remove(n.calls.Front()).(func())()
	}
}

// Find implements world.World.
func (w *World) Find(id world.NodeID, content world.Content, options world.FindOptions, done func(world.FindResult, error)) {
	multihash := world.NewMultihash(content)
	w.revealContent(multihash)
	callPeer(w, id, func(finish func(world.FindResult, error)) {
		var found world.FindResult
		onProvider := func(provider lookup.Provider) { found.AddStreamed(provider, w.nodes[id].shard.Now()) }
		w.nodes[id].Peer.Find(multihash, lookup.Options{Timeout: options.Timeout, Limit: options.Limit, OnProvider: onProvider}, func(result lookup.Result) {
			found.Result, found.EndTime = result, w.nodes[id].shard.Now()
			finish(found, nil)
		})
	}, done)
}

// revealContent lets the faulty servers forge records of multihash in both keyspaces.
func (w *World) revealContent(multihash []byte) {
	for n := range w.faultyNodes {
		n.Faults.AddContent(multihash)
	}
}

// Provide implements world.World.
func (w *World) Provide(id world.NodeID, contents []world.Content, timeout time.Duration, done func([]announce.Result, error)) {
	callPeer(w, id, func(finish func([]announce.Result, error)) {
		w.nodes[id].Peer.Provide(world.NewMultihashes(contents), timeout, finish)
	}, done)
}

// Withdraw implements world.World.
func (w *World) Withdraw(id world.NodeID, contents []world.Content, done func(int, error)) {
	callPeer(w, id, func(finish func(int, error)) { w.nodes[id].Peer.Withdraw(world.NewMultihashes(contents), finish) }, done)
}

// WithdrawAtExpiry implements world.World.
func (w *World) WithdrawAtExpiry(id world.NodeID, contents []world.Content, done func(int, error)) {
	callPeer(w, id, func(finish func(int, error)) {
		w.nodes[id].Peer.WithdrawAtExpiry(world.NewMultihashes(contents), finish)
	}, done)
}

// GetPeerStatus implements world.World.
func (w *World) GetPeerStatus(id world.NodeID, done func(peer.Status, error)) {
	callPeer(w, id, func(finish func(peer.Status, error)) { finish(w.nodes[id].Peer.GetStatus(), nil) }, done)
}

package writepath

import (
	"net/netip"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/record"
	"github.com/wayfern/wayfern/internal/store"
	"github.com/wayfern/wayfern/internal/wire"
)

// A small write costs far less than its sync and the wake-ups around it, and even a busy server gets
// too few for two to overlap. So while many peers write, a write waits for others. See journal/small-writes.md.
const (
	// delaysPerTimeout keeps the wait far below a request timeout that is shorter than the default.
	delaysPerTimeout = 30
	// Writes wait only while minCallerCount different peers have written within callerWindow.
	// Fewer would seldom meet, or would each wait for its own previous write.
	minCallerCount, callerWindow = 16, time.Second
	// maxGroupLoad is in records, as in maxWriteLoad. A group with that load starts at once.
	maxGroupLoad = 1024
)

// pendingWrite is a request that ends in one store.Write.
type pendingWrite struct {
	store.Write
	// isBulk makes it background work.
	isBulk bool
	// prepare fills Write. It may leave signatures to deferred, unless that is nil, and runs again if one of those is invalid.
	prepare func(deferred *record.SignatureBatch)
	// finish follows the write. Both may block.
	finish func()
	// start, which may be nil, and done run on the loop before and after those.
	start, done func()
}

// writeGroup is the writes that wait for a common sync.
type writeGroup struct {
	writes []*pendingWrite
	load   int
	// recentCallers has distinct addresses, the latest writer's last.
	recentCallers []recentCaller
}

type recentCaller struct {
	address   netip.AddrPort
	writeTime time.Duration
}

// addCaller reports whether writes should wait for others.
func (g *writeGroup) addCaller(address netip.AddrPort, now time.Duration) bool {
	g.recentCallers = slices.DeleteFunc(g.recentCallers, func(caller recentCaller) bool { return caller.address == address })
	if len(g.recentCallers) == minCallerCount {
		g.recentCallers = slices.Delete(g.recentCallers, 0, 1)
	}
	g.recentCallers = append(g.recentCallers, recentCaller{address, now})
	return len(g.recentCallers) == minCallerCount && now-g.recentCallers[0].writeTime <= callerWindow
}

// joinGroup runs write, which has load and comes from address, within the group delay of its request.
func (h *WriteHandler) joinGroup(write *pendingWrite, request wire.Message, load int, address netip.AddrPort) {
	g, delay := &h.group, min(wire.GetGroupDelay(request), h.Router.Network.RequestTimeout/delaysPerTimeout)
	if g.writes, g.load = append(g.writes, write), g.load+load; g.addCaller(address, h.Router.Uptime()) && g.load < maxGroupLoad && delay > 0 {
		h.groupTimer.Schedule(delay)
	} else {
		h.startGroup()
	}
}

func (h *WriteHandler) startGroup() {
	writes := h.group.writes
	h.group.writes, h.group.load = nil, 0
	h.groupTimer.Stop()
	h.runWrites(writes...)
}

// runWrites starts writes now, as one piece of offloaded work.
func (h *WriteHandler) runWrites(writes ...*pendingWrite) {
	offload := h.Router.Offload
	for _, write := range writes {
		if write.isBulk {
			offload = h.Budget.OffloadRequest
		}
		if write.start != nil {
			write.start()
		}
	}
	offload(func() {
		prepareWrites(writes)
		prepared := make([]*store.Write, 0, len(writes))
		for _, write := range writes {
			if len(write.Records)+len(write.FilterEntries) > 0 {
				prepared = append(prepared, &write.Write)
			}
		}
		h.WriteAll(prepared)
		for _, write := range writes {
			write.finish()
		}
	}, func() {
		for _, write := range writes {
			write.done()
		}
	})
}

// prepareWrites checks the signatures of several writes at once, which takes two thirds of the time.
func prepareWrites(writes []*pendingWrite) {
	if len(writes) > 1 {
		signatures := record.NewSignatureBatch()
		for _, write := range writes {
			write.prepare(signatures)
		}
		if signatures.Verify() {
			return
		}
	}
	for _, write := range writes {
		write.prepare(nil)
	}
}

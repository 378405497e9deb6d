package runner

import (
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/identity"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/lab/history"
	"github.com/wayfern/wayfern/lab/scenario"
	"github.com/wayfern/wayfern/lab/world"
)

// node is one key, running or not.
type node struct {
	id       world.NodeID
	seed     world.KeySeed
	peerID   identity.PeerID
	position keyspace.Position
	role     config.Role
	link     world.NodeLink
	// slot is nil for a coordinator and for the provider of a planted record.
	slot *slot

	// isRunning is false from the request to stop until the next start has ended.
	isRunning bool
	// isDowngrading means that a server is handing off the new keyspace.
	isDowngrading bool
	// isIsolated marks a client that has had no link to any address that it knows since its
	// disk was empty. It has not joined the network, so it is no part of the true adoption.
	isIsolated bool
	// version is that of the last start, and versionTime when it last changed.
	version     keyspace.Version
	versionTime history.Time
	// maxVersion is the highest version that the node has started with.
	maxVersion keyspace.Version
	// startTime is when the last start ended.
	startTime history.Time
	// lastStart is the event of the last start.
	lastStart      *history.PeerStart
	addresses      []string
	hasSnapshot    bool
	renewals       renewalState
	progress       progressState
	withdrawalPoll withdrawalPollState

	// conditions is baseConditions with the faults applied.
	baseConditions, conditions world.Conditions
	faults                     []*conditionFault
	// maxClockOffset is the highest offset that the node has had.
	maxClockOffset time.Duration

	// operationQueue orders the starts, stops, snapshots and faults of the node.
	operationQueue
}

func (n *node) getPeer() history.Peer { return history.Peer(n.id) }

func (n *node) isServing(version keyspace.Version) bool { return n.isRunning && n.version >= version }

// isAvailable reports whether the node can take a call now.
func (n *node) isAvailable() bool { return n.isRunning && !n.isDowngrading && !n.conditions.IsPaused }

func listPeers(nodes []*node) (peers []history.Peer) {
	for _, n := range nodes {
		peers = append(peers, n.getPeer())
	}
	return peers
}

func listIDs(nodes []*node) (ids []world.NodeID) {
	for _, n := range nodes {
		ids = append(ids, n.id)
	}
	return ids
}

// formatAddresses returns binary multiaddrs as text, or in hexadecimal if invalid.
func formatAddresses(addresses [][]byte) (texts []string) {
	for _, address := range addresses {
		if parsed, err := multiaddr.NewMultiaddrBytes(address); err == nil {
			texts = append(texts, parsed.String())
		} else {
			texts = append(texts, hex.EncodeToString(address))
		}
	}
	return texts
}

var diskStates = map[world.DiskMode]history.DiskState{world.DiskKept: history.DiskKept, world.DiskWiped: history.DiskWiped, world.DiskSnapshot: history.DiskStale}

func (r *runner) recordStart(n *node, disk world.DiskMode) *history.PeerStart {
	start := &history.PeerStart{Peer: n.getPeer(), Role: history.Role(n.role), Version: history.Version(n.version), Disk: diskStates[disk], Addresses: n.addresses}
	if n.slot != nil {
		start.Cohort = n.slot.cohort.Name
	}
	if r.options.Share != nil {
		start.Machine = r.getMachine(n)
	}
	if n.role == config.RoleServer {
		start.Position = n.position.String()
	}
	r.record(history.Event{PeerStart: start})
	return start
}

// startProcess must run as an operation of n, which is not running.
func (r *runner) startProcess(n *node, disk world.DiskMode, hasNewAddress bool, done func()) {
	if n.slot != nil && n.version != n.slot.version {
		n.version, n.versionTime = n.slot.version, r.getTime()
	}
	n.maxVersion = max(n.maxVersion, n.version)
	n.endPauses()
	r.applyLinks(func() {
		n.lastStart = r.recordStart(n, disk)
		n.isIsolated = n.role == config.RoleClient && (n.isIsolated || disk == world.DiskWiped) && r.isCutFromCoordinators(n)
		spec := world.NodeSpec{ID: n.id, Key: n.seed, Role: n.role, Version: n.version, HasNewAddress: hasNewAddress, Disk: disk, Conditions: n.conditions}
		if n.slot != nil {
			spec.Machine, spec.MaxEntriesPerWriter = n.slot.machine, n.slot.cohort.MaxEntriesPerWriter
		}
		r.world.Start(spec, func(started world.Started, err error) {
			if !r.failOnError(fmt.Sprintf("start %s %d", n.role, n.id), err) {
				n.addresses, n.startTime = formatAddresses(started.ProviderAddresses), r.getTime()
				n.lastStart.Addresses = n.addresses
				r.setRunning(n, true)
				done()
			}
		})
	})
}

func (r *runner) recordStop(n *node, isGraceful bool) {
	r.record(history.Event{PeerStop: &history.PeerStop{Peer: n.getPeer(), Graceful: isGraceful}})
	r.setRunning(n, false)
}

// stopProcess must run as an operation of n, which is running.
func (r *runner) stopProcess(n *node, mode world.StopMode, done func()) {
	if mode == world.StopGraceful && n.conditions.IsPaused {
		mode = world.StopCrash
	}
	r.recordStop(n, mode == world.StopGraceful)
	r.world.Stop(n.id, mode, func(err error) {
		// A failed handoff leaves the records to repair, like a crash.
		if mode == world.StopGraceful || !r.failOnError(fmt.Sprintf("stop %s %d", n.role, n.id), err) {
			done()
		}
	})
}

// startNew starts n for the first time.
func (r *runner) startNew(n *node, done func()) {
	n.enqueue(func(finish func()) { r.startProcess(n, world.DiskWiped, false, finish) }, done)
}

// stop tells done whether n was running. If so, only this caller may bring it back.
func (r *runner) stop(n *node, mode world.StopMode, done func(wasRunning bool)) {
	if mode == world.StopCrash && n.role == config.RoleServer && r.crashRandom.Float64() < r.scenario.GetPowerLossShare() {
		mode = world.StopPowerLoss
	}
	wasRunning := false
	n.enqueue(func(finish func()) {
		if wasRunning = n.isRunning; wasRunning {
			r.stopProcess(n, mode, finish)
		} else {
			finish()
		}
	}, func() { done(wasRunning) })
}

// bringBack starts a node that the caller has stopped, or its replacement.
func (r *runner) bringBack(n *node, mode scenario.ReturnMode, hasNewAddress bool, done func()) {
	if mode == scenario.ReturnNewID {
		r.startNew(r.assignNode(n.slot), done)
		return
	}
	n.enqueue(func(finish func()) {
		disk := world.DiskKept
		if mode == scenario.ReturnWiped {
			disk = world.DiskWiped
		} else if mode == scenario.ReturnStale && n.hasSnapshot {
			disk = world.DiskSnapshot
		}
		r.startProcess(n, disk, hasNewAddress, finish)
	}, done)
}

func (r *runner) saveSnapshot(n *node) {
	n.enqueue(func(finish func()) {
		r.world.SaveSnapshot(n.id, func(err error) {
			n.hasSnapshot = !r.failOnError(fmt.Sprintf("copy the disk of %s %d", n.role, n.id), err)
			finish()
		})
	}, func() {})
}

// failOnCallError is failOnError for a call that a stop may have ended.
func (r *runner) failOnCallError(operation string, err error) {
	if !errors.Is(err, world.ErrStopped) {
		r.failOnError(operation, err)
	}
}

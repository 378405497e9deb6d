package main

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wayfern/wayfern/internal/httpapi"
	"github.com/wayfern/wayfern/internal/keyspace"
	"github.com/wayfern/wayfern/internal/migration"
	"github.com/wayfern/wayfern/lab/history"
)

const (
	pollInterval = 500 * time.Millisecond
	pollTimeout  = time.Second
)

// watcher is what polls have shown so far.
type watcher struct {
	// required is the keyspaces of policy.
	required []int
	*session
	// statuses is indexed by peer number. The PID of a stopped peer is 0.
	statuses []httpapi.Status
	adoption history.Adoption
	// policy is the latest installed policy, or nil before the first answer.
	policy *history.PolicyIssued
	// beforeStep is the start of the latest poll that showed no step in progress.
	beforeStep history.Time
	// commands is nil before the first answer.
	commands *commandState
	holds    history.HoldTracker
}

// watchNetwork polls every peer until ctx ends.
func (s *session) watchNetwork(ctx context.Context) {
	w := &watcher{session: s, statuses: make([]httpapi.Status, len(s.peers))}
	for previousStart := history.Time(0); ctx.Err() == nil; time.Sleep(pollInterval) {
		start := s.getTime()
		pollContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), pollTimeout)
		networks := make([]*httpapi.NetworkStatus, len(s.peers))
		var polls sync.WaitGroup
		for _, p := range s.peers {
			polls.Go(func() {
				w.pollPeer(pollContext, p, previousStart)
				if w.statuses[p.number].IsLeader {
					if network, err := p.client.GetNetworkStatus(pollContext); err == nil {
						networks[p.number] = &network
					}
				}
			})
		}
		polls.Wait()
		cancel()
		w.recordAdoption()
		for _, network := range networks {
			if network != nil && (w.policy == nil || network.InstalledPolicy.Sequence >= w.policy.Sequence) {
				w.recordNetwork(network, start)
				w.recordHold(network, previousStart)
			}
		}
		previousStart = start
	}
}

// pollPeer records a stop or a start of p. A timeout is neither.
func (w *watcher) pollPeer(ctx context.Context, p *peer, previousStart history.Time) {
	status, err := p.client.GetStatus(ctx)
	if err != nil && !isDisconnected(err) {
		return
	}
	previousPID := w.statuses[p.number].PID
	w.statuses[p.number] = status
	switch status.PID {
	case previousPID:
	case 0:
		w.recordEvent(previousStart, history.Event{PeerStop: &history.PeerStop{Peer: p.number}})
	default:
		position, family := p.PeerID.Position(), "ip6"
		if status.Address.Addr().Is4() {
			family = "ip4"
		}
		w.recordEvent(previousStart, history.Event{PeerStart: &history.PeerStart{
			Peer: p.number, Role: p.Role, Version: history.Version(status.Version), Position: hex.EncodeToString(position[:]), Disk: history.DiskKept,
			Addresses: []string{fmt.Sprintf("/%s/%s/udp/%d", family, status.Address.Addr(), status.Address.Port())},
		}})
	}
}

// computeUpgradedShare returns the share of the running peers of role that have the new software.
func (w *watcher) computeUpgradedShare(role history.Role) float64 {
	var runningCount, upgradedCount float64
	for i, status := range w.statuses {
		if w.peers[i].Role == role && status.PID != 0 {
			runningCount++
			if history.Version(status.Version) == history.V2 {
				upgradedCount++
			}
		}
	}
	if runningCount == 0 {
		return 1
	}
	return upgradedCount / runningCount
}

func (w *watcher) recordAdoption() {
	adoption := history.Adoption{ServerShare: w.computeUpgradedShare(history.RoleServer), ClientShare: w.computeUpgradedShare(history.RoleClient)}
	if adoption != w.adoption || w.policy == nil {
		w.adoption = adoption
		w.recordEvent(w.getTime(), history.Event{Adoption: &adoption})
	}
}

// recordNetwork takes a leader's answer to the poll that began at start.
func (w *watcher) recordNetwork(network *httpapi.NetworkStatus, start history.Time) {
	var governor migration.Status
	isGoverned := json.Unmarshal(network.Governor, &governor) == nil
	if isGoverned {
		w.recordCommands(newCommandState(network.CommandSequence, &governor, start))
	}
	if w.recordPolicy(network); isGoverned && governor.PendingPhase == nil && history.Phase(governor.Phase.String()) == w.policy.Phase {
		w.beforeStep = start
	}
}

func (w *watcher) recordPolicy(network *httpapi.NetworkStatus) {
	installed := network.InstalledPolicy
	addsUnenforced := slices.ContainsFunc(installed.Unenforced, func(version int) bool { return !slices.Contains(w.required, version) })
	if w.policy == nil || installed.Sequence > w.policy.Sequence && !addsUnenforced {
		now := w.getTime()
		w.required = slices.Concat(installed.Required, installed.Unenforced)
		w.policy = &history.PolicyIssued{Sequence: installed.Sequence, Phase: history.ServeBoth,
			V2Complete: slices.Contains(installed.Complete, int(history.V2)), V1Complete: slices.Contains(installed.Complete, int(history.V1)),
			V1Stopped: !slices.Contains(w.required, int(history.V1)), ObservationDelay: now - w.beforeStep}
		if installed.MinReadVersion > keyspace.BaseVersion {
			w.policy.Phase = history.NewOnly
		} else if installed.Extension != "" {
			w.policy.Phase = history.Phase(installed.Extension)
		}
		w.recordEvent(now, history.Event{PolicyIssued: w.policy})
		w.recordEvent(now, history.Event{PolicyInstalled: &history.PolicyInstalled{Sequence: installed.Sequence}})
	}
}

func (w *watcher) recordHold(network *httpapi.NetworkStatus, previousStart history.Time) {
	isInHold := slices.ContainsFunc(network.Keyspaces, func(space httpapi.NetworkKeyspace) bool { return space.SuspectCount > 0 })
	w.holds.RecordPoll(isInHold, previousStart, w.getTime(), w.recordEvent)
}

package devnet

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/keyspace"
)

// clientBatchSize is how many clients restart together. They hold no records.
const clientBatchSize = 16

// SetVersion restarts the named peers with the binary of version, in batches,
// each ready before the next. A stopped peer changes version and stays stopped.
// If a server refuses a downgrade, it keeps running and later batches are skipped.
func (d *Devnet) SetVersion(ctx context.Context, version keyspace.Version, names []string) error {
	current, err := d.loadState()
	if err != nil {
		return err
	}
	peers, err := current.selectByName(names)
	if err != nil {
		return err
	}
	if coordinators := filterByRole(peers, config.RoleCoordinator); len(coordinators) > 0 && version != NewVersion {
		return newUsageError("%s is a coordinator, which always runs the new binary", coordinators[0].Name)
	}
	return d.changeVersions(ctx, version, peers)
}

// SetUpgradedShare is SetVersion for as many servers, and as many clients, as
// makes share of each run the new binary. It changes peers only to version, so it
// leaves a role alone whose share is already beyond the target.
func (d *Devnet) SetUpgradedShare(ctx context.Context, version keyspace.Version, share float64) error {
	if err := validateShare("--to", share); err != nil {
		return err
	}
	current, err := d.loadState()
	if err != nil {
		return err
	}
	return d.changeVersions(ctx, version, slices.Concat(
		selectForShare(filterByRole(current.Peers, config.RoleServer), version, share),
		selectForShare(filterByRole(current.Peers, config.RoleClient), version, share)))
}

// selectForShare returns the peers that must change to version so that
// upgradedShare of peers is new: the first old ones, or the last new ones.
func selectForShare(peers []peerState, version keyspace.Version, upgradedShare float64) []peerState {
	candidates := filterPeers(peers, func(peer peerState) bool { return peer.Version != version })
	remainingCount := roundShare(upgradedShare, len(peers))
	if version == NewVersion {
		remainingCount = len(peers) - remainingCount
	} else {
		slices.Reverse(candidates)
	}
	return candidates[:max(0, len(candidates)-remainingCount)]
}

// changeVersions locks the directory for one batch at a time, so that other
// commands can stop and start peers during a rolling upgrade.
func (d *Devnet) changeVersions(ctx context.Context, version keyspace.Version, peers []peerState) error {
	network, err := d.loadNetwork()
	if err != nil {
		return err
	}
	if _, err := findBinary(version); err != nil {
		return err
	}
	peers = filterPeers(peers, func(peer peerState) bool { return peer.Version != version })
	// Writes are still confirmed while F servers are down.
	batches := slices.Concat(
		slices.Collect(slices.Chunk(getNames(filterByRole(peers, config.RoleClient)), clientBatchSize)),
		slices.Collect(slices.Chunk(getNames(filterByRole(peers, config.RoleServer)), max(1, network.FaultCount))))
	for _, names := range batches {
		if err := d.retryTemporaryRefusal(ctx, func(current *state) error { return d.changeBatch(ctx, current, version, names) }); err != nil {
			return err
		}
		time.Sleep(2 * pollInterval) // Lets a command that polls for the lock take it.
	}
	return nil
}

func (d *Devnet) changeBatch(ctx context.Context, current *state, version keyspace.Version, names []string) error {
	batch := filterPeers(current.Peers, func(peer peerState) bool {
		return slices.Contains(names, peer.Name) && peer.Version != version
	})
	runningNames := getNames(filterPeers(batch, d.isRunning))
	var refusal error
	if version == OldVersion {
		batch, refusal = d.prepareDowngrade(ctx, current, batch)
	}
	if len(batch) == 0 {
		return refusal
	}

	// Cancellation must not leave peers stopped between the two binaries.
	restartContext := context.WithoutCancel(ctx)
	if err := d.stopPeers(restartContext, batch, StopWithoutHandoff); err != nil {
		return errors.Join(refusal, err)
	}
	var restarted []peerState
	for index := range current.Peers {
		if peer := &current.Peers[index]; slices.Contains(batch, *peer) {
			if peer.Version = version; slices.Contains(runningNames, peer.Name) {
				restarted = append(restarted, *peer)
			}
		}
	}
	err := d.saveState(current)
	if err == nil {
		_, err = d.startPeers(restartContext, restarted)
	}
	if err == nil && len(restarted) > 0 {
		err = d.waitIfQuorate(ctx, current, restarted, d.ReadyTimeout)
	}
	if err == nil {
		d.printProgress("version %d: %s", version, strings.Join(getNames(batch), ", "))
	}
	return errors.Join(refusal, err)
}

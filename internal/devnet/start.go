package devnet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/wayfern/wayfern/internal/config"
)

const (
	// portReleaseTimeout covers the time in which an exiting process closes its sockets.
	portReleaseTimeout = 2 * time.Second
	// partialReadyTimeout bounds Start's wait for readiness while other servers are stopped.
	partialReadyTimeout = 15 * time.Second
)

// Up creates the network if the directory has none, starts every peer that is
// not running, and returns when all are ready. options is ignored for an existing
// network. After an error, the processes that this call started are stopped.
func (d *Devnet) Up(ctx context.Context, options Options) (isCreated bool, err error) {
	if err := options.validate(); err != nil {
		return false, err
	}
	if err := os.MkdirAll(d.directory, 0o750); err != nil {
		return false, err
	}
	lock, err := lockPath(ctx, d.directory, os.O_RDONLY)
	if err != nil {
		return false, err
	}
	defer lock.Close()
	current, err := d.loadState()
	if isCreated = errors.Is(err, errNoDevnet); isCreated {
		current, err = d.createNetwork(ctx, options)
	}
	if err != nil {
		return false, err
	}
	started, err := d.startPeers(ctx, current.Peers)
	if err == nil {
		err = d.waitUntilReady(ctx, current.Peers, d.ReadyTimeout)
	}
	if err != nil {
		return isCreated, errors.Join(err, d.stopPeers(context.WithoutCancel(ctx), started, StopKill))
	}
	return isCreated, nil
}

// Start starts the named peers that are not running and waits until they are
// ready. While other servers are stopped, readiness may depend on them, so a
// peer that runs but is not ready causes only a warning.
func (d *Devnet) Start(ctx context.Context, names []string) error {
	return d.runLocked(ctx, func(current *state) error {
		peers, err := current.selectByName(names)
		if err != nil {
			return err
		}
		if _, err := d.startPeers(ctx, peers); err != nil {
			return err
		}
		servers := filterByRole(current.Peers, config.RoleServer)
		if len(filterPeers(servers, d.isRunning)) == len(servers) {
			return d.waitIfQuorate(ctx, current, peers, d.ReadyTimeout)
		}
		err = d.waitIfQuorate(ctx, current, peers, min(partialReadyTimeout, d.ReadyTimeout))
		if errors.Is(err, errNotReady) {
			d.printProgress("warning: other servers are stopped; %v", err)
			return nil
		}
		return err
	})
}

// startAndWait starts peers and waits until they are ready, if the network lets them be.
func (d *Devnet) startAndWait(ctx context.Context, current *state, peers []peerState) error {
	if _, err := d.startPeers(ctx, peers); err != nil {
		return err
	}
	return d.waitIfQuorate(ctx, current, peers, d.ReadyTimeout)
}

// startPeers returns when each of peers runs and answers on its API. Even after
// an error it returns the peers for which it started a process.
func (d *Devnet) startPeers(ctx context.Context, peers []peerState) (started []peerState, err error) {
	ctx, cancel := context.WithTimeout(ctx, d.ReadyTimeout)
	defer cancel()
	isStarted := map[string]bool{}
	pending := peers
	err = pollUntil(ctx, func() (bool, error) {
		// The test is repeated because a process that was just killed holds its
		// pid file for a moment. Processes are started one at a time: a concurrent
		// fork would briefly inherit the sockets that test another peer's port.
		for _, peer := range pending {
			if d.isRunning(peer) {
				continue
			}
			if isStarted[peer.Name] {
				return false, d.newExitError(peer)
			}
			if err := d.startPeer(ctx, peer); err != nil {
				return false, fmt.Errorf("start %s: %w", peer.Name, err)
			}
			isStarted[peer.Name], started = true, append(started, peer)
		}
		responsive, _ := runForEach(pending, func(peer peerState) error {
			_, err := fetchPeerStatus(ctx, peer)
			return err
		})
		pending = excludePeers(pending, responsive)
		return len(pending) == 0, nil
	})
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("no answer from the API after %v: %s (see %s)",
			d.ReadyTimeout, strings.Join(getNames(pending), ", "), d.getLogPath(pending[0]))
	}
	return started, err
}

func (d *Devnet) startPeer(ctx context.Context, peer peerState) error {
	binary, err := findBinary(peer.Version)
	if err != nil {
		return err
	}
	portContext, cancel := context.WithTimeout(ctx, portReleaseTimeout)
	defer cancel()
	var portError error
	if pollUntil(portContext, func() (bool, error) {
		portError = checkPortFree(peer.Port)
		return portError == nil, nil
	}) != nil {
		return fmt.Errorf("port %d is not free: %w", peer.Port, portError)
	}
	return d.getPIDFile(peer).startProcess(ctx, d.getLogPath(peer), binary, "serve", "--data-dir", d.getDataDirectory(peer))
}

func (d *Devnet) isRunning(peer peerState) bool { return d.getPIDFile(peer).isRunning() }

package devnet

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/httpapi"
)

const (
	// exitTimeout is how long a process may take to exit after a request or a signal.
	exitTimeout = 10 * time.Second
)

// StopMode is how a process is stopped.
type StopMode int

const (
	// StopWithHandoff makes a server leave the membership and hand its records
	// to its successors before it exits.
	StopWithHandoff StopMode = iota
	// StopWithoutHandoff is a clean exit that keeps the membership, for a restart.
	StopWithoutHandoff
	// StopKill sends SIGKILL.
	StopKill
)

// Stop stops the named peers and returns when they have exited.
func (d *Devnet) Stop(ctx context.Context, names []string, mode StopMode) error {
	return d.runLocked(ctx, func(current *state) error {
		peers, err := current.selectByName(names)
		if err != nil {
			return err
		}
		if mode != StopWithHandoff {
			return d.stopPeers(ctx, peers, mode)
		}
		// A handoff needs the coordinators, so they stop last.
		coordinators := filterByRole(peers, config.RoleCoordinator)
		return errors.Join(d.stopPeers(ctx, excludePeers(peers, coordinators), mode), d.stopPeers(ctx, coordinators, mode))
	})
}

// Down stops every process without handoff. All data stays, so Up resumes the network.
func (d *Devnet) Down(ctx context.Context) error {
	return d.runLocked(ctx, func(current *state) error {
		d.resolvePhase(ctx, current) // Saves the phase for GetStatus.
		return d.stopPeers(ctx, current.Peers, StopWithoutHandoff)
	})
}

// stopPeers stops peers concurrently. A peer whose request fails is killed.
func (d *Devnet) stopPeers(ctx context.Context, peers []peerState, mode StopMode) error {
	running := filterPeers(peers, d.isRunning)
	if mode != StopKill {
		accepted, err := runForEach(running, func(peer peerState) error { return d.requestExit(ctx, peer, mode) })
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if running = excludePeers(running, accepted); err != nil {
			d.printProgress("warning: sending SIGKILL instead: %v", err)
		}
	}
	_, err := runForEach(running, d.killPeer)
	return err
}

// requestExit asks peer to exit through its API and waits until it has.
func (d *Devnet) requestExit(ctx context.Context, peer peerState, mode StopMode) error {
	process := d.getPIDFile(peer)
	if err := process.sendSignal(syscall.SIGCONT); err != nil { // It may be paused.
		return err
	}
	timeout := exitTimeout
	if mode == StopWithHandoff {
		timeout += httpapi.DefaultHandoffTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := d.newAdminClient(peer).Stop(ctx, mode == StopWithHandoff); err != nil {
		return err
	}
	if !process.waitForExit(exitTimeout) {
		return fmt.Errorf("still running %v after it accepted the stop request", exitTimeout)
	}
	return nil
}

func (d *Devnet) killPeer(peer peerState) error {
	process := d.getPIDFile(peer)
	if err := process.sendSignal(syscall.SIGKILL); err != nil {
		return err
	}
	if !process.waitForExit(exitTimeout) {
		return fmt.Errorf("process %d is still running %v after SIGKILL", process.getPID(), exitTimeout)
	}
	return nil
}

package devnet

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/wayfern/wayfern/internal/config"
	"github.com/wayfern/wayfern/internal/httpapi"
)

const (
	// stepBackTimeout allows for a step back from each of two phases.
	stepBackTimeout      = 30 * time.Second
	refusalRetryInterval = time.Second
)

// prepareDowngrade has the servers in batch hand over their version 2 records,
// and returns the peers that may now be downgraded. A stopped server runs for the
// duration of the handoff, since its disk may have the last copies.
func (d *Devnet) prepareDowngrade(ctx context.Context, current *state, batch []peerState) (prepared []peerState, err error) {
	servers := filterByRole(batch, config.RoleServer)
	if stopped := excludePeers(servers, filterPeers(servers, d.isRunning)); len(stopped) > 0 {
		defer func() { err = errors.Join(err, d.stopPeers(context.WithoutCancel(ctx), stopped, StopWithoutHandoff)) }()
		if err := d.startAndWait(ctx, current, stopped); err != nil {
			return nil, err
		}
	}
	return runForEach(batch, func(peer peerState) error {
		if peer.Role != config.RoleServer {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, httpapi.DefaultDowngradeTimeout+statusTimeout)
		defer cancel()
		if err := d.newAdminClient(peer).PrepareDowngrade(ctx, httpapi.DefaultDowngradeTimeout); err != nil {
			return fmt.Errorf("not downgraded: %w", err)
		}
		return nil
	})
}

// retryTemporaryRefusal is runLocked, repeated while operation ends in a refused
// downgrade although version 1 has every record. Such a refusal lasts only until
// the network has stepped back and new readers ask version 1 again.
func (d *Devnet) retryTemporaryRefusal(ctx context.Context, operation func(*state) error) error {
	for deadline := time.Now().Add(stepBackTimeout); ; time.Sleep(refusalRetryInterval) {
		isTemporary := false
		err := d.runLocked(ctx, func(current *state) error {
			err := operation(current)
			if failure, isFailure := errors.AsType[*httpapi.Error](err); isFailure && failure.StatusCode == http.StatusConflict {
				installed := fetchInstalledPolicy(ctx, filterByRole(current.Peers, config.RoleCoordinator))
				isTemporary = installed != nil && slices.Contains(installed.Complete, int(OldVersion))
			}
			return err
		})
		if !isTemporary || time.Now().After(deadline) {
			return err
		}
	}
}
